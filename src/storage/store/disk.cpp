#include "storage/store/disk.h"

#include <algorithm>

namespace tierq {
namespace {

// How far the timeline may trail the clock. Beyond this the process was paused, and its disks with it.
constexpr Duration kMaxTimelineLag = 10ms;

// The least weight of one I/O in the moving average of the disk's speed. An I/O that ends `kSpeedMemory` after the
// previous one replaces the average, so that a disk with few I/Os is measured as quickly as a busy one.
constexpr double kSpeedSmoothing = 0.125;
constexpr Duration kSpeedMemory = 1s;

// The tenants' load is averaged over this time or this many I/O times, whichever is longer.
constexpr Duration kLoadMemory = 2s;
constexpr int kLoadMemoryIoCount = 32;

// On a saturated disk, repair displaces about half of the spare requests' time, and reserved requests up to its floor.
constexpr double kSpareLoadWeight = 0.5;
constexpr double kMinBackgroundShare = 0.15;

// Announced I/O counts more than once in a wait estimate, because it also marks a disk whose keys are hot.
// journal/016-wait-forecast.md has the sweep.
constexpr double kAnnouncedIoWeight = 2;

Duration scale_duration(Duration duration, double factor) { return from_seconds(to_seconds(duration) * factor); }

Status make_expired_status() { return absl::DeadlineExceededError("the I/O expired in the disk queue"); }

}  // namespace

Disk::Disk(Runtime& runtime, std::unique_ptr<IoScheduler> scheduler, DiskProfile nominal_profile,
           std::optional<DiskProfile> actual_profile)
    : runtime_(runtime),
      scheduler_(std::move(scheduler)),
      nominal_profile_(nominal_profile),
      actual_profile_(actual_profile),
      measurement_time_(runtime.now()),
      timeline_(runtime.now()),
      timer_(runtime.get_timers(), [this] { run_callbacks(); }) {}

Disk::~Disk() {
  scheduler_.reset();
  queued_.clear_and_dispose(std::default_delete<Io>());
  finished_.clear_and_dispose(std::default_delete<Io>());
}

Disk::Io& Disk::submit_io(const IoTags& tags, Callback callback) {
  const TimePoint now = runtime_.now();
  Io& io = *std::make_unique<Io>().release();
  io.io_class = tags.io_class;
  io.feedback = tags.feedback;
  io.remaining_size = tags.modeled_size;
  io.submit_time = now;
  io.expiry = now + tags.timeout;
  io.redundant = tags.redundant;
  io.callback = std::move(callback);
  if (tags.preload || !actual_profile_) {
    finished_.push_back(io);
    timer_.start_immediately();
    return io;
  }

  advance_timeline(now);
  queued_.push_back(io);
  if (qos::is_background(io.io_class)) {
    ++background_count_;
    background_size_ += io.remaining_size;
  }
  if (io.io_class == IoClass::kRepair && repair_count_++ == 0) repair_pending_since_ = now;
  enqueue_slice(io, now);
  if (active_ == nullptr) {
    next_event_time_ = now;
    advance_timeline(now);
  }
  return io;
}

void Disk::drop_expired_io() {
  const TimePoint now = runtime_.now();
  advance_timeline(now);
  for (auto position = queued_.begin(); position != queued_.end();) {
    Io& io = *position++;
    if (&io == active_ || io.expiry > now) continue;
    scheduler_->cancel(io);
    retire_io(io, make_expired_status(), now);
    timer_.start_immediately();
  }
}

Duration Disk::get_drain_time(IoClass io_class, TimePoint now) const {
  const Duration remaining_service = active_ == nullptr ? Duration::zero() : next_event_time_ - now;
  return remaining_service + scale_duration(scheduler_->estimate_backlog(io_class, now), measured_slowdown_);
}

Duration Disk::estimate_delay(IoClass io_class, std::uint64_t modeled_size) {
  const TimePoint now = runtime_.now();
  advance_timeline(now);
  return get_drain_time(io_class, now) +
         scale_duration(nominal_profile_.get_io_cost(modeled_size), std::max(0.0, measured_slowdown_ - 1));
}

Duration Disk::estimate_wait(IoClass io_class, Duration lead_time) {
  const TimePoint now = runtime_.now();
  advance_timeline(now);
  if (qos::is_background(io_class)) return estimate_background_wait(0);
  Duration wait = get_drain_time(io_class, now) - lead_time;
  if (wait < Duration::zero()) {
    // The queue drains before the I/O arrives, and background work then fills the gap.
    const Duration slice = scale_duration(background_slice_cost_, measured_slowdown_);
    const bool fills_gap = active_ != nullptr && background_count_ > 0 && slice > Duration::zero();
    wait = fills_gap ? slice + (wait % slice) : Duration::zero();
  }
  return device_delay_ + wait + scale_duration(forecast_.get_cost(now), kAnnouncedIoWeight * measured_slowdown_) +
         scale_duration(nominal_profile_.io_time, std::max(0.0, measured_slowdown_ - 1));
}

Duration Disk::estimate_priority_wait(Duration lead_time) {
  const TimePoint now = runtime_.now();
  advance_timeline(now);
  const Duration remaining_service = active_ == nullptr ? Duration::zero() : next_event_time_ - now;
  Duration wait =
      remaining_service + scale_duration(scheduler_->estimate_priority_backlog(now), measured_slowdown_) - lead_time;
  if (wait < Duration::zero() && queued_.size() > 1) {
    // Another I/O starts before this one arrives.
    wait +=
        scale_duration(background_count_ > 0 ? background_slice_cost_ : nominal_profile_.io_time, measured_slowdown_);
  }
  return device_delay_ + std::max(wait, Duration::zero()) +
         scale_duration(nominal_profile_.io_time, std::max(0.0, measured_slowdown_ - 1));
}

Duration Disk::estimate_background_wait(std::uint64_t modeled_size) const {
  const Cost total_cost = nominal_profile_.get_io_cost(background_size_ + modeled_size) +
                          nominal_profile_.io_time * static_cast<int>(background_count_);
  return device_delay_ + std::max(Duration::zero(), scale_duration(total_cost, 1 / get_background_speed()) -
                                                        nominal_profile_.get_io_cost(modeled_size));
}

double Disk::get_background_speed() const {
  return std::max(kMinBackgroundShare, 1 - tenant_load_) * get_relative_speed();
}

DiskStats Disk::get_stats() {
  const TimePoint now = runtime_.now();
  advance_timeline(now);
  DiskStats stats = stats_;
  if (active_ != nullptr) add_service_time(stats, now - timeline_);
  if (repair_count_ > 0) stats.repair_pending_time += now - repair_pending_since_;
  for (const Io& io : queued_) {
    if (qos::is_background(io.io_class)) continue;
    stats.tenant_io.push_back({io.feedback.tenant, io.cost, &io == active_ && !io.is_write});
  }
  return stats;
}

void Disk::advance_timeline(TimePoint now) {
  if (next_event_time_ > now) return;
  while (next_event_time_ <= now) {
    if (active_ != nullptr) complete_slice();
    timeline_ = std::max(next_event_time_, now - kMaxTimelineLag);
    start_next_slice();
  }
  finished_.empty() ? timer_.start_at(next_event_time_) : timer_.start_immediately();
}

// The shortest slice that leaves the fewest later ones, whether all or none of those are extended. Each pays for a
// seek.
void Disk::size_slice(Io& io, Duration lead_time, bool is_io_expected) const {
  const std::uint64_t size = io.remaining_size;
  const std::uint64_t max_size =
      qos::is_background(io.io_class) ? scheduler_->get_slice_size(lead_time, is_io_expected) : size;
  io.slice_size = size;
  io.later_cost = {};
  if (size > max_size) {
    const std::uint64_t base_size = scheduler_->get_slice_size(lead_time, /*is_io_expected=*/true);
    const std::uint64_t later_count = divide_rounding_up(size - max_size, base_size);
    const std::uint64_t equal_size = divide_rounding_up(size, divide_rounding_up(size, max_size));
    const std::uint64_t later_size = std::min(later_count * base_size, size - equal_size);
    io.slice_size -= later_size;
    io.later_cost = nominal_profile_.get_io_cost(later_size / later_count) * static_cast<std::int64_t>(later_count);
  }
  io.cost = nominal_profile_.get_io_cost(io.slice_size);
}

void Disk::enqueue_slice(Io& io, TimePoint now) {
  size_slice(io, Duration::zero(), /*is_io_expected=*/true);
  if (qos::is_background(io.io_class)) {
    background_slice_cost_ = io.cost;
    io.earlier_wait = now - io.submit_time;
  }
  scheduler_->enqueue(io, now);
}

void Disk::start_next_slice() {
  while (qos::Request* request = scheduler_->dequeue(timeline_)) {
    Io& io = static_cast<Io&>(*request);
    if (io.expiry > timeline_) {
      // A slice may be longer if no tenant's I/O is here, and longest if none is on its way: every later lookup is told
      // about it.
      if (qos::is_background(io.io_class) && queued_.size() == background_count_)
        size_slice(io, forecast_.get_lead_time(), forecast_.is_expecting_io(timeline_));
      active_ = &io;
      next_event_time_ =
          timeline_ + scale_duration(actual_profile_.value_or(nominal_profile_).get_io_cost(io.slice_size), slowdown_);
      if (!qos::is_background(io.io_class)) {
        const Duration lookup_duration = std::clamp<Duration>(io.feedback.head_start, {}, 1s);
        runtime_.announce_reply(next_event_time_, lookup_duration + (next_event_time_ - io.submit_time));
      }
      return;
    }
    scheduler_->complete(io, Duration::zero(), timeline_);
    retire_io(io, make_expired_status(), timeline_);
  }
  next_event_time_ = std::max(scheduler_->get_wakeup_time(), timeline_ + 1us);
}

void Disk::complete_slice() {
  Io& io = *active_;
  const Duration service_time = next_event_time_ - timeline_;
  add_service_time(stats_, service_time);
  if (io.io_class == IoClass::kRepair) stats_.repair_bytes += io.slice_size;
  measure_slice(io, service_time);
  scheduler_->complete(io, service_time, next_event_time_);
  active_ = nullptr;

  io.remaining_size -= io.slice_size;
  if (qos::is_background(io.io_class)) background_size_ -= io.slice_size;
  io.remaining_size > 0 ? enqueue_slice(io, next_event_time_) : retire_io(io, absl::OkStatus(), next_event_time_);
}

void Disk::measure_slice(const Io& io, Duration service_time) {
  const Duration sample_age = next_event_time_ - std::exchange(measurement_time_, next_event_time_);
  const double gain = std::clamp(to_seconds(sample_age) / to_seconds(kSpeedMemory), kSpeedSmoothing, 1.0);
  measured_slowdown_ += gain * (to_seconds(service_time) / to_seconds(io.cost) - measured_slowdown_);

  const double weight = qos::is_background(io.io_class) ? 0 : (io.receipt.is_reserved ? 1 : kSpareLoadWeight);
  const double memory = to_seconds(std::max(kLoadMemory, kLoadMemoryIoCount * nominal_profile_.io_time));
  tenant_load_ = ((tenant_load_ * memory) + (weight * to_seconds(service_time))) / (memory + to_seconds(sample_age));
}

void Disk::retire_io(Io& io, Status status, TimePoint now) {
  if (qos::is_background(io.io_class)) {
    --background_count_;
    background_size_ -= io.remaining_size;
  }
  if (io.io_class == IoClass::kRepair && --repair_count_ == 0)
    stats_.repair_pending_time += now - repair_pending_since_;
  io.status = std::move(status);
  finished_.splice(finished_.end(), queued_, queued_.iterator_to(io));
}

void Disk::add_service_time(DiskStats& stats, Duration service_time) const {
  stats.service_time[static_cast<std::size_t>(active_->io_class)] += service_time;
  stats.longest_io = std::max(stats.longest_io, service_time);
  if (active_->redundant) stats.redundant_time += service_time;
  if (active_->expiry <= timeline_) stats.expired_time += service_time;
}

void Disk::run_callbacks() {
  advance_timeline(runtime_.now());
  while (!finished_.empty()) {
    const std::unique_ptr<Io> io(&finished_.front());
    finished_.pop_front();
    io->receipt.lateness = runtime_.get_loop_meter().get_lateness();
    io->callback(io->status, io->receipt);
  }
  timer_.start_at(next_event_time_);
}

}  // namespace tierq
