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

TEST_F(KnownIssueStatus, CallsNoGroupUnreadableWhoseObjectsAreReadable) {
  config_.node_count = 9;
  start_cluster();
  for (NodeId node = 0; node < 4; ++node)
    cluster_->get_node_disk(node).set_config({.capacity_bytes = config_.node.min_free_bytes});
  run_for(1s);
  write_keys(kSmallLayout);
  run_for(5s);
  for (const NodeId node : {7, 8}) kill_node(node);
  run_for(10s);
  expect_ok(try_reads());
  const auto counts = fetch_status().groups_by_missing_count;
  const std::uint32_t unreadable_count = std::reduce(counts.begin() + 1 + kGroupSize - kDataShardCount, counts.end());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unreadable_count, 0), "unreadable_count");
}

}  // namespace
}  // namespace tierq
