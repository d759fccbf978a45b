#include "storage/device/device_disk.h"

#include <gtest/gtest.h>

#include "runtime/signal.h"
#include "runtime/sim/simulator.h"
#include "scheduling/registry/policies.h"
#include "storage/device/simulated_device.h"

namespace tierq {
namespace {

constexpr DiskProfile kHardDisk{.io_time = 8ms, .bytes_per_second = 200'000'000};
constexpr std::uint64_t kShardSize = 256 * kKiB;

// Serves `channel_count` I/Os at a time, and reports each completion after `wakeup_delay`, as a worker thread does.
class ParallelDevice final : public Device {
 public:
  ParallelDevice(Runtime& runtime, std::size_t channel_count, Duration io_time, Duration wakeup_delay, double jitter)
      : runtime_(runtime),
        idle_times_(channel_count),
        profile_{.speed = {.io_time = io_time}, .jitter = jitter},
        wakeup_delay_(wakeup_delay) {}

  void start_io(IoKind /*kind*/, std::uint64_t /*modeled_size*/, Operation operation, Completion on_complete) override {
    TimePoint& idle_time = *std::ranges::min_element(idle_times_);
    idle_time = std::max(idle_time, runtime_.now()) + profile_.draw_time(profile_.speed.io_time, runtime_.get_random());
    max_in_flight_count_ = std::max(max_in_flight_count_, ++in_flight_count_);
    tasks_.spawn(finish_io(idle_time + wakeup_delay_, std::move(operation), std::move(on_complete)));
  }

  [[nodiscard]] std::size_t get_max_in_flight_count() const { return max_in_flight_count_; }

 private:
  Task<> finish_io(TimePoint time, Operation operation, Completion on_complete) {
    co_await sleep_for(runtime_, time - runtime_.now());
    --in_flight_count_;
    operation(std::move(on_complete));
  }

