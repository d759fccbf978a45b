#include <gtest/gtest-spi.h>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

constexpr NodeId kHolder = 8;
constexpr std::size_t kInterruptedKeyCount = 20;

// Every node is a member of every group. Gateway 1 crashes during its commits, and gateway 0 serves the other requests.
// A value is the metadata of an object, or "none".
class InterruptedWriteTest : public ClusterFixture {
 protected:
  InterruptedWriteTest() {
    config_.node_count = kGroupSize;
    config_.gateway_count = 2;
    config_.node.sweep_interval = 20s;
    for (std::size_t index = 0; index < kInterruptedKeyCount; ++index) keys_.push_back("k" + std::to_string(index));
  }

  void SetUp() override {
    start_cluster();
    for (const Bytes& key : keys_) expect_ok(put_value(key, "old"));
    run_for(1s);
  }

  Result<std::unique_ptr<ObjectWriter>> start_write(std::size_t gateway, const Bytes& key,
                                                    std::optional<Version> expected_version = std::nullopt) {
    const TimePoint deadline = cluster_->get_gateway_process(gateway).now() + 10s;
    auto writer = run_task(cluster_->get_gateway(gateway).get_objects().create_object(
        {.tenant = tenant_, .deadline = deadline, .expected_version = expected_version}, key, layout_));
    if (writer.ok()) expect_ok(run_task((*writer)->write_stripe(0, Bytes(layout_.size, 'x'), deadline)));
    return writer;
  }

  Status put_value(const Bytes& key, const Bytes& value, std::optional<Version> expected_version = std::nullopt) {
    const auto writer = start_write(0, key, expected_version);
    return writer.ok() ? run_task((*writer)->commit(value, get_deadline())) : writer.status();
  }

  // Repeats a conditional write until it applies.
  void update_value(const Bytes& key, const Bytes& value) {
    Status status;
    do {
      status = put_value(key, value, run_task(get_objects().head_object(make_context(), key)).value().version);
    } while (absl::IsAlreadyExists(status));
    expect_ok(status);
  }

  Result<Bytes> read_value(const Bytes& key) {
    const auto reader = run_task(get_objects().open_object(make_context(), key));
    if (absl::IsNotFound(reader.status())) return "none";
    if (!reader.ok()) return reader.status();
    const Status status = run_task((*reader)->read_stripe(0, get_deadline())).status();
    return status.ok() ? Result<Bytes>((*reader)->get_record().metadata) : status;
  }

  void expect_values(const Bytes& expected) {
    for (const Bytes& key : keys_) EXPECT_EQ(read_value(key).value_or("unreadable"), expected) << key;
  }

  static Task<> commit_write(std::unique_ptr<ObjectWriter> writer, TimePoint deadline) {
    (co_await writer->commit("interrupted", deadline)).IgnoreError();
  }

  // The commits of all keys reach the nodes from `first_holder` on.
  void interrupt_writes(NodeId first_holder = kHolder) {
    SimProcess& gateway = cluster_->get_gateway_process(1);
    std::vector<std::unique_ptr<ObjectWriter>> writers;
    writers.reserve(keys_.size());
    for (const Bytes& key : keys_) writers.push_back(start_write(1, key).value());
    for (NodeId node = 0; node < first_holder; ++node) cut_link(gateway, get_node(node));
    for (auto& writer : writers) gateway.spawn(commit_write(std::move(writer), gateway.now() + 10s));
    run_for(30ms);
    cluster_->kill_process(gateway);
    for (NodeId node = 0; node < kGroupSize; ++node)
      ASSERT_EQ(count_records(node, "interrupted"), node < first_holder ? 0 : keys_.size());
  }

  std::size_t count_records(NodeId node, const Bytes& value) {
    const ClusterMap map = fetch_map();
    return std::ranges::count_if(keys_, [&](const Bytes& name) {
      const Bytes key = make_tenant_key(tenant_, name);
      const GroupId group = KeyLocation(key, map.groups.size()).get_group();
      const MembershipInterval membership_interval{
          group, map.groups[group].join_epochs[map.groups[group].find_slot(node).value()]};
      return RecordStore(cluster_->get_node_storage(node)).get_record(membership_interval, key)->metadata == value;
    });
  }

  void expect_final_values(const Bytes& expected) {
    run_for(3 * config_.node.sweep_interval);
    expect_values(expected);
    for (NodeId node = 0; node < kGroupSize; ++node) EXPECT_EQ(count_records(node, expected), keys_.size()) << node;
    expect_whole();
  }

  // The commit of a delete of `name` that gateway 1 has claimed a version for, and that the test delivers.
  CommitRecord make_late_commit(const Bytes& name) {
    const Record record{.version = start_write(1, name).value()->get_version()};
    const ClusterMap map = fetch_map();
    const Bytes key = make_tenant_key(tenant_, name);
    return {.key = key,
            .group_epoch = map.get_group_epoch(KeyLocation(key, map.groups.size()).get_group()),
            .record = record,
            .needs_confirmation = true};
  }

