// The cases of "Rolled-back volumes" in docs/developers/failures.md in which no write count shows the rollback.

#include <gtest/gtest-spi.h>

#include "server/monitoring/status_view.h"
#include "server/node/startup/volume_fixture.h"
#include "server/s3/schema.h"
#include "storage/campaign/operator_mistakes.h"
#include "storage/protocol/acknowledged_writes.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// The key has the value "old" in every snapshot. Gateway 0 writes, and gateway 1 reads.
class UnnoticedRollbackTest : public VolumeFixture {
 protected:
  static constexpr std::string_view kDeleted = "404";
  static constexpr std::string_view kUnavailable = "503";

  UnnoticedRollbackTest() {
    config_.gateway_count = 2;
    config_.node_count = kGroupSize;
    config_.controller.out_timeout = 2s;
    config_.controller.groups_per_disk = 5;
    config_.node.collection_delay = 2s;
    config_.node.sweep_interval = 5s;
  }

  // The members of the key's group with these shard indexes are the ones that keep their current volumes.
  void start_and_save_snapshots(const std::set<std::size_t>& current_indexes = {0, 1}) {
    start_cluster();
    if (!is_new_key_) write_value("old");
    run_for(1s);
    const ClusterMap map = fetch_map();
    const KeyLocation location(get_stored_key(), map.groups.size());
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      const NodeId node = location.get_member(map, index).node;
      (current_indexes.contains(index) ? current_nodes_ : snapshot_nodes_).push_back(node);
      cluster_->save_disk_snapshot(node);
    }
  }

  [[nodiscard]] Bytes get_stored_key() const { return make_tenant_key(tenant_, key_); }

  void write_value(const Bytes& value) { write_value(value, key_); }

  void write_value(const Bytes& value, std::string_view key) {
    const auto layout = Layout::for_size(value.size());
    const auto writer = run_task(get_objects().create_object(make_context(), Bytes(key), layout)).value();
    expect_ok(run_task(writer->write_stripe(0, value, get_deadline())));
    expect_ok(run_task(writer->commit({}, get_deadline())));
  }

  void delete_value() { expect_ok(run_task(get_objects().delete_object(make_context(), Bytes(key_)))); }

  // Returns the value, `kDeleted` or `kUnavailable`.
  Bytes read_value(std::size_t gateway_index = 1, Duration timeout = 10s) {
    const RequestContext context{.tenant = tenant_,
                                 .deadline = cluster_->get_gateway_process(gateway_index).now() + timeout};
    const auto reader = run_task(cluster_->get_gateway(gateway_index).get_objects().open_object(context, Bytes(key_)));
    if (!reader.ok()) return Bytes(absl::IsNotFound(reader.status()) ? kDeleted : kUnavailable);
    return run_task((*reader)->read_stripe(0, context.deadline)).value_or(Bytes(kUnavailable));
  }

  static void expect_stale_read(const Bytes& value) { EXPECT_NONFATAL_FAILURE(EXPECT_NE(value, "old"), "old"); }

  void stop_members(CrashKind kind = CrashKind::kPowerLoss) {
    run_for(2ms);  // The last two members finish their syncs.
    for (const NodeId node : snapshot_nodes_) kill_node(node, kind);
    for (const NodeId node : current_nodes_) kill_node(node, kind);
  }

  void restart_writer() { expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0))); }

  void stop_members_and_writer() {
    stop_members();
    restart_writer();
  }

  void start_snapshots() {
    for (const NodeId node : snapshot_nodes_) restart_node(node, RestartDisk::kStale);
  }

  void start_current_volumes() {
    for (const NodeId node : current_nodes_) restart_node(node);
  }

  // As if the current volumes had received only the first commit round, or the writer had run 0.6.0.
  void clear_current_confirmations() {
    for (const NodeId node : current_nodes_)
      clear_confirmations(cluster_->get_simulator(), cluster_->get_node_disk(node), key_);
  }

  // Runs the snapshots until the nodes with current volumes have lost their slots in the key's group.
  void replace_current_members() {
    start_snapshots();
    run_for(40s);
    const ClusterMap map = fetch_map();
    const Group& group = map.groups[KeyLocation(get_stored_key(), map.groups.size()).get_group()];
    for (const NodeId node : current_nodes_) ASSERT_FALSE(group.find_slot(node));
    ASSERT_EQ(read_value(), is_new_key_ ? kDeleted : "old");
  }

  void delete_other_keys() {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
  }

  void abandon_lost_groups() {
    run_for(15s);
    std::vector<GroupId> ids;
    const std::vector<LostGroup> lost_groups = run_task(cluster_->get_admin().list_lost_groups()).value();
    std::ranges::transform(lost_groups, std::back_inserter(ids), &LostGroup::id);
    expect_ok(run_task(cluster_->get_admin().abandon_groups(ids)));
    run_for(15s);
  }

  bool has_confirmed_tombstone(NodeId node) {
    const Bytes prefix = make_storage_key(KeySpace::kRecord);
    bool is_found = false;
    expect_ok(cluster_->get_node_storage(node).scan(prefix, get_prefix_end(prefix), [&](auto key, auto value) {
      const std::optional<Record> record = key.ends_with(key_) ? wire::decode<Record>(value) : std::nullopt;
      is_found = record && !record->exists && record->is_confirmed;
      return !is_found;
    }));
    return is_found;
  }

  static Task<> store_outcome(Task<Status> task, std::optional<Status>& outcome) { outcome = co_await task; }

  std::string_view key_ = "changed";
  bool is_new_key_ = false;  // No snapshot has the key.
  std::vector<NodeId> snapshot_nodes_;
  std::vector<NodeId> current_nodes_;
};

