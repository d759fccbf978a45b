#include <numeric>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

class RepairTest : public ClusterFixture {
 protected:
  static constexpr std::uint32_t kStripeCount = 600;
  static constexpr std::uint64_t kShardSize = kStripeSize / kDataShardCount;

  // Writes an object of `kStripeCount` stripes, and fails the disk of slot 0 of its group.
  void start_repair_of_large_object() {
    config_.node.disk_profile.io_time = 10ms;
    config_.controller.disk_profile = config_.node.disk_profile;
    start_cluster();
    const std::unique_ptr<ObjectWriter> writer =
        run_task(get_objects().create_object(make_context(), "large",
                                             {kStripeCount * kDataShardCount, kStripeCount * kStripeSize}))
            .value();
    for (std::uint32_t stripe = 0; stripe < kStripeCount; ++stripe)
      expect_ok(run_task(writer->write_stripe(stripe, Bytes(kDataShardCount, 'x'), get_deadline())));
    expect_ok(run_task(writer->commit({}, get_deadline())));
    expect_whole();
    const DiskId lost_disk = fetch_group().disks[0];
    expect_ok(call_node(lost_disk.node, InjectFault{FaultKind::kFailDisk, lost_disk.index}).status());
    while (!fetch_group().has_backfill(0)) run_for(10ms);
  }

  Group fetch_group() {
    const ClusterMap map = fetch_map();
    return map.groups[KeyLocation(make_tenant_key(tenant_, "large"), map.groups.size()).get_group()];
  }

  void slow_down_disk(DiskId disk) {
    expect_ok(call_node(disk.node, InjectFault{.kind = FaultKind::kSlowDisk, .disk_index = disk.index, .amount = 20})
                  .status());
  }

  // The time for which the target has to write.
  [[nodiscard]] Duration get_write_time() const {
    return config_.node.disk_profile.get_io_cost(kShardSize) * kStripeCount;
  }
};

TEST_F(RepairTest, ReadsAndWritesOfOneObjectOverlap) {
  start_repair_of_large_object();
  run_for(get_write_time() * 5 / 4);
  EXPECT_FALSE(fetch_group().has_backfill(0));
  expect_whole();
}

TEST_F(RepairTest, DoesNotWaitForASourceThatSlowsDown) {
  start_repair_of_large_object();
  slow_down_disk(fetch_group().disks[1]);
  run_for(get_write_time() * 5 / 4);
  EXPECT_FALSE(fetch_group().has_backfill(0));
  expect_whole();
}

TEST_F(RepairTest, DoesNotWaitForATargetThatSlowsDown) {
  start_repair_of_large_object();
  run_for(get_write_time() / 2);
  slow_down_disk(fetch_group().disks[0]);
  run_for(get_write_time() * 3 / 2);
  EXPECT_FALSE(fetch_map().is_rebuilding(fetch_group(), 0));
  expect_whole();
}

TEST_F(RepairTest, StatusCountsTheShardsOfTwoEmptyNodesOnlyUntilTheyAreRebuilt) {
  config_.node_count = 12;
  config_.node.disk_profile.io_time = 10ms;
  config_.controller.disk_profile = config_.node.disk_profile;
  start_cluster();
  client_->start_workers(0, 32);
  run_for(1s);
  for (const NodeId node : {3, 7}) restart_node(node, RestartDisk::kEmpty);
  ClusterStatus status;
  for (int step = 0; step < 30; ++step) {
    run_for(200ms);
    status = run_task(cluster_->get_admin().get_status()).value();
    // A write is acknowledged without its ninth shard, which accounts for a third.
    EXPECT_EQ(std::reduce(status.groups_by_missing_count.begin() + 4, status.groups_by_missing_count.end()), 0);
  }
  EXPECT_EQ(status.groups_by_missing_count[0] + status.groups_by_missing_count[1], status.group_count);
  client_->stop_workers();
  expect_whole();
}

}  // namespace
}  // namespace tierq
