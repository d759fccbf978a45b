#pragma once

#include <array>
#include <list>

#include "storage/device/capacity_meter.h"
#include "storage/device/device.h"
#include "storage/device/disk.h"

namespace tierq {

// A disk whose scheduler drives a device. It dispatches an I/O shortly before the device is expected to run out of
// work, so that the queue stays in the scheduler. The completions give the service times, and those the `CostModel`.
// See journal/1630-scheduling-devices.md.
class DeviceDisk final : public Disk {
 public:
  static constexpr std::size_t kMaxInFlightCount = 32;

  DeviceDisk(Runtime& runtime, std::unique_ptr<IoScheduler> scheduler, DiskProfile nominal_profile,
             std::unique_ptr<Device> device);
  DeviceDisk(const DeviceDisk&) = delete;
  DeviceDisk& operator=(const DeviceDisk&) = delete;
  ~DeviceDisk() override;

  void run_maintenance() override;
  [[nodiscard]] bool has_waits() const override;
  bool set_slowdown(double factor) override { return device_->set_slowdown(factor); }
  [[nodiscard]] double get_relative_speed() const override;
  [[nodiscard]] bool is_speed_measured() const override { return model_.get_sample_count(IoKind::kRead) > 0; }
  [[nodiscard]] bool needs_probe() const override;
  [[nodiscard]] Duration get_stall_duration() const override { return in_flight_.empty() ? Duration{} : stall_; }

  [[nodiscard]] const CostModel& get_cost_model() const { return model_; }

 private:
  // A slice that the device has been given.
  struct Dispatch {
    Io* io = nullptr;
    Duration predicted_time{};
    Duration charged_time{};  // Its service time as the scheduler has been told, if it is not `uncharged_`.
    bool is_complete = false;
  };

  // The completions that the model has not seen yet.
  struct Sample {
    std::array<std::uint64_t, 2> io_counts{};  // By `IoKind`, as is the next.
    std::array<std::uint64_t, 2> byte_counts{};
    Duration service_time{};
    Duration predicted_time{};
  };

  void handle_submission(TimePoint /*now*/) override { get_timer().start_immediately(); }
  void handle_timer() override;
  [[nodiscard]] Service get_service(TimePoint now) const override;
  [[nodiscard]] Duration get_remaining_service(TimePoint now) const override;
  [[nodiscard]] Cost get_cost(IoKind kind, std::uint64_t size) const override;
  [[nodiscard]] double get_slowdown() const override { return slowdown_; }

  [[nodiscard]] TimePoint get_dispatch_time() const;
  TimePoint dispatch_slices();
  void dispatch_slice(Io& io);
  void charge_scheduler(Dispatch& dispatch, Duration service_time, TimePoint now);
  void process_completions(TimePoint now);
  void update_model(TimePoint now);
  void finish_dispatch(Dispatch& dispatch, Duration service_time, TimePoint now);
  void restart_service(TimePoint now, Duration elapsed);
  [[nodiscard]] Duration measure_stall(TimePoint now) const;
  [[nodiscard]] bool has_paused(TimePoint now) const { return measure_stall(now) < now - service_start_time_; }
  void set_batching_suspended(bool is_suspended);

  std::unique_ptr<Device> device_;
  CostModel model_;
  Sample sample_;
  CapacityMeter capacity_;
  double slowdown_ = 1;        // The moving average of predicted time over cost. A cache hit counts as zero.
  Duration mean_read_time_{};  // The same of the reads' predicted times.
  Duration mean_deviation_{};  // Of the service times from their predictions.

  std::list<Dispatch> in_flight_;  // In order of dispatch.
  Duration in_flight_time_{};      // The sum of their predicted times.
  TimePoint service_start_time_;   // The time since then belongs to the slices in flight.
  Duration stall_{};               // That time without pauses of the process, as of `stall_update_time_`.
  TimePoint stall_update_time_;
  bool has_overrun_ = false;  // The last completion was so late that the next dispatch waits for an idle device.

  // The scheduler has to be told the time of one slice before it chooses the next, which is usually before the first
  // has completed. So it gets an estimate, and the error is added to the class's later slices.
  Dispatch* uncharged_ = nullptr;
  std::array<Duration, qos::kIoClassCount> charge_errors_{};

  bool is_batching_suspended_ = false;
};

}  // namespace tierq
