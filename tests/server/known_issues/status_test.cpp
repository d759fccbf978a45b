#include <numeric>

#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

using KnownIssueStatus = KnownIssueTest;

TEST_F(KnownIssueStatus, CountsDamagedShardsThatNothingHasRead) {
  start_cluster();
  write_keys(kStripeLayout);
  expect_whole();
  for (const auto& [disk, id] : find_shards(0)) {
    if (id.shard_index > 2) continue;
    WriteBatch batch;
    expect_ok(ShardStore(cluster_->get_node_storage(disk.node), disk.index)
                  .stage_corruption(batch, {id, kStripeLayout.modeled_size}));
    expect_ok(cluster_->get_node_disk(disk.node).apply_batch(batch));
  }
  run_for(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(sum_node_stats(&NodeStats::corrupt_shard_count), 0), "corrupt_shard_count");
}

TEST_F(KnownIssueStatus, EndpointsShowAStoppedNodeAtOnce) {
  start_cluster();
  kill_node(0);
  run_for(100ms);
  const ClusterStatus status = cluster_->get_controller(cluster_->find_leader().value()).get_status().value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_redundant(status)), "is_redundant");
}

}  // namespace
}  // namespace tierq
