#include <gmock/gmock.h>

#include <string>

#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

// One controller uses a copy of the consensus store.
class CopiedEtcdTest : public ControllerTest {
 protected:
  void start_controller_on_copy(std::size_t index) {
    kill_controller(index);
    copy_.replace_entries(consensus_.get_entries());
    SimProcess& process = simulator_.add_process("copy");
    copy_host_ = {&process, copy_.connect(process)};
    copy_host_.controller = Controller::start(config_, process, *copy_host_.store).value();
  }

  // Node 0 is dead, nodes 1 to 3 follow the leader on the copy, and the other eight the original leader.
  void split_nodes_between_leaders() {
    config_.out_timeout = 1h;
    start_cluster(12);
    const std::size_t leader = wait_for_leader();
    const std::size_t follower = (leader + 1) % kControllerCount;
    kill_node(nodes_[0]);
    controllers_[leader].process->pause();
    start_controller_on_copy(follower);
    ASSERT_TRUE(wait_until([&] { return copy_host_.controller->is_leader(); }, 10s));
    controllers_[leader].process->resume();
    access_.controller_addresses = {copy_host_.controller->get_address()};
    for (const NodeId node : {1, 2, 3}) {
      kill_node(nodes_[node]);
      start_node(nodes_[node]);
    }
    simulator_.run_for(10s);
  }

  Status drain_dead_node() {
    AdminClient copy_admin(simulator_.get_supervisor(), access_);
    return simulator_.run_task(copy_admin.change_node(0, NodeAction::kDrain));
  }

  MemoryConsensus copy_;
  ControllerHost copy_host_;
};

TEST_F(CopiedEtcdTest, LeaderWithoutNodesAcknowledgesNoChange) {
  start_cluster(12);
  const std::size_t leader = wait_for_leader();
  controllers_[leader].process->pause();
  start_controller_on_copy((leader + 1) % kControllerCount);
  ASSERT_TRUE(wait_until([&] { return copy_host_.controller->is_leader(); }, 10s));
  controllers_[leader].process->resume();

  ClusterAccess access = access_;
  access.controller_addresses = {copy_host_.controller->get_address()};
  AdminClient copy_admin(simulator_.get_supervisor(), access);
  EXPECT_FALSE(simulator_.run_task(copy_admin.set_rebalance_paused(true)).ok());
  EXPECT_FALSE(simulator_.run_task(copy_admin.change_node(0, NodeAction::kDrain)).ok());
  EXPECT_FALSE(simulator_.run_task(copy_admin.set_maintenance(1, 1h)).ok());
  EXPECT_FALSE(simulator_.run_task(copy_admin.change_repair_settings({.deadline = 1h}, false)).ok());
  EXPECT_TRUE(simulator_.run_task(admin_.change_node(2, NodeAction::kDrain)).ok());
}

TEST_F(CopiedEtcdTest, LeaderOfAMinorityDrainsNoDownNode) {
  split_nodes_between_leaders();
  EXPECT_THAT(get_message(drain_dead_node()), testing::HasSubstr("recover --lost"));
  EXPECT_FALSE(copy_host_.controller->get_map().nodes[0].draining);
  for (NodeId node = 4; node < 12; ++node) kill_node(nodes_[node], CrashKind::kPowerLoss);
  EXPECT_THAT(get_message(drain_dead_node()), testing::HasSubstr("recover --lost"));
}

TEST_F(CopiedEtcdTest, PartitionedLeaderAcknowledgesNoDrainThatTheMajorityLacks) {
  split_nodes_between_leaders();
  for (NodeId node = 4; node < 12; ++node)
    simulator_.get_network().add_partition({copy_host_.process}, {nodes_[node].process});
  const bool is_acknowledged = drain_dead_node().ok();
  simulator_.get_network().heal_partitions();
  simulator_.run_for(10s);
  EXPECT_EQ(get_map().nodes[0].draining, is_acknowledged);
}

}  // namespace
}  // namespace tierq
