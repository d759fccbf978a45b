#include <gmock/gmock.h>

#include <vector>

#include "server/controller/membership/membership.h"
#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

// The nodes keep their links to the controllers.
class CutOffNodeTest : public ControllerTest {
 protected:
  CutOffNodeTest() { config_.out_timeout = 20s; }

  // Only `callers` notice the cut.
  void cut_links(const std::vector<NodeId>& callers, const std::vector<NodeId>& targets) {
    for (const NodeId caller : callers) {
      for (const NodeId target : targets) {
        simulator_.get_network().add_partition({nodes_[caller].process}, {nodes_[target].process});
        nodes_[caller].node->get_maps().synchronize_with(target);
      }
    }
  }

  void expect_slots_to_leave_and_return(NodeId node) {
    simulator_.run_for(config_.out_timeout);
    EXPECT_TRUE(has_initial_placement());
    const auto has_slots = [&] { return count_node_slots(get_map())[node] > 0; };
    ASSERT_TRUE(wait_until([&] { return !has_slots(); }, 2min));
    EXPECT_TRUE(get_map().nodes[node].up);
    kill_controller(wait_for_leader());
    EXPECT_FALSE(wait_until(has_slots, 1min));
    simulator_.get_network().heal_partitions();
    EXPECT_TRUE(wait_until(has_slots, 1min));
  }
};

TEST_F(CutOffNodeTest, SlotsLeaveANodeThatCannotCallThreeOthers) {
  start_cluster(11);
  cut_links({5}, {0, 1, 2});
  expect_slots_to_leave_and_return(5);
}

TEST_F(CutOffNodeTest, SlotsLeaveANodeThatThreeOthersCannotCall) {
  start_cluster(11);
  cut_links({0, 1, 2}, {5});
  expect_slots_to_leave_and_return(5);
}

TEST_F(CutOffNodeTest, NodesOfAMachineThatIsCutOffGetNoSlotsOfALostNode) {
  start_cluster(20);
  const std::vector<NodeId> machine = {0, 1, 2, 3};
  const std::vector<NodeId> others = {4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18};
  cut_links(machine, others);
  cut_links(others, machine);
  const std::vector<std::uint32_t> initial_counts = count_node_slots(get_map());
  kill_node(nodes_[19]);
  ASSERT_TRUE(wait_until([&] { return count_node_slots(get_map())[19] == 0; }, 2min));
  for (const NodeId node : machine) EXPECT_LE(count_node_slots(get_map())[node], initial_counts[node]) << node;
}

TEST_F(CutOffNodeTest, PartitionMovesOnlyTheSlotsOfALostNode) {
  start_cluster(11);
  const std::vector<NodeId> left = {0, 1, 2};
  const std::vector<NodeId> right = {3, 4, 5, 6, 7, 8, 9, 10};
  cut_links(left, right);
  cut_links(right, left);
  simulator_.run_for(3 * config_.out_timeout);
  EXPECT_TRUE(has_initial_placement());
  kill_node(nodes_[10]);
  EXPECT_TRUE(wait_until([&] { return count_node_slots(get_map())[10] == 0; }, 2min));
}

}  // namespace
}  // namespace tierq
