#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// Every node is a member of every group.
class RecoveryTest : public ClusterFixture {
 protected:
  RecoveryTest() {
    config_.node_count = kGroupSize;
    config_.controller.groups_per_disk = 4;
  }

  void TearDown() override {
    if (extra_process_ != nullptr) extra_process_->crash(CrashKind::kKill);
    extra_node_.reset();
    extra_storage_.reset();
    ClusterFixture::TearDown();
  }

  // Starts a process of node `id` on `process`, with a copy of the node's disk.
  void start_node_copy(NodeId id, SimProcess& process) {
    NodeConfig config = config_.node;
    config.id = id;
    config.is_declared_moved = true;
    config.listen_address = process.get_name() + ":7000";
    config.access = cluster_->get_access();
    extra_process_ = &process;
    extra_disk_ = cluster_->get_node_disk(id);
    extra_storage_ = std::make_unique<SimStorage>(process, extra_disk_);
    extra_node_ = Node::start(config, process, *extra_storage_, *policy_).value();
    run_for(3s);
    EXPECT_EQ(fetch_map().nodes[id].address, config.listen_address);
  }

  void wipe_nodes_in_turn(NodeId node_count) {
    for (NodeId node = 0; node < node_count; ++node) {
      restart_node(node, RestartDisk::kEmpty);
      expect_whole();
    }
  }

 private:
  SimProcess* extra_process_ = nullptr;
  SimDisk extra_disk_;
  std::unique_ptr<SimStorage> extra_storage_;
  std::unique_ptr<Node> extra_node_;
};

TEST_F(RecoveryTest, UploadRestoresTheShardsThatItLostBeforeItsCommit) {
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_without_commit(kKeyCount);
  wipe_nodes_in_turn(3);
  expect_ok(run_task(writer->commit({}, get_deadline())));
  EXPECT_GE(find_shards(kKeyCount).size(), kGroupSize - 1);
  kill_node(3);
  kill_node(4);
  const auto reader =
      run_task(get_objects().open_object(make_context(), campaign::RegisterClient::get_key_name(kKeyCount))).value();
  EXPECT_EQ(run_task(reader->read_stripe(0, get_deadline())).value_or(""), Bytes(100, 'x'));
}

TEST_F(RecoveryTest, UploadThatLostTwoShardsWaitsForLateHolders) {
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_without_commit(kKeyCount);
  wipe_nodes_in_turn(2);
  for (const NodeId node : {2, 3}) cluster_->pause_process(cluster_->get_node_process(node));
  Runtime& supervisor = cluster_->get_simulator().get_supervisor();
  Timer resumption(supervisor.get_timers(), [&] {
    for (const NodeId node : {2, 3}) cluster_->resume_process(cluster_->get_node_process(node));
  });
  resumption.start_at(supervisor.now() + 2s);
  expect_ok(run_task(writer->commit({}, get_deadline())));
  EXPECT_GE(find_shards(kKeyCount).size(), kGroupSize - 1);
}

// The one node outside the group takes shard 7 of stripe 0 and shard 0 of stripe 1. A restoration of stripe 0 that
// fails for lack of nodes also gives it shard 0 of that stripe.
TEST_F(RecoveryTest, UploadDoesNotRelyOnTwoShardsOfOneSubstitute) {
  config_.node_count = kGroupSize + 1;
  config_.controller.out_timeout = 10min;
  start_cluster();
  const ClusterMap map = fetch_map();
  const std::string key = campaign::RegisterClient::get_key_name(kKeyCount);
  const KeyLocation location(make_tenant_key(tenant_, key), map.groups.size());
  SimProcess& paused_member = cluster_->get_node_process(location.get_member(map, 8).node);
  cluster_->pause_process(paused_member);
  kill_node(location.get_member(map, 7).node);
  run_for(5s);
  const auto writer = run_task(get_objects().create_object(make_context(), key, {200, 2 * kStripeSize})).value();
  expect_ok(run_task(writer->write_stripe(0, Bytes(100, 'x'), get_deadline())));
  restart_node(location.get_member(map, 7).node);
  run_for(5s);
  kill_node(location.get_member(map, 0).node);
  run_for(5s);
  expect_ok(run_task(writer->write_stripe(1, Bytes(100, 'y'), get_deadline())));
  kill_node(location.get_member(map, 7).node);
  run_for(5s);

  Runtime& supervisor = cluster_->get_simulator().get_supervisor();
  Timer resumption(supervisor.get_timers(), [&] { cluster_->resume_process(paused_member); });
  resumption.start_at(supervisor.now() + 11s);
  expect_ok(run_task(writer->commit({}, get_deadline() + 20s)));
  std::set<NodeId> holders;
  for (const auto& [disk, id] : find_shards(kKeyCount)) {
    if (id.stripe == 0) holders.insert(disk.node);
  }
  EXPECT_EQ(holders.size(), kGroupSize - 1);
}

