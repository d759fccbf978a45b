#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/checksum.h"
#include "control/client/tenant_table.h"
#include "control/placement/group_quorum.h"
#include "server/node/cluster_fixture.h"
#include "server/node/feed_journal.h"
#include "storage/campaign/operator_mistakes.h"

namespace tierq {
namespace {

using testing::HasSubstr;

class RollbackTest : public ClusterFixture {
 protected:
  void SetUp() override {
    config_.node_count = kGroupSize;
    start_and_save_state();
  }

  void start_and_save_state() {
    shorten_collection();
    start_cluster();
    mistakes_.emplace(*cluster_);
    snapshot_ = cluster_->get_consensus().get_entries();
    backup_ = run_task(cluster_->get_admin().fetch_backup()).value();
  }

  void kill_data_path() {
    cluster_->kill_process(cluster_->get_gateway_process(0), CrashKind::kPowerLoss);
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node, CrashKind::kPowerLoss);
  }

  void restart_data_path() {
    expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) restart_node(node);
  }

  // No process then remembers anything but what is on its disk.
  void restore_stopped_cluster(campaign::ConsensusSnapshot snapshot) {
    kill_data_path();
    mistakes_->restore_consensus(std::move(snapshot), /*restart_controllers=*/true);
    restart_data_path();
  }

  // For a change that too few nodes can store.
  void commit_unconfirmed_change(NodeId node, NodeAction action) {
    EXPECT_THAT(get_message(run_task(cluster_->get_admin().change_node(node, action))),
                HasSubstr("the change is committed"));
  }

  void grow_cluster() {
    while (cluster_->get_node_count() < 2 * kGroupSize) expect_ok(cluster_->add_node().status());
    expect_whole();
    write_all_keys();
    expect_clean(60s);
  }

  void erase_key_space(KeySpace space) {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      WriteBatch batch;
      batch.erase_range(make_storage_key(space), get_prefix_end(make_storage_key(space)));
      cluster_->get_node_storage(node).write(std::move(batch), [](const Status& /*status*/) {});
    }
    run_for(100ms);
  }

  Status write_object(TenantId tenant) {
    auto writer = run_task(get_objects().create_object({tenant, get_deadline()}, "object", {10, 10}));
    Status status =
        writer.ok() ? run_task((*writer)->write_stripe(0, Bytes(10, 'x'), get_deadline())) : writer.status();
    return status.ok() ? run_task((*writer)->commit({}, get_deadline())) : status;
  }

  Status head_object(TenantId tenant) {
    return run_task(get_objects().head_object({tenant, get_deadline()}, "object")).status();
  }

  Result<std::vector<Tenant>> rotate_keys() {
    return run_task(cluster_->get_admin().change_tenants({{.action = TenantAction::kRotateKeys, .name = "tenant"}}));
  }

  Status change_tenant(TenantChange change) {
    return run_task(cluster_->get_admin().change_tenants({std::move(change)})).status();
  }

  Result<Tenant> get_tenant(std::string name) { return run_task(cluster_->get_admin().get_tenant(std::move(name))); }
  Result<Bytes> fetch_backup() { return run_task(cluster_->get_admin().fetch_backup()); }

  // The nodes then find what they would after a change of the cluster secret.
  void make_stored_tables_unreadable() {
    WriteBatch batch;
    batch.put(make_storage_key(KeySpace::kFeedJournal, std::uint8_t{1}, std::uint32_t{0}), Bytes(100, 'x'));
    for (NodeId node = 0; node < kGroupSize; ++node)
      cluster_->get_node_storage(node).write(batch, [](const Status& /*status*/) {});
    run_for(100ms);
  }

  std::vector<std::pair<Bytes, Bytes>> dump_stores() {
    std::vector<std::pair<Bytes, Bytes>> entries;
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      expect_ok(cluster_->get_node_storage(node).scan("A", "Z", [&](std::string_view key, std::string_view value) {
        entries.emplace_back(key, value);
        return true;
      }));
    }
    return entries;
  }

  void expect_stopped_cluster() {
    run_for(5s);
    EXPECT_THAT(get_message(run_task(cluster_->get_admin().get_status()).status()), HasSubstr("tierq recover"));
    EXPECT_FALSE(cluster_->get_gateway(0).is_ready());
    EXPECT_TRUE(absl::IsUnavailable(head_object(tenant_)));
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      EXPECT_FALSE(cluster_->get_node(node).get_stats().ok());
    const auto entries = dump_stores();
    run_for(20s);
    EXPECT_TRUE(dump_stores() == entries);
  }

  RecoveryResult expect_recovery(Bytes backup = {}, bool allow_missing_nodes = false) {
    const Result<RecoveryResult> result = mistakes_->recover_state(std::move(backup), allow_missing_nodes);
    expect_ok(result.status());
    EXPECT_TRUE(result.ok() && result->was_needed);
    expect_ok(cluster_->wait_until_serving());
    read_all_keys();
    return result.value_or(RecoveryResult());
  }

  std::optional<campaign::OperatorMistakes> mistakes_;
  campaign::ConsensusSnapshot snapshot_;
  Bytes backup_;
};

TEST_F(RollbackTest, TenantIdIsNotAssignedAgain) {
  const Tenant first = cluster_->add_tenant("first").value();
  expect_ok(write_object(first.id));
  kill_data_path();
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  EXPECT_THAT(get_message(cluster_->add_tenant("second").status()), HasSubstr("have confirmed"));
  restart_data_path();
  EXPECT_TRUE(absl::IsDataLoss(cluster_->add_tenant("second").status()));
  expect_stopped_cluster();
  expect_recovery();
  const Tenant second = cluster_->add_tenant("second").value();
  EXPECT_GT(second.id, first.id);
  EXPECT_TRUE(absl::IsNotFound(head_object(second.id)));
  expect_ok(head_object(first.id));
  EXPECT_EQ(run_task(cluster_->get_admin().get_tenant("first")).value().secret_key, first.secret_key);
}

TEST_F(RollbackTest, OldBackupAndNodesBringBackAGrownCluster) {
  grow_cluster();
  const Epoch epoch = fetch_map().epoch;
  restore_stopped_cluster(snapshot_);
  expect_stopped_cluster();
  const RecoveryResult result = expect_recovery(backup_);
  EXPECT_EQ(result.node_count, 2 * kGroupSize);
  EXPECT_GT(result.epoch, epoch);
  write_all_keys();
  expect_clean(60s);
}

TEST_F(RollbackTest, NodesAloneBringBackALostState) {
  grow_cluster();
  restore_stopped_cluster({});
  expect_stopped_cluster();
  expect_recovery();
  restore_stopped_cluster(snapshot_);  // A recovery can be rolled back too.
  expect_stopped_cluster();
  expect_recovery();
}

TEST_F(RollbackTest, RunningProcessesStopAndARevokedKeyStaysRevoked) {
  const std::string old_key = run_task(cluster_->get_admin().get_tenant("tenant")).value().access_key;
  const std::string new_key = rotate_keys().value().front().access_key;
  run_for(100ms);
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/false);
  EXPECT_TRUE(absl::IsDataLoss(rotate_keys().status()));
  expect_stopped_cluster();
  expect_recovery(backup_);
  EXPECT_EQ(cluster_->get_gateway(0).get_tenants().find_by_access_key(old_key), nullptr);
  expect_ok(rotate_keys().status());
  run_for(1s);
  EXPECT_EQ(cluster_->get_gateway(0).get_tenants().find_by_access_key(new_key), nullptr);
}

