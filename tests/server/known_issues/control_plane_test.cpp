#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

class KnownIssueControlPlane : public KnownIssueTest {
 protected:
  KnownIssueControlPlane() {
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 10;
    config_.controller.out_timeout = 12s;
  }
};

TEST_F(KnownIssueControlPlane, GatewayThatRestartsWithoutControllersServes) {
  start_cluster();
  kill_controllers();
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  run_for(1min);
  EXPECT_NONFATAL_FAILURE(expect_ok(try_reads()), "UNAVAILABLE: the gateway");
}

TEST_F(KnownIssueControlPlane, MassFailureDoesNotPostponeTheRepairOfAnEarlierLoss) {
  start_cluster();
  kill_node(0);
  run_for(8s);
  kill_node(1);
  kill_node(2);
  run_for(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(fetch_map().nodes[0].out), "out");
}

// Each term ends after 300 ms, as if the controllers shared saturated CPUs.
TEST_F(KnownIssueControlPlane, DeadNodeGoesOutWhileTheLeaderKeepsChanging) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(fetch_map().nodes[0].out), "out");
}

// The controllers of a `SimCluster` have no admin token by default, and its admin client has the nodes' secret.
TEST_F(KnownIssueControlPlane, SecretOfANodeDoesNotAdministerByDefault) {
  start_cluster();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(change_node(0, NodeAction::kDrain).ok()), "kDrain");
}

}  // namespace
}  // namespace tierq
