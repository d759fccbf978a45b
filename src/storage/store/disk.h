#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <optional>

#include "control/placement/cluster_map.h"
#include "runtime/runtime.h"
#include "scheduling/policy/io_scheduler.h"
#include "storage/store/disk_stats.h"
#include "storage/store/io_forecast.h"

namespace tierq {

// Describes one shard I/O to the disk that serves it.
struct IoTags {
  IoClass io_class = IoClass::kSilver;
  qos::Feedback feedback;
  std::uint64_t modeled_size = 0;
  Duration timeout{};      // The I/O is dropped if it has not started after this long.
  bool redundant = false;  // It duplicates another I/O of the same request.
  bool preload = false;    // It takes no modeled time.
};

// A simulated disk behind its scheduler. It serves one I/O at a time, on a timeline of its own, so a timer that fires
// late delays replies but costs no capacity.
class Disk {
 public:
  // Runs from the event loop, never inside a method of the disk.
  using Callback = absl::AnyInvocable<void(const Status&, const qos::Receipt&)>;

  // Valid until its callback runs.
  struct Io : qos::Request, boost::intrusive::list_base_hook<> {
    std::uint64_t remaining_size = 0;  // Including the current slice.
    std::uint64_t slice_size = 0;
    TimePoint submit_time;
    bool redundant = false;
    bool is_write = false;  // For statistics only.
    Status status;
    Callback callback;
  };

  // The scheduler sees costs by `nominal_profile`. The disk really runs at `actual_profile`; without one, I/O takes no
  // modeled time.
  Disk(Runtime& runtime, std::unique_ptr<IoScheduler> scheduler, DiskProfile nominal_profile,
       std::optional<DiskProfile> actual_profile);
  Disk(const Disk&) = delete;
  Disk& operator=(const Disk&) = delete;
  ~Disk();

  [[nodiscard]] bool has_space(const qos::Feedback& feedback) const { return scheduler_->has_space(feedback); }
  void set_repair_share(double share) { scheduler_->set_repair_share(share); }
  void set_class_ceiling(IoClass io_class, double ceiling) { scheduler_->set_class_ceiling(io_class, ceiling); }

  Io& submit_io(const IoTags& tags, Callback callback);

  // Fails the queued I/O whose deadline has passed. Without this, such I/O is dropped only when its turn comes.
  void drop_expired_io();

  // How much longer than on an idle disk of nominal speed an I/O of `io_class` would take if it arrived after
  // `lead_time`.
  Duration estimate_wait(IoClass io_class, Duration lead_time = {});

  // The same for an I/O with `qos::Feedback::has_priority`.
  Duration estimate_priority_wait(Duration lead_time);

  // The same for a background I/O of `modeled_size` bytes, which runs at `get_background_speed`.
  [[nodiscard]] Duration estimate_background_wait(std::uint64_t modeled_size) const;

  // `estimate_wait` for an I/O of `modeled_size` bytes that is submitted now, and so ahead of all announced I/O.
  Duration estimate_delay(IoClass io_class, std::uint64_t modeled_size);

  // For how long background work would keep the disk once the tenants' queue drains.
  [[nodiscard]] Duration get_gap_duration() const { return background_count_ > 0 ? background_slice_cost_ : Cost{}; }

  // Makes `estimate_wait` count a tenant's I/O of `cost` that is expected after `lead_time`, which must be positive.
  void announce_io(Cost cost, Duration lead_time) {
    if (is_modeled()) forecast_.add_io(cost, lead_time, runtime_.now());
  }

  [[nodiscard]] bool is_modeled() const { return actual_profile_.has_value(); }

  // Adds the delay of the real device to every estimate of a wait.
  void set_device_delay(Duration delay) { device_delay_ = delay; }

  void set_slowdown(double factor) { slowdown_ = factor; }

  // Nominal cost divided by measured service time, over recent I/O.
  [[nodiscard]] double get_relative_speed() const { return 1 / measured_slowdown_; }

  // The relative speed, times the part of the disk's time that the tenants' recent load would leave to repair.
  [[nodiscard]] double get_background_speed() const;

  // When the last I/O ended, or the disk was created.
  [[nodiscard]] TimePoint get_measurement_time() const { return measurement_time_; }

  // I/O that is queued or in service.
  [[nodiscard]] std::size_t get_queued_count() const { return queued_.size(); }
  [[nodiscard]] std::size_t get_background_count() const { return background_count_; }
  [[nodiscard]] std::size_t get_repair_count() const { return repair_count_; }

  DiskStats get_stats();

 private:
  [[nodiscard]] Duration get_drain_time(IoClass io_class, TimePoint now) const;
  void advance_timeline(TimePoint now);
  void size_slice(Io& io, Duration lead_time, bool is_io_expected) const;
  void enqueue_slice(Io& io, TimePoint now);
  void start_next_slice();
  void complete_slice();
  void measure_slice(const Io& io, Duration service_time);
  void retire_io(Io& io, Status status, TimePoint now);
  void add_service_time(DiskStats& stats, Duration service_time) const;
  void run_callbacks();

  Runtime& runtime_;
  std::unique_ptr<IoScheduler> scheduler_;
  DiskProfile nominal_profile_;
  std::optional<DiskProfile> actual_profile_;
  Duration device_delay_{};
  double slowdown_ = 1;
  double measured_slowdown_ = 1;
  double tenant_load_ = 0;  // The moving average of the part of the time that repair cannot take.
  TimePoint measurement_time_;

  // These own their elements.
  boost::intrusive::list<Io> queued_;
  boost::intrusive::list<Io> finished_;

  Io* active_ = nullptr;
  TimePoint timeline_;                  // The start of the active slice, or the last scheduling decision.
  TimePoint next_event_time_ = kNever;  // The end of the active slice, or the scheduler's wake-up time.
  std::size_t background_count_ = 0;
  std::uint64_t background_size_ = 0;
  Cost background_slice_cost_{};  // Of the last slice that was enqueued.
  IoForecast forecast_;
  std::size_t repair_count_ = 0;
  TimePoint repair_pending_since_;
  DiskStats stats_;
  Timer timer_;
};

}  // namespace tierq
