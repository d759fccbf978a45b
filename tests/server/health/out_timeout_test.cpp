#include "server/health/health_fixture.h"

namespace tierq {
namespace {

class OutTimeoutTest : public HealthFixture {
 protected:
  OutTimeoutTest() {
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 10;
    config_.controller.out_timeout = 12s;
  }
};

TEST_F(OutTimeoutTest, MassFailureDoesNotPostponeTheRepairOfAnEarlierLoss) {
  start_cluster();
  kill_node(0);
  run_for(8s);
  kill_node(1);
  kill_node(2);
  run_for(1min);
  EXPECT_TRUE(fetch_map().nodes[0].out);
}

// Each term ends after 300 ms, as if the controllers shared saturated CPUs.
TEST_F(OutTimeoutTest, DeadNodeGoesOutWhileTheLeaderKeepsChanging) {
  start_cluster();
  kill_node(0);
  for (int term = 0; term < 50; ++term) {
    ASSERT_TRUE(wait_until([&] { return cluster_->find_leader().has_value(); }));
    SimProcess& leader = cluster_->get_controller_process(cluster_->find_leader().value());
    run_for(300ms);
    cluster_->pause_process(leader);
    ASSERT_TRUE(wait_until([&] { return cluster_->find_leader().has_value(); }));
    cluster_->resume_process(leader);
  }
  EXPECT_TRUE(fetch_map().nodes[0].out);
}

TEST_F(OutTimeoutTest, NewLeaderTellsAnEarlierLossFromAMassFailure) {
  start_cluster();
  kill_node(0);
  run_for(5s);
  for (NodeId node = 1; node < 5; ++node) kill_node(node);
  run_for(3s);
  cluster_->kill_process(cluster_->get_controller_process(cluster_->find_leader().value()));
  run_for(1min);
  const ClusterMap map = fetch_map();
  EXPECT_TRUE(map.nodes[0].out);
  EXPECT_EQ(std::ranges::count(map.nodes, true, &NodeInfo::out), 1);
}

}  // namespace
}  // namespace tierq
