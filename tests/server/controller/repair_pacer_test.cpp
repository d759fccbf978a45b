#include "server/controller/repair_pacer.h"

#include <gtest/gtest.h>

namespace tierq {
namespace {

// Nine disks rebuild 100 groups, and `repairing_disk_count` of them have repair I/O.
double compute_share(std::size_t repairing_disk_count) {
  Group group{.backfills = {{}}};
  for (NodeId node = 0; node < kGroupSize; ++node) group.disks[node].node = node;
  RepairPacer pacer({});
  const ClusterMap map{.groups = std::vector(100, group)};
  pacer.record_progress(map, {.backlog_bytes = 1, .repairing_disk_count = 1}, {});
  EXPECT_NEAR(pacer.get_share(), kRepairFloor, 0.005) << "the first report of a backlog raised the share";
  pacer.record_progress(map,
                        {.backlog_bytes = 1, .repairing_disk_count = repairing_disk_count, .unreserved_fraction = 0.4},
                        TimePoint(1s));
  return pacer.get_share();
}

TEST(RepairPacer, DisksWithRepairIoMakeUpForThoseWithoutFromUnreservedTime) {
  EXPECT_NEAR(compute_share(9), kRepairFloor, 0.005);
  EXPECT_GT(compute_share(7) * 7 / 9, kRepairFloor);
  EXPECT_EQ(compute_share(0), 0.4);
}

TEST(RepairPacerTest, SettingsChangeARunningRepair) {
  RepairPacer pacer(0s);
  TimePoint now;
  const auto run_repair = [&](const RepairSettings& settings) {
    pacer.set_settings(settings);
    for (int step = 0; step < 20; ++step) pacer.record_progress({}, {.backlog_bytes = kGiB}, now += 1s);
    return pacer.get_share();
  };
  EXPECT_DOUBLE_EQ(run_repair({}), kRepairFloor);
  EXPECT_DOUBLE_EQ(run_repair({.rate = 0.4}), 0.4);
  EXPECT_DOUBLE_EQ(run_repair({.deadline = 30s, .ceiling = 0.6}), 0.6);
  EXPECT_TRUE(pacer.is_late());
  EXPECT_DOUBLE_EQ(run_repair({}), kRepairFloor);
  EXPECT_FALSE(pacer.is_late());
}

}  // namespace
}  // namespace tierq
