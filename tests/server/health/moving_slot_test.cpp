#include "server/health/health_fixture.h"

namespace tierq {
namespace {

// The first slot of group 0 moves, from a source that is too slow to finish.
class MovingSlotTest : public HealthFixture {
 protected:
  MovingSlotTest() {
    config_.node_count = 10;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 1;
    start_cluster();
    for (std::uint32_t key = kKeyCount; key < 20 * kKeyCount; ++key)
      expect_ok(run_task(write_without_commit(key)->commit({}, get_deadline())));
  }
};

TEST_F(MovingSlotTest, TargetHasTheWritesThatItMissedOnceTheClusterIsHealthy) {
  const NodeId source = fetch_map().groups[0].disks[0].node;
  expect_ok(call_node(source, InjectFault{.kind = FaultKind::kSlowDisk, .amount = 100}).status());
  expect_ok(change_node(source, NodeAction::kDrain));
  ASSERT_TRUE(wait_until([&] { return fetch_map().groups[0].has_backfill(0); }));
  const NodeId target = fetch_map().groups[0].disks[0].node;
  cluster_->pause_process(cluster_->get_node_process(target));
  run_for(2s);
  write_keys(kStripeLayout);
  cluster_->resume_process(cluster_->get_node_process(target));

  ASSERT_TRUE(wait_until([&] { return is_redundant(fetch_status()); }));
  ASSERT_TRUE(fetch_map().groups[0].has_backfill(0)) << "the new shards have waited for the move";
  EXPECT_EQ(count_min_holders(), kGroupSize);
}

}  // namespace
}  // namespace tierq