// The two gateways share a registry, as the threads of one process do.
TEST_F(UnnoticedRollbackTest, AThreadReadsADeleteWhoseVotesReachedAnotherAfterTheRollback) {
  config_.gateway.write_registry = std::make_shared<WriteRegistry>();
  start_and_save_snapshots({});
  Simulator& simulator = cluster_->get_simulator();
  SimProcess& writer = cluster_->get_gateway_process(0);
  std::optional<Status> outcome;
  writer.spawn(store_outcome(get_objects().delete_object(make_context(), Bytes(key_)), outcome));
  ASSERT_TRUE(simulator.run_until([&] { return has_confirmed_tombstone(snapshot_nodes_[0]); }, 1s));
  ASSERT_FALSE(outcome);
  cluster_->pause_process(writer);
  run_for(100ms);
  stop_members(CrashKind::kKill);  // The group resumes without the wait that follows a reboot.
  start_snapshots();
  ASSERT_EQ(read_value(), "old");

  cluster_->resume_process(writer);
  ASSERT_TRUE(simulator.run_until([&] { return outcome.has_value(); }, 10s));
  cluster_->pause_process(writer);
  expect_ok(outcome.value_or(absl::UnknownError("the delete has not ended")));
  EXPECT_EQ(read_value(), kDeleted);
}

// After a reboot, the wait for the earlier processes would give the replay several seconds.
TEST_F(UnnoticedRollbackTest, AnotherGatewayReadsADeleteThatItsWriterReplaysAtOnce) {
  start_and_save_snapshots({});
  delete_value();
  stop_members(CrashKind::kKill);
  start_snapshots();
  EXPECT_EQ(read_value(), kDeleted);
}

// An abandoned group lacks the tombstone too, which a former member must not take for a rollback.
TEST_F(UnnoticedRollbackTest, AFormerMemberRevivesNoDeletedObjectOfAnAbandonedGroup) {
  config_.node_count = kGroupSize + 1;
  start_and_save_snapshots({0});
  const NodeId former_member = current_nodes_.front();
  kill_node(former_member);
  run_for(30s);
  delete_value();
  restart_writer();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    if (node != former_member) restart_node(node, RestartDisk::kEmpty);
  }
  abandon_lost_groups();
  ASSERT_EQ(read_value(), kDeleted);

  start_current_volumes();
  run_for(30s);
  EXPECT_EQ(read_value(), kDeleted);
}

