#include "bench/check/record_builder.h"

namespace tierq::check {
namespace {

using history::Action;
using history::NodeSample;
using history::Role;

// Node 0 dies at 3 s, so repair is due at 5 s. The map asks for it during `pending`, and it gets `share` without
// waiting.
RecordBuilder build_record(double share, Interval pending = {5s, 35s}) {
  RecordBuilder builder;
  builder.add_fault(Action::kKill, Role::kNode, {0}, {3s, kForever});
  builder.add_pending_repair(pending);
  builder.sample_nodes([&](NodeId, NodeSample& sample) {
    if (pending.contains(sample.time - 1ns)) RecordBuilder::set_repair_share(sample, share, share);
  });
  return builder;
}

TEST(RepairFloorTest, FloorHasNoTolerance) {
  EXPECT_THAT(build_record(0.15).run_checker(check_repair_floor), is_held());
  EXPECT_THAT(build_record(0.149).run_checker(check_repair_floor), is_broken("14.9% of their time"));
  EXPECT_NEAR(*build_record(0.3).run_checker(check_repair_floor).margin, 1, 1e-6);
}

TEST(RepairFloorTest, FailsIfOneDiskStarvesWaitingRepair) {
  RecordBuilder builder = build_record(0.3);
  for (NodeSample& sample : builder.record.samples.nodes[4]) {
    if (!sample.disks.empty()) sample.disks[1] = {.repair_us = 14'000, .repair_waiting_us = 100'000};
  }
  EXPECT_THAT(builder.run_checker(check_repair_floor), is_broken("disk 1 of node 4 gave repair 14.0%"));
}

// One I/O of the slowed disk takes 1.5 s, which is 85% of 1.76 s.
TEST(RepairFloorTest, RepairMayWaitForTheIoThatASlowedDiskHasStarted) {
  const auto check_starvation = [](std::uint8_t disk, Duration length) {
    RecordBuilder builder = build_record(0.3);
    history::Fault& fault = builder.add_fault(Action::kSlowDisk, Role::kNode, {}, {1s, kForever});
    fault.disks = {{4, 1}};
    fault.factor = 1000;
    for (NodeSample& sample : builder.record.samples.nodes[4]) {
      sample.longest_io = 1500ms;
      const bool is_waiting = Interval{10s, 10s + length}.contains(sample.time);
      if (!sample.disks.empty()) sample.disks[disk] = {.repair_waiting_us = is_waiting ? 100'000U : 0};
    }
    return builder.run_checker(check_repair_floor);
  };
  EXPECT_THAT(check_starvation(1, 1700ms), is_held());
  EXPECT_THAT(check_starvation(1, 1800ms), is_broken("disk 1 of node 4"));
  EXPECT_THAT(check_starvation(0, 1100ms), is_broken("disk 0 of node 4"));
}

TEST(RepairFloorTest, PausedTimeIsNotRunningTime) {
  RecordBuilder builder = build_record(0.16);
  builder.add_fault(Action::kPause, Role::kNode, {1}, {10s, 11'500ms});
  builder.sample_nodes([](NodeId, NodeSample& sample) {
    if (Interval{5s, 35s}.contains(sample.time - 1ns))
      RecordBuilder::set_repair_share(sample, 0.16, sample.elapsed / kTick);
  });
  EXPECT_THAT(builder.run_checker(check_repair_floor), is_held());
}

TEST(RepairFloorTest, CountsOnlyIoThatRestoresData) {
  RecordBuilder builder = build_record(0.2);
  for (auto& samples : builder.record.samples.nodes) {
    for (NodeSample& sample : samples) sample.repaired_bytes /= 2;
  }
  EXPECT_THAT(builder.run_checker(check_repair_floor), is_broken("only 50% of repair I/O restored data"));
}

TEST(RepairFloorTest, RepairIsPendingFromOutTimeoutEvenIfMapIsLate) {
  EXPECT_THAT(build_record(0.2, {6s, 35s}).run_checker(check_repair_floor), is_held());
  EXPECT_THAT(build_record(0.2, {9s, 35s}).run_checker(check_repair_floor), is_broken("12.0% of their time"));
}

TEST(RepairFloorTest, FailsIfRepairNeverStarts) {
  RecordBuilder builder = build_record(0);
  builder.record.samples.repair.clear();
  EXPECT_THAT(builder.run_checker(check_repair_floor), is_broken("never asked"));
  builder.record.faults[0].interval.end = 4s;
  EXPECT_THAT(builder.run_checker(check_repair_floor), is_not_exercised());
}

TEST(RepairFloorTest, SmallRemainderMustFinishWithinWindow) {
  EXPECT_THAT(build_record(0.01, {5s, 14s}).run_checker(check_repair_floor), is_not_exercised());
  EXPECT_THAT(build_record(0.01, {5s, 25s}).run_checker(check_repair_floor), is_broken("1.0% of their time"));
}

TEST(RepairFloorTest, FailsIfRepairDoesNotEndWhole) {
  RecordBuilder builder = build_record(0.2, {5s, kForever});
  EXPECT_THAT(builder.run_checker(check_repair_floor), is_held());
  builder.record.waited_for_repair = true;
  EXPECT_THAT(builder.run_checker(check_repair_floor), is_broken("5 groups not whole"));
}

// Two shards of node 4 are corrupted at 3 s. It detects `detected_count` at 5 s, and has a backlog until `end_time`,
// for which its disks get `share`.
RecordBuilder build_corruption_record(std::uint32_t detected_count, Duration end_time, double share) {
  RecordBuilder builder;
  builder.record.waited_for_repair = true;
  builder.add_fault(Action::kCorrupt, Role::kNode, {4, 4}, {3s, kForever});
  builder.sample_nodes([&](NodeId node, NodeSample& sample) {
    if (node != 4 || !Interval{5s, end_time}.contains(sample.time)) return;
    sample.corrupt_shard_count = sample.time == 5s ? detected_count : 0;
    sample.repair_backlog_bytes = kMiB;
    sample.incomplete_group_count = 1;
    RecordBuilder::set_repair_share(sample, share, share);
  });
  return builder;
}

TEST(RepairFloorTest, CorruptShardsMustBeDetectedAndRebuilt) {
  EXPECT_THAT(build_corruption_record(2, 6s, 0.1).run_checker(check_repair_floor), is_not_exercised());
  EXPECT_THAT(build_corruption_record(1, 6s, 0.1).run_checker(check_repair_floor), is_broken("detected 1 of its 2"));
  EXPECT_THAT(build_corruption_record(2, 6s, 0).run_checker(check_repair_floor), is_broken("node 4 rebuilt nothing"));
}

TEST(RepairFloorTest, OverwrittenShardNeedsNoRepair) {
  RecordBuilder builder = build_corruption_record(1, 6s, 0);
  builder.add_request(builder.add_tenant(), 4s, 1ms).operation = history::Operation::kPut;
  EXPECT_THAT(builder.run_checker(check_repair_floor), is_not_exercised());
}

TEST(RepairFloorTest, FloorAppliesToCorruptShards) {
  EXPECT_THAT(build_corruption_record(2, 30s, 0.15).run_checker(check_repair_floor), is_held());
  EXPECT_THAT(build_corruption_record(2, 30s, 0.14).run_checker(check_repair_floor), is_broken("repair got 2.80 s"));
}

TEST(RepairFloorTest, FailsIfANodeStillLacksShardsAtTheEnd) {
  RecordBuilder builder = build_corruption_record(2, kForever, 0.2);
  EXPECT_THAT(builder.run_checker(check_repair_floor), is_broken("node 4 lacked shards of 1 groups"));
  builder.record.waited_for_repair = false;
  EXPECT_THAT(builder.run_checker(check_repair_floor), is_held());
}

}  // namespace
}  // namespace tierq::check
