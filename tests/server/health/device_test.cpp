#include "server/health/health_fixture.h"

namespace tierq {
namespace {

constexpr DiskProfile kDeviceSpeed{.io_time = 8ms};

// The disks are devices, whose speed the cluster is not told.
class DeviceTest : public HealthFixture {
 protected:
  DeviceTest() {
    config_.node.disk_count = 3;
    config_.node.simulate_disks = false;
    config_.node.simulated_device = {.speed = kDeviceSpeed, .sync_time = 4ms, .jitter = 0.5};
  }

  void set_slowdown(DiskId disk, double factor) {
    expect_ok(call_node(disk.node, InjectFault{FaultKind::kSlowDisk, disk.index, factor}).status());
  }
};

TEST_F(DeviceTest, AFourfoldSlowdownIsNamedWithinTenSecondsAndNothingElseIs) {
  start_cluster();
  EXPECT_FALSE(wait_until([&] { return !fetch_status().slow_disks.empty(); }, 30s));
  const DiskId disk{2, 1};
  set_slowdown(disk, 4);
  ASSERT_TRUE(wait_until([&] { return !fetch_status().slow_disks.empty(); }, 10s));
  ASSERT_EQ(fetch_status().slow_disks.size(), 1);
  EXPECT_EQ(fetch_status().slow_disks[0].disk, disk);
  set_slowdown(disk, 1);
  EXPECT_TRUE(wait_until([&] { return fetch_status().slow_disks.empty(); }, 10s));
}

TEST_F(DeviceTest, AHangFailsOneDiskUntilItRecovers) {
  start_cluster();
  write_keys(kStripeLayout);
  expect_whole();
  const DiskId disk{2, 1};
  set_slowdown(disk, 1e6);
  expect_ok(try_reads());
  write_keys(kStripeLayout);
  ASSERT_TRUE(wait_until([&] { return !fetch_status().failed_disks.empty(); }, 15s));
  expect_ok(cluster_->wait_until_settled(2min));
  const ClusterStatus status = fetch_status();
  EXPECT_EQ(status.failed_disks, std::vector{disk});
  EXPECT_EQ(status.up_node_count, cluster_->get_node_count());
  EXPECT_EQ(status.groups_by_missing_count[0], status.group_count);

  write_keys(kStripeLayout);
  set_slowdown(disk, 1);
  EXPECT_TRUE(wait_until([&] { return fetch_status().failed_disks.empty(); }, 10s));
  expect_whole();
  read_all_keys();
}

TEST_F(DeviceTest, AHangThatEndsWithErrorsRestartsNoNode) {
  start_cluster();
  const DiskId disk{2, 1};
  const Epoch boot_epoch = fetch_map().nodes[disk.node].boot_epoch;
  set_slowdown(disk, 1e6);
  ASSERT_TRUE(wait_until([&] { return !fetch_status().failed_disks.empty(); }, 15s));
  Status& read_error = cluster_->get_node_disk(disk.node).get_directory(disk.index).read_error;
  read_error = absl::DataLossError("Input/output error");
  set_slowdown(disk, 1);
  run_for(10s);
  EXPECT_EQ(fetch_map().nodes[disk.node].boot_epoch, boot_epoch);
  read_error = absl::OkStatus();
  EXPECT_TRUE(wait_until([&] { return fetch_status().failed_disks.empty(); }, 10s));
}

TEST_F(DeviceTest, ReadErrorsFailOneIdleDisk) {
  config_.node.simulated_device.reset();
  start_cluster();
  const DiskId disk{2, 1};
  cluster_->get_node_disk(disk.node).get_directory(disk.index).read_error = absl::DataLossError("Input/output error");
  ASSERT_TRUE(wait_until([&] { return !fetch_status().failed_disks.empty(); }, 10s));
  expect_ok(cluster_->wait_until_settled(2min));
  EXPECT_EQ(fetch_status().failed_disks, std::vector{disk});
  expect_ok(try_reads());
}

class WrongDeviceSettingTest : public DeviceTest, public testing::WithParamInterface<Duration> {};

TEST_P(WrongDeviceSettingTest, TheCapacityIsThatOfTheDevices) {
  config_.node.disk_profile.io_time = GetParam();
  start_cluster();
  run_for(10s);
  const ClusterStatus status = fetch_status();
  const auto disk_count = static_cast<double>(cluster_->get_node_count() * config_.node.disk_count);
  EXPECT_NEAR(status.capacity * to_seconds(kDeviceSpeed.get_unit_cost()) / disk_count, 1, 0.1);
  EXPECT_EQ(status.unmeasured_node_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, WrongDeviceSettingTest, testing::Values<Duration>(800us, 80ms));

}  // namespace
}  // namespace tierq
