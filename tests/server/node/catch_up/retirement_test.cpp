#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// Nodes 0 to `full_count` - 1 are full while every key is written, so substitutes take their shards.
class RetirementTest : public ClusterFixture {
 protected:
  void start_with_full_nodes(std::size_t node_count, NodeId full_count) {
    config_.node_count = node_count;
    start_cluster();
    for (NodeId node = 0; node < full_count; ++node)
      cluster_->get_node_disk(node).set_config({.capacity_bytes = config_.node.min_free_bytes});
    run_for(1s);
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->write_key(key, {700, 70'000}));
  }

  Status change_node(NodeId node, NodeAction action) {
    return run_task(cluster_->get_admin().change_node(node, action));
  }

  bool wait_until_drained(NodeId node) {
    for (int poll = 0; poll < 6000; ++poll) {
      const std::vector<NodeStatus> nodes = run_task(cluster_->get_admin().list_nodes()).value();
      if (std::ranges::find(nodes, node, &NodeStatus::id)->slot_count == 0) return true;
      run_for(20ms);
    }
    return false;
  }

  Status stop_and_remove(NodeId node) {
    kill_node(node);
    while (fetch_map().nodes[node].up) run_for(100ms);
    return change_node(node, NodeAction::kRemove);
  }

  // The documented procedure.
  void retire_nodes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) expect_ok(change_node(node, NodeAction::kDrain));
    for (const NodeId node : nodes) {
      ASSERT_TRUE(wait_until_drained(node));
      expect_ok(stop_and_remove(node));
    }
  }

  // The number of nodes whose loss every key survives, counting one shard per node.
  std::size_t count_tolerated_losses() {
    std::size_t result = kGroupSize;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      std::set<NodeId> nodes;
      std::set<std::uint8_t> indexes;
      for (const auto& [disk, id] : find_shards(key)) {
        nodes.insert(disk.node);
        indexes.insert(id.shard_index);
      }
      result = std::min({result, nodes.size(), indexes.size()});
    }
    return std::max(result, kDataShardCount) - kDataShardCount;
  }
};

TEST_F(RetirementTest, SurvivesTwoCrashesAfterRetiringANodeBesideThreeFullOnes) {
  start_with_full_nodes(13, 3);
  retire_nodes({12});
  EXPECT_GE(count_tolerated_losses(), 2);
  kill_node(4);
  kill_node(5);
  read_all_keys();
}

TEST_F(RetirementTest, LosesNothingAfterRetiringThreeNodesBesideSixFullOnes) {
  start_with_full_nodes(18, 6);
  retire_nodes({15, 16, 17});
  EXPECT_GE(count_tolerated_losses(), 2);
  read_all_keys();
}

TEST_F(RetirementTest, ShardsOfFullNodesBecomeWholeElsewhere) {
  start_with_full_nodes(13, 3);
  expect_whole();
  EXPECT_EQ(count_tolerated_losses(), 3);
}

TEST_F(RetirementTest, SmallNodeKeepsTheSlotsThatFitUntilItGetsSpace) {
  config_.node_count = 12;
  shorten_collection();
  start_cluster();
  cluster_->get_node_disk(0).set_config({.capacity_bytes = config_.node.min_free_bytes + kMiB});
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    expect_ok(client_->write_key(key, Layout::for_size(70'000)));
    run_for(20ms);
  }
  run_for(1min);
  // A member loses its slot for a shard that it lacks, so a node that is still just full needs one more write to it.
  expect_ok(client_->write_key(0, {1000, 10 * kStripeSize}));
  run_for(1min);
  EXPECT_TRUE(run_task(cluster_->get_admin().get_status()).value().full_disks.empty());
  const std::vector<Group> groups = fetch_map().groups;
  run_for(30s);
  EXPECT_TRUE(fetch_map().groups == groups) << "slots still move";
  expect_whole();

  const auto count_slots = [&] { return run_task(cluster_->get_admin().list_nodes()).value()[0].slot_count; };
  const std::uint32_t slot_count = count_slots();
  cluster_->get_node_disk(0).set_config({});
  run_for(30s);
  EXPECT_GT(count_slots(), slot_count);
}

// Only 8 nodes have space once node 11 is drained, so the slots of the full nodes cannot all move.
TEST_F(RetirementTest, RefusesToRemoveTheSubstituteOfAFullNode) {
  config_.node_count = 12;
  start_cluster();
  expect_ok(change_node(11, NodeAction::kDrain));
  ASSERT_TRUE(wait_until_drained(11));
  for (NodeId node = 0; node < 4; ++node)
    cluster_->get_node_disk(node).set_config({.capacity_bytes = config_.node.min_free_bytes});
  run_for(1s);
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->write_key(key, {700, 70'000}));
  EXPECT_FALSE(wait_until_drained(11));
  const Status status = stop_and_remove(11);
  EXPECT_TRUE(absl::IsFailedPrecondition(status)) << status;
  EXPECT_NE(get_message(status).find("may hold shards"), std::string::npos) << status;

  restart_node(11);
  for (NodeId node = 0; node < 4; ++node) cluster_->get_node_disk(node).set_config({});
  retire_nodes({11});
  expect_whole();
}

}  // namespace
}  // namespace tierq
