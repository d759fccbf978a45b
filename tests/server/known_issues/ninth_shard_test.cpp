#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

using KnownIssueNinthShard = KnownIssueTest;

TEST_F(KnownIssueNinthShard, IsStoredAlthoughOnlyEightNodesHaveSpace) {
  config_.node_count = kGroupSize;
  config_.node.disk_count = 1;
  start_cluster();
  cluster_->get_node_disk(0).set_config({.capacity_bytes = config_.node.min_free_bytes});
  run_for(1s);
  expect_ok(client_->write_key(0, kStripeLayout));
  run_for(1min);
  ASSERT_GE(find_shards(0).size(), kGroupSize - 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(find_shards(0).size(), kGroupSize), "Which is: 8");
}

}  // namespace
}  // namespace tierq