  // `request` reaches the nodes from `first_node` on, and before any `end_node`, at the same time.
  void deliver_commit(const CommitRecord& request, NodeId first_node, std::optional<NodeId> end_node = std::nullopt) {
    rpc::CallSet<CommitRecord> calls(cluster_->get_rpc_client());
    for (NodeId node = first_node; node < end_node.value_or(cluster_->get_node_count()); ++node)
      calls.start_call(node, cluster_->get_rpc_client().get_peer(cluster_->get_node_address(node)), request);
    while (run_task(calls.wait_for_outcome(cluster_->get_simulator().now() + 1s))) {
    }
  }

  static Task<> store_status(Task<Status> task, std::optional<Status>& status) { status = co_await std::move(task); }

  // Writes "new" conditionally to each key, and calls `interrupt` during the commit: at its start for the first key,
  // at its end for the last one. Returns the status of each write.
  std::vector<Status> interrupt_updates(absl::FunctionRef<void(const CommitRecord& late_commit)> interrupt) {
    SimProcess& gateway = cluster_->get_gateway_process(0);
    gateway.set_link_fault({.round_trip = 20ms});
    const auto measured_writer = start_write(0, "measured", Version{}).value();
    const TimePoint start_time = gateway.now();
    expect_ok(run_task(measured_writer->commit("new", get_deadline())));
    const Duration step = (gateway.now() - start_time) / std::ssize(keys_);
    std::vector<Status> statuses;
    for (const Bytes& key : keys_) {
      const CommitRecord late_commit = make_late_commit(key);
      const auto writer =
          start_write(0, key, run_task(get_objects().head_object(make_context(), key))->version).value();
      std::optional<Status> status;
      gateway.spawn(store_status(writer->commit("new", get_deadline()), status));
      run_for(step * std::ssize(statuses));
      interrupt(late_commit);
      while (!status) run_for(10ms);
      statuses.push_back(*status);
    }
    return statuses;
  }

  void expect_acknowledged_values(const std::vector<Status>& statuses) {
    run_for(3 * config_.node.sweep_interval);
    for (std::size_t index = 0; index < keys_.size(); ++index) {
      if (statuses[index].ok()) EXPECT_EQ(read_value(keys_[index]).value_or("unreadable"), "new") << keys_[index];
    }
    EXPECT_TRUE(statuses.back().ok()) << statuses.back();
  }

  void cut_link(SimProcess& first, SimProcess& second) {
    cluster_->get_simulator().get_network().add_partition({&first}, {&second});
  }

  SimProcess& get_node(NodeId node) { return cluster_->get_node_process(node); }

  std::vector<Bytes> keys_;
  Layout layout_{100, 512 * kKiB};
};

TEST_F(InterruptedWriteTest, LaterPutOutranksItWhileItsHolderIsPaused) {
  interrupt_writes();
  cluster_->pause_process(get_node(kHolder));
  for (const Bytes& key : keys_) expect_ok(put_value(key, "new"));
  const Epoch boot_epoch = fetch_map().nodes[kHolder].boot_epoch;
  cluster_->resume_process(get_node(kHolder));
  expect_final_values("new");
  EXPECT_EQ(fetch_map().nodes[kHolder].boot_epoch, boot_epoch);
}

// The parameter tells whether the holder is paused while the long writes end.
class LongWriteTest : public InterruptedWriteTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsHolderPaused, LongWriteTest, testing::Bool());

TEST_P(LongWriteTest, IsWrittenAgainIfAnInterruptedWriteStartedAfterIt) {
  std::vector<std::unique_ptr<ObjectWriter>> writers;
  for (const Bytes& key : keys_) {
    writers.push_back(run_task(get_objects().create_object(make_context(), key, {2, 2 * kStripeSize})).value());
    for (const std::uint32_t stripe : {0, 1})
      expect_ok(run_task(writers.back()->write_stripe(stripe, "x", get_deadline())));
  }
  interrupt_writes();
  if (GetParam()) cluster_->pause_process(get_node(kHolder));
  for (std::size_t index = 0; index < keys_.size(); ++index) {
    const bool is_superseded = run_task(writers[index]->reopen_if_superseded(get_deadline())).value() != nullptr;
    expect_ok(is_superseded ? put_value(keys_[index], "new") : run_task(writers[index]->commit("new", get_deadline())));
  }
  writers.clear();
  if (GetParam()) cluster_->resume_process(get_node(kHolder));
  expect_final_values("new");
}

TEST_F(InterruptedWriteTest, LaterDeleteOutranksIt) {
  interrupt_writes();
  kill_node(kHolder);
  for (const Bytes& key : keys_) expect_ok(run_task(get_objects().delete_object(make_context(), key)));
  restart_node(kHolder);
  run_for(3 * config_.node.sweep_interval);
  expect_values("none");
}

TEST_F(InterruptedWriteTest, ConditionalWriteFinishesItFirst) {
  interrupt_writes();
  const Epoch boot_epoch = fetch_map().nodes[kHolder].boot_epoch;
  for (const Bytes& key : keys_) update_value(key, "new");
  expect_final_values("new");
  EXPECT_EQ(fetch_map().nodes[kHolder].boot_epoch, boot_epoch);
}

TEST_F(InterruptedWriteTest, CrashedHolderDropsItAfterAConditionalWrite) {
  interrupt_writes();
  kill_node(kHolder);
  for (const Bytes& key : keys_) update_value(key, "new");
  restart_node(kHolder);
  expect_final_values("new");
}

