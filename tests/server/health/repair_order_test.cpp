#include "server/health/health_fixture.h"

namespace tierq {
namespace {

using RepairOrderTest = HealthFixture;

// With 10 groups per disk, a target disk gets at most one slot, as in a large cluster. So only the sources can order
// the groups.
TEST_F(RepairOrderTest, NoGroupLacksTwoShardsAfterHalfOfTheRepair) {
  config_.node_count = 40;
  config_.node.disk_profile.io_time = 8ms;
  config_.controller.groups_per_disk = 10;
  config_.controller.out_timeout = 2s;
  start_cluster();
  for (int key = 0; key < 3000; ++key) expect_ok(try_put("cold" + std::to_string(key), {}, {60, 24 * kMiB, 24 * kMiB}));
  expect_ok(run_task(cluster_->get_admin().change_repair_settings({.ceiling = 0.3})));
  kill_node(0);
  kill_node(1);
  ASSERT_TRUE(wait_until([&] { return fetch_status().out_node_count == 2; }));
  ASSERT_GT(fetch_status().groups_by_missing_count[2], 0);

  const TimePoint start_time = cluster_->get_simulator().now();
  const auto wait_for_repair = [&](std::size_t missing_count) {
    while (fetch_status().groups_by_missing_count[missing_count] > 0 &&
           cluster_->get_simulator().now() < start_time + 2min) {
      run_for(100ms);
    }
    return to_seconds(cluster_->get_simulator().now() - start_time);
  };
  const double urgent_seconds = wait_for_repair(2);
  const double total_seconds = wait_for_repair(1);
  EXPECT_LE(urgent_seconds, total_seconds / 2);
  EXPECT_EQ(fetch_status().groups_by_missing_count[1], 0);
}

}  // namespace
}  // namespace tierq
