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

  // Each pass of the node's event loop starts late, as if the host withheld the CPU.
  void delay_event_loop(NodeId node) { cluster_->get_node_process(node).set_cpu({.per_pass = 10ms}, 1); }

  // The duration of a long repair read of a lagging target, over its service time.
  double measure_read_slowdown(DiskId disk) {
    constexpr int kSliceCount = 20;
    constexpr std::uint64_t kSliceSize = 2'000'000;
    const TimePoint start_time = cluster_->get_simulator().now();
    const IoTags tags{.io_class = IoClass::kRepair,
                      .feedback = {.weight = 1e6},
                      .modeled_size = kSliceCount * kSliceSize,
                      .timeout = 10s};
    // The disk finds only after the I/O that it lacks the shard.
    EXPECT_FALSE(call_node(disk.node, ReadShard{{.key = "absent"}, disk.index, tags}, tags.timeout).ok());
    const double slowdown = to_seconds(cluster_->get_simulator().now() - start_time) /
                            to_seconds(config_.node.disk_profile.get_io_cost(kSliceSize) * kSliceCount);
    EXPECT_GE(slowdown, 1);
    return slowdown;
  }

  struct RepairTotals {
    Duration service_time{};
    std::uint64_t io_bytes = 0;
    std::uint64_t restored_bytes = 0;
  };

  RepairTotals sum_repair_totals() {
    RepairTotals totals;
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      const NodeStats stats = call_node(node, GetNodeStats{}).value_or(NodeStats{});
      totals.restored_bytes += stats.repaired_bytes;
      for (const DiskStats& disk : stats.disks) {
        totals.service_time += disk.service_time[static_cast<std::size_t>(qos::IoClass::kRepair)];
        totals.io_bytes += disk.repair_bytes;
      }
    }
    return totals;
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

TEST_F(RepairTest, OnlyActiveDiskOfALateNodeGetsTheCpuTimeOfAllItsDisks) {
  config_.node.disk_count = 8;
  start_cluster();
  // The gateway would avoid one or two late nodes, which would then have no load.
  for (NodeId node = 0; node < 3; ++node) delay_event_loop(node);
  client_->start_workers(0, 8);
  run_for(1s);
  EXPECT_LT(measure_read_slowdown({0, 0}), 2);
  client_->stop_workers();
}

TEST_F(RepairTest, LateNodeQuotesTheWaitForItsCeiling) {
  start_cluster();
  delay_event_loop(0);
  client_->start_workers(0, 8);
  run_for(4s);
  const auto get_wait = [&](NodeId node) {
    return call_node(node, LocateShard{{.key = "absent"}, 0, IoClass::kRepair, 4 * kMiB}).value().wait;
  };
  const Cost cost = config_.node.disk_profile.get_io_cost(4 * kMiB);
  EXPECT_GT(get_wait(0), 2 * cost);
  EXPECT_LT(get_wait(1), cost);
  client_->stop_workers();
}

TEST_F(RepairTest, ReadsFromADistantNodeIfItsDiskIsFastest) {
  config_.node.disk_profile.bytes_per_second = 1'000'000;
  start_repair_of_large_object();
  const Group group = fetch_group();
  const DiskId source = group.disks[1];
  cluster_->get_node_process(source.node).set_link_fault({.round_trip = 50ms});
  for (const std::size_t slot : {2, 3}) slow_down_disk(group.disks[slot]);
  run_for(8s);
  const auto get_read_bytes = [&] {
    return call_node(source.node, GetNodeStats{}).value().disks[source.index].repair_bytes;
  };
  const std::uint64_t initial_bytes = get_read_bytes();
  run_for(5s);
  EXPECT_GT(get_read_bytes() - initial_bytes, 5 * kShardSize);
}

TEST_F(RepairTest, RepeatsNoReadsWhileTheLinkOfTheTargetLosesPackets) {
  config_.node.disk_profile.bytes_per_second = 1'000'000;
  start_repair_of_large_object();
  SimProcess& target = cluster_->get_node_process(fetch_group().disks[0].node);
  target.set_link_fault({.round_trip = 2ms, .loss_probability = 0.5});
  expect_whole();
  const RepairTotals totals = sum_repair_totals();
  EXPECT_GT(totals.restored_bytes, 50 * kShardSize);
  EXPECT_LE(totals.io_bytes, 7 * totals.restored_bytes);
}

TEST_F(RepairTest, DistantNodeCopiesEightSmallObjectsPerDiskAtATime) {
  constexpr Duration kRoundTrip = 100ms;
  constexpr std::uint64_t kObjectSize = 100;
  config_.controller.groups_per_disk = 4;
  config_.node.disk_count = 1;
  start_cluster();
  SimProcess& process = cluster_->get_node_process(0);
  cluster_->pause_process(process);
  run_for(2s);
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->write_key(key, Layout::for_size(kObjectSize)));
  process.set_link_fault({.round_trip = kRoundTrip});
  cluster_->resume_process(process);
  const auto get_restored_count = [&] { return call_node(0, GetNodeStats{}).value().repaired_bytes / kObjectSize; };
  std::uint64_t initial_count = 0;
  for (int step = 0; step < 1000 && initial_count == 0; ++step, run_for(10ms)) initial_count = get_restored_count();
  run_for(10 * kRoundTrip);
  // A copy takes two round trips.
  EXPECT_GE(get_restored_count() - initial_count, 4 * 8);
  expect_whole();
}