TEST_F(InterruptedWriteTest, TwoPausedHoldersDropItAfterAConditionalWrite) {
  layout_ = {100, 4 * kKiB};  // Seven nodes cannot store a stripe.
  interrupt_writes(kHolder - 1);
  for (const NodeId node : {7, 8}) cluster_->pause_process(get_node(node));
  for (const Bytes& key : keys_) update_value(key, "new");
  for (const NodeId node : {7, 8}) cluster_->resume_process(get_node(node));
  expect_values("new");
  expect_final_values("new");
}

// The parameter is the number of members that hold the abandoned records. Nodes 0 and 1 are down.
class AbandonedRecordTest : public InterruptedWriteTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    InterruptedWriteTest::SetUp();
    layout_ = {100, 4 * kKiB};
    const auto first_holder = static_cast<NodeId>(kGroupSize - GetParam());
    interrupt_writes(first_holder);
    for (NodeId node = first_holder; node < kGroupSize; ++node) cluster_->pause_process(get_node(node));
    for (const Bytes& key : keys_) update_value(key, "passed");
    for (const NodeId node : {0, 1}) kill_node(node);
    for (NodeId node = first_holder; node < kGroupSize; ++node) cluster_->resume_process(get_node(node));
  }
};
INSTANTIATE_TEST_SUITE_P(HolderCount, AbandonedRecordTest, testing::Values(1, 2));

TEST_P(AbandonedRecordTest, BlocksNoConditionalWriteWhileTwoOtherMembersAreDown) {
  run_for(3s);
  for (const Bytes& key : keys_) update_value(key, "new");
  for (const NodeId node : {0, 1}) restart_node(node);
  expect_final_values("new");
}

TEST_P(AbandonedRecordTest, BlocksNoConditionalWriteDirectlyAfterItsHoldersReturn) {
  for (const Bytes& key : keys_) update_value(key, "new");
  expect_values("new");
}

TEST_P(AbandonedRecordTest, SuspendsNoVoteUntilAConditionalWriteNeedsThat) {
  const Epoch boot_epoch = fetch_map().nodes[kHolder].boot_epoch;
  run_for(25s);
  EXPECT_EQ(fetch_map().nodes[kHolder].boot_epoch, boot_epoch);
  update_value(keys_[0], "new");
}

// Nodes 7 and 8 hold the abandoned records, and no member has had time to merge since the conditional writes.
class DisputedRecordTest : public InterruptedWriteTest {
 protected:
  void SetUp() override {
    InterruptedWriteTest::SetUp();
    layout_ = {100, 4 * kKiB};
    interrupt_writes(kHolder - 1);
    for (const NodeId node : {7, 8}) cluster_->pause_process(get_node(node));
    for (const Bytes& key : keys_) update_value(key, "new");
  }

  void kill_nodes_and_resume_holders(NodeId node_count) {
    for (NodeId node = 0; node < node_count; ++node) kill_node(node);
    for (const NodeId node : {7, 8}) cluster_->resume_process(get_node(node));
  }

  void expect_heads(const Bytes& expected) {
    for (const Bytes& key : keys_)
      EXPECT_EQ(run_task(get_objects().head_object(make_context(), key)).value_or(Record{}).metadata, expected) << key;
  }
};

TEST_F(DisputedRecordTest, ConditionalWriteSurvivesThreeEmptiedDisks) {
  kill_nodes_and_resume_holders(3);
  for (NodeId node = 0; node < 3; ++node) restart_node(node, RestartDisk::kEmpty);
  run_for(3 * config_.node.sweep_interval);
  expect_heads("new");
}

TEST_F(DisputedRecordTest, ConditionalWriteSurvivesASalvageFromThreeMembers) {
  kill_nodes_and_resume_holders(6);
  for (NodeId node = 0; node < 6; ++node) restart_node(node, RestartDisk::kEmpty);
  run_for(15s);
  expect_heads("new");
}

TEST_F(DisputedRecordTest, KeyIsReadAndListedWhileFourOtherMembersAreDown) {
  kill_nodes_and_resume_holders(4);
  run_for(3s);
  expect_heads("new");
  expect_ok(run_task(get_objects().list_objects(make_context(), {"k0", "k1"}, 1)).status());
}

TEST_F(DisputedRecordTest, ReplacementVotesWhileTwoOtherMembersAreDown) {
  kill_nodes_and_resume_holders(3);
  restart_node(0, RestartDisk::kEmpty);
  run_for(10s);
  expect_heads("new");
  for (const Bytes& key : keys_) expect_ok(put_value(key, "later"));
}

// Only five members would store the write, and a salvage could lose them all.
TEST_F(DisputedRecordTest, HolderGivesNoVoteForAConditionalWriteThatItCannotStore) {
  const ClusterMap map = fetch_map();
  CommitRecord request{.key = make_tenant_key(tenant_, keys_[0]),
                       .record = run_task(get_objects().head_object(make_context(), keys_[0])).value()};
  request.group_epoch = map.get_group_epoch(KeyLocation(request.key, map.groups.size()).get_group());
  kill_nodes_and_resume_holders(0);
  expect_ok(call_node(0, request).status());
  EXPECT_TRUE(absl::IsUnavailable(call_node(kHolder, request).status()));
}

