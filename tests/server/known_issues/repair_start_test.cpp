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

}  // namespace
}  // namespace tierq
