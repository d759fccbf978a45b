#include "bench/history/sample_recorder.h"

#include <gtest/gtest.h>

namespace tierq::history {
namespace {

NodeStats make_stats(std::uint64_t boot_id, Duration uptime, Duration repair_time) {
  NodeStats stats{.boot_id = boot_id, .uptime = uptime, .disks = std::vector<DiskStats>(2)};
  stats.disks[1].service_time[static_cast<std::size_t>(IoClass::kRepair)] = repair_time;
  return stats;
}

// One group on disk 0 of the nodes 0 to 8. Node 9 held slot 0 before.
ClusterMap make_map() {
  ClusterMap map{.epoch = 1, .nodes = std::vector<NodeInfo>(10, {.up = true, .disks = {{}}}), .groups = {{}}};
  for (NodeId node = 0; node < kGroupSize; ++node) map.groups[0].disks[node].node = node;
  map.groups[0].backfills = {{.slot = 0, .source = {.node = 9}}};
  return map;
}

RepairSample find_repair(const ClusterMap& map) {
  SampleRecorder recorder;
  recorder.record_map(0s, map);
  return recorder.get_samples().repair.at(0);
}

TEST(SampleRecorderTest, StoresIncrementsAcrossGapAndRestart) {
  SampleRecorder recorder;
  recorder.record_node(0s, 3, make_stats(1, 50s, 7s));
  recorder.record_node(5s, 3, make_stats(1, 55s, 8s));
  recorder.record_node(6s, 3, make_stats(1, 54s, 7s));
  recorder.record_node(9s, 3, make_stats(2, 2s, 30ms));
  const std::vector<NodeSample>& samples = recorder.get_samples().nodes.at(3);
  ASSERT_EQ(samples.size(), 3);
  EXPECT_EQ(samples[0].elapsed, 0s);
  EXPECT_TRUE(samples[0].disks.empty());
  EXPECT_EQ(samples[1].elapsed, 5s);
  EXPECT_EQ(samples[1].disks.at(1).repair_us, 1'000'000);
  EXPECT_EQ(samples[2].elapsed, 2s);
  EXPECT_EQ(samples[2].disks.at(1).repair_us, 30'000);
}

TEST(SampleRecorderTest, BackfillIsRepairOnlyIfItsSourceIsLost) {
  ClusterMap map = make_map();
  EXPECT_EQ(find_repair(map).group_count, 0);
  map.nodes[9].up = false;
  EXPECT_EQ(find_repair(map).disks.size(), 9);
  map.groups[0].backfills[0].source = map.groups[0].disks[0];
  EXPECT_EQ(find_repair(map).disks.size(), 9);
}

TEST(SampleRecorderTest, RepairNeedsSixSources) {
  ClusterMap map = make_map();
  map.nodes[9].up = map.nodes[8].up = map.nodes[7].up = false;
  EXPECT_EQ(find_repair(map).disks.size(), 7);
  map.nodes[6].up = false;
  EXPECT_EQ(find_repair(map).group_count, 1);
  EXPECT_TRUE(find_repair(map).disks.empty());
}

TEST(SampleRecorderTest, StoresOnlyGroupsThatChanged) {
  ClusterMap map = make_map();
  SampleRecorder recorder;
  recorder.record_map(0s, map);
  ++map.epoch;
  recorder.record_map(1s, map);
  ++map.epoch;
  map.groups[0].disks[2].node = 9;
  recorder.record_map(2s, map);
  ASSERT_EQ(recorder.get_samples().groups.size(), 2);
  EXPECT_EQ(recorder.get_samples().groups[1].time, 2s);
}

}  // namespace
}  // namespace tierq::history