TEST_F(RecoveryTest, CommitThatIsRetriedWhileItsShardsAreLostKeepsThePreviousValue) {
  config_.node_count = kGroupSize;
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_without_commit(0);
  std::vector<SimProcess*> nodes(kGroupSize);
  for (NodeId node = 0; node < kGroupSize; ++node) nodes[node] = &cluster_->get_node_process(node);
  cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)}, nodes);
  std::optional<Status> status;
  const auto commit_write = [](ObjectWriter& target, TimePoint deadline, std::optional<Status>& result) -> Task<> {
    result = co_await target.commit({}, deadline);
  };
  cluster_->get_gateway_process(0).spawn(commit_write(*writer, get_deadline(), status));
  wipe_nodes_in_turn(4);
  ASSERT_FALSE(status.has_value());
  cluster_->heal_partitions();
  run_for(15s);
  EXPECT_FALSE(status.value_or(absl::OkStatus()).ok());
  read_all_keys();
}

TEST_F(RecoveryTest, UploadThatLostAStripeFailsAndKeepsThePreviousValue) {
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_without_commit(0);
  wipe_nodes_in_turn(4);
  EXPECT_FALSE(run_task(writer->commit({}, get_deadline())).ok());
  read_all_keys();
}

TEST_F(RecoveryTest, SupersededUploadSucceedsThoughItsShardsAreCollected) {
  config_.node.collection_delay = 1s;
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_without_commit(0);
  for (int count = 0; count < 2; ++count) expect_ok(client_->write_key(0, {100, 512 * kKiB}));
  run_for(3s);
  restart_node(0);
  expect_whole();
  expect_ok(run_task(writer->commit({}, get_deadline())));
  read_all_keys();
}

TEST_F(RecoveryTest, UploadNoticesLostShardsWhileItsGatewayReachesNoController) {
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_without_commit(0);
  cluster_->isolate_process(cluster_->get_gateway_process(0));
  wipe_nodes_in_turn(4);
  run_for(1s);
  cluster_->heal_partitions();
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->isolate_process(cluster_->get_controller_process(index));
  EXPECT_FALSE(run_task(writer->commit({}, get_deadline())).ok());
  read_all_keys();
}

TEST_F(RecoveryTest, GroupWithThreeJoiningMembersRecoversFromPowerLoss) {
  start_cluster();
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
  for (NodeId node = 0; node < kGroupSize; ++node)
    restart_node(node, node < 3 ? RestartDisk::kEmpty : RestartDisk::kSame);
  expect_whole();
  read_all_keys();
}

TEST_F(RecoveryTest, GroupWithAJoiningAndTwoLostMembersRecoversFromPowerLoss) {
  start_cluster();
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
  for (NodeId node = 2; node < kGroupSize; ++node)
    restart_node(node, node == 2 ? RestartDisk::kEmpty : RestartDisk::kSame);
  run_for(config_.controller.out_timeout + 5s);
  read_all_keys();
}