TEST_F(RollbackTest, LeaderThatHasNotNoticedARestorationDoesNotCallItsStateCurrent) {
  expect_ok(cluster_->add_tenant("first").status());
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/false);
  expect_recovery(backup_);
}

TEST_F(RollbackTest, RecoveryDirectlyAfterAnotherResumesService) {
  for (Duration delay = 0ms; delay <= 600ms; delay += 50ms) {
    SCOPED_TRACE(to_seconds(delay));
    expect_ok(rotate_keys().status());
    mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
    const Epoch first_epoch = mistakes_->recover_state().value().epoch;
    run_for(delay);
    mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
    EXPECT_GT(mistakes_->recover_state().value().epoch, first_epoch);
    run_for(5s);
    ASSERT_EQ(run_task(cluster_->get_admin().get_status()).status(), absl::OkStatus());
    read_all_keys();
  }
}

TEST_F(RollbackTest, RecoverySkipsTheVersionsOfOneThatOnlyAPausedGatewayHas) {
  expect_ok(rotate_keys().status());
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  expect_ok(mistakes_->recover_state().status());
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
  run_for(5s);
  cluster_->pause_process(cluster_->get_gateway_process(0));
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
  expect_ok(mistakes_->recover_state().status());
  cluster_->resume_process(cluster_->get_gateway_process(0));
  run_for(5s);
  ASSERT_EQ(run_task(cluster_->get_admin().get_status()).status(), absl::OkStatus());
  read_all_keys();
}

TEST_F(RollbackTest, RecoveryWaitsUntilAMajorityHasStoredItsVersions) {
  expect_ok(rotate_keys().status());
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  run_for(5s);
  for (NodeId node = 0; node < 5; ++node)
    cluster_->get_node_disk(node).set_config({.minimum_sync_latency = 30s, .maximum_sync_latency = 30s});
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("nodes 0, 1, 2, 3, 4 have not stored"));
  for (NodeId node = 0; node < 5; ++node) cluster_->get_node_disk(node).set_config({});
  run_for(60s);
  EXPECT_LT(expect_recovery().epoch, 2'000'000) << "the failed attempts have consumed epochs";
}

TEST_F(RollbackTest, RecoveryThatNoNodeHasStoredRevivesNoLaterRevokedKey) {
  expect_ok(rotate_keys().status());
  const campaign::ConsensusSnapshot original = cluster_->get_consensus().get_entries();
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state().status());
  kill_data_path();
  const campaign::ConsensusSnapshot abandoned = cluster_->get_consensus().get_entries();
  mistakes_->restore_consensus(original, /*restart_controllers=*/true);
  restart_data_path();
  run_for(5s);
  expect_ok(mistakes_->recover_state().status());
  expect_ok(cluster_->wait_until_serving());
  const std::string secret_key = rotate_keys().value().front().secret_key;

  restore_stopped_cluster(abandoned);
  run_for(5s);
  expect_recovery();
  EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key);
}

TEST_F(RollbackTest, CurrentStateServesAgainAfterAFailedRecoveryIsRepeated) {
  const campaign::ConsensusSnapshot original = cluster_->get_consensus().get_entries();
  restore_stopped_cluster({});
  run_for(5s);
  for (NodeId node = 0; node < 5; ++node)
    cluster_->get_node_disk(node).set_config({.minimum_sync_latency = 30s, .maximum_sync_latency = 30s});
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("have not stored the reservation"));
  for (NodeId node = 0; node < 5; ++node) cluster_->get_node_disk(node).set_config({});
  run_for(60s);

  restore_stopped_cluster(original);
  expect_stopped_cluster();
  expect_recovery();
  kill_data_path();
  restart_data_path();
  expect_ok(cluster_->wait_until_serving());
  read_all_keys();
}

TEST_F(RollbackTest, MapThatHasOvertakenTheNodesEpochIsDetected) {
  restart_node(0);
  expect_whole();
  const Epoch epoch = fetch_map().epoch;
  kill_data_path();
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  while (fetch_map().epoch <= epoch) commit_unconfirmed_change(0, NodeAction::kUndrain);
  restart_data_path();
  expect_stopped_cluster();
  EXPECT_THAT(get_message(run_task(cluster_->get_admin().get_status()).status()), HasSubstr("another map epoch"));
  expect_recovery();
}

TEST_F(RollbackTest, RecoveryWaitsForMissingNodesWhichCanReturnLater) {
  grow_cluster();
  restore_stopped_cluster({});
  for (NodeId node = 2; node < cluster_->get_node_count(); ++node) kill_node(node);
  EXPECT_THAT(get_message(mistakes_->recover_state({}, true).status()), HasSubstr("not a majority"));
  for (NodeId node = 4; node < cluster_->get_node_count(); ++node) restart_node(node);
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("nodes 2, 3 have not answered"));
  expect_recovery({}, /*allow_missing_nodes=*/true);
  for (const NodeId node : {2, 3}) restart_node(node);
  expect_whole();
}

TEST_F(RollbackTest, BackupSuppliesSettingsAndADamagedOneChangesNothing) {
  expect_ok(run_task(cluster_->get_admin().set_maintenance(3, 1h)));
  const Bytes backup = run_task(cluster_->get_admin().fetch_backup()).value();
  EXPECT_FALSE(mistakes_->recover_state(backup_).value().was_needed);
  restore_stopped_cluster({});
  Bytes damaged = backup;
  damaged[damaged.size() / 2] ^= 1;
  EXPECT_TRUE(absl::IsInvalidArgument(mistakes_->recover_state(damaged).status()));
  expect_recovery(backup);
  EXPECT_EQ(run_task(cluster_->get_admin().list_nodes()).value()[3].max_downtime, 1h);
}

TEST_F(RollbackTest, RestoringTheCurrentStateEndsTheStop) {
  expect_ok(cluster_->add_tenant("first").status());
  const campaign::ConsensusSnapshot current = cluster_->get_consensus().get_entries();
  mistakes_->restore_consensus({}, /*restart_controllers=*/false);
  expect_stopped_cluster();
  mistakes_->restore_consensus(current, /*restart_controllers=*/false);
  expect_ok(cluster_->wait_until_serving());
  read_all_keys();
}

TEST_F(RollbackTest, ObjectsOfATenantThatNoTableHasGetANewTenant) {
  const TenantId id = cluster_->add_tenant("first").value().id;
  expect_ok(write_object(id));
  WriteBatch batch;
  batch.erase_range(make_storage_key(KeySpace::kFeedJournal, std::uint8_t{1}),
                    make_storage_key(KeySpace::kFeedJournal, std::uint8_t{2}));
  for (NodeId node = 0; node < kGroupSize; ++node) cluster_->get_node_storage(node).write(batch, [](const Status&) {});
  run_for(100ms);
  restore_stopped_cluster(snapshot_);
  expect_stopped_cluster();
  EXPECT_THAT(expect_recovery().unknown_tenants, testing::ElementsAre("recovered-" + std::to_string(id)));
  expect_ok(head_object(id));
}

