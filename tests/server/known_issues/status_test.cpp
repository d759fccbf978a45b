#include <numeric>

#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

using KnownIssueStatus = KnownIssueTest;

TEST_F(KnownIssueStatus, EndpointsShowAPausedNodeAtOnce) {
  start_cluster();
  cluster_->pause_process(cluster_->get_node_process(0));
  run_for(100ms);
  const ClusterStatus status = cluster_->get_controller(cluster_->find_leader().value()).get_status().value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_redundant(status)), "is_redundant");
}

}  // namespace
}  // namespace tierq