TEST_F(RepairTest, OnlyTheBusiestDisksOfANodeQuoteTenantsALongerWait) {
  constexpr int kSampleCount = 100;
  constexpr std::uint64_t kSliceSize = 2'000'000;
  config_.node.disk_count = 4;
  config_.node.disk_profile.io_time = 10ms;
  start_cluster();
  TaskScope reads;
  const auto read_for_repair = [&](std::uint8_t disk_index, float weight) -> Task<> {
    const IoTags tags{
        .io_class = IoClass::kRepair, .feedback = {.weight = weight}, .modeled_size = 200 * kSliceSize, .timeout = 10s};
    rpc::Peer& peer = cluster_->get_rpc_client().get_peer(cluster_->get_node_address(0));
    (co_await rpc::call(peer, ReadShard{{.key = "absent"}, disk_index, tags}, kNever)).IgnoreError();
  };
  reads.spawn(read_for_repair(0, 100));
  reads.spawn(read_for_repair(1, 10));
  run_for(500ms);
  std::array<double, 2> slice_counts{};
  for (int sample = 0; sample < kSampleCount; ++sample, run_for(7ms)) {
    for (const std::uint8_t index : {0, 1}) {
      const Duration wait = call_node(0, LocateShard{{.key = "absent"}, index, IoClass::kGold}).value().wait;
      slice_counts[index] += to_seconds(wait) / to_seconds(config_.node.disk_profile.get_io_cost(kSliceSize));
    }
  }
  EXPECT_NEAR(slice_counts[0] / kSampleCount, 1, 0.1);
  EXPECT_NEAR(slice_counts[1] / kSampleCount, 0.5, 0.1);
}

TEST_F(RepairTest, StatusCountsTheShardsOfTwoEmptyNodesOnlyUntilTheyAreRebuilt) {
  config_.node_count = 12;
  config_.node.disk_profile.io_time = 10ms;
  config_.controller.disk_profile = config_.node.disk_profile;
  start_cluster();
  client_->start_workers(0, 32);
  run_for(1s);
  for (const NodeId node : {3, 7}) restart_node(node, RestartDisk::kEmpty);
  const TimePoint start_time = cluster_->get_simulator().now();
  const RepairTotals initial = sum_repair_totals();
  bool was_complete_during_moves = false;
  // Returns true if a group lacks two or more shards.
  const auto check_status = [&] {
    const std::uint64_t earlier_backlog_bytes = sum_node_stats(&NodeStats::repair_backlog_bytes);
    run_for(200ms);
    const ClusterStatus status = run_task(cluster_->get_admin().get_status()).value();
    // A write is acknowledged without its ninth shard, which accounts for a third.
    EXPECT_EQ(std::reduce(status.groups_by_missing_count.begin() + 4, status.groups_by_missing_count.end()), 0);
    if (status.moving_slot_count > 0 && status.groups_by_missing_count[0] == status.group_count)
      was_complete_during_moves = true;
    if (status.groups_by_missing_count[0] + status.groups_by_missing_count[1] == status.group_count) return false;
    EXPECT_GT(earlier_backlog_bytes + sum_node_stats(&NodeStats::repair_backlog_bytes), 0)
        << "the status counts shards that no node lacks";
    return true;
  };

  // The tenant saturates the disks, so the repair may take as long as its I/O needs at the floor of the other nodes.
  const double floor_disk_count = 0.15 * (config_.node_count - 2) * config_.node.disk_count;
  Duration elapsed{};
  RepairTotals totals;
  const auto get_floor_seconds = [&] {
    return to_seconds(totals.service_time - initial.service_time) / floor_disk_count;
  };
  while (check_status()) {
    elapsed = cluster_->get_simulator().now() - start_time;
    totals = sum_repair_totals();
    ASSERT_LE(to_seconds(elapsed), get_floor_seconds());
    ASSERT_LT(elapsed, 6500ms);
  }
  // Only I/O that restores shards counts: 7 bytes for each restored byte.
  ASSERT_GT(totals.io_bytes, initial.io_bytes);
  const double useful_fraction = 7 * static_cast<double>(totals.restored_bytes - initial.restored_bytes) /
                                 static_cast<double>(totals.io_bytes - initial.io_bytes);
  EXPECT_LE(to_seconds(elapsed), useful_fraction * get_floor_seconds());

  // The slots that move back to the two nodes do not count.
  for (int step = 0; step < 29; ++step) check_status();
  EXPECT_FALSE(check_status());
  EXPECT_TRUE(was_complete_during_moves);
  client_->stop_workers();
  expect_whole();
}

}  // namespace
}  // namespace tierq