// Two survivors have missed the write, and its only other holder returns after the abandonment.
TEST_F(UnnoticedRollbackTest, AFormerMemberKeepsTheLastCopyOfAnAbandonedGroupForAnImport) {
  shorten_collection();
  config_.node_count = kGroupSize + 1;
  start_and_save_snapshots({0});
  const NodeId holder = current_nodes_.front();
  const std::set<NodeId> survivors{snapshot_nodes_.front(), snapshot_nodes_.back()};
  for (const NodeId node : survivors) kill_node(node);
  write_value("new");
  stop_members_and_writer();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    if (node != holder) restart_node(node, survivors.contains(node) ? RestartDisk::kSame : RestartDisk::kEmpty);
  }
  run_for(10s);
  expect_ok(run_task(cluster_->get_admin().change_node(holder, NodeAction::kDeclareLost)));
  abandon_lost_groups();
  // Their lost shards would keep the slots incomplete, and so the holder a migration source.
  delete_other_keys();
  start_current_volumes();
  run_for(90s);
  ASSERT_NE(read_value(), "new");
  ASSERT_TRUE(std::ranges::all_of(fetch_map().groups, [](const Group& group) { return group.backfills.empty(); }));

  kill_node(holder);
  expect_ok(campaign::OperatorMistakes(*cluster_).import_volumes({cluster_->get_node_disk(holder)}));
  EXPECT_EQ(read_value(), "new");
}

// The key is older than `tombstone_epoch`, and the only volume that has it is that of `holder_`.
class AbandonedKeyTest : public UnnoticedRollbackTest {
 protected:
  AbandonedKeyTest() {
    shorten_collection();
    config_.controller.write_timeout = 60s;
    config_.node_count = kGroupSize + 1;
  }

  void start_and_wait_for_sweep() {
    start_and_save_snapshots({0});
    holder_ = current_nodes_.front();
    delete_other_keys();
    const Epoch epoch = fetch_map().epoch;
    while (fetch_map().tombstone_epoch <= epoch) run_for(5s);
  }

  void lose_other_volumes(Duration abandonment_delay = 10s) {
    kill_node(holder_);
    restart_writer();
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (node != holder_) restart_node(node, RestartDisk::kEmpty);
    }
    run_for(abandonment_delay);
    expect_ok(run_task(cluster_->get_admin().change_node(holder_, NodeAction::kDeclareLost)));
    abandon_lost_groups();
    ASSERT_EQ(read_value(), kDeleted);
  }

  Bytes read_after_import(const SimDisk& volume) {
    expect_ok(campaign::OperatorMistakes(*cluster_).import_volumes({volume}, {.is_latest = true}));
    return read_value();
  }

  NodeId holder_ = 0;
};

TEST_F(AbandonedKeyTest, SurvivesTheReturnOfItsHolderAndIsImported) {
  start_and_wait_for_sweep();
  lose_other_volumes();
  start_current_volumes();
  run_for(20s);
  kill_node(holder_);
  EXPECT_EQ(read_after_import(cluster_->get_node_disk(holder_)), "old");
}

TEST_F(AbandonedKeyTest, StaysDeletedAfterItsTombstoneWasPurged) {
  start_and_wait_for_sweep();
  lose_other_volumes();
  delete_value();
  EXPECT_EQ(read_after_import(cluster_->get_node_disk(holder_)), kDeleted);
  run_for(5min);
  for (const NodeId node : snapshot_nodes_) ASSERT_FALSE(has_confirmed_tombstone(node));
  EXPECT_EQ(read_after_import(cluster_->get_node_disk(holder_)), kDeleted);
}

