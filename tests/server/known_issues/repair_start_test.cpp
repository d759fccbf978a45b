#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

class KnownIssueRepairStart : public KnownIssueTest {
 protected:
  KnownIssueRepairStart() {
    config_.node_count = 12;
    config_.node.disk_count = 1;
    config_.controller.out_timeout = 5s;
    start_cluster();
  }

  void expect_repair() {
    run_for(4 * config_.controller.out_timeout);
    EXPECT_GT(sum_node_stats(&NodeStats::repaired_bytes), 0);
  }
};

TEST_F(KnownIssueRepairStart, RepairOfThreeNodesStartsAfterTheOutTimeout) {
  for (const NodeId node : {0, 1, 2}) kill_node(node);
  EXPECT_NONFATAL_FAILURE(expect_repair(), "repaired_bytes");
}

TEST_F(KnownIssueRepairStart, RepairStartsWithoutControllers) {
  kill_controllers();
  kill_node(0);
  EXPECT_NONFATAL_FAILURE(expect_repair(), "repaired_bytes");
}

class LeaderPauseTest : public KnownIssueTest {
 protected:
  // Node 0 fails 1 s into the pause. Returns the time from the end of its `out_timeout` to the start of its repair.
  double measure_repair_delay_seconds(Duration pause_duration) {
    config_.node_count = 12;
    config_.node.disk_count = 1;
    config_.controller_count = 1;
    config_.controller.groups_per_disk = 4;
    start_cluster();
    cluster_->pause_process(cluster_->get_controller_process(0));
    run_for(1s);
    kill_node(0);
    const TimePoint due_time = cluster_->get_simulator().now() + config_.controller.out_timeout;
    run_for(pause_duration - 1s);
    cluster_->resume_process(cluster_->get_controller_process(0));
    EXPECT_TRUE(wait_until([&] { return cluster_->get_controller(0).get_map().nodes[0].out; }, 2min));
    return to_seconds(cluster_->get_simulator().now() - due_time);
  }
};

TEST_F(LeaderPauseTest, AShortOneDelaysNoRepair) { EXPECT_LT(measure_repair_delay_seconds(10s), 2); }

using KnownIssueLeaderPause = LeaderPauseTest;

TEST_F(KnownIssueLeaderPause, OneThatEndsWithinTheOutTimeoutDelaysNoRepair) {
  const double delay_seconds = measure_repair_delay_seconds(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay_seconds, 2), "delay_seconds");
  EXPECT_LT(delay_seconds, 20);
}

}  // namespace
}  // namespace tierq