// Version 0.3.0 stored no copy of the state.
TEST_F(RollbackTest, StoresWithoutACopyDetectARollbackAndAreLeftIntact) {
  grow_cluster();
  erase_key_space(KeySpace::kFeedJournal);
  restore_stopped_cluster(snapshot_);
  expect_stopped_cluster();
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("restore a newer snapshot"));
}

TEST_F(RollbackTest, StoresHoldNoTenantKeyInTheClear) {
  const Tenant tenant = run_task(cluster_->get_admin().get_tenant("tenant")).value();
  for (const auto& [key, value] : dump_stores()) EXPECT_EQ(value.find(tenant.secret_key), Bytes::npos);
}

TEST_F(RollbackTest, AcknowledgedRevocationSurvivesTheImmediateLossOfAllProcesses) {
  const std::string new_key = rotate_keys().value().front().access_key;
  restore_stopped_cluster({});
  expect_recovery();
  EXPECT_EQ(get_tenant("tenant").value().access_key, new_key);
}

TEST_F(RollbackTest, TenantChangesFailUnlessAMajorityStoresThem) {
  for (NodeId node = 0; node < 4; ++node) kill_node(node);
  expect_ok(change_tenant({.name = "first"}));
  expect_ok(rotate_keys().status());
  kill_node(4);
  EXPECT_THAT(get_message(rotate_keys().status()), HasSubstr("too few nodes have stored"));
  EXPECT_THAT(get_message(change_tenant({.name = "second"})), HasSubstr("too few nodes have stored"));
  EXPECT_THAT(get_message(change_tenant({.action = TenantAction::kRemove, .name = "first", .deletes_objects = true})),
              HasSubstr("too few nodes have stored"));
  restart_node(4);
  expect_ok(rotate_keys().status());
}

TEST_F(RollbackTest, TenantChangesThatTooFewNodesStoredCanBeRepeated) {
  const TenantChange addition{.action = TenantAction::kAdd, .name = "second"};
  const TenantChange removal{.action = TenantAction::kRemove, .name = "first", .deletes_objects = true};
  expect_ok(change_tenant({.name = "first"}));
  for (NodeId node = 0; node < 5; ++node) kill_node(node);
  for (const TenantChange& change : {addition, removal, addition, removal})
    EXPECT_THAT(get_message(change_tenant(change)), HasSubstr("the change is committed"));
  // The error for an existing name must not pass for a confirmation either.
  EXPECT_THAT(get_message(change_tenant({.action = TenantAction::kAdd, .name = "second", .terms = {.quota_bytes = 1}})),
              HasSubstr("too few nodes have stored"));
  restart_node(4);
  expect_ok(change_tenant(addition));
  expect_ok(change_tenant(removal));
  EXPECT_TRUE(absl::IsAlreadyExists(change_tenant(addition)));
  EXPECT_TRUE(absl::IsNotFound(change_tenant(removal)));
}

TEST_F(RollbackTest, DiskThatWasDeclaredInTheAbandonedHistoryIsAdmitted) {
  for (NodeId node = kGroupSize; node-- > 0;) {
    restart_node(node);
    run_for(1s);
  }
  kill_data_path();
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  restart_node(0, RestartDisk::kEmpty);
  ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return cluster_->get_node(0).get_stats().ok(); }, 20s));
  run_for(100ms);
  restart_data_path();
  expect_stopped_cluster();
  expect_recovery();
  expect_ok(cluster_->get_node(0).get_stats().status());
}

TEST_F(RollbackTest, UndeclaredDirectoryOfTheAbandonedHistoryIsRefused) {
  constexpr NodeId kAddedNode = kGroupSize;
  expect_ok(cluster_->add_node().status());
  expect_whole();
  kill_data_path();
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  mistakes_->unmount_volume(kAddedNode, /*is_declared_empty=*/false);
  ASSERT_TRUE(
      cluster_->get_simulator().run_until([&] { return cluster_->get_node(kAddedNode).get_stats().ok(); }, 20s));
  run_for(100ms);
  restart_data_path();
  expect_stopped_cluster();
  expect_ok(mistakes_->recover_state().status());
  run_for(5s);
  EXPECT_THAT(get_message(cluster_->get_node(kAddedNode).get_fatal_error()),
              HasSubstr("Mount the node's current volume"));
  mistakes_->remount_volumes();
  expect_whole();
  read_all_keys();
}

TEST_F(RollbackTest, RemovalInTheBackupOfAnAbandonedHistoryDeletesNothing) {
  kill_data_path();
  change_tenant({.name = "trial", .terms = {.quota_bytes = 1}}).IgnoreError();
  const TenantId id = get_tenant("trial").value().id;
  const Bytes backup_with_quota = fetch_backup().value();
  change_tenant({.action = TenantAction::kRemove, .name = "trial", .deletes_objects = true}).IgnoreError();
  const Bytes backup_with_removal = fetch_backup().value();
  restore_stopped_cluster(snapshot_);
  ASSERT_EQ(cluster_->add_tenant("customer").value().id, id);
  expect_ok(cluster_->wait_until_serving());
  expect_ok(write_object(id));
  for (const Bytes& backup : {backup_with_removal, backup_with_quota}) {
    restore_stopped_cluster({});
    expect_recovery(backup);
    run_for(20s);
    expect_ok(head_object(id));
    EXPECT_THAT(run_task(cluster_->get_admin().list_tenant_terms()).value(), testing::IsEmpty());
  }
}

TEST_F(RollbackTest, RemovalContinuesAfterARecoveryWithoutABackup) {
  expect_ok(write_object(cluster_->add_tenant("first").value().id));
  expect_ok(change_tenant({.action = TenantAction::kRemove, .name = "first", .deletes_objects = true}));
  run_for(10ms);
  ASSERT_EQ(campaign::audit_storage(*cluster_).value().object_count, kKeyCount + 1);
  restore_stopped_cluster({});
  expect_recovery();
  run_for(20s);
  EXPECT_EQ(campaign::audit_storage(*cluster_).value().object_count, kKeyCount);
}

TEST_F(RollbackTest, NodesThatCannotReadTheirTableDetectARollback) {
  const std::string new_key = rotate_keys().value().front().access_key;
  const Bytes backup = fetch_backup().value();
  make_stored_tables_unreadable();
  restore_stopped_cluster(snapshot_);
  expect_stopped_cluster();
  EXPECT_THAT(get_message(mistakes_->recover_state(backup_).status()), HasSubstr("alternate_secret_file"));
  expect_recovery(backup);
  EXPECT_EQ(get_tenant("tenant").value().access_key, new_key);
}

TEST_F(RollbackTest, ReplacedKeysEndTheRecoveryOfAnUnreadableTable) {
  const std::string revoked_key = get_tenant("tenant").value().access_key;
  expect_ok(rotate_keys().status());
  const TenantId late_id = cluster_->add_tenant("late").value().id;
  expect_ok(write_object(late_id));
  make_stored_tables_unreadable();
  restore_stopped_cluster({});
  const RecoveryResult result =
      run_task(cluster_->get_admin().recover_state(backup_, /*allow_missing_nodes=*/false, /*replace_keys=*/true))
          .value();
  EXPECT_THAT(result.rekeyed_tenants, testing::ElementsAre("tenant"));
  EXPECT_THAT(result.unknown_tenants, testing::ElementsAre("recovered-" + std::to_string(late_id)));
  expect_ok(cluster_->wait_until_serving());
  EXPECT_EQ(cluster_->get_gateway(0).get_tenants().find_by_access_key(revoked_key), nullptr);
  read_all_keys();
  expect_ok(head_object(late_id));
}