TEST_F(AbandonedKeyTest, IsCountedByAnImportThatSkipsIt) {
  start_and_wait_for_sweep();
  lose_other_volumes();
  const auto import_volume = [&](bool is_latest) {
    return campaign::OperatorMistakes(*cluster_)
        .import_volume(cluster_->get_node_disk(holder_), {.is_latest = is_latest})
        .value();
  };
  EXPECT_EQ(import_volume(/*is_latest=*/false).abandoned_key_count, 1);
  const Epoch epoch = fetch_map().epoch;
  while (fetch_map().tombstone_epoch <= epoch) run_for(5s);
  const ImportResult result = import_volume(/*is_latest=*/true);
  EXPECT_EQ(result.old_key_count, 1);
  EXPECT_EQ(result.abandoned_key_count, 1);
}

using KnownIssueAbandonedKey = AbandonedKeyTest;

TEST_F(KnownIssueAbandonedKey, IsImportedAfterTheWriteTimeout) {
  start_and_wait_for_sweep();
  lose_other_volumes();
  run_for(5min);
  campaign::OperatorMistakes(*cluster_).import_volume(cluster_->get_node_disk(holder_), {.is_latest = true}).value();
  const Bytes value = read_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "old"), "old");
}

TEST_F(AbandonedKeyTest, IsNotImportedFromAVolumeThatMissedItsDeletion) {
  start_and_wait_for_sweep();
  const SimDisk volume = cluster_->get_node_disk(holder_);
  delete_value();
  run_for(5min);
  lose_other_volumes();
  EXPECT_EQ(read_after_import(volume), kDeleted);
}

TEST_F(AbandonedKeyTest, StaysDeletedIfAVolumeWithItsTombstoneIsImportedFirst) {
  start_and_wait_for_sweep();
  const SimDisk volume_without_tombstone = cluster_->get_node_disk(holder_);
  delete_value();
  const Epoch deletion_epoch = fetch_map().epoch;
  lose_other_volumes(config_.controller.write_timeout + 20s);
  while (fetch_map().tombstone_epoch <= deletion_epoch) run_for(1s);
  EXPECT_EQ(read_after_import(cluster_->get_node_disk(holder_)), kDeleted);
  EXPECT_EQ(read_after_import(volume_without_tombstone), kDeleted);
}

TEST_F(AbandonedKeyTest, IsNotReplacedByAnInterruptedWriteThatIsImportedFirst) {
  start_and_wait_for_sweep();
  const SimDisk volume_without_write = cluster_->get_node_disk(holder_);
  write_value("interrupted");
  const Epoch write_epoch = fetch_map().epoch;
  lose_other_volumes(config_.controller.write_timeout + 20s);
  clear_current_confirmations();
  while (fetch_map().tombstone_epoch <= write_epoch) run_for(1s);
  EXPECT_EQ(read_after_import(cluster_->get_node_disk(holder_)), kDeleted);
  EXPECT_EQ(read_after_import(volume_without_write), "old");
}

TEST_F(UnnoticedRollbackTest, SixSnapshotsNeverStopWaitingForThreeSilentHolders) {
  start_and_save_snapshots({0, 1, 2});
  write_value("new");
  stop_members_and_writer();
  start_snapshots();
  for (int count = 0; count < 6; ++count) {
    EXPECT_EQ(read_value(), kUnavailable);
    run_for(15s);
  }
  start_current_volumes();
  EXPECT_EQ(read_value(), "new");
}

TEST_F(UnnoticedRollbackTest, AnUnconfirmedWriteSurvivesOnMembersThatStartWithTheSnapshots) {
  shorten_collection();
  start_and_save_snapshots();
  write_value("new");
  stop_members_and_writer();
  clear_current_confirmations();
  run_for(20s);
  start_snapshots();
  start_current_volumes();
  EXPECT_EQ(read_value(), "new");
}

