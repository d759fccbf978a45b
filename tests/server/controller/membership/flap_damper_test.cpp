#include <gmock/gmock.h>

#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

class FlapDamperTest : public ControllerTest {
 protected:
  static constexpr NodeId kFlappingNode = 3;
  static constexpr int kFreeOutageCount = 5;

  FlapDamperTest() { config_.out_timeout = 60s; }

  void cause_outages(int count, Duration interval = 4s) {
    for (int index = 0; index < count; ++index) {
      nodes_[kFlappingNode].process->pause();
      simulator_.run_for(1500ms);
      nodes_[kFlappingNode].process->resume();
      simulator_.run_for(interval - 1500ms);
    }
  }

  const NodeInfo& get_node() { return get_map().nodes[kFlappingNode]; }
};

TEST_F(FlapDamperTest, FlappingNodeCausesNoEpochsAndReturnsOnceItIsStable) {
  start_cluster(12);
  cause_outages(kFreeOutageCount);
  EXPECT_TRUE(get_node().up);
  cause_outages(1);
  const Epoch epoch = get_map().epoch;
  cause_outages(5);
  EXPECT_FALSE(get_node().up);
  EXPECT_EQ(get_map().epoch, epoch);
  EXPECT_THAT(get_status().unreachable_nodes, testing::ElementsAre(testing::HasSubstr("node 3 is flapping")));

  // The hold time exceeds `out_timeout` by now.
  simulator_.run_for(2 * config_.out_timeout);
  EXPECT_FALSE(get_node().up);
  ASSERT_TRUE(wait_until([&] { return get_node().up; }, 1min));
  EXPECT_TRUE(has_initial_placement());
  EXPECT_THAT(get_status().unreachable_nodes, testing::IsEmpty());
}

TEST_F(FlapDamperTest, NodeThatKeepsFlappingGoesOutAndStaysOutDuringAnotherFailure) {
  start_cluster(13);
  cause_outages(kFreeOutageCount + 15);
  EXPECT_FALSE(get_node().out);
  cause_outages(3);
  EXPECT_TRUE(get_node().out);
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.groups_by_missing_count[0], status.group_count);
  kill_node(nodes_[7]);
  cause_outages(2);
  EXPECT_TRUE(get_node().out);
}

TEST_F(FlapDamperTest, RareOutagesAreNotHeld) {
  start_cluster(12, 1);
  for (int round = 0; round < 2; ++round) {
    cause_outages(kFreeOutageCount);
    EXPECT_TRUE(get_node().up);
    simulator_.run_for(10min);
  }
}

TEST_F(FlapDamperTest, RestartEndsTheHoldAtOnce) {
  start_cluster(12);
  cause_outages(kFreeOutageCount + 5);
  ASSERT_FALSE(get_node().up);
  kill_node(nodes_[kFlappingNode]);
  start_node(nodes_[kFlappingNode]);
  EXPECT_TRUE(wait_until([&] { return get_node().up; }, 150ms));
  cause_outages(1);
  EXPECT_TRUE(get_node().up);
}

TEST_F(FlapDamperTest, FailureOfAnotherNodeEndsTheHold) {
  start_cluster(14);
  cause_outages(kFreeOutageCount + 5);
  ASSERT_FALSE(get_node().up);
  kill_node(nodes_[7]);
  ASSERT_TRUE(wait_until([&] { return !get_map().nodes[7].up; }, 1100ms));
  EXPECT_TRUE(wait_until([&] { return get_node().up; }, 150ms));
}

TEST_F(FlapDamperTest, FailureOfADiskEndsTheHold) {
  start_cluster(14);
  cause_outages(kFreeOutageCount + 5);
  ASSERT_FALSE(get_node().up);
  nodes_[7].report.disks[0].info.failed = true;
  EXPECT_TRUE(wait_until([&] { return get_node().up; }, 500ms));
}

TEST_F(FlapDamperTest, TwoFlappingNodesAreBothHeldUntilAThirdFails) {
  start_cluster(14);
  const auto cause_outages_in_turn = [&](int count) {
    for (int index = 0; index < count; ++index) {
      cause_outages(1, 2s);
      nodes_[4].process->pause();
      simulator_.run_for(1500ms);
      nodes_[4].process->resume();
      simulator_.run_for(500ms);
    }
  };
  cause_outages_in_turn(kFreeOutageCount + 2);
  const Epoch epoch = get_map().epoch;
  cause_outages_in_turn(4);
  EXPECT_EQ(get_map().epoch, epoch);
  kill_node(nodes_[7]);
  EXPECT_TRUE(wait_until([&] { return get_node().up && get_map().nodes[4].up; }, 1300ms));
}

TEST_F(FlapDamperTest, ANewLeaderContinuesTheHold) {
  start_cluster(12);
  cause_outages(kFreeOutageCount + 3);
  kill_controller(wait_for_leader());
  cause_outages(2);
  EXPECT_FALSE(get_node().up);
  EXPECT_TRUE(wait_until([&] { return get_node().up; }, 3min));
}

TEST_F(FlapDamperTest, ClusterOfTenNodesHoldsNoneDown) {
  start_cluster(10);
  cause_outages(kFreeOutageCount + 5);
  EXPECT_TRUE(get_node().up);
}

}  // namespace
}  // namespace tierq