TEST_F(RollbackTest, UploadOfAnotherRequestIsNotUsed) {
  restore_stopped_cluster({});
  run_for(5s);
  rpc::Peer& leader =
      cluster_->get_rpc_client().get_peer(cluster_->get_controller(cluster_->find_leader().value()).get_address());
  const TimePoint deadline = cluster_->get_simulator().now() + 10s;
  expect_ok(run_task(rpc::call(leader, control::WriteBackup{0, backup_}, deadline)).status());
  const control::RecoverState request{
      .request_id = 1, .backup_size = backup_.size(), .backup_checksum = compute_crc32c(Bytes(backup_.size(), 'x'))};
  EXPECT_TRUE(absl::IsAborted(run_task(rpc::call(leader, request, deadline)).status()));
}

TEST_F(RollbackTest, IdThatOnlyAGatewayLearnedIsNotAssignedAgain) {
  std::vector<SimProcess*> nodes;
  nodes.reserve(kGroupSize);
  for (NodeId node = 0; node < kGroupSize; ++node) nodes.push_back(&cluster_->get_node_process(node));
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->get_simulator().get_network().add_partition(nodes, {&cluster_->get_controller_process(index)});
  change_tenant({.name = "first"}).IgnoreError();
  const TenantId id = get_tenant("first").value().id;
  expect_ok(write_object(id));
  cluster_->kill_process(cluster_->get_gateway_process(0));
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  cluster_->heal_partitions();
  run_for(5s);
  EXPECT_TRUE(absl::IsDataLoss(change_tenant({.name = "second"})));
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  EXPECT_THAT(expect_recovery().unknown_tenants, testing::ElementsAre("recovered-" + std::to_string(id)));
}

TEST_F(RollbackTest, NodesThatCannotReadTheirTableServeUnderACurrentState) {
  make_stored_tables_unreadable();
  restore_stopped_cluster(cluster_->get_consensus().get_entries());
  expect_ok(cluster_->wait_until_serving());
  expect_ok(rotate_keys().status());
}

TEST_F(RollbackTest, EmptiedStateGivesNoBackupAndAcceptsNoTenant) {
  kill_data_path();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  EXPECT_THAT(get_message(fetch_backup().status()), HasSubstr("has no groups"));
  EXPECT_THAT(get_message(change_tenant({.name = "first"})), HasSubstr("has no groups"));
}

TEST_F(RollbackTest, GatewayThatStartedWithAnEmptiedStateServesAfterTheRecovery) {
  expect_ok(rotate_keys().status());
  kill_data_path();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  run_for(5s);
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
  expect_recovery();
}

TEST_F(RollbackTest, GatewayOfAnEarlierClusterDoesNotStopANewOne) {
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node);
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  run_for(5s);
  EXPECT_FALSE(cluster_->get_gateway(0).is_ready());
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node, RestartDisk::kEmpty);
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  expect_ok(cluster_->wait_until_serving());
}

TEST_F(RollbackTest, LossOfASettingIsDetectedAndTheNewerBackupSuppliesIt) {
  expect_ok(run_task(cluster_->get_admin().set_maintenance(3, 1h)));
  const Bytes backup = fetch_backup().value();
  run_for(100ms);
  restore_stopped_cluster(snapshot_);
  expect_stopped_cluster();
  expect_recovery(backup);
  EXPECT_EQ(run_task(cluster_->get_admin().list_nodes()).value()[3].max_downtime, 1h);
}

TEST_F(RollbackTest, BackupWithNewerQuotasOutranksARestoredStateWithAHigherEpoch) {
  expect_ok(change_tenant({.action = TenantAction::kSet, .name = "tenant", .terms = {.quota_bytes = 1U << 30U}}));
  const Bytes backup = fetch_backup().value();
  run_for(100ms);
  kill_data_path();
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  for (int count = 0; count < 20; ++count) commit_unconfirmed_change(0, NodeAction::kUndrain);
  restart_data_path();
  expect_recovery(backup);
  EXPECT_EQ(run_task(cluster_->get_admin().list_tenant_terms()).value()[tenant_].quota_bytes, 1U << 30U);
}

TEST_F(RollbackTest, RecoveryWithoutABackupKeepsTheQuotas) {
  expect_ok(change_tenant({.action = TenantAction::kSet, .name = "tenant", .terms = {.quota_bytes = kGiB}}));
  for (int recovery_count = 0; recovery_count < 2; ++recovery_count) {
    restore_stopped_cluster({});
    expect_recovery();
    EXPECT_EQ(run_task(cluster_->get_admin().list_tenant_terms()).value()[tenant_].quota_bytes, kGiB);
  }
}

TEST_F(RollbackTest, RecoveryKeepsTheChangesOfQuotasSinceItsBackup) {
  expect_ok(change_tenant({.name = "raised", .terms = {.quota_bytes = kMiB}}));
  expect_ok(change_tenant({.name = "removed", .terms = {.quota_bytes = kMiB}}));
  const Bytes backup = fetch_backup().value();
  expect_ok(change_tenant({.action = TenantAction::kSet, .name = "raised", .terms = {.quota_bytes = kGiB}}));
  expect_ok(change_tenant({.action = TenantAction::kSet, .name = "removed", .remove_quota = true}));
  expect_ok(change_tenant({.name = "added", .terms = {.quota_bytes = kKiB}}));
  restore_stopped_cluster({});
  expect_recovery(backup);
  auto terms = run_task(cluster_->get_admin().list_tenant_terms()).value();
  EXPECT_EQ(terms[get_tenant("raised").value().id].quota_bytes, kGiB);
  EXPECT_EQ(terms[get_tenant("removed").value().id].quota_bytes, std::nullopt);
  EXPECT_EQ(terms[get_tenant("added").value().id].quota_bytes, kKiB);
}

TEST_F(RollbackTest, RecoveryKeepsOnlyTheTextsOfRatesThatHaveNotChanged) {
  expect_ok(change_tenant(
      {.name = "web", .reservation = 10, .limit = 900, .terms = {.reservation_text = "10/s", .limit_text = "900/s"}}));
  const Bytes backup = fetch_backup().value();
  expect_ok(change_tenant({.action = TenantAction::kSet, .name = "web", .reservation = 20}));
  restore_stopped_cluster({});
  expect_recovery(backup);
  const TenantTerms terms = run_task(cluster_->get_admin().list_tenant_terms()).value()[get_tenant("web").value().id];
  EXPECT_EQ(terms.reservation_text, "");
  EXPECT_EQ(terms.limit_text, "900/s");
}