  Runtime& runtime_;
  std::vector<TimePoint> idle_times_;
  DeviceProfile profile_;
  Duration wakeup_delay_;
  std::size_t in_flight_count_ = 0;
  std::size_t max_in_flight_count_ = 0;
  TaskScope tasks_;
};

// As through a file system, a write's sync enters the device's queue only when its data is written, and the next write
// only after that sync. A transfer of 4 KiB takes 8 ms.
class TwoStepWriteDevice final : public Device {
 public:
  TwoStepWriteDevice(Runtime& runtime, Duration sync_time)
      : runtime_(runtime),
        sync_time_(sync_time),
        device_(runtime, {.speed = {.io_time = 0ms, .bytes_per_second = 512'000}, .jitter = 0.5}) {}

  void start_io(IoKind kind, std::uint64_t modeled_size, Operation operation, Completion on_complete) override {
    if (kind == IoKind::kRead) {
      device_.start_io(kind, modeled_size, std::move(operation), std::move(on_complete));
      return;
    }
    writes_.emplace_back(std::move(operation), std::move(on_complete));
    if (writes_.size() == 1) tasks_.spawn(serve_writes());
  }

  bool set_slowdown(double factor) override { return device_.set_slowdown(factor); }

 private:
  Task<> serve_writes() {
    for (; !writes_.empty(); writes_.pop_front()) {
      for (const std::uint64_t size : {4 * kKiB, 4 * kKiB * sync_time_.count() / Duration(8ms).count()}) {
        Signal signal(runtime_);
        device_.start_io(IoKind::kWrite, size, [](Completion) {}, [&] { signal.notify(); });
        co_await signal.wait_until(kNever);
      }
      writes_.front().first(std::move(writes_.front().second));
    }
  }

  Runtime& runtime_;
  Duration sync_time_;
  SimulatedDevice device_;
  std::deque<std::pair<Operation, Completion>> writes_;
  TaskScope tasks_;
};

class DeviceDiskTest : public testing::Test {
 protected:
  struct Load {
    IoClass io_class = IoClass::kSilver;
    IoKind kind = IoKind::kRead;
    std::uint64_t size = 4 * kKiB;
    bool is_reserved = false;
    Duration timeout = 1h;
  };

  void create_disk(const DiskProfile& nominal_profile, std::unique_ptr<Device> device) {
    disk_ = std::make_unique<DeviceDisk>(process_,
                                         make_policy("tierq").value()->make_io_scheduler(nominal_profile, process_),
                                         nominal_profile, std::move(device));
  }

  void create_disk(const DiskProfile& nominal_profile, const DeviceProfile& profile) {
    create_disk(nominal_profile, std::make_unique<SimulatedDevice>(process_, profile));
  }

  const ParallelDevice& create_parallel_disk(std::size_t channel_count, Duration io_time, Duration wakeup_delay,
                                             double jitter = 0) {
    auto device = std::make_unique<ParallelDevice>(process_, channel_count, io_time, wakeup_delay, jitter);
    const ParallelDevice& result = *device;
    create_disk({}, std::move(device));
    return result;
  }

  // With `repeats`, each completion submits the next I/O.
  void submit_io(const Load& load, bool repeats = false) {
    const qos::Feedback feedback{
        .tenant = load.is_reserved ? 1U : 2U, .is_reserved = load.is_reserved, .deadline = load.is_reserved ? 0s : 5s};
    disk_->submit_io(
        load.kind,
        {.io_class = load.io_class, .feedback = feedback, .modeled_size = load.size, .timeout = load.timeout},
        [this, load, repeats](const Status& status, const qos::Receipt& /*receipt*/, Disk::Completion on_complete) {
          ++(status.ok() ? served_count_ : dropped_count_);
          if (load.is_reserved) reserved_completion_time_ = simulator_.now();
          on_complete();
          if (repeats) submit_io(load, repeats);
        });
  }

  void saturate_disk(const Load& load, int queue_length = 8) {
    for (int index = 0; index < queue_length; ++index) submit_io(load, /*repeats=*/true);
  }

  // Calls the disk as a node does.
  void run_for(Duration duration) {
    for (Duration time{}; time < duration; time += 250ms) {
      disk_->run_maintenance();
      if (disk_->needs_probe()) submit_io({.io_class = IoClass::kScrub, .timeout = 250ms});
      simulator_.run_for(std::min<Duration>(250ms, duration - time));
    }
  }

  double get_service_seconds(IoClass io_class) {
    return to_seconds(disk_->get_stats().service_time[static_cast<std::size_t>(io_class)]);
  }

  Simulator simulator_;
  SimProcess& process_ = simulator_.add_process("node");
  std::unique_ptr<DeviceDisk> disk_;
  std::size_t served_count_ = 0;
  std::size_t dropped_count_ = 0;
  TimePoint reserved_completion_time_;
};

TEST_F(DeviceDiskTest, KeepsAHardDiskBusyWithTwoIosInFlight) {
  const ParallelDevice& device = create_parallel_disk(1, 8ms, 800us);
  run_for(5s);
  served_count_ = 0;
  saturate_disk({}, 64);
  run_for(10s);
  EXPECT_GE(served_count_, 0.99 * (10s / 8ms));
  EXPECT_EQ(device.get_max_in_flight_count(), 2);
}

TEST_F(DeviceDiskTest, KeepsAHardDiskBusyAlthoughIosEndEarly) {
  create_parallel_disk(1, 8ms, 800us, /*jitter=*/0.5);
  run_for(5s);
  served_count_ = 0;
  saturate_disk({}, 64);
  run_for(60s);
  EXPECT_GE(served_count_, 0.975 * (60s / 8ms));
}

TEST_F(DeviceDiskTest, FindsTheParallelismOfFlash) {
  const ParallelDevice& device = create_parallel_disk(16, 400us, 50us);
  saturate_disk({}, 64);
  run_for(1s);
  EXPECT_GE(served_count_, 0.95 * 16 * (1s / 400us));
  EXPECT_LE(device.get_max_in_flight_count(), DeviceDisk::kMaxInFlightCount);
  EXPECT_NEAR(disk_->get_relative_speed(), to_seconds(DiskProfile().get_unit_cost()) / 25e-6, 2);
}

TEST_F(DeviceDiskTest, ReservedIoWaitsForAtMostTwoOthers) {
  create_disk(kHardDisk, {.speed = kHardDisk});
  saturate_disk({}, 64);
  for (int round = 0; round < 50; ++round) {
    const TimePoint submit_time = simulator_.now();
    submit_io({.is_reserved = true});
    simulator_.run_for(101ms);
    EXPECT_GT(reserved_completion_time_, submit_time);
    EXPECT_LE(reserved_completion_time_ - submit_time, (2 * kHardDisk.get_unit_cost()) + 1ms);
  }
}

TEST_F(DeviceDiskTest, DropsExpiredIoBeforeItsDispatch) {
  create_disk(kHardDisk, {.speed = kHardDisk});
  for (int index = 0; index < 100; ++index) submit_io({.timeout = 20ms});
  simulator_.run_for(1s);
  EXPECT_EQ(served_count_, 3);
  EXPECT_EQ(dropped_count_, 97);
  EXPECT_NEAR(get_service_seconds(IoClass::kSilver), 3 * to_seconds(kHardDisk.get_unit_cost()), 1e-6);
}

TEST_F(DeviceDiskTest, ChargesRepairItsMeasuredTime) {
  create_disk({}, {.speed = kHardDisk, .sync_time = 24ms, .jitter = 0.5});
  saturate_disk({.kind = IoKind::kWrite, .is_reserved = true});
  saturate_disk({.io_class = IoClass::kRepair, .size = kShardSize});
  run_for(5s);
  for (int window = 0; window < 10; ++window) {
    const double start_seconds = get_service_seconds(IoClass::kRepair);
    run_for(10s);
    EXPECT_NEAR(get_service_seconds(IoClass::kRepair) - start_seconds, 1.7, 0.2);
  }
}

// The parameters are the sync time, and the number of queued writes beside four reads.
class OvertakingTest : public DeviceDiskTest, public testing::WithParamInterface<std::tuple<Duration, int>> {};

TEST_P(OvertakingTest, ReadsThatOvertakeSyncsKeepTheirOwnTime) {
  const auto [sync_time, write_count] = GetParam();
  create_disk(kHardDisk, std::make_unique<TwoStepWriteDevice>(process_, sync_time));
  saturate_disk({}, 4);
  saturate_disk({.kind = IoKind::kWrite}, write_count);
  run_for(60s);
  EXPECT_NEAR(disk_->get_relative_speed(), 1, 0.1);
  const Duration write_time = disk_->get_cost_model().predict_time(IoKind::kWrite, 4 * kKiB);
  EXPECT_NEAR(to_seconds(write_time) / to_seconds(8ms + sync_time), 1, 0.1);
  disk_->set_slowdown(4);
  run_for(8s);
  EXPECT_LT(disk_->get_relative_speed(), 0.5);
}

INSTANTIATE_TEST_SUITE_P(, OvertakingTest,
                         testing::Combine(testing::Values<Duration>(0ms, 8ms), testing::Values(1, 4, 24)));

TEST_F(DeviceDiskTest, CacheHitsTakeNoTimeAndAreNoSamples) {
  create_disk(kHardDisk, std::make_unique<FileDevice>());
  for (int index = 0; index < 1000; ++index) submit_io({});
  simulator_.run_for(1us);
  EXPECT_EQ(served_count_, 1000);
  EXPECT_FALSE(disk_->is_speed_measured());
  EXPECT_FALSE(disk_->has_waits());
  EXPECT_NEAR(disk_->get_relative_speed(), 1, 1e-6);
}

TEST_F(DeviceDiskTest, OnlyReservedWritesLowerTheCapacity) {
  create_disk(kHardDisk, {.speed = kHardDisk, .sync_time = 24ms});
  saturate_disk({.kind = IoKind::kWrite});
  run_for(10s);
  EXPECT_NEAR(disk_->get_relative_speed(), 1, 0.02);
  saturate_disk({.kind = IoKind::kWrite, .is_reserved = true});
  run_for(10s);
  EXPECT_NEAR(disk_->get_relative_speed(), 0.25, 0.02);
}

TEST_F(DeviceDiskTest, ExpensiveWritesLeaveQueueSpaceForReads) {
  create_disk(kHardDisk, {.speed = kHardDisk, .sync_time = 48ms});
  saturate_disk({.kind = IoKind::kWrite}, 12);
  run_for(5s);
  EXPECT_TRUE(disk_->has_space({.deadline = 1s}));
}

TEST_F(DeviceDiskTest, APauseIsNeitherAStallNorASample) {
  create_disk(kHardDisk, {.speed = kHardDisk});
  saturate_disk({});
  run_for(1s);
  process_.pause();
  simulator_.run_for(1min);
  process_.resume();
  disk_->run_maintenance();
  EXPECT_LT(disk_->get_stall_duration(), 1s);
  simulator_.run_for(1ms);
  EXPECT_LT(disk_->get_stats().longest_io, 9ms);
}

TEST_F(DeviceDiskTest, AHangRaisesTheQuotes) {
  create_disk(kHardDisk, {.speed = kHardDisk});
  disk_->set_slowdown(1e6);
  submit_io({});
  run_for(5s);
  EXPECT_GE(disk_->get_stall_duration(), 4500ms);
  EXPECT_GE(disk_->estimate_wait(IoClass::kGold), 4500ms);
}

class DelayedScrubTest : public DeviceDiskTest {
 protected:
  // Returns whether a read of the class `scrub` is served within 2 s after one that took `delay`.
  bool is_served_after_delay(Duration delay) {
    create_disk(kHardDisk, {.speed = kHardDisk});
    disk_->set_slowdown(1e6);
    submit_io({.io_class = IoClass::kScrub});
    for (Duration time{}; time < delay; time += 250ms) {
      disk_->run_maintenance();
      simulator_.run_for(250ms);
    }
    disk_->set_slowdown(1);
    simulator_.run_for(100ms);
    EXPECT_GE(get_service_seconds(IoClass::kScrub), to_seconds(delay));
    const std::size_t earlier_count = served_count_;
    submit_io({.io_class = IoClass::kScrub, .timeout = 2s});
    simulator_.run_for(2s);
    return served_count_ > earlier_count;
  }
};

// A disk that has failed by hanging rejoins once its probes pass.
TEST_F(DelayedScrubTest, AHangDoesNotDelayTheNextProbe) { EXPECT_TRUE(is_served_after_delay(10s)); }

TEST_F(DelayedScrubTest, ASlowSectorCountsAgainstTheCeiling) { EXPECT_FALSE(is_served_after_delay(7s)); }

// The parameter is the configured speed over the actual one.
class WrongProfileTest : public DeviceDiskTest, public testing::WithParamInterface<double> {};

TEST_P(WrongProfileTest, LearnsAllFourCoefficients) {
  const DiskProfile nominal_profile{.io_time = scale_duration(kHardDisk.io_time, 1 / GetParam()),
                                    .bytes_per_second = static_cast<std::uint64_t>(200e6 / GetParam())};
  create_disk(nominal_profile, {.speed = kHardDisk, .sync_time = 16ms, .jitter = 0.1});
  for (const IoKind kind : {IoKind::kRead, IoKind::kWrite}) {
    for (const std::uint64_t size : {4 * kKiB, 4 * kMiB}) saturate_disk({.kind = kind, .size = size}, 1);
  }
  run_for(20s);
  for (const std::uint64_t size : {4 * kKiB, 4 * kMiB}) {
    const Duration read_time = kHardDisk.get_io_cost(size);
    const CostModel& model = disk_->get_cost_model();
    EXPECT_NEAR(to_seconds(model.predict_time(IoKind::kRead, size)) / to_seconds(read_time), 1, 0.1) << size;
    EXPECT_NEAR(to_seconds(model.predict_time(IoKind::kWrite, size)) / to_seconds(read_time + 16ms), 1, 0.1) << size;
  }
}

TEST_P(WrongProfileTest, ProbesFindTheCapacityOfAnIdleDisk) {
  const DiskProfile nominal_profile{.io_time = scale_duration(kHardDisk.io_time, 1 / GetParam())};
  create_disk(nominal_profile, {.speed = kHardDisk});
  const double speed = to_seconds(nominal_profile.get_unit_cost()) / to_seconds(kHardDisk.get_unit_cost());
  run_for(5s);
  EXPECT_NEAR(disk_->get_relative_speed() / speed, 1, 0.05);
  disk_->set_slowdown(4);
  run_for(5s);
  EXPECT_LT(disk_->get_relative_speed() / speed, 0.4);
}

INSTANTIATE_TEST_SUITE_P(, WrongProfileTest, testing::Values(0.1, 1, 10));

TEST(CostModelTest, OneOutlierDoesNotHalveTheSpeed) {
  TimePoint now;
  CostModel model(kHardDisk, now);
  for (int index = 0; index < 20; ++index) model.add_sample(IoKind::kRead, 4 * kKiB, 8ms, now += 1250ms);
  model.add_sample(IoKind::kRead, 4 * kKiB, 1s, now + 1250ms);
  EXPECT_LT(model.predict_time(IoKind::kRead, 4 * kKiB), 16ms);
}

TEST(CostModelTest, NoisySamplesOfOneSizeKeepTheRatio) {
  TimePoint now;
  CostModel model(kHardDisk, now);
  Random random(1);
  double sum = 0;
  constexpr int kSampleCount = 1'000'000;
  for (int index = 0; index < kSampleCount; ++index) {
    const Duration time = scale_duration(kHardDisk.get_io_cost(kShardSize), 0.5 + random.draw_fraction());
    model.add_sample(IoKind::kRead, kShardSize, time, now += 10ms);
    sum += to_seconds(model.predict_time(IoKind::kRead, 4 * kKiB));
  }
  EXPECT_NEAR(sum / kSampleCount / to_seconds(kHardDisk.get_unit_cost()), 1, 0.1);
}

}  // namespace
}  // namespace tierq