// No later write is stored, and the replacement makes the records outdated.
TEST_F(InterruptedWriteTest, FencedRecordDoesNotKeepAReplacementFromVoting) {
  layout_ = {100, 4 * kKiB};
  for (const Bytes& key : keys_) {
    const CommitRecord commit = make_late_commit(key);
    const ReadRecord fence{
        .key = commit.key, .group_epoch = commit.group_epoch, .fence = start_write(0, key).value()->get_version()};
    for (NodeId node = 0; node < 7; ++node) expect_ok(call_node(node, fence).status());
    CommitRecord object_commit = commit;
    object_commit.record.exists = true;
    object_commit.record.layout = layout_;
    deliver_commit(object_commit, 7);
  }
  for (NodeId node = 0; node < 3; ++node) kill_node(node);
  restart_node(0, RestartDisk::kEmpty);
  run_for(10s);
  for (const Bytes& key : keys_) expect_ok(put_value(key, "later"));
}

using KnownIssueFencedPut = InterruptedWriteTest;

// Nodes 7 and 8 need a leader to drop the interrupted PUT, and a silent member could be its third holder.
TEST_F(KnownIssueFencedPut, RefusesNoConditionalWriteWithoutALeader) {
  layout_ = {100, 4 * kKiB};
  const Bytes& key = keys_[0];
  const auto try_update = [&] {
    return put_value(key, "new", run_task(get_objects().head_object(make_context(), key)).value().version);
  };
  interrupt_writes(7);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  for (const NodeId node : {7, 8}) cut_link(cluster_->get_gateway_process(0), get_node(node));
  update_value(key, "first");
  cluster_->heal_partitions();
  run_for(20s);
  expect_ok(try_update());
  kill_node(0);
  run_for(20s);
  EXPECT_NONFATAL_FAILURE(expect_ok(try_update()), "an interrupted write of the key can still take effect");
  expect_ok(put_value(key, "plain"));
  expect_ok(try_update());
}

// A read would otherwise return it from five members, and two that survive three losses could then be outvoted.
TEST_F(InterruptedWriteTest, RestartedHolderStillAwaitsItsConfirmation) {
  interrupt_writes();
  restart_node(kHolder);
  ReadRecord request{.key = make_tenant_key(tenant_, keys_[0])};
  Result<ReadRecord::Reply> reply;
  for (int attempt = 0; attempt < 1000 && !reply.ok(); ++attempt, run_for(10ms)) {
    const ClusterMap map = fetch_map();
    request.group_epoch = map.get_group_epoch(KeyLocation(request.key, map.groups.size()).get_group());
    reply = call_node(kHolder, request);
  }
  EXPECT_EQ(reply.value().record.metadata, "interrupted");
  EXPECT_TRUE(reply->is_unconfirmed);
  run_for(5s);
  EXPECT_TRUE(call_node(kHolder, request).value().record.is_confirmed);
}

// Each restarted holder finds all its sources equal. The three other members would later take the records for
// abandoned.
TEST_F(InterruptedWriteTest, NoReadReturnsItFromSixRestartedHolders) {
  constexpr NodeId kFirstHolder = 3;
  interrupt_writes(kFirstHolder);
  for (NodeId node = 0; node < kFirstHolder; ++node) kill_node(node);
  for (NodeId node = kFirstHolder; node < kGroupSize; ++node) {
    restart_node(node);
    run_for(2s);
  }
  expect_ok(client_->read_key(0).status());
  EXPECT_TRUE(absl::IsUnavailable(run_task(get_objects().head_object(make_context(), keys_[0])).status()));
  EXPECT_TRUE(absl::IsUnavailable(run_task(get_objects().list_objects(make_context(), {"k0", "k1"}, 1)).status()));
  restart_node(0);
  run_for(2s);
  expect_values("interrupted");
}

// The joining member cannot tell whether the members with the higher record have had the lower one.
TEST_F(InterruptedWriteTest, TwoOfOneKeyDoNotStopTheWritesOfOtherKeys) {
  layout_ = {100, 4 * kKiB};
  for (const NodeId first_holder : {5, 7}) {
    CommitRecord commit = make_late_commit(keys_[0]);
    commit.record.exists = true;
    commit.record.layout = layout_;
    deliver_commit(commit, first_holder, /*end_node=*/first_holder + 2);
  }
  const CommitRecord commit = make_late_commit(keys_[0]);
  const ReadRecord fence{.key = commit.key, .group_epoch = commit.group_epoch, .fence = commit.record.version};
  for (NodeId node = 0; node < kGroupSize; ++node) expect_ok(call_node(node, fence).status());
  for (NodeId node = 0; node < 3; ++node) kill_node(node);
  restart_node(0, RestartDisk::kEmpty);
  run_for(10s);
  Status status;
  for (std::uint32_t key = 0; key < kKeyCount && status.ok(); ++key) status = client_->write_key(key, layout_);
  expect_ok(status);
}

class EvictedFenceTest : public InterruptedWriteTest {
 protected:
  // Fills the fence table of `node` with other keys, whose ballots are far above those of `keys_`.
  void evict_fences(NodeId node) {
    const ClusterMap map = fetch_map();
    ReadRecord request{.group_epoch = map.get_group_epoch(0), .fence = Version{.epoch = map.epoch, .counter = 1000}};
    const ReadRecord probe{.key = make_tenant_key(tenant_, "unfenced"), .group_epoch = request.group_epoch};
    for (int index = 0; !call_node(node, probe).value().fence; ++index) {
      request.key = make_tenant_key(tenant_, std::to_string(index) + Bytes(256 * kKiB, 'x'));
      ASSERT_TRUE(call_node(node, request).ok());
    }
  }
};