TEST_F(RollbackTest, RecoveryUsesTheSurvivorsOfAGroupOnceItsLostDisksAreDeclared) {
  kill_data_path();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  for (NodeId node = 0; node < 5; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/false);
  restart_data_path();
  EXPECT_THAT(get_message(mistakes_->recover_state({}, true).status()), HasSubstr("not a majority"));
  for (NodeId node = 0; node < 5; ++node) restart_node(node, RestartDisk::kEmpty);
  ASSERT_TRUE(mistakes_->recover_state().ok());
  expect_ok(cluster_->wait_until_serving());
  expect_ok(write_object(tenant_));
  expect_ok(head_object(tenant_));
  expect_ok(rotate_keys().status());
}

TEST_F(RollbackTest, RecoveryOutranksTheReturnedVolumesThatItDeclaredLost) {
  kill_data_path();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  for (NodeId node = 0; node < 5; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/true);
  restart_data_path();
  expect_ok(mistakes_->recover_state().status());
  expect_ok(cluster_->wait_until_serving());
  const std::string secret_key = rotate_keys().value().front().secret_key;
  run_for(1s);
  restore_stopped_cluster({});
  mistakes_->remount_volumes();
  expect_ok(mistakes_->recover_state().status());
  EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key);
}

TEST_F(RollbackTest, RecoveryOutranksMoreNodesThatMissedIt) {
  restore_stopped_cluster({});
  for (NodeId node = 0; node < 4; ++node) kill_node(node);
  expect_ok(mistakes_->recover_state({}, /*allow_missing_nodes=*/true).status());
  run_for(5s);
  const std::string secret_key = rotate_keys().value().front().secret_key;
  restore_stopped_cluster({});
  for (const NodeId node : {4, 5}) restart_node(node, RestartDisk::kEmpty);
  expect_ok(mistakes_->recover_state().status());
  EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key);
}

// Real recoveries after which a current volume has a higher epoch than its node's registration in the recovered map.
class CurrentVolumeTest : public RollbackTest {
 protected:
  static constexpr NodeId kMinoritySize = kGroupSize - kGroupMajority;

  // Only the first `kMinoritySize` nodes store the maps that register their next processes. Leaves all nodes stopped.
  void register_minority(int start_count = 2, Duration run_time = 3s) {
    kill_data_path();
    for (int count = 0; count < start_count; ++count) {
      for (NodeId node = 0; node < kMinoritySize; ++node) restart_node(node);
      run_for(run_time);
    }
    for (NodeId node = 0; node < kMinoritySize; ++node) expect_ok(cluster_->get_node(node).get_stats().status());
  }

  // Call with the nodes stopped.
  void erase_minority_metadata(std::initializer_list<std::string_view> names) {
    WriteBatch batch;
    for (const std::string_view name : names) batch.erase(make_storage_key(KeySpace::kNodeMetadata, name));
    for (NodeId node = 0; node < kMinoritySize; ++node) expect_ok(cluster_->get_node_disk(node).apply_batch(batch));
  }

  // Starts and kills the first `kMinoritySize` nodes `start_count` times.
  void start_minority_without_leader(int start_count) {
    for (std::size_t index = 0; index < config_.controller_count; ++index)
      cluster_->pause_process(cluster_->get_controller_process(index));
    for (int count = 0; count < start_count; ++count) {
      for (NodeId node = 0; node < kMinoritySize; ++node) restart_node(node);
      run_for(20ms);
    }
    for (NodeId node = 0; node < kMinoritySize; ++node) kill_node(node);
    for (std::size_t index = 0; index < config_.controller_count; ++index)
      cluster_->resume_process(cluster_->get_controller_process(index));
    run_for(10s);
  }

  // Kills a process of node 0 after its registration, before it stores that map.
  void interrupt_registration() {
    const auto get_boot_epoch = [&] {
      return cluster_->get_controller(cluster_->find_leader().value()).get_map().nodes[0].boot_epoch;
    };
    const Epoch boot_epoch = get_boot_epoch();
    restart_node(0);
    ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return get_boot_epoch() > boot_epoch; }, 15s));
    kill_node(0, CrashKind::kPowerLoss);
  }

  void recover_without_minority() {
    mistakes_->restore_consensus({}, /*restart_controllers=*/true);
    for (NodeId node = kMinoritySize; node < kGroupSize; ++node) restart_node(node);
    expect_ok(mistakes_->recover_state({}, /*allow_missing_nodes=*/true).status());
    run_for(5s);
  }

  void expect_initial_tenures() {
    expect_whole();
    const ClusterMap map = fetch_map();
    for (const Group& group : map.groups) EXPECT_THAT(group.join_epochs, testing::Each(map.creation_epoch));
    read_all_keys();
  }
};

TEST_F(CurrentVolumeTest, VolumesWhoseRegistrationsWereLostKeepTheirRecords) {
  register_minority();
  kill_data_path();
  recover_without_minority();
  restart_data_path();
  expect_initial_tenures();
}

TEST_F(CurrentVolumeTest, VolumesThatAloneStoredAnEarlierRecoveryKeepTheirRecords) {
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state().status());
  register_minority();
  kill_data_path();
  recover_without_minority();
  restart_data_path();
  expect_initial_tenures();
}

TEST_F(CurrentVolumeTest, TwoVolumesThatAloneStoredAnInterruptedRecoveryKeepTheirRecords) {
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state().status());
  kill_data_path();
  for (const NodeId node : {0, 1}) restart_node(node);
  run_for(3s);
  kill_data_path();
  recover_without_minority();
  restore_stopped_cluster({});
  expect_recovery();
  expect_initial_tenures();
}

TEST_F(CurrentVolumeTest, TwoVolumesKeepTheirRecordsIfTheOthersAreRestoredToBeforeTheirRecovery) {
  run_for(1s);
  kill_data_path();
  std::vector<SimDisk> disks;
  disks.reserve(kGroupSize);
  for (NodeId node = 0; node < kGroupSize; ++node) disks.push_back(cluster_->get_node_disk(node));
  restore_stopped_cluster({});
  expect_recovery();
  kill_data_path();
  for (NodeId node = 2; node < kGroupSize; ++node) cluster_->get_node_disk(node) = disks[node];
  restore_stopped_cluster({});
  expect_recovery();
  expect_initial_tenures();
}

TEST_F(CurrentVolumeTest, ProcessesThatWerePausedDuringTheRecoveryLeaveCurrentVolumes) {
  register_minority();
  for (NodeId node = 0; node < kMinoritySize; ++node) cluster_->pause_process(cluster_->get_node_process(node));
  recover_without_minority();
  for (NodeId node = 0; node < kMinoritySize; ++node) cluster_->resume_process(cluster_->get_node_process(node));
  run_for(5s);
  restart_data_path();
  expect_initial_tenures();
}

TEST_F(CurrentVolumeTest, VolumesOfVersion050WhoseRegistrationsWereLostKeepTheirRecords) {
  register_minority();
  kill_data_path();
  erase_minority_metadata({"writes", "processes", "peers"});
  recover_without_minority();
  restart_data_path();
  expect_initial_tenures();
}

TEST_F(CurrentVolumeTest, UpgradedVolumesWhoseRegistrationsWereLostKeepTheirRecords) {
  register_minority(/*start_count=*/1);
  kill_data_path();
  erase_minority_metadata({"processes"});  // As in 0.5.0. The write count stays, because the leader has heard it.
  register_minority(/*start_count=*/1);
  kill_data_path();
  recover_without_minority();
  restart_data_path();
  expect_initial_tenures();
}