// The commit reaches only the two members without a copy, which drop it. They are rolled back to it after the
// collection of its shards.
TEST_F(UnnoticedRollbackTest, AnInterruptedPutOnTwoSnapshotsReplacesNoObject) {
  shorten_collection();
  start_and_save_snapshots({7, 8});
  auto writer = run_task(get_objects().create_object(make_context(), Bytes(key_), Layout::for_size(3))).value();
  expect_ok(run_task(writer->write_stripe(0, "new", get_deadline())));
  run_for(100ms);
  for (const NodeId node : snapshot_nodes_)
    cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)},
                                                          {&cluster_->get_node_process(node)});
  EXPECT_FALSE(run_task(writer->commit({}, cluster_->get_gateway_process(0).now() + 50ms)).ok());
  for (const NodeId node : current_nodes_) {
    cluster_->save_disk_snapshot(node);
    kill_node(node);
  }
  writer.reset();
  restart_writer();
  cluster_->heal_partitions();
  run_for(30s);
  start_current_volumes();
  run_for(30s);
  ASSERT_EQ(read_value(), "old");

  stop_members();
  for (const NodeId node : snapshot_nodes_) restart_node(node);
  run_for(10s);
  for (const NodeId node : current_nodes_) restart_node(node, RestartDisk::kStale);
  run_for(10s);
  EXPECT_EQ(read_value(), "old");
}

TEST_F(UnnoticedRollbackTest, AnUnconfirmedDeleteSurvivesOnLateMembers) {
  shorten_collection();
  start_and_save_snapshots();
  delete_value();
  stop_members_and_writer();
  clear_current_confirmations();
  start_snapshots();
  run_for(30s);
  start_current_volumes();
  run_for(5s);
  EXPECT_EQ(read_value(), kDeleted);
}

// One snapshot has a confirmed record of the group that the other six lack. The parameter is whether the holders
// return.
class LaterSnapshotTest : public UnnoticedRollbackTest, public testing::WithParamInterface<bool> {
 protected:
  void start_snapshots_of_two_ages() {
    config_.node_count = kGroupSize + 2;
    start_and_save_snapshots();
    write_value("evidence");
    run_for(2ms);
    cluster_->save_disk_snapshot(snapshot_nodes_[0]);
    write_value("new");
    stop_members_and_writer();
    start_snapshots();
    run_for(30s);
    EXPECT_EQ(read_value(), kUnavailable);
  }
};
INSTANTIATE_TEST_SUITE_P(, LaterSnapshotTest, testing::Bool());

TEST_P(LaterSnapshotTest, TheGroupWaitsUntilItsSilentHoldersReturnOrAreDeclaredLost) {
  start_snapshots_of_two_ages();
  for (const NodeId node : current_nodes_)
    GetParam() ? restart_node(node)
               : expect_ok(run_task(cluster_->get_admin().change_node(node, NodeAction::kDeclareLost)));
  run_for(10s);
  EXPECT_EQ(read_value(), GetParam() ? "new" : "evidence");
}

using KnownIssueLaterSnapshot = LaterSnapshotTest;

TEST_F(KnownIssueLaterSnapshot, TheStatusNamesTheWayOut) {
  start_snapshots_of_two_ages();
  const std::string health = monitoring::format_health(run_task(cluster_->get_admin().get_status()).value());
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(health.find("declare-lost"), std::string::npos), "declare-lost");
}

// The holders return after they have been replaced.
class FormerHolderTest : public UnnoticedRollbackTest {
 protected:
  FormerHolderTest() { config_.node_count = kGroupSize + 2; }

  // The nodes outside the key's group would keep its tail stripes, and commit their copies of its proposal.
  void save_other_snapshots() {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (std::ranges::count(snapshot_nodes_, node) + std::ranges::count(current_nodes_, node) > 0) continue;
      snapshot_nodes_.push_back(node);
      cluster_->save_disk_snapshot(node);
    }
  }

  void import_current_volumes() {
    std::vector<SimDisk> volumes;
    volumes.reserve(current_nodes_.size());
    for (const NodeId node : current_nodes_) volumes.push_back(cluster_->get_node_disk(node));
    expect_ok(campaign::OperatorMistakes(*cluster_).import_volumes(volumes, {.is_latest = true}));
  }

  Bytes read_after_return() {
    stop_members_and_writer();
    replace_current_members();
    start_current_volumes();
    run_for(30s);
    return read_value();
  }

  Bytes read_after_unconfirmed_return(const std::function<void()>& before_return = [] {}) {
    stop_members_and_writer();
    clear_current_confirmations();
    replace_current_members();
    before_return();
    start_current_volumes();
    run_for(30s);
    return read_value();
  }
};

