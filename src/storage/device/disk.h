#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <memory>

#include "control/placement/cluster_map.h"
#include "runtime/runtime.h"
#include "scheduling/policy/io_scheduler.h"
#include "storage/device/disk_stats.h"
#include "storage/device/io_forecast.h"
#include "storage/device/io_kind.h"
#include "storage/device/io_tags.h"
#include "storage/device/scale_duration.h"

namespace tierq {

// One disk's queue behind its scheduler, with the estimates of its waits and its statistics. A subclass serves the
// queue: `ModeledDisk` by a formula, and `DeviceDisk` on a device.
class Disk {
 public:
  // Reports that the storage has finished an I/O.
  using Completion = absl::AnyInvocable<void()>;

  // With an OK status, it starts the I/O on the storage and calls `on_complete` once, when that ends. Otherwise the I/O
  // has been dropped. Runs from the event loop, never inside a method that the disk's user has called.
  using Callback = absl::AnyInvocable<void(const Status&, const qos::Receipt&, Completion on_complete)>;

  // Valid until its callback runs.
  struct Io : qos::Request, boost::intrusive::list_base_hook<> {
    std::uint64_t remaining_size = 0;  // Including the current slice.
    std::uint64_t slice_size = 0;
    TimePoint submit_time;
    TimePoint start_time = kNever;  // Of the current slice, or `kNever` while that is queued.
    IoKind kind = IoKind::kRead;
    bool redundant = false;
    Status status;
    Callback callback;
  };

  Disk(const Disk&) = delete;
  Disk& operator=(const Disk&) = delete;
  virtual ~Disk();

  [[nodiscard]] bool has_space(const qos::Feedback& feedback) const { return scheduler_->has_space(feedback); }
  void set_repair_share(double share) { scheduler_->set_repair_share(share); }
  void set_class_ceiling(IoClass io_class, double ceiling) { scheduler_->set_class_ceiling(io_class, ceiling); }

  Io& submit_io(IoKind kind, const IoTags& tags, Callback callback);

  // Fails the queued I/O whose deadline has passed, which is otherwise dropped only when its turn comes. Call a few
  // times per second.
  virtual void run_maintenance();

  // Fails all I/O of `kind` whose callback has not run.
  void fail_io(IoKind kind, const Status& status);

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
    if (has_waits()) forecast_.add_io(cost, lead_time, runtime_.get_recent_time());
  }

  // False if recent I/O was so fast, as from a cache, that it is not worth choosing among disks by their waits.
  [[nodiscard]] virtual bool has_waits() const { return true; }

  // Adds the delay of the node's storage to every estimate of a wait.
  void set_device_delay(Duration delay) { device_delay_ = delay; }

  // The sum over the queued repair I/O. A weight grows with the time that the I/O's target still needs.
  [[nodiscard]] double sum_repair_weights() const;

  // While set, the estimates of the tenants' waits are half a slice longer, so that reads prefer other disks.
  void set_repair_bottleneck(bool is_bottleneck) { is_repair_bottleneck_ = is_bottleneck; }

  // Multiplies the service times, for fault injection. Returns false if they are those of a real device.
  virtual bool set_slowdown(double factor) = 0;

  // The disk's capacity over the nominal one.
  [[nodiscard]] virtual double get_relative_speed() const = 0;

  // False while `get_relative_speed` is only the configured one.
  [[nodiscard]] virtual bool is_speed_measured() const { return true; }

  // Sets the part of the disk's time that the node has CPU time for. It affects only `get_background_speed`.
  void set_cpu_fraction(double fraction) { cpu_fraction_ = fraction; }

  // The relative speed, times the part of the disk's time that the tenants' recent load and the node's CPU time would
  // leave to repair.
  [[nodiscard]] double get_background_speed() const;

  // True if the measured speed is so old that the caller should submit a small read that no cache serves.
  [[nodiscard]] virtual bool needs_probe() const = 0;

