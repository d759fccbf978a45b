#include "storage/device/modeled_disk.h"

#include <gtest/gtest.h>

#include "runtime/sim/simulator.h"
#include "scheduling/registry/policies.h"

namespace tierq {
namespace {

class ModeledDiskTest : public testing::Test {
 protected:
  void submit_io(IoClass io_class, std::uint64_t size, Duration timeout = 1h) {
    disk_.submit_io(IoKind::kRead, {.io_class = io_class, .modeled_size = size, .timeout = timeout},
                    [this](const Status& status, const qos::Receipt&, Disk::Completion) {
                      (status.ok() ? completion_times_ : expiry_times_).push_back(simulator_.now().time_since_epoch());
                    });
  }

  Duration get_service_time(IoClass io_class) {
    return disk_.get_stats().service_time[static_cast<std::size_t>(io_class)];
  }

  const DiskProfile profile_{.io_time = 1ms, .bytes_per_second = 1'000'000};
  Simulator simulator_;
  SimProcess& process_ = simulator_.add_process("node");
  ModeledDisk disk_{process_, make_policy("fifo:slice=4KiB").value()->make_io_scheduler(profile_, process_), profile_,
                    profile_};
  std::vector<Duration> completion_times_;
  std::vector<Duration> expiry_times_;
};

TEST_F(ModeledDiskTest, ServesOneIoAtATime) {
  submit_io(IoClass::kGold, 1000);
  submit_io(IoClass::kGold, 3000);
  EXPECT_EQ(disk_.estimate_wait(IoClass::kGold), 6ms);
  simulator_.run_for(1s);
  EXPECT_EQ(completion_times_, (std::vector<Duration>{2ms, 6ms}));
  EXPECT_EQ(get_service_time(IoClass::kGold), 6ms);
}

TEST_F(ModeledDiskTest, EstimatesTheWaitAtTheEndOfTheLeadTime) {
  submit_io(IoClass::kGold, 3000);
  EXPECT_EQ(disk_.estimate_wait(IoClass::kGold, 1ms), 3ms);
  EXPECT_EQ(disk_.estimate_wait(IoClass::kGold, 5ms), 0ms);
}

TEST_F(ModeledDiskTest, ExpectsAnotherSliceIfRepairFillsTheGap) {
  submit_io(IoClass::kRepair, 12'000);
  EXPECT_EQ(disk_.estimate_wait(IoClass::kGold, 5ms), 0ms);
  EXPECT_GT(disk_.estimate_wait(IoClass::kGold, 6ms), disk_.estimate_wait(IoClass::kGold, 9ms));
  EXPECT_GT(disk_.estimate_wait(IoClass::kGold, 9ms), 0ms);
}

TEST_F(ModeledDiskTest, CountsAnnouncedIoUntilItShouldHaveArrived) {
  disk_.announce_io(2ms, 1ms);
  EXPECT_GE(disk_.estimate_wait(IoClass::kGold), 2ms);
  simulator_.run_for(10ms);
  EXPECT_LT(disk_.estimate_wait(IoClass::kGold), 1us);
}

TEST_F(ModeledDiskTest, SlicesBackgroundIoAndChargesEachSlice) {
  submit_io(IoClass::kRepair, 12'000);
  submit_io(IoClass::kGold, 1000);
  simulator_.run_for(1s);
  EXPECT_EQ(completion_times_, (std::vector<Duration>{7ms, 17ms}));
  EXPECT_EQ(get_service_time(IoClass::kRepair), 15ms);
  EXPECT_EQ(disk_.get_stats().repair_pending_time, 17ms);
  EXPECT_EQ(disk_.get_stats().repair_bytes, 12'000);
}

TEST_F(ModeledDiskTest, LateTimerCostsNoCapacity) {
  for (int index = 0; index < 5; ++index) submit_io(IoClass::kGold, 1000);
  process_.pause();
  simulator_.run_for(7ms);
  process_.resume();
  simulator_.run_for(1s);
  EXPECT_EQ(completion_times_, (std::vector<Duration>{7ms, 7ms, 7ms, 8ms, 10ms}));
}

TEST_F(ModeledDiskTest, SpendsNoTimeOnExpiredIo) {
  submit_io(IoClass::kGold, 9000);
  submit_io(IoClass::kGold, 9000, 5ms);
  simulator_.run_for(1s);
  EXPECT_EQ(expiry_times_, std::vector<Duration>{10ms});
  EXPECT_EQ(get_service_time(IoClass::kGold), 10ms);
}

TEST_F(ModeledDiskTest, MeasuresItsSpeed) {
  disk_.set_slowdown(10);
  for (int index = 0; index < 100; ++index) submit_io(IoClass::kGold, 1000);
  simulator_.run_for(10s);
  EXPECT_NEAR(disk_.get_relative_speed(), 0.1, 0.001);
  EXPECT_GT(disk_.estimate_wait(IoClass::kGold), 8ms);
}

TEST_F(ModeledDiskTest, ExtendsASliceOnlyIfNoTenantIoIsAnnounced) {
  const DiskProfile profile;
  ModeledDisk disk(process_, make_policy("tierq").value()->make_io_scheduler(profile, process_), profile, profile);
  const auto measure_first_slice = [&](std::uint64_t modeled_size = 768 * kKiB) {
    disk.submit_io(IoKind::kRead, {.io_class = IoClass::kRepair, .modeled_size = modeled_size, .timeout = 1s},
                   [](const Status&, const qos::Receipt&, Disk::Completion) {});
    const Duration wait = disk.estimate_wait(IoClass::kGold);
    simulator_.run_for(1s);
    return wait;
  };
  disk.announce_io(profile.io_time / 4, 1ms);
  EXPECT_LT(measure_first_slice(), profile.get_io_cost(384 * kKiB));
  EXPECT_GE(measure_first_slice(), profile.get_io_cost(767 * kKiB));

  // The read of a slow lookup is still expected after its announcement has decayed.
  disk.announce_io(profile.io_time / 4, 1ms);
  simulator_.run_for(2ms);
  EXPECT_LT(measure_first_slice(), profile.get_io_cost(384 * kKiB));
  EXPECT_LT(std::chrono::abs(measure_first_slice(800 * kKiB) - profile.get_io_cost(800 * kKiB - 362'144)), 1us);

  // An extension of less than a base slice saves a seek only if the later slices use it too.
  disk.announce_io(Cost{}, 100us);
  EXPECT_LT(std::chrono::abs(measure_first_slice(1020 * kKiB) - profile.get_io_cost(340 * kKiB)), 1us);
}

}  // namespace
}  // namespace tierq