TEST_F(FormerHolderTest, HandsOverADelete) {
  start_and_save_snapshots();
  delete_value();
  EXPECT_EQ(read_after_return(), kDeleted);
}

TEST_F(FormerHolderTest, HandsOverADeleteBeforeTheUpgradeIsFinalized) {
  config_.controller.initial_format_version = kPreviousFormatVersion;
  start_and_save_snapshots();
  delete_value();
  EXPECT_EQ(read_after_return(), kDeleted);
}

TEST_F(FormerHolderTest, HandsOverASmallObjectWithItsCopy) {
  start_and_save_snapshots({0, 8});
  write_value("new");
  EXPECT_EQ(read_after_return(), "new");
  expect_whole();
}

TEST_F(FormerHolderTest, HandsOverAWriteAfterTheWriteTimeout) {
  shorten_collection();
  start_and_save_snapshots();
  write_value("new");
  EXPECT_EQ(read_after_return(), "new");
}

TEST_F(FormerHolderTest, HandsOverAnUnconfirmedDelete) {
  start_and_save_snapshots();
  delete_value();
  stop_members_and_writer();
  clear_current_confirmations();
  replace_current_members();
  start_current_volumes();
  run_for(30s);
  EXPECT_EQ(read_value(), kDeleted);
}

TEST_F(FormerHolderTest, HandsOverAnUnconfirmedPutWithItsCopy) {
  start_and_save_snapshots();
  write_value("new");
  EXPECT_EQ(read_after_unconfirmed_return(), "new");
  expect_whole();
}

// It may be of an interrupted write, which must not replace a readable object.
TEST_F(FormerHolderTest, HandsOverNoUnconfirmedPutWithoutACopy) {
  start_and_save_snapshots({7, 8});
  write_value("new");
  EXPECT_EQ(read_after_unconfirmed_return(), "old");
}

TEST_F(FormerHolderTest, HandsOverAnUnconfirmedConditionalDelete) {
  start_and_save_snapshots();
  save_other_snapshots();
  RequestContext context = make_context();
  context.expected_version = run_task(get_objects().read_record(context, Bytes(key_))).value().version;
  expect_ok(run_task(get_objects().delete_object(context, Bytes(key_))));
  EXPECT_EQ(read_after_unconfirmed_return(), kDeleted);
}

// The parameter is whether the object is a manifest, which may have lost its parts.
class FormerConditionalHolderTest : public FormerHolderTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, FormerConditionalHolderTest, testing::Bool());

TEST_P(FormerConditionalHolderTest, HandsOverAnUnconfirmedConditionalPutUnlessItIsAManifest) {
  key_ = "obucket/key";
  start_and_save_snapshots();
  save_other_snapshots();
  RequestContext context = make_context();
  context.expected_version = run_task(get_objects().read_record(context, Bytes(key_))).value().version;
  const auto writer = run_task(get_objects().create_object(context, Bytes(key_), Layout::for_size(3))).value();
  expect_ok(run_task(writer->write_stripe(0, "new", get_deadline())));
  const s3::ObjectMetadata metadata{.part_count = GetParam() ? 1U : 0U};
  expect_ok(run_task(writer->commit(s3::encode_stored(metadata), get_deadline())));
  EXPECT_EQ(read_after_unconfirmed_return(), GetParam() ? "old" : "new");
}