  // For how long the process has run while I/O was in flight and none completed.
  [[nodiscard]] virtual Duration get_stall_duration() const { return {}; }

  // I/O that is queued or in service.
  [[nodiscard]] std::size_t get_queued_count() const { return queued_.size(); }
  [[nodiscard]] std::size_t get_background_count() const { return background_count_; }
  [[nodiscard]] std::size_t get_repair_count() const { return repair_count_; }

  DiskStats get_stats();

 protected:
  // The slice that the disk works on, and for how long it has done so.
  struct Service {
    const Io* io = nullptr;
    Duration elapsed{};
  };

  Disk(Runtime& runtime, std::unique_ptr<IoScheduler> scheduler, DiskProfile nominal_profile);

  // Called before the state is read or changed.
  virtual void advance_to(TimePoint /*now*/) {}

  virtual void handle_submission(TimePoint now) = 0;
  virtual void handle_timer() = 0;

  [[nodiscard]] virtual Service get_service(TimePoint now) const = 0;

  // The expected time until the slices that have started are complete.
  [[nodiscard]] virtual Duration get_remaining_service(TimePoint now) const = 0;

  // What the scheduler is told of an I/O: its time on a disk of nominal speed.
  [[nodiscard]] virtual Cost get_cost(IoKind /*kind*/, std::uint64_t size) const {
    return nominal_profile_.get_io_cost(size);
  }

  // Service time over cost, of recent I/O.
  [[nodiscard]] virtual double get_slowdown() const = 0;

  // Starts the slice that the scheduler chooses, and drops expired I/O on the way. Returns null if none may start. The
  // caller reports the slice to the scheduler before it starts another.
  Io* start_slice(TimePoint time);

  // Accounts for a slice that ended at `time`. Enqueues the next slice of `io`, or retires it.
  void finish_slice(Io& io, Duration service_time, TimePoint time);

  // Destroys the retired I/O, and runs the callbacks that it still has.
  void run_callbacks();

  [[nodiscard]] bool has_retired_io() const { return !retired_.empty(); }

  // When the last slice ended, or the disk was created.
  [[nodiscard]] TimePoint get_finish_time() const { return finish_time_; }

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] IoScheduler& get_scheduler() const { return *scheduler_; }
  [[nodiscard]] const DiskProfile& get_nominal_profile() const { return nominal_profile_; }
  Timer& get_timer() { return timer_; }

 private:
  [[nodiscard]] Duration get_drain_time(IoClass io_class, TimePoint now) const;
  [[nodiscard]] Duration get_slowdown_delay(Cost cost) const;
  [[nodiscard]] Duration get_repair_penalty() const;
  void drop_io(absl::FunctionRef<bool(const Io&)> is_selected, const Status& status);
  void size_slice(Io& io, Duration lead_time, bool is_io_expected) const;
  void enqueue_slice(Io& io, TimePoint now);
  void retire_io(Io& io, Status status, TimePoint now);

  Runtime& runtime_;
  std::unique_ptr<IoScheduler> scheduler_;
  DiskProfile nominal_profile_;
  Duration device_delay_{};
  double tenant_load_ = 0;  // The moving average of the part of the time that repair cannot take.
  double cpu_fraction_ = 1;
  bool is_repair_bottleneck_ = false;
  TimePoint finish_time_;

  // These own their elements.
  boost::intrusive::list<Io> queued_;
  boost::intrusive::list<Io> retired_;

  std::size_t background_count_ = 0;
  std::uint64_t background_size_ = 0;
  Cost background_slice_cost_{};  // Of the last slice that was enqueued.
  IoForecast forecast_;
  std::size_t repair_count_ = 0;
  TimePoint repair_pending_since_;
  DiskStats stats_;
  std::array<Duration, qos::kIoClassCount> reported_service_time_{};
  Timer timer_;
};

}  // namespace tierq
