#include "control/client/rollout_messages.h"
#include "server/health/health_fixture.h"

namespace tierq {
namespace {

// Nodes 0 and 1 miss a write of every key, and the gateway crashes before it can tell them.
class MissedCommitTest : public HealthFixture {
 protected:
  MissedCommitTest() {
    config_.node_count = 12;
    config_.node.sweep_interval = 24h;
    config_.node.collection_delay = 1h;
    start_cluster();
  }

  void write_and_crash_gateway() {
    write_keys(kStripeLayout);
    expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  }

  // The map never lists the two nodes as down.
  void write_during_partition() {
    restrict_gateway_to({2, 3, 4, 5, 6, 7, 8, 9, 10, 11});
    write_and_crash_gateway();
    cluster_->heal_partitions();
    run_for(3s);
    ASSERT_EQ(count_min_holders(), kGroupSize - 1);
  }

  void expect_whole_once_redundant() {
    ASSERT_TRUE(wait_until([&] { return is_redundant(fetch_status()); }));
    EXPECT_GE(count_min_holders(), kGroupSize);
    // The audit counts the shard of a slot that is being rebalanced as missing.
    EXPECT_EQ(campaign::audit_storage(*cluster_).value().critical_stripe_count, 0);
  }
};

TEST_F(MissedCommitTest, PausedMembersHaveTheirShardsOnceTheClusterIsHealthy) {
  for (const NodeId node : {0, 1}) cluster_->pause_process(cluster_->get_node_process(node));
  run_for(2s);
  write_and_crash_gateway();
  for (const NodeId node : {0, 1}) cluster_->resume_process(cluster_->get_node_process(node));
  expect_whole_once_redundant();
}

TEST_F(MissedCommitTest, ShardsOfAnEmptiedSubstituteAreRebuiltOnceTheClusterIsHealthy) {
  write_during_partition();
  replace_disks(11);
  expect_whole_once_redundant();
}

TEST_F(MissedCommitTest, VoterReachesAMemberThroughOthers) {
  write_during_partition();
  cluster_->get_simulator().get_network().add_partition({&cluster_->get_node_process(0)},
                                                        {&cluster_->get_node_process(2)});
  restart_node(11);
  run_for(1s);
  expect_whole_once_redundant();
}

// The parameters are the time in ms from the partition to the write, and the key. A gateway that does not suspect the
// two members yet sends them their shards, and lists them among the record's locations.
class SilentMemberTest : public MissedCommitTest, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  std::set<NodeId> find_holders(std::uint32_t key) {
    std::set<NodeId> nodes;
    for (const auto& [disk, id] : find_shards(key)) nodes.insert(disk.node);
    return nodes;
  }
};
INSTANTIATE_TEST_SUITE_P(, SilentMemberTest, testing::Combine(testing::Values(0, 2000), testing::Range(0, 4)));

TEST_P(SilentMemberTest, ObjectSurvivesTwoLossesOnceTheClusterIsHealthy) {
  const auto [delay_ms, key] = GetParam();
  expect_ok(client_->write_key(key + 8, kStripeLayout));
  run_for(5s);
  const ClusterMap map = fetch_map();
  const Bytes stored_key = make_tenant_key(tenant_, campaign::RegisterClient::get_key_name(key));
  const Group& group = map.groups[KeyLocation(stored_key, map.groups.size()).get_group()];
  cluster_->get_simulator().get_network().add_partition(
      {&cluster_->get_gateway_process(0)},
      {&cluster_->get_node_process(group.disks[0].node), &cluster_->get_node_process(group.disks[1].node)});
  run_for(std::chrono::milliseconds(delay_ms));
  expect_ok(client_->write_key(key, kStripeLayout));
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  cluster_->heal_partitions();
  run_for(3s);

  for (const NodeId node : find_holders(key)) {
    if (!group.find_slot(node)) replace_disks(node);
  }
  ASSERT_TRUE(wait_until([&] { return is_redundant(fetch_status()); }));
  EXPECT_GE(find_holders(key).size(), kGroupSize - 1);
  for (const std::size_t slot : {2, 3}) kill_node(group.disks[slot].node);
  run_for(3s);
  const Status status = client_->read_key(key).status();
  EXPECT_TRUE(status.ok()) << status;
}

// The voters get the map with the failure before the record is durable, and the gateway crashes meanwhile.
TEST_F(MissedCommitTest, SubstituteThatFailsDuringTheSyncOfTheVotesCausesAMerge) {
  const ClusterMap map = fetch_map();
  const Bytes stored_key = make_tenant_key(tenant_, campaign::RegisterClient::get_key_name(0));
  const Group& group = map.groups[KeyLocation(stored_key, map.groups.size()).get_group()];
  SimProcess& gateway = cluster_->get_gateway_process(0);
  cluster_->get_simulator().get_network().add_partition(
      {&gateway}, {&cluster_->get_node_process(group.disks[0].node), &cluster_->get_node_process(group.disks[1].node)});
  read_all_keys();
  std::unique_ptr<ObjectWriter> writer = write_without_commit(0);
  const auto shards = find_shards(0);
  const auto substitute =
      std::ranges::find_if(shards, [&](const auto& shard) { return !group.find_slot(shard.first.node); });
  ASSERT_NE(substitute, shards.end());
  for (const DiskId disk : std::span(group.disks).subspan(2))
    cluster_->get_node_disk(disk.node).set_config({.minimum_sync_latency = 800ms, .maximum_sync_latency = 800ms});
  gateway.spawn([](std::unique_ptr<ObjectWriter> owned_writer, TimePoint deadline) -> Task<> {
    (co_await owned_writer->commit({}, deadline)).IgnoreError();
  }(std::move(writer), get_deadline()));
  run_for(20ms);
  cluster_->kill_process(gateway);
  const DiskId failed_disk = substitute->first;
  expect_ok(call_node(failed_disk.node, InjectFault{FaultKind::kFailDisk, failed_disk.index}).status());
  for (const DiskId disk : group.disks) cluster_->get_node_disk(disk.node).set_config({});
  run_for(3s);
  ASSERT_TRUE(wait_until([&] { return is_redundant(fetch_status()); }));
  const auto is_member = [&](const auto& shard) { return group.find_slot(shard.first.node).has_value(); };
  EXPECT_EQ(std::ranges::count_if(find_shards(0), is_member), kGroupSize);
}

// Two cells, so that four nodes may stop. Two members of the first miss the writes, and others are their substitutes.
class MissedCommitStopTest : public HealthFixture {};

TEST_F(MissedCommitStopTest, ObjectsStayReadableAfterAPassedStopCheck) {
  config_.node_count = 22;
  config_.node.disk_count = 1;
  config_.node.sweep_interval = 24h;
  config_.controller.groups_per_disk = 8;
  config_.controller.scatter_width = 10;
  start_cluster();
  cluster_->get_simulator().get_network().add_partition(
      {&cluster_->get_gateway_process(0)}, {&cluster_->get_node_process(4), &cluster_->get_node_process(6)});
  run_for(1s);
  write_keys(kStripeLayout);
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  cluster_->heal_partitions();
  run_for(15s);
  const std::vector<NodeId> nodes{0, 1, 2, 3};
  ASSERT_TRUE(
      wait_until([&] { return run_task(cluster_->get_admin().check_stop(nodes)).value().obstacle.empty(); }, 5s));
  for (const NodeId node : nodes) kill_node(node);
  run_for(3s);
  expect_ok(try_reads());
}

TEST_F(MissedCommitTest, RemovalOfASubstituteCostsNoShard) {
  // The collection after a restart postpones the next one, in which a draining node would notify the members.
  restart_node(11);
  run_for(5s);
  write_during_partition();
  expect_ok(change_node(11, NodeAction::kDrain));
  ASSERT_TRUE(wait_until_drained(11));
  kill_node(11);
  ASSERT_TRUE(wait_until([&] { return change_node(11, NodeAction::kRemove).ok(); }));
  EXPECT_GE(count_min_holders(), kGroupSize - 1);
  EXPECT_EQ(campaign::audit_storage(*cluster_).value().critical_stripe_count, 0);
}

}  // namespace
}  // namespace tierq