// Gateway 1 stops at another point of its commit for each key. What it has sent arrives after the conditional write.
TEST_F(EvictedFenceTest, LateRepetitionUndoesNoConditionalWrite) {
  std::vector<std::unique_ptr<ObjectWriter>> writers;
  writers.reserve(keys_.size());
  for (const Bytes& key : keys_) writers.push_back(start_write(1, key).value());
  for (NodeId node = 0; node < kGroupSize; ++node) evict_fences(node);
  SimProcess& gateway = cluster_->get_gateway_process(1);
  gateway.set_link_fault({.round_trip = 30ms});
  for (std::size_t index = 0; index < keys_.size(); ++index) {
    const Bytes& key = keys_[index];
    const Version base = run_task(get_objects().head_object(make_context(), key))->version;
    std::optional<Status> plain_status;
    gateway.spawn(store_status(writers[index]->commit("plain", gateway.now() + 10s), plain_status));
    run_for(7ms * index);
    gateway.set_link_fault({.round_trip = 4s});
    run_for(20ms);
    cluster_->pause_process(gateway);
    gateway.set_link_fault({.round_trip = 30ms});
    const Status status = put_value(key, "new", base);
    run_for(3s);
    EXPECT_EQ(read_value(key).value_or("unreadable"), status.ok() ? "new" : "plain") << index << status;
    cluster_->resume_process(gateway);
    while (!plain_status) run_for(10ms);
    expect_ok(*plain_status);
  }
}

TEST_F(EvictedFenceTest, ConditionalWriteFinishesAnInterruptedOneWhileTwoMembersAreDown) {
  layout_ = {100, 4 * kKiB};
  const Version base = run_task(get_objects().head_object(make_context(), keys_[0]))->version;
  for (const NodeId node : {0, 1}) kill_node(node);
  run_for(3s);
  const CommitRecord request = make_late_commit(keys_[0]);
  for (NodeId node = 2; node < kHolder; ++node) evict_fences(node);
  deliver_commit(request, kHolder);
  const Status status = put_value(keys_[0], "new", base);
  EXPECT_TRUE(absl::IsAlreadyExists(status)) << status;
  EXPECT_EQ(read_value(keys_[0]).value_or("unreadable"), "none");
}

TEST_F(InterruptedWriteTest, RestartOfAllNodesKeepsTheConditionalWrite) {
  interrupt_writes();
  kill_node(kHolder);
  for (const Bytes& key : keys_) update_value(key, "new");
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
  expect_final_values("new");
}

TEST_F(InterruptedWriteTest, HolderThatReachesFourMembersDoesNotSpreadIt) {
  interrupt_writes();
  cluster_->isolate_process(get_node(kHolder));
  for (const Bytes& key : keys_) update_value(key, "new");
  cluster_->heal_partitions();
  for (NodeId node = 0; node < 4; ++node) cut_link(get_node(kHolder), get_node(node));
  run_for(2 * config_.node.sweep_interval);
  cluster_->heal_partitions();
  expect_final_values("new");
}

TEST_F(InterruptedWriteTest, RestartWithoutTwoMembersKeepsTheConditionalWrite) {
  interrupt_writes();
  kill_node(kHolder);
  for (const Bytes& key : keys_) update_value(key, "new");
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node);
  for (NodeId node = 2; node < kGroupSize; ++node) restart_node(node);
  run_for(5s);
  expect_values("new");
  for (const NodeId node : {0, 1}) restart_node(node);
  expect_final_values("new");
}

TEST_F(InterruptedWriteTest, CommitThatArrivesAfterItsGatewayCrashedUndoesNoConditionalWrite) {
  const CommitRecord request = make_late_commit(keys_[0]);
  cluster_->kill_process(cluster_->get_gateway_process(1));
  update_value(keys_[0], "new");
  for (NodeId node = 0; node < kGroupSize; ++node) call_node(node, request).IgnoreError();
  run_for(3 * config_.node.sweep_interval);
  EXPECT_EQ(read_value(keys_[0]).value_or("unreadable"), "new");
}

TEST_F(InterruptedWriteTest, RunningWriteReplacesTheConditionalWriteThatPassedIt) {
  const std::unique_ptr<ObjectWriter> writer = start_write(1, keys_[0]).value();
  update_value(keys_[0], "conditional");
  expect_ok(run_task(writer->commit("plain", get_deadline())));
  EXPECT_EQ(read_value(keys_[0]).value_or("unreadable"), "plain");
}

