#include "server/health/health_fixture.h"

namespace tierq {
namespace {

class DrainedLossTest : public HealthFixture {
 protected:
  DrainedLossTest() {
    config_.node_count = 9;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
  }

  void shorten_failure_timeouts() {
    config_.controller.out_timeout = 5s;
    config_.controller.mass_failure_timeout = 5s;
  }

  // Replaces the nodes 4 to 8, which are down.
  void drain_lost_nodes() {
    run_for(8s);
    for (NodeId node = 4; node < 9; ++node) expect_ok(cluster_->add_node().status());
    run_for(3s);
    for (NodeId node = 4; node < 9; ++node) expect_ok(change_node(node, NodeAction::kDrain));
    run_for(2min);
  }
};

TEST_F(DrainedLossTest, DrainOfFiveLostNodesRestoresServiceBeforeTheMassFailureTimeout) {
  start_with_small_objects();
  for (NodeId node = 4; node < 9; ++node) kill_node(node);
  drain_lost_nodes();
  expect_ok(try_listing());
}

TEST_F(DrainedLossTest, RestartedRepairTargetsCountAsSurvivors) {
  shorten_failure_timeouts();
  start_cluster();
  write_keys({700, kStripeSize});
  for (NodeId node = 2; node < 9; ++node)
    expect_ok(call_node(node, InjectFault{.kind = FaultKind::kSlowDisk, .amount = 100}).status());
  replace_disks(0);
  replace_disks(1);
  run_for(1s);
  ASSERT_TRUE(wait_until([&] { return fetch_status().unsynced_slot_count == 0; }));
  ASSERT_EQ(fetch_status().groups_by_missing_count[2], fetch_status().group_count);
  for (NodeId node = 4; node < 9; ++node) kill_node(node);
  for (NodeId node = 0; node < 4; ++node) restart_node(node);
  drain_lost_nodes();
  expect_ok(try_listing());
}

}  // namespace
}  // namespace tierq
