#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

// The device of node 0 stops completing I/O. The node's disk model and its heartbeats go on.
class KnownIssueHungDisk : public KnownIssueTest {
 protected:
  KnownIssueHungDisk() {
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 10;
    start_cluster();
    write_keys(kStripeLayout);
    expect_whole();
  }

  // The other reads find their data in the cache.
  void suspend_reads() {
    cluster_->get_node_disk(0).set_config({.read_miss_probability = 0.75, .read_miss_latency = 24h});
  }
};

TEST_F(KnownIssueHungDisk, StatusNamesTheDisk) {
  cluster_->get_node_disk(0).set_config({.minimum_sync_latency = 24h, .maximum_sync_latency = 24h});
  write_keys(kStripeLayout);
  run_for(2min);
  const ClusterStatus status = fetch_status();
  const std::size_t named_count =
      status.failed_disks.size() + status.slow_disks.size() + status.down_node_count + status.out_node_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(named_count, 0), "named_count");
}

TEST_F(KnownIssueHungDisk, DrainDecodesTheShardsFromOtherSources) {
  suspend_reads();
  expect_ok(change_node(0, NodeAction::kDrain));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_until_drained(0)), "wait_until_drained");
}

}  // namespace
}  // namespace tierq