TEST_F(InterruptedWriteTest, SlowWriteEndsBesideAChainOfConditionalWrites) {
  bool is_updating = true;
  const auto update_repeatedly = [&]() -> Task<> {
    while (is_updating) {
      RequestContext context = make_context();
      context.expected_version = (co_await get_objects().head_object(context, keys_[0])).value().version;
      const auto writer = co_await get_objects().create_object(context, keys_[0], Layout::for_size(1));
      if (!writer.ok()) continue;
      expect_ok(co_await (*writer)->write_stripe(0, "x", context.deadline));
      (co_await (*writer)->commit("conditional", context.deadline)).IgnoreError();
    }
  };
  SimProcess& slow_gateway = cluster_->get_gateway_process(1);
  slow_gateway.set_link_fault({.round_trip = 30ms});
  cluster_->get_gateway_process(0).spawn(update_repeatedly());
  for (int count = 0; count < 10; ++count)
    expect_ok(run_task(start_write(1, keys_[0]).value()->commit("plain", slow_gateway.now() + 10s)));
  is_updating = false;
  run_for(5s);
}

// The parameter is the number of members that the late commit reaches.
class LateCommitTest : public InterruptedWriteTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(HolderCount, LateCommitTest, testing::Values(1, 2, 3, 5, 9));

TEST_P(LateCommitTest, UndoesNoConditionalWriteThatItArrivesDuring) {
  const std::vector<Status> statuses = interrupt_updates(
      [&](const CommitRecord& request) { deliver_commit(request, static_cast<NodeId>(kGroupSize - GetParam())); });
  for (const Status& status : statuses) EXPECT_TRUE(status.ok() || absl::IsAlreadyExists(status)) << status;
  expect_acknowledged_values(statuses);
}

TEST_P(LateCommitTest, UndoesNoConditionalWriteWhileTwoOtherMembersAreDown) {
  layout_ = {100, 4 * kKiB};
  for (const NodeId node : {0, 1}) kill_node(node);
  run_for(3s);
  const std::vector<Status> statuses = interrupt_updates(
      [&](const CommitRecord& request) { deliver_commit(request, static_cast<NodeId>(kGroupSize - GetParam())); });
  for (const Status& status : statuses) EXPECT_TRUE(status.ok() || absl::IsAlreadyExists(status)) << status;
  for (const NodeId node : {0, 1}) restart_node(node);
  expect_acknowledged_values(statuses);
}

// A new node cannot catch up. The group of each key has that node, and nodes 0, 1, 7 and 8.
class JoiningFenceTest : public InterruptedWriteTest {
 protected:
  static constexpr NodeId kNewNode = kGroupSize;

  void SetUp() override {
    InterruptedWriteTest::SetUp();
    layout_ = {100, 4 * kKiB};
    ASSERT_EQ(cluster_->add_node().value(), kNewNode);
    for (NodeId node = 0; node < kNewNode; ++node) cut_link(get_node(kNewNode), get_node(node));
    run_for(3s);
    const ClusterMap map = fetch_map();
    keys_.clear();
    for (int index = 0; keys_.size() < kInterruptedKeyCount; ++index) {
      const Bytes key = "moving" + std::to_string(index);
      const Group& group = map.groups[KeyLocation(make_tenant_key(tenant_, key), map.groups.size()).get_group()];
      const auto is_member = [&](NodeId node) { return group.find_slot(node).has_value(); };
      if (!std::ranges::all_of(std::array<NodeId, 5>{0, 1, 7, 8, kNewNode}, is_member)) continue;
      keys_.push_back(key);
      expect_ok(put_value(key, "old"));
    }
  }

  Result<ReadRecord::Reply> read_record(NodeId node, const ReadRecord& request) {
    rpc::CallSet<ReadRecord> calls(cluster_->get_rpc_client());
    calls.start_call(node, cluster_->get_rpc_client().get_peer(cluster_->get_node_address(node)), request);
    const auto outcome = run_task(calls.wait_for_outcome(cluster_->get_simulator().now() + 1s));
    return outcome ? outcome->result : absl::DeadlineExceededError("no reply");
  }
};

// The late commit reaches the new node, and the two members that gateway 0 cannot.
TEST_F(JoiningFenceTest, LateCommitUndoesNoConditionalWrite) {
  for (const NodeId node : {7, 8}) cut_link(cluster_->get_gateway_process(0), get_node(node));
  const std::vector<Status> statuses =
      interrupt_updates([&](const CommitRecord& request) { deliver_commit(request, 7); });
  for (const Status& status : statuses) EXPECT_TRUE(status.ok() || absl::IsAlreadyExists(status)) << status;
  cluster_->heal_partitions();
  expect_acknowledged_values(statuses);
}

// No conditional write is stored yet, so only the fence keeps the new node from becoming the third holder.
TEST_F(JoiningFenceTest, MemberTakesNoFencedRecordFromACommitOrWhileCatchingUp) {
  std::vector<CommitRecord> commits;
  for (const Bytes& key : keys_) {
    const CommitRecord& commit = commits.emplace_back(make_late_commit(key));
    const ReadRecord request{.key = commit.key,
                             .group_epoch = commit.group_epoch,
                             .fence = start_write(0, key).value()->get_version(),
                             .accepts_joining = true};
    for (NodeId node = 0; node < 7; ++node) read_record(node, request).IgnoreError();  // One is no member.
    ASSERT_TRUE(read_record(kNewNode, request).value().is_joining);
    deliver_commit(commit, 7);
  }
  // The new node copies the records of node 7 or 8 before it can merge.
  cluster_->heal_partitions();
  for (NodeId node = 0; node < 7; ++node) cut_link(get_node(kNewNode), get_node(node));
  run_for(10s);
  cluster_->heal_partitions();
  for (const TimePoint deadline = cluster_->get_simulator().now() + 30s; !commits.empty(); run_for(10ms)) {
    ASSERT_LT(cluster_->get_simulator().now(), deadline) << "the new node gave no vote in the epoch of the fences";
    std::erase_if(commits, [&](const CommitRecord& commit) {
      const auto vote = read_record(kNewNode, {.key = commit.key, .group_epoch = commit.group_epoch});
      if (vote.ok()) EXPECT_EQ(vote->record.metadata, "old");
      return vote.ok();
    });
  }
}

