#include "storage/device/modeled_disk.h"

#include <algorithm>

namespace tierq {
namespace {

// How far the timeline may trail the clock. Beyond this the process was paused, and its disks with it.
constexpr Duration kMaxTimelineLag = 10ms;

// The least weight of one I/O in the moving average of the disk's speed. An I/O that ends `kSpeedMemory` after the
// previous one replaces the average, so that a disk with few I/Os is measured as quickly as a busy one.
constexpr double kSpeedSmoothing = 0.125;
constexpr Duration kSpeedMemory = 1s;

// Without a probe, the speed of a disk that reads avoid, or of an idle cluster, would never be measured again.
constexpr Duration kProbeInterval = 2s;

}  // namespace

ModeledDisk::ModeledDisk(Runtime& runtime, std::unique_ptr<IoScheduler> scheduler, DiskProfile nominal_profile,
                         DiskProfile actual_profile)
    : Disk(runtime, std::move(scheduler), nominal_profile), actual_profile_(actual_profile), timeline_(runtime.now()) {}

bool ModeledDisk::set_slowdown(double factor) {
  slowdown_ = factor;
  return true;
}

bool ModeledDisk::needs_probe() const {
  return get_queued_count() == 0 && get_runtime().now() - get_finish_time() >= kProbeInterval;
}

Duration ModeledDisk::get_remaining_service(TimePoint now) const {
  return active_ == nullptr ? Duration::zero() : next_event_time_ - now;
}

void ModeledDisk::advance_to(TimePoint now) {
  if (next_event_time_ > now) return;
  while (next_event_time_ <= now) {
    if (active_ != nullptr) complete_slice();
    timeline_ = std::max(next_event_time_, now - kMaxTimelineLag);
    start_next_slice();
  }
  has_retired_io() ? get_timer().start_immediately() : get_timer().start_at(next_event_time_);
}

void ModeledDisk::handle_submission(TimePoint now) {
  if (active_ != nullptr) return;
  next_event_time_ = now;
  advance_to(now);
}

void ModeledDisk::handle_timer() {
  advance_to(get_runtime().now());
  run_callbacks();
  get_timer().start_at(next_event_time_);
}

void ModeledDisk::start_next_slice() {
  active_ = start_slice(timeline_);
  if (active_ == nullptr) {
    next_event_time_ = std::max(get_scheduler().get_wakeup_time(), timeline_ + 1us);
    return;
  }
  next_event_time_ = timeline_ + scale_duration(actual_profile_.get_io_cost(active_->slice_size), slowdown_);
  if (!qos::is_background(active_->io_class)) {
    const Duration lookup_duration = std::clamp<Duration>(active_->feedback.head_start, {}, 1s);
    get_runtime().announce_reply(next_event_time_, lookup_duration + (next_event_time_ - active_->submit_time));
  }
}

void ModeledDisk::complete_slice() {
  Io& io = *std::exchange(active_, nullptr);
  const Duration service_time = next_event_time_ - timeline_;
  const Duration sample_age = next_event_time_ - get_finish_time();
  const double gain = std::clamp(to_seconds(sample_age) / to_seconds(kSpeedMemory), kSpeedSmoothing, 1.0);
  measured_slowdown_ += gain * (to_seconds(service_time) / to_seconds(io.cost) - measured_slowdown_);
  get_scheduler().complete(io, service_time, next_event_time_);
  finish_slice(io, service_time, next_event_time_);
}

}  // namespace tierq