TEST_F(CurrentVolumeTest, VolumesKeepTheirRecordsIfMoreRegistrationsWereLostThanTheyList) {
  register_minority(/*start_count=*/140, /*run_time=*/500ms);
  kill_data_path();
  recover_without_minority();
  restart_data_path();
  expect_initial_tenures();
}

TEST_F(CurrentVolumeTest, VolumesWhoseRegistrationsWereLostKeepTheirRecordsAfterStartsWithoutALeader) {
  register_minority();
  kill_data_path();
  recover_without_minority();
  start_minority_without_leader(/*start_count=*/200);
  restart_data_path();
  expect_initial_tenures();
}

TEST_F(CurrentVolumeTest, VolumeThatDidNotStoreItsRegistrationKeepsItsRecordsAfterStartsWithoutALeader) {
  interrupt_registration();
  start_minority_without_leader(/*start_count=*/200);
  restart_data_path();
  expect_initial_tenures();
}

using KnownIssueCurrentVolume = CurrentVolumeTest;

TEST_F(KnownIssueCurrentVolume, VolumeThatDidNotStoreItsRegistrationKeepsItsRecordsBetweenStartsWithoutALeader) {
  start_minority_without_leader(/*start_count=*/70);
  interrupt_registration();
  start_minority_without_leader(/*start_count=*/70);
  restart_data_path();
  expect_whole();
  const ClusterMap map = fetch_map();
  const Group& group = map.groups.front();
  const Epoch join_epoch = group.join_epochs.at(group.find_slot(0).value_or(kGroupSize));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(join_epoch, map.creation_epoch), "join_epoch");
}

TEST_F(CurrentVolumeTest, NodesThatMissedTheRecoveryRegisterOnceThreeOthersHaveStarted) {
  register_minority();
  kill_data_path();
  recover_without_minority();
  kill_data_path();
  mistakes_->restore_consensus(cluster_->get_consensus().get_entries(), /*restart_controllers=*/true);
  for (NodeId node = 0; node < kMinoritySize; ++node) restart_node(node);
  run_for(20s);
  for (NodeId node = kMinoritySize; node < kGroupSize - 2; ++node) restart_node(node);
  run_for(5s);
  for (NodeId node = 0; node < kGroupSize - 2; ++node) expect_ok(cluster_->get_node(node).get_stats().status());
  restart_data_path();
  expect_initial_tenures();
}

TEST_F(CurrentVolumeTest, NewerVolumesThatTheRecoveryDeclaredLostAreNoRollback) {
  register_minority();
  restart_node(kMinoritySize);
  run_for(3s);
  kill_data_path();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  for (NodeId node = 0; node < kGroupMajority; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/true);
  restart_data_path();
  expect_ok(mistakes_->recover_state().status());
  expect_ok(cluster_->wait_until_serving());
  kill_data_path();
  mistakes_->restore_consensus(cluster_->get_consensus().get_entries(), /*restart_controllers=*/true);
  mistakes_->remount_volumes();
  run_for(5s);
  expect_ok(run_task(cluster_->get_admin().get_status()).status());
}

TEST_F(CurrentVolumeTest, VolumesFromBeforeTheRetainedTermsAreNoRollback) {
  restore_stopped_cluster({});
  expect_recovery();
  std::vector<SimDisk> disks;
  disks.reserve(kGroupMajority);
  for (NodeId node = 0; node < kGroupMajority; ++node) disks.push_back(cluster_->get_node_disk(node));
  // Each change of a node is a term of the lineage.
  for (int count = 0; count < 300; ++count)
    expect_ok(run_task(cluster_->get_admin().change_node(0, NodeAction::kUndrain)));
  run_for(60s);
  kill_data_path();
  mistakes_->restore_consensus(cluster_->get_consensus().get_entries(), /*restart_controllers=*/true);
  for (NodeId node = 0; node < kGroupMajority; ++node) {
    cluster_->get_node_disk(node) = disks[node];
    restart_node(node);
  }
  run_for(5s);
  expect_ok(run_task(cluster_->get_admin().get_status()).status());
}

using KnownIssueRollback = RollbackTest;

TEST_F(KnownIssueRollback, RevocationOnVolumesThatWereDeclaredLostSurvives) {
  expect_ok(rotate_keys().status());
  kill_data_path();
  const campaign::ConsensusSnapshot original = cluster_->get_consensus().get_entries();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  for (NodeId node = 0; node < 5; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/true);
  restart_data_path();
  expect_ok(mistakes_->recover_state().status());
  expect_ok(cluster_->wait_until_serving());
  kill_data_path();
  mistakes_->restore_consensus(original, /*restart_controllers=*/true);
  mistakes_->remount_volumes();
  run_for(5s);
  const std::string secret_key = rotate_keys().value().front().secret_key;
  restart_data_path();
  run_for(5s);
  expect_ok(mistakes_->recover_state().status());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key), "secret_key");
}

// A copy of the stopped cluster has a recovery, and the original then continues without it.
class CopiedClusterTest : public RollbackTest {
 protected:
  struct ClusterImage {
    campaign::ConsensusSnapshot consensus;
    std::vector<SimDisk> disks;
  };

  ClusterImage save_image() {
    run_for(1s);
    kill_data_path();
    ClusterImage image{.consensus = cluster_->get_consensus().get_entries()};
    for (NodeId node = 0; node < kGroupSize; ++node) image.disks.push_back(cluster_->get_node_disk(node));
    return image;
  }

  void rotate_keys_repeatedly(int count) {
    for (int index = 0; index < count; ++index) expect_ok(rotate_keys().status());
  }

  // `rotation_count` changes of the copy's tenant table precede its recovery, and `epoch_count` changes of its map
  // follow it.
  void recover_copy(int rotation_count = 0, int epoch_count = 0, int recovery_count = 1) {
    const ClusterImage original = save_image();
    restart_data_path();
    expect_ok(cluster_->wait_until_serving());
    rotate_keys_repeatedly(rotation_count);
    for (int count = 0; count < recovery_count; ++count) {
      restore_stopped_cluster({});
      expect_recovery();
    }
    for (int count = 0; count < epoch_count; ++count)
      expect_ok(run_task(cluster_->get_admin().change_node(0, NodeAction::kUndrain)));
    for (int count = 0; count < 300; ++count) expect_ok(write_object(tenant_));  // More than the original writes.
    expect_ok(change_tenant({.name = "trial"}));
    expect_ok(change_tenant({.action = TenantAction::kRemove, .name = "trial", .deletes_objects = true}));
    backup_ = fetch_backup().value();
    copy_ = save_image();
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->get_node_disk(node) = original.disks[node];
    restore_stopped_cluster(original.consensus);
    if (stopped_node_) {
      kill_node(*stopped_node_);
      run_for(5s);
    } else {
      expect_ok(cluster_->wait_until_serving());
    }
  }

  void change_original() {
    secret_key_ = rotate_keys().value().front().secret_key;
    customer_id_ = cluster_->add_tenant("customer").value().id;
    expect_ok(write_object(customer_id_));
    write_all_keys();
  }