TEST_F(RecoveryTest, MergeWaitsForMembersThatAreDownButNotOut) {
  start_cluster();
  cluster_->save_disk_snapshot(0);
  store_unacknowledged_delete({0, 1, 2, 3, 4});
  restrict_gateway_to({0, 1, 2, 3, 4});
  EXPECT_EQ(client_->read_key(0).value(), history::kNoValue);

  // Only the two nodes that are down still hold the version that the read returned.
  kill_node(3);
  kill_node(4);
  restart_node(0, RestartDisk::kStale);
  restart_node(1, RestartDisk::kEmpty);
  restart_node(2, RestartDisk::kEmpty);
  cluster_->heal_partitions();
  run_for(config_.controller.out_timeout / 2);
  EXPECT_TRUE(absl::IsUnavailable(client_->read_key(0).status()));
  restart_node(3);
  restart_node(4);
  expect_ok(cluster_->wait_until_serving());
  EXPECT_EQ(client_->read_key(0).value(), history::kNoValue);
}

TEST_F(RecoveryTest, MergeWithoutEnoughSourcesBacksOff) {
  start_cluster();
  const NodeId node_count = cluster_->get_node_count();
  for (NodeId node = 1; node < node_count; ++node) kill_node(node);
  restart_node(0);
  run_for(10s);
  const NodeStats before = call_node(0, GetNodeStats{}).value();
  run_for(10s);
  const std::uint64_t failure_count =
      call_node(0, GetNodeStats{}).value().failed_merge_count - before.failed_merge_count;
  EXPECT_GE(failure_count, 4 * before.unsynced_group_count);
  EXPECT_LE(failure_count, 10 * before.unsynced_group_count);
  EXPECT_GT(before.unsynced_group_count, 0);
  for (NodeId node = 1; node < node_count; ++node) restart_node(node);
  run_for(3s);
  EXPECT_EQ(call_node(0, GetNodeStats{}).value().unsynced_group_count, 0);
}

TEST_F(RecoveryTest, OldDisksReviveNoKeyWhenFewSourcesRemain) {
  start_with_snapshots_of_deleted_keys();
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
  restart_node(0, RestartDisk::kStale);
  restart_node(1, RestartDisk::kStale);
  restart_node(2, RestartDisk::kEmpty);
  for (NodeId node = 5; node < kGroupSize; ++node) restart_node(node);
  run_for(config_.controller.out_timeout + 5s);
  EXPECT_EQ(campaign::audit_storage(*cluster_)->object_count, 0);
  EXPECT_EQ(client_->read_key(0).value_or(1), history::kNoValue);
}

TEST_F(RecoveryTest, EmptyNodeRegistersWhenTheMapPrecedesItsFirstSync) {
  start_cluster();
  cluster_->get_node_disk(0).set_config({.minimum_sync_latency = 2s, .maximum_sync_latency = 2s});
  restart_node(0, RestartDisk::kEmpty);
  cluster_->get_node_disk(0).set_config({});
  expect_ok(cluster_->wait_until_serving(10s));
  expect_whole();
}

TEST_F(RecoveryTest, NodeAtTheAddressOfADeadNodeVotesOnce) {
  start_cluster();
  kill_node(0);
  kill_node(1);
  cluster_->get_node_process(0).restart();
  start_node_copy(1, cluster_->get_node_process(0));
  kill_node(2);
  expect_ok(client_->delete_key(0));
  kill_node(3);
  EXPECT_FALSE(client_->delete_key(1).ok()) << "six nodes acknowledged a commit";
}

TEST_F(RecoveryTest, SupersededProcessStopsServing) {
  start_cluster();
  expect_ok(call_node(3, GetNodeStats{}).status());
  cluster_->pause_process(cluster_->get_node_process(3));  // A node that is up keeps its id.
  start_node_copy(3, cluster_->add_client());
  cluster_->resume_process(cluster_->get_node_process(3));
  run_for(1s);
  EXPECT_FALSE(call_node(3, GetNodeStats{}).ok());
  write_all_keys();
  read_all_keys();
}

}  // namespace
}  // namespace tierq
