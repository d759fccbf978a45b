#include "server/health/health_fixture.h"

namespace tierq {
namespace {

class ConfirmedStatusTest : public HealthFixture {
 protected:
  ConfirmedStatusTest() { start_cluster(); }

  ClusterStatus fetch_confirmed_status() { return run_task(cluster_->get_admin().get_confirmed_status()).value(); }
};

TEST_F(ConfirmedStatusTest, IsHealthyWhileEveryNodeRuns) {
  for (int request = 0; request < 10; ++request) EXPECT_TRUE(is_redundant(fetch_confirmed_status()));
}

TEST_F(ConfirmedStatusTest, ShowsANodeThatHasJustStopped) {
  kill_node(3, CrashKind::kPowerLoss);  // It closes no connection.
  ASSERT_TRUE(is_redundant(fetch_status()));
  EXPECT_FALSE(is_redundant(fetch_confirmed_status()));
}

TEST_F(ConfirmedStatusTest, EndpointsShowAStoppedNodeAtOnce) {
  kill_node(0);
  run_for(100ms);
  EXPECT_FALSE(is_redundant(cluster_->get_controller(cluster_->find_leader().value()).get_status().value()));
}

TEST_F(ConfirmedStatusTest, ShowsANodeThatStoppedBeforeANewLeaderCanListItAsDown) {
  kill_node(3);
  expect_ok(cluster_->restart_process(cluster_->get_controller_process(cluster_->find_leader().value())));
  EXPECT_FALSE(is_redundant(fetch_confirmed_status()));
}

TEST_F(ConfirmedStatusTest, ALeaderThatWasPausedDoesNotRepeatItsOldStatus) {
  const std::size_t leader = cluster_->find_leader().value();
  SimProcess& process = cluster_->get_controller_process(leader);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->pause_process(cluster_->get_controller_process(index));
  run_for(500ms);  // The node's last heartbeat waits in the leader's socket.
  kill_node(3);
  run_for(5s);
  cluster_->resume_process(process);
  for (int sample = 0; sample < 100; ++sample, run_for(10ms)) {
    const Result<ClusterStatus> status = cluster_->get_controller(leader).get_status();
    ASSERT_FALSE(status.ok() && is_redundant(*status)) << "sample " << sample;
  }
}

TEST_F(ConfirmedStatusTest, GatesTheReplacementOfEveryDiskInTurn) {
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    restart_node(node, RestartDisk::kEmpty);
    ASSERT_TRUE(wait_until([&] { return is_redundant(fetch_confirmed_status()); }));
    ASSERT_EQ(campaign::audit_storage(*cluster_).value().critical_stripe_count, 0);
  }
  read_all_keys();
}

}  // namespace
}  // namespace tierq