  void expect_original_state() {
    EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key_);
    expect_ok(get_tenant("customer").status());
    run_for(20s);
    expect_ok(head_object(customer_id_));
    expect_whole();
  }

  // Only the copy has written an object of that name for `tenant_`.
  void expect_repaired_volume(NodeId node, Epoch recovery_epoch) {
    run_for(20s);
    EXPECT_TRUE(fetch_map().nodes[node].up);
    const Group group = fetch_map().groups.front();
    EXPECT_GT(group.join_epochs.at(group.find_slot(node).value_or(kGroupSize)), recovery_epoch);
    EXPECT_TRUE(absl::IsNotFound(head_object(tenant_)));
    read_all_keys();
    expect_original_state();
  }

  // The copy's epoch is then the higher one.
  void recover_copy_and_original() {
    recover_copy(/*rotation_count=*/0, /*epoch_count=*/40);
    restore_stopped_cluster({});
    expect_recovery();
    change_original();
  }

  void recover_without_stopped_node() {
    restore_stopped_cluster({});
    kill_node(stopped_node_.value_or(0));
    expect_ok(mistakes_->recover_state({}, /*allow_missing_nodes=*/true).status());
    run_for(5s);
  }

  // Does not start in the original after `recover_copy`. The copy's volume then lists the node's last process, as a
  // snapshot of a running node does.
  std::optional<NodeId> stopped_node_;
  ClusterImage copy_;
  std::string secret_key_;
  TenantId customer_id_ = 0;
};

TEST_F(CopiedClusterTest, BackupOfTheCopyReplacesNoStateInRepeatedRecoveries) {
  recover_copy();
  change_original();
  for (int count = 0; count < 2; ++count) {
    restore_stopped_cluster({});
    expect_recovery(backup_);
    expect_original_state();
  }
}

TEST_F(CopiedClusterTest, VolumeOfTheCopyReplacesNoStateAndIsRepaired) {
  recover_copy();
  restart_node(3);
  expect_whole();
  change_original();
  kill_data_path();
  cluster_->get_node_disk(3) = copy_.disks[3];
  restore_stopped_cluster({});
  const Epoch epoch = expect_recovery().epoch;
  expect_original_state();
  const Group group = fetch_map().groups.front();
  EXPECT_GT(group.join_epochs.at(group.find_slot(3).value_or(kGroupSize)), epoch) << "the volume passed as current";
}

TEST_F(CopiedClusterTest, TenantTableOfTheCopyLosesToThatOfARecoveredOriginal) {
  recover_copy(/*rotation_count=*/10);
  restart_node(3);
  expect_whole();
  restore_stopped_cluster({});
  expect_recovery();
  change_original();
  restore_stopped_cluster({});
  expect_recovery(backup_);
  expect_original_state();
}

TEST_F(CopiedClusterTest, HigherReservationIsNoSupportForTheCopy) {
  recover_copy();
  change_original();
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state(backup_).status());
  restore_stopped_cluster({});
  expect_recovery(backup_);
  expect_original_state();
}

TEST_F(CopiedClusterTest, CopyThatWasAheadBeforeItsRecoveryReplacesNoState) {
  recover_copy(/*rotation_count=*/0, /*epoch_count=*/0, /*recovery_count=*/2);
  change_original();
  kill_data_path();
  for (const NodeId node : {3, 4}) cluster_->get_node_disk(node) = copy_.disks[node];
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state(backup_).status());
  expect_original_state();
}

TEST_F(CopiedClusterTest, VolumesFromBeforeARecoveryDoNotOutvoteIt) {
  const ClusterImage earlier = save_image();
  restore_stopped_cluster({});
  expect_recovery();
  change_original();
  kill_data_path();
  for (NodeId node = 0; node < 5; ++node) cluster_->get_node_disk(node) = earlier.disks[node];
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state().status());
  EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key_);
  expect_ok(get_tenant("customer").status());
}

TEST_F(CopiedClusterTest, VolumeOfTheCopyIsRepairedInARecoveredOriginal) {
  recover_copy_and_original();
  kill_data_path();
  cluster_->get_node_disk(3) = copy_.disks[3];
  restore_stopped_cluster({});
  expect_repaired_volume(3, mistakes_->recover_state().value().epoch);
}

TEST_F(CopiedClusterTest, VolumeOfTheCopyIsRepairedIfItStartsAfterTheRecovery) {
  recover_copy_and_original();
  restore_stopped_cluster({});
  kill_node(3);
  const Epoch epoch = mistakes_->recover_state({}, /*allow_missing_nodes=*/true).value().epoch;
  cluster_->get_node_disk(3) = copy_.disks[3];
  restart_node(3);
  expect_repaired_volume(3, epoch);
}

TEST_F(CopiedClusterTest, VolumeOfTheCopyIsRepairedIfItsProcessListWasTrimmed) {
  for (int count = 0; count < 140; ++count) {
    restart_node(3);
    run_for(500ms);
  }
  recover_copy_and_original();
  restore_stopped_cluster({});
  kill_node(3);
  const Epoch epoch = mistakes_->recover_state({}, /*allow_missing_nodes=*/true).value().epoch;
  cluster_->get_node_disk(3) = copy_.disks[3];
  restart_node(3);
  expect_repaired_volume(3, epoch);
}

TEST_F(CopiedClusterTest, VolumeOfTheCopyIsRepairedIfItListsTheLastProcess) {
  stopped_node_ = 3;
  recover_copy();
  change_original();
  kill_data_path();
  cluster_->get_node_disk(3) = copy_.disks[3];
  restore_stopped_cluster({});
  expect_repaired_volume(3, mistakes_->recover_state().value().epoch);
}

TEST_F(CopiedClusterTest, VolumeOfTheCopyIsRepairedOnANodeThatMissedTheOriginalsRecovery) {
  stopped_node_ = 3;
  recover_copy();
  recover_without_stopped_node();
  change_original();
  kill_data_path();
  cluster_->get_node_disk(3) = copy_.disks[3];
  restore_stopped_cluster({});
  expect_repaired_volume(3, mistakes_->recover_state().value().epoch);
}

TEST_F(CopiedClusterTest, EtcdOfTheCopyIsDetectedAsARollback) {
  recover_copy();
  change_original();
  restore_stopped_cluster(copy_.consensus);
  expect_stopped_cluster();
  expect_recovery();
  expect_original_state();
}

TEST_F(CopiedClusterTest, EtcdOfTheCopyIsDetectedByNodesThatStartOneByOne) {
  recover_copy();
  change_original();
  kill_data_path();
  mistakes_->restore_consensus(copy_.consensus, /*restart_controllers=*/true);
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  for (NodeId node = 0; node < kGroupSize; ++node) {
    restart_node(node);
    run_for(3s);
  }
  expect_recovery();
  expect_original_state();
}

using KnownIssueCopiedCluster = CopiedClusterTest;

TEST_F(KnownIssueCopiedCluster, VolumeOfTheCopyIsRepairedOnANodeThatMissedAllRecoveries) {
  stopped_node_ = 3;
  recover_copy();
  for (int count = 0; count < 2; ++count) recover_without_stopped_node();
  cluster_->get_node_disk(3) = copy_.disks[3];
  restart_node(3);
  run_for(20s);
  EXPECT_TRUE(fetch_map().nodes[3].up);
  const Group group = fetch_map().groups.front();
  const Epoch join_epoch = group.join_epochs.at(group.find_slot(3).value_or(kGroupSize));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(join_epoch, fetch_map().creation_epoch), "join_epoch");
}