TEST_F(FormerHolderTest, KeepsTheUnconfirmedManifestOfANewKeyForAnImport) {
  key_ = "obucket/key";
  is_new_key_ = true;
  start_and_save_snapshots();
  save_other_snapshots();
  RequestContext context = make_context();
  context.expected_version = Version{};
  const auto writer = run_task(get_objects().create_object(context, Bytes(key_), Layout::for_size(3))).value();
  expect_ok(run_task(writer->write_stripe(0, "new", get_deadline())));
  expect_ok(run_task(writer->commit(s3::encode_stored(s3::ObjectMetadata{.part_count = 1}), get_deadline())));
  ASSERT_EQ(read_after_unconfirmed_return(), kDeleted);
  import_current_volumes();
  EXPECT_EQ(read_value(), "new");
}

TEST_F(FormerHolderTest, KeepsTheTailStripesOfAnObjectForAnImport) {
  start_and_save_snapshots();
  save_other_snapshots();
  const Layout layout{200, 2 * kStripeSize};
  auto writer = run_task(get_objects().create_object(make_context(), Bytes(key_), layout)).value();
  for (const std::uint32_t stripe : {0, 1})
    expect_ok(run_task(writer->write_stripe(stripe, Bytes(100, 'x'), get_deadline())));
  expect_ok(run_task(writer->commit({}, get_deadline())));
  writer.reset();
  const Version version = run_task(get_objects().read_record(make_context(), Bytes(key_))).value().version;
  const Bytes tail_key = make_tail_stripe_key(get_stored_key(), version, 1).substr(sizeof(TenantId));
  const auto has_tail_stripe = [&] {
    return run_task(get_objects().read_record(make_context(), tail_key)).value().exists;
  };
  stop_members_and_writer();
  replace_current_members();
  start_current_volumes();
  run_for(30s);
  ASSERT_FALSE(has_tail_stripe());
  import_current_volumes();
  EXPECT_TRUE(has_tail_stripe());
}

TEST_F(FormerHolderTest, AnUnconfirmedPutUndoesNoLaterConditionalWrite) {
  start_and_save_snapshots();
  write_value("new");
  const Bytes value = read_after_unconfirmed_return([this] {
    RequestContext context = make_context();
    context.expected_version = run_task(get_objects().read_record(context, Bytes(key_))).value().version;
    expect_ok(run_task(get_objects().delete_object(context, Bytes(key_))));
  });
  EXPECT_EQ(value, kDeleted);
}

TEST_F(FormerHolderTest, AddsItsCopyToARecordThatAnotherHasHandedOver) {
  start_and_save_snapshots({0, 8});
  write_value("new");
  stop_members_and_writer();
  replace_current_members();
  restart_node(current_nodes_[1]);
  run_for(30s);
  EXPECT_EQ(read_value(), kUnavailable);
  restart_node(current_nodes_[0]);
  run_for(30s);
  EXPECT_EQ(read_value(), "new");
}

TEST_F(FormerHolderTest, KeepsItsRecordsWhileTheGroupIsUnavailable) {
  start_and_save_snapshots();
  delete_value();
  stop_members_and_writer();
  replace_current_members();
  for (const NodeId node : snapshot_nodes_) kill_node(node);
  start_current_volumes();
  run_for(60s);
  for (const NodeId node : snapshot_nodes_) restart_node(node);
  run_for(60s);
  EXPECT_EQ(read_value(), kDeleted);
}

TEST_F(FormerHolderTest, UndoesNoLaterWrite) {
  start_and_save_snapshots();
  delete_value();
  stop_members_and_writer();
  replace_current_members();
  write_value("later");
  start_current_volumes();
  run_for(30s);
  EXPECT_EQ(read_value(), "later");
}

TEST_F(FormerHolderTest, RevivesNoKeyWhoseTombstoneWasPurged) {
  shorten_collection();
  start_and_save_snapshots();
  for (const NodeId node : current_nodes_) kill_node(node);
  delete_value();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    if (std::ranges::count(current_nodes_, node) == 0) restart_node(node);
  }
  run_for(60s);
  ASSERT_FALSE(has_confirmed_tombstone(snapshot_nodes_[0]));
  start_current_volumes();
  run_for(30s);
  EXPECT_EQ(read_value(), kDeleted);
}

