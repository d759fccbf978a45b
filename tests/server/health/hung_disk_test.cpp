#include "server/health/health_fixture.h"
#include "server/node/disks/device_monitor.h"

namespace tierq {
namespace {

// A node's device stops completing I/O. Its disk model and its event loop go on.
class HungDiskTest : public HealthFixture {
 protected:
  HungDiskTest() {
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 10;
  }

  void start_with_stripes() {
    start_cluster();
    write_keys(kStripeLayout);
    expect_whole();
  }

  // The other reads find their data in the cache.
  void suspend_reads() {
    cluster_->get_node_disk(0).set_config({.read_miss_probability = 0.75, .read_miss_latency = 24h});
  }

  void delay_writes(NodeId node, Duration latency) {
    cluster_->get_node_disk(node).set_config({.minimum_sync_latency = latency, .maximum_sync_latency = latency});
  }
};

TEST_F(HungDiskTest, StatusNamesTheDiskAndItsSlotsAreRepaired) {
  start_with_stripes();
  delay_writes(0, 24h);
  write_keys(kStripeLayout);
  run_for(2min);
  const ClusterStatus status = fetch_status();
  EXPECT_EQ(status.failed_disks, std::vector{DiskId{}});
  EXPECT_EQ(status.out_node_count, 1);
  EXPECT_EQ(status.groups_by_missing_count[0], status.group_count);
}

TEST_F(HungDiskTest, DrainDecodesTheShardsFromOtherSources) {
  config_.controller.out_timeout = 24h;
  start_with_stripes();
  suspend_reads();
  expect_ok(change_node(0, NodeAction::kDrain));
  EXPECT_TRUE(wait_until_drained(0));
}

TEST_F(HungDiskTest, DrainOfASlowDiskEndsWhileItLagsBehindTheWrites) {
  config_.node_count = 12;
  start_with_stripes();
  expect_ok(call_node(0, InjectFault{.kind = FaultKind::kSlowDisk, .amount = 1000}).status());
  expect_ok(client_->read_all_keys());
  const auto write_until = [&](absl::FunctionRef<bool()> condition) {
    return wait_until([&] {
      write_keys(kStripeLayout);
      run_for(1s);
      return condition();
    });
  };
  ASSERT_TRUE(write_until([&] { return !fetch_status().slow_disks.empty(); }));
  expect_ok(change_node(0, NodeAction::kDrain));
  EXPECT_TRUE(write_until([&] { return run_task(cluster_->get_admin().list_nodes()).value()[0].slot_count == 0; }));
}

// The disks' bounds on waiting reads must together exceed the gateway's credit for hedges.
TEST_F(HungDiskTest, EveryReadUsesOtherShards) {
  config_.node.disk_count = 12;
  start_with_stripes();
  suspend_reads();
  for (int round = 0; round < 20; ++round) {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) ASSERT_TRUE(client_->read_key(key).ok()) << "round " << round;
  }
}

TEST_F(HungDiskTest, AllDisksReturnWithTheirSlotsAfterACommonStall) {
  start_with_stripes();
  const std::vector<Group> groups = fetch_map().groups;
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) delay_writes(node, 20s);
  client_->write_key(0, kStripeLayout).IgnoreError();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) cluster_->get_node_disk(node).set_config({});
  run_for(30s);
  EXPECT_TRUE(fetch_status().failed_disks.empty());
  expect_whole();
  const ClusterMap map = fetch_map();
  for (std::size_t group = 0; group < groups.size(); ++group) EXPECT_EQ(map.groups[group].disks, groups[group].disks);
  for (std::uint32_t key = 0; key < kKeyCount; ++key) EXPECT_TRUE(client_->read_key(key).ok());
}

TEST(DeviceMonitorTest, CountsOnlyLateWritesAndNoPause) {
  DeviceMonitor device;
  TimePoint now;
  device.advance_clock(now);
  const std::uint64_t id = device.start_write(kMiB);
  device.advance_clock(now += 1min);
  EXPECT_EQ(device.get_late_write_bytes(), 0);
  for (int step = 0; step < 20; ++step) device.advance_clock(now += 250ms);
  EXPECT_GE(device.get_late_write_bytes(), kMiB);
  EXPECT_GE(device.get_stall_duration(), DeviceMonitor::kStallTimeout);
  device.finish_write(id);
  EXPECT_EQ(device.get_delay(), 0s);
}

}  // namespace
}  // namespace tierq