// Of the six members that can still answer a merge, two have the late commit and only four the conditional write.
TEST_F(JoiningFenceTest, ConditionalWriteSurvivesTheLossOfTwoOtherVoters) {
  for (const Bytes& key : keys_) {
    const CommitRecord commit = make_late_commit(key);
    deliver_commit(commit, 7, /*end_node=*/kNewNode);
  }
  for (const NodeId node : {7, 8}) cluster_->kill_process(get_node(node));
  run_for(3s);
  for (const Bytes& key : keys_) update_value(key, "new");
  for (const NodeId node : {0, 1}) cluster_->kill_process(get_node(node));
  for (const NodeId node : {0, 1}) restart_node(node, RestartDisk::kEmpty);
  for (const NodeId node : {7, 8}) restart_node(node);
  cluster_->heal_partitions();
  run_for(3 * config_.node.sweep_interval);
  expect_values("new");
}

// The fences are in memory, and the holder of the late commit is silent until the other members have lost them.
TEST_F(InterruptedWriteTest, RestartOfAllNodesDuringAConditionalWriteUndoesNoAcknowledgement) {
  SimProcess& gateway = cluster_->get_gateway_process(0);
  cut_link(gateway, get_node(kHolder));
  expect_acknowledged_values(interrupt_updates([&](const CommitRecord& request) {
    cluster_->pause_process(gateway);
    deliver_commit(request, kHolder);
    for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
    run_for(3s);
    cluster_->resume_process(gateway);
  }));
}

TEST_F(InterruptedWriteTest, RepeatedCommitOnThreeMembersOfWhichOneIsSilentUndoesNoConditionalWrite) {
  CommitRecord request = make_late_commit(keys_[0]);
  update_value(keys_[0], "passed");
  const Version passed_version = run_task(get_objects().head_object(make_context(), keys_[0]))->version;
  request.known_version = call_node(kHolder, request).value().later_version.value();
  deliver_commit(request, kHolder - 2);
  cluster_->pause_process(get_node(kHolder));
  const Status status = put_value(keys_[0], "new", passed_version);
  cluster_->resume_process(get_node(kHolder));
  run_for(3 * config_.node.sweep_interval);
  EXPECT_TRUE(status.ok() || absl::IsAlreadyExists(status)) << status;
  EXPECT_EQ(read_value(keys_[0]).value_or("unreadable"), status.ok() ? "new" : "none");
}

// Gateway 1 reaches the only holder and four other members. It pauses at another point of its read for each key.
TEST_F(InterruptedWriteTest, DelayedWriteBackUndoesNoConditionalWrite) {
  SimProcess& reader = cluster_->get_gateway_process(1);
  reader.set_link_fault({.round_trip = 20ms});
  const auto read_key = [&](Bytes key) -> Task<> {
    const RequestContext context{.tenant = tenant_, .deadline = reader.now() + 10s};
    (co_await cluster_->get_gateway(1).get_objects().head_object(context, key)).IgnoreError();
  };
  for (std::size_t index = 0; index < keys_.size(); ++index) {
    const Version base = run_task(get_objects().head_object(make_context(), keys_[index]))->version;
    CommitRecord request = make_late_commit(keys_[index]);
    request.needs_confirmation = false;  // As after a restart of the holder.
    const auto writer = start_write(0, keys_[index], base).value();
    const ClusterMap map = fetch_map();
    const KeyLocation location(request.key, map.groups.size());
    const NodeId holder = location.get_member(map, 0).node;
    for (std::size_t member = kReadQuorum; member < kGroupSize; ++member)
      cut_link(reader, get_node(location.get_member(map, member).node));
    cut_link(cluster_->get_gateway_process(0), get_node(holder));
    run_for(2s);
    expect_ok(call_node(holder, request).status());
    reader.spawn(read_key(keys_[index]));
    run_for(3ms * index);
    cluster_->pause_process(reader);
    const Status status = run_task(writer->commit("new", get_deadline()));
    cluster_->resume_process(reader);
    cluster_->heal_partitions();
    run_for(10s);
    EXPECT_EQ(read_value(keys_[index]).value_or("unreadable"), status.ok() ? "new" : "none") << index << status;
  }
}

TEST_F(InterruptedWriteTest, ConditionalWriteFinishesARepeatedCommitFirst) {
  CommitRecord request = make_late_commit(keys_[0]);
  update_value(keys_[0], "passed");
  const Version passed_version = run_task(get_objects().head_object(make_context(), keys_[0]))->version;
  request.known_version = call_node(kHolder, request).value().later_version.value();
  run_for(1s);
  const ClusterMap map = fetch_map();
  const KeyLocation location(request.key, map.groups.size());
  for (const std::size_t index : {6, 7, 8})
    expect_ok(call_node(location.get_member(map, index).node, request).status());
  const Status status = put_value(keys_[0], "new", passed_version);
  run_for(3 * config_.node.sweep_interval);
  EXPECT_TRUE(absl::IsAlreadyExists(status)) << status;
  EXPECT_EQ(read_value(keys_[0]).value_or("unreadable"), "none");
}