TEST_F(KnownIssueCopiedCluster, EtcdOfTheCopyIsDetectedByRunningNodes) {
  recover_copy();
  change_original();
  mistakes_->restore_consensus(copy_.consensus, /*restart_controllers=*/true);
  run_for(5s);
  restart_data_path();
  run_for(5s);
  expect_ok(mistakes_->recover_state().status());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key_), "secret_key_");
}

// Two cells, of the even and of the odd nodes, each of which can serve its groups without the other.
class CellRollbackTest : public RollbackTest {
 protected:
  static constexpr NodeId kNodeCount = 22;

  void SetUp() override {
    config_.node_count = kNodeCount;
    config_.node.disk_count = 1;
    config_.controller.scatter_width = 8;
    config_.controller.groups_per_disk = 9;
    start_and_save_state();
  }

  void kill_cell(NodeId cell) {
    for (NodeId node = cell; node < kNodeCount; node += 2) kill_node(node);
  }

  void restore_state_for_even_cell() {
    kill_data_path();
    mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
    for (NodeId node = 0; node < kNodeCount; node += 2) restart_node(node);
    run_for(5s);
  }

  // Replaces the stored table of the odd nodes by a successor that no other node has, as version 0.5.0 could.
  void store_diverged_table(FeedHistory history, TenantDelta table) {
    table.version = ++history.version;
    history.lineage.add_version(history.version, /*term_id=*/7);
    for (NodeId node = 1; node < kNodeCount; node += 2) {
      SimProcess& process = cluster_->get_node_process(node);
      FeedSource source(process, [&] { return wire::encode(table); });
      source.reset_to_version(history.cluster_id, history.version);
      source.set_lineage(history.lineage);
      FeedJournal journal(control::FeedKind::kTenants, cluster_->get_access(), process,
                          cluster_->get_node_storage(node));
      expect_ok(journal.load_updates([](const FeedUpdate& /*update*/) {}));
      journal.save_updates(source);
    }
    run_for(100ms);
  }

  Result<Tenant> add_tenant(std::string name) {
    return run_task(cluster_->get_admin().add_tenant(std::move(name), {}));
  }

  ClusterMap drain_node(NodeId node) {
    commit_unconfirmed_change(node, NodeAction::kDrain);
    run_for(60s);
    ClusterMap map = fetch_map();
    EXPECT_TRUE(
        std::ranges::none_of(map.groups, [&](const Group& group) { return group.find_slot(node).has_value(); }));
    return map;
  }
};

TEST_F(CellRollbackTest, CellThatMissedATenantCannotAssignItsIdAgain) {
  kill_cell(0);
  add_tenant("first").IgnoreError();
  const Tenant first = get_tenant("first").value();
  restore_state_for_even_cell();
  EXPECT_THAT(get_message(add_tenant("second").status()), HasSubstr("have confirmed"));
  restart_data_path();
  expect_recovery();
  EXPECT_EQ(get_tenant("first").value_or(Tenant()).secret_key, first.secret_key);
  EXPECT_GT(add_tenant("second").value_or(Tenant()).id, first.id);
}

// The other cell may serve the old key, or follow a leader with a copy of etcd that assigns the same id.
TEST_F(CellRollbackTest, TenantChangesFailWithoutTheOtherCell) {
  kill_cell(0);
  EXPECT_THAT(get_message(add_tenant("first").status()), HasSubstr("too few nodes have stored"));
  EXPECT_THAT(get_message(rotate_keys().status()), HasSubstr("too few nodes have stored"));
}

TEST_F(CellRollbackTest, GatewayThatReachesOnlyOneCellLearnsOfEachRevocationWithinASecond) {
  std::vector<SimProcess*> unreachable;
  for (NodeId node = 0; node < kNodeCount; node += 2) unreachable.push_back(&cluster_->get_node_process(node));
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    unreachable.push_back(&cluster_->get_controller_process(index));
  cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)}, unreachable);
  run_for(2s);
  for (int count = 0; count < 50; ++count) {
    const std::string key = rotate_keys().value().front().access_key;
    run_for(1s);
    ASSERT_NE(cluster_->get_gateway(0).get_tenants().find_by_access_key(key), nullptr) << "rotation " << count;
  }
}

TEST_F(CellRollbackTest, DivergedTablesGiveNoTenantTheObjectsOrRevokedKeysOfTheOther) {
  const Tenant rotated = add_tenant("rotated").value();
  const Tenant tenant = get_tenant("tenant").value();
  run_for(100ms);
  const FeedUpdate fork = call_node(1, control::ReadReplica{.kind = control::FeedKind::kTenants}).value();
  const Tenant first = cluster_->add_tenant("first").value();
  expect_ok(write_object(first.id));
  expect_ok(change_tenant({.action = TenantAction::kRotateKeys, .name = "rotated"}));
  const Tenant only_even = add_tenant("only-even").value();
  run_for(100ms);
  const Tenant second{.id = first.id, .name = "second", .access_key = "access", .secret_key = "secret"};
  store_diverged_table({fork.cluster_id, fork.latest_version, fork.lineage},
                       {.last_id = second.id, .changed = {tenant, rotated, second}});
  restore_stopped_cluster({});
  const std::string placeholder = "recovered-" + std::to_string(first.id);
  EXPECT_THAT(expect_recovery().unknown_tenants, testing::ElementsAre(placeholder));
  EXPECT_TRUE(absl::IsNotFound(get_tenant("second").status()));
  EXPECT_NE(get_tenant("rotated").value().access_key, rotated.access_key);
  EXPECT_EQ(get_tenant("tenant").value().secret_key, tenant.secret_key);
  EXPECT_EQ(get_tenant("only-even").value_or(Tenant()).secret_key, only_even.secret_key);
  run_for(20s);
  expect_ok(head_object(first.id));
}

TEST_F(CellRollbackTest, MergedMapHasTheDrainsOfBothHistories) {
  kill_cell(0);
  run_for(5s);
  expect_ok(run_task(cluster_->get_admin().change_node(2, NodeAction::kDrain)));
  restore_state_for_even_cell();
  expect_ok(run_task(cluster_->get_admin().change_node(3, NodeAction::kDrain)));
  restart_data_path();
  expect_recovery();
  const ClusterMap map = fetch_map();
  for (NodeId node = 0; node < kNodeCount; ++node)
    EXPECT_EQ(map.nodes[node].draining, node == 2 || node == 3) << "node " << node;
}

TEST_F(CellRollbackTest, EachGroupKeepsTheMapUnderWhichItServed) {
  kill_cell(0);
  const ClusterMap odd_map = drain_node(1);
  restore_state_for_even_cell();
  const ClusterMap even_map = drain_node(0);
  restart_data_path();
  expect_ok(mistakes_->recover_state().status());
  const ClusterMap map = fetch_map();
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    const ClusterMap& expected = map.groups[id].disks[0].node % 2 == 0 ? even_map : odd_map;
    EXPECT_EQ(map.groups[id].join_epochs, expected.groups[id].join_epochs) << "group " << id;
  }
  expect_whole();
  read_all_keys();
}

}  // namespace
}  // namespace tierq