// A process that answers has evidence of the rollback, so an error or the current value would be possible.
using KnownIssueRollbackEvidence = UnnoticedRollbackTest;

TEST_F(KnownIssueRollbackEvidence, AGatewayThatHasReadAValueReturnsNoOlderOne) {
  start_and_save_snapshots({});
  write_value("new");
  ASSERT_EQ(read_value(), "new");
  stop_members_and_writer();
  start_snapshots();
  expect_stale_read(read_value());
}

TEST_F(KnownIssueRollbackEvidence, AGatewayReturnsNoOlderValueLongAfterItsWrite) {
  start_and_save_snapshots({});
  write_value("new");
  run_for(12s);
  stop_members();
  start_snapshots();
  expect_stale_read(read_value(0));
}

TEST_F(KnownIssueRollbackEvidence, NoReadIsStaleOnceALateHolderHasRegistered) {
  start_and_save_snapshots({7, 8});
  delete_value();
  stop_members_and_writer();
  start_snapshots();
  run_for(10s);
  const Epoch epoch = fetch_map().epoch;
  start_current_volumes();
  while (fetch_map().nodes[current_nodes_[0]].boot_epoch <= epoch) run_for(100us);
  expect_stale_read(read_value());
  run_for(1s);
  EXPECT_EQ(read_value(), kDeleted);
}

TEST_F(KnownIssueRollbackEvidence, NoReadIsStaleIfTheWritersGatewayReturnsWithinTwoSeconds) {
  start_and_save_snapshots({});
  delete_value();
  stop_members(CrashKind::kKill);  // After a reboot, the wait for the earlier processes would outlast the pause.
  cluster_->pause_process(cluster_->get_gateway_process(0));
  start_snapshots();
  expect_stale_read(read_value(/*gateway_index=*/1, /*timeout=*/1500ms));
  cluster_->resume_process(cluster_->get_gateway_process(0));
  run_for(1s);
  EXPECT_EQ(read_value(), kDeleted);
}

// The two members stop between the shards and the commit.
TEST_F(KnownIssueRollbackEvidence, MembersWithOnlyAShardOfTheWritePreventAStaleRead) {
  config_.node_count = kGroupSize + 2;
  start_and_save_snapshots();
  const auto writer = run_task(get_objects().create_object(make_context(), Bytes(key_), Layout::for_size(3))).value();
  expect_ok(run_task(writer->write_stripe(0, "new", get_deadline())));
  run_for(100ms);
  for (const NodeId node : current_nodes_) kill_node(node);
  expect_ok(run_task(writer->commit({}, get_deadline())));
  stop_members_and_writer();
  start_snapshots();
  start_current_volumes();
  expect_stale_read(read_value());
}

// One snapshot has a confirmed record of another group that the other six lack, which shows that most of those were
// rolled back.
TEST_F(KnownIssueRollbackEvidence, SnapshotsOfDifferentAgesWaitForTheSilentHolders) {
  start_and_save_snapshots();
  write_value("evidence", "other");
  run_for(2ms);
  cluster_->save_disk_snapshot(snapshot_nodes_[0]);
  write_value("new");
  stop_members_and_writer();
  start_snapshots();
  expect_stale_read(read_value());
}

// A node returns with the record of an acknowledged write, and erases it.
using KnownIssueErasedRecord = UnnoticedRollbackTest;

TEST_F(KnownIssueErasedRecord, AnUnconfirmedWriteSurvivesOnMembersThatReturnAfterTheWriteTimeout) {
  shorten_collection();
  start_and_save_snapshots();
  write_value("new");
  stop_members_and_writer();
  clear_current_confirmations();
  start_snapshots();
  run_for(30s);
  start_current_volumes();
  run_for(10s);
  expect_stale_read(read_value());
}

}  // namespace
}  // namespace tierq