TEST_F(InterruptedWriteTest, LateRepetitionUndoesNoWriteAfterAnEarlierPutLoweredTheVersion) {
  const Bytes& name = keys_[0];
  const std::unique_ptr<ObjectWriter> earlier_writer = start_write(0, name).value();
  const Record record{.version = start_write(1, name).value()->get_version()};
  for (int count = 0; count < 3; ++count) update_value(name, "passed");
  const ClusterMap map = fetch_map();
  const Bytes key = make_tenant_key(tenant_, name);
  const CommitRecord repetition{.key = key,
                                .group_epoch = map.get_group_epoch(KeyLocation(key, map.groups.size()).get_group()),
                                .record = record,
                                .needs_confirmation = true,
                                .known_version = run_task(get_objects().head_object(make_context(), name))->version};
  expect_ok(run_task(earlier_writer->commit("earlier", get_deadline())));
  update_value(name, "new");
  for (NodeId node = 0; node < kGroupSize; ++node) call_node(node, repetition).IgnoreError();
  run_for(3 * config_.node.sweep_interval);
  EXPECT_EQ(read_value(name).value_or("unreadable"), "new");
}

TEST_F(InterruptedWriteTest, ItsClaimOutlastsAConditionalWriteThatAnEarlierPutReplaces) {
  std::vector<std::unique_ptr<ObjectWriter>> earlier_writers;
  earlier_writers.reserve(keys_.size());
  for (const Bytes& key : keys_) earlier_writers.push_back(start_write(0, key).value());
  interrupt_writes();
  cluster_->pause_process(get_node(kHolder));
  for (std::size_t index = 0; index < keys_.size(); ++index) {
    update_value(keys_[index], "conditional");
    expect_ok(run_task(earlier_writers[index]->commit("earlier", get_deadline())));
    expect_ok(put_value(keys_[index], "new"));
  }
  cluster_->resume_process(get_node(kHolder));
  expect_final_values("new");
}

TEST_F(InterruptedWriteTest, WriteThatFailsWithThreeMembersDownLeavesItsKeyReadable) {
  for (NodeId node = 0; node < 3; ++node) kill_node(node);
  run_for(3s);
  EXPECT_FALSE(run_task(get_objects().delete_object(make_context(), keys_[0])).ok());
  EXPECT_EQ(read_value(keys_[0]).value_or("unreadable"), "old");
  expect_ok(run_task(get_objects().list_objects(make_context(), {"k0", "k1"}, 1)).status());
}

TEST_F(InterruptedWriteTest, ItDoesNotReplaceAnObjectAfterItsShardsWereLost) {
  interrupt_writes();
  kill_node(kHolder);
  run_for(3s);
  for (NodeId node = 0; node < 4; ++node) {
    restart_node(node, RestartDisk::kEmpty);
    run_for(15s);
  }
  restart_node(kHolder);
  expect_final_values("old");
}

TEST_F(InterruptedWriteTest, HolderFinishesItWithinSeconds) {
  interrupt_writes();
  run_for(3s);
  for (NodeId node = 0; node < kGroupSize; ++node) EXPECT_EQ(count_records(node, "interrupted"), keys_.size());
  expect_final_values("interrupted");
}

TEST_F(InterruptedWriteTest, NoReadReturnsItFromMembersThatASalvageCanLose) {
  constexpr NodeId kSurvivorCount = 4;
  interrupt_writes(kSurvivorCount);
  for (NodeId node = 0; node < kSurvivorCount; ++node) cluster_->pause_process(get_node(node));
  run_for(2s);
  const Result<Record> head = run_task(get_objects().head_object(make_context(), keys_[0]));
  const Result<ListPage> page = run_task(get_objects().list_objects(make_context(), {"k0", "k1"}, 1));

  for (NodeId node = kSurvivorCount; node < kGroupSize; ++node) kill_node(node);
  for (NodeId node = 0; node < kSurvivorCount; ++node) restart_node(node);
  for (NodeId node = kSurvivorCount; node < kGroupSize; ++node) restart_node(node, RestartDisk::kEmpty);
  run_for(30s);
  ASSERT_EQ(run_task(get_objects().head_object(make_context(), keys_[0])).value().metadata, "old");
  EXPECT_TRUE(absl::IsUnavailable(head.status())) << head.status();
  EXPECT_TRUE(absl::IsUnavailable(page.status())) << page.status();
}

TEST_F(InterruptedWriteTest, AcknowledgedWriteIsFoundWithFourMembersDown) {
  for (const Bytes& key : keys_) expect_ok(put_value(key, "new"));
  for (NodeId node = 0; node < 4; ++node) kill_node(node);
  for (const Bytes& key : keys_)
    EXPECT_EQ(run_task(get_objects().head_object(make_context(), key)).value_or(Record{}).metadata, "new");
}

}  // namespace
}  // namespace tierq
