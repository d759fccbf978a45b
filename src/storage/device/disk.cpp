#include "storage/device/disk.h"

#include <algorithm>
#include <cmath>

namespace tierq {
namespace {

// The tenants' load is averaged over this time or this many I/O times, whichever is longer.
constexpr Duration kLoadMemory = 2s;
constexpr int kLoadMemoryIoCount = 32;

// On a saturated disk, repair displaces about half of the spare requests' time, and reserved requests up to its floor.
constexpr double kSpareLoadWeight = 0.5;
constexpr double kMinBackgroundShare = 0.15;

// Announced I/O counts more than once in a wait estimate, because it also marks a disk whose keys are hot.
// journal/016-wait-forecast.md has the sweep.
constexpr double kAnnouncedIoWeight = 2;

Status make_expired_status() { return absl::DeadlineExceededError("the I/O expired in the disk queue"); }

void add_service_time(DiskStats& stats, const Disk::Io& io, Duration service_time) {
  stats.service_time[static_cast<std::size_t>(io.io_class)] += service_time;
  stats.longest_io = std::max(stats.longest_io, service_time);
  if (io.redundant) stats.redundant_time += service_time;
  if (io.expiry <= io.start_time) stats.expired_time += service_time;
}

}  // namespace

Disk::Disk(Runtime& runtime, std::unique_ptr<IoScheduler> scheduler, DiskProfile nominal_profile)
    : runtime_(runtime),
      scheduler_(std::move(scheduler)),
      nominal_profile_(nominal_profile),
      finish_time_(runtime.now()),
      timer_(runtime.get_timers(), [this] { handle_timer(); }) {}

Disk::~Disk() {
  scheduler_.reset();
  queued_.clear_and_dispose(std::default_delete<Io>());
  retired_.clear_and_dispose(std::default_delete<Io>());
}

Disk::Io& Disk::submit_io(IoKind kind, const IoTags& tags, Callback callback) {
  const TimePoint now = runtime_.now();
  Io& io = *std::make_unique<Io>().release();
  io.io_class = tags.io_class;
  io.feedback = tags.feedback;
  io.remaining_size = tags.modeled_size;
  io.submit_time = now;
  io.expiry = now + tags.timeout;
  io.kind = kind;
  io.redundant = tags.redundant;
  io.callback = std::move(callback);
  if (tags.preload) {
    retired_.push_back(io);
    timer_.start_immediately();
    return io;
  }

  advance_to(now);
  queued_.push_back(io);
  if (qos::is_background(io.io_class)) {
    ++background_count_;
    background_size_ += io.remaining_size;
  }
  if (io.io_class == IoClass::kRepair && repair_count_++ == 0) repair_pending_since_ = now;
  enqueue_slice(io, now);
  handle_submission(now);
  return io;
}

void Disk::run_maintenance() {
  drop_io([now = runtime_.now()](const Io& io) { return io.expiry <= now && io.start_time == kNever; },
          make_expired_status());
}

void Disk::fail_io(IoKind kind, const Status& status) {
  drop_io([kind](const Io& io) { return io.kind == kind && io.callback; }, status);
}

void Disk::drop_io(absl::FunctionRef<bool(const Io&)> is_selected, const Status& status) {
  const TimePoint now = runtime_.now();
  advance_to(now);
  for (auto position = queued_.begin(); position != queued_.end();) {
    Io& io = *position++;
    if (!is_selected(io)) continue;
    if (io.start_time == kNever) {
      scheduler_->cancel(io);
      retire_io(io, status, now);
    } else {
      // A slice in service cannot be cancelled, so only its callback is retired.
      retired_.push_back(*std::make_unique<Io>().release());
      retired_.back().status = status;
      retired_.back().callback = std::exchange(io.callback, nullptr);
    }
    timer_.start_immediately();
  }
}

Duration Disk::get_drain_time(IoClass io_class, TimePoint now) const {
  return get_remaining_service(now) + scale_duration(scheduler_->estimate_backlog(io_class, now), get_slowdown());
}

Duration Disk::get_slowdown_delay(Cost cost) const { return scale_duration(cost, std::max(0.0, get_slowdown() - 1)); }

Duration Disk::get_repair_penalty() const {
  return is_repair_bottleneck_ && repair_count_ > 0 ? background_slice_cost_ / 2 : Duration::zero();
}

double Disk::sum_repair_weights() const {
  double sum = 0;
  if (repair_count_ == 0) return sum;
  for (const Io& io : queued_) {
    if (io.io_class == IoClass::kRepair && io.feedback.weight > 0 && std::isfinite(io.feedback.weight))
      sum += io.feedback.weight;
  }
  return sum;
}

Duration Disk::estimate_delay(IoClass io_class, std::uint64_t modeled_size) {
  const TimePoint now = runtime_.get_recent_time();
  advance_to(now);
  return get_drain_time(io_class, now) + get_slowdown_delay(nominal_profile_.get_io_cost(modeled_size));
}

Duration Disk::estimate_wait(IoClass io_class, Duration lead_time) {
  const TimePoint now = runtime_.get_recent_time();
  advance_to(now);
  if (qos::is_background(io_class)) return estimate_background_wait(0);
  Duration wait = get_drain_time(io_class, now) - lead_time;
  if (wait < Duration::zero()) {
    // The queue drains before the I/O arrives, and background work then fills the gap.
    const Duration slice = scale_duration(background_slice_cost_, get_slowdown());
    const bool fills_gap = get_service(now).io != nullptr && background_count_ > 0 && slice > Duration::zero();
    wait = fills_gap ? slice + (wait % slice) : Duration::zero();
  }
  return device_delay_ + get_repair_penalty() + wait +
         scale_duration(forecast_.get_cost(now), kAnnouncedIoWeight * get_slowdown()) +
         get_slowdown_delay(nominal_profile_.io_time);
}

Duration Disk::estimate_priority_wait(Duration lead_time) {
  const TimePoint now = runtime_.get_recent_time();
  advance_to(now);
  Duration wait = get_remaining_service(now) +
                  scale_duration(scheduler_->estimate_priority_backlog(now), get_slowdown()) - lead_time;
  if (wait < Duration::zero() && queued_.size() > 1) {
    // Another I/O starts before this one arrives.
    wait += scale_duration(background_count_ > 0 ? background_slice_cost_ : nominal_profile_.io_time, get_slowdown());
  }
  return device_delay_ + get_repair_penalty() + std::max(wait, Duration::zero()) +
         get_slowdown_delay(nominal_profile_.io_time);
}

Duration Disk::estimate_background_wait(std::uint64_t modeled_size) const {
  const Cost total_cost = nominal_profile_.get_io_cost(background_size_ + modeled_size) +
                          nominal_profile_.io_time * static_cast<int>(background_count_);
  return device_delay_ + std::max(Duration::zero(), scale_duration(total_cost, 1 / get_background_speed()) -
                                                        nominal_profile_.get_io_cost(modeled_size));
}

// A slice waits for the tenants and for its ceiling, so both delays add to its duration.
double Disk::get_background_speed() const {
  const auto get_delay_factor = [](double fraction) { return (1 / std::max(kMinBackgroundShare, fraction)) - 1; };
  return get_relative_speed() / (1 + get_delay_factor(1 - tenant_load_) + get_delay_factor(cpu_fraction_));
}

DiskStats Disk::get_stats() {
  const TimePoint now = runtime_.now();
  advance_to(now);
  DiskStats stats = stats_;
  if (const Service service = get_service(now); service.io != nullptr)
    add_service_time(stats, *service.io, service.elapsed);
  // A device may complete another slice first, and the time that was reported then goes to that one's class.
  std::ranges::transform(stats.service_time, reported_service_time_, stats.service_time.begin(), std::ranges::max);
  reported_service_time_ = stats.service_time;
  if (repair_count_ > 0) stats.repair_pending_time += now - repair_pending_since_;
  for (const Io& io : queued_) {
    if (qos::is_background(io.io_class)) continue;
    stats.tenant_io.push_back({io.feedback.tenant, nominal_profile_.get_io_cost(io.slice_size),
                               io.start_time != kNever && io.kind == IoKind::kRead});
  }
  return stats;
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
    io.later_cost = get_cost(io.kind, later_size / later_count) * static_cast<std::int64_t>(later_count);
  }
  io.cost = get_cost(io.kind, io.slice_size);
}

void Disk::enqueue_slice(Io& io, TimePoint now) {
  size_slice(io, Duration::zero(), /*is_io_expected=*/true);
  if (qos::is_background(io.io_class)) {
    background_slice_cost_ = io.cost;
    io.earlier_wait = now - io.submit_time;
  }
  scheduler_->enqueue(io, now);
}

Disk::Io* Disk::start_slice(TimePoint time) {
  while (qos::Request* request = scheduler_->dequeue(time)) {
    Io& io = static_cast<Io&>(*request);
    if (io.expiry > time) {
      // A slice may be longer if no tenant's I/O is here, and longest if none is on its way: every later lookup is told
      // about it.
      if (qos::is_background(io.io_class) && queued_.size() == background_count_)
        size_slice(io, forecast_.get_lead_time(), forecast_.is_expecting_io(time));
      io.start_time = time;
      return &io;
    }
    scheduler_->complete(io, Duration::zero(), time);
    retire_io(io, make_expired_status(), time);
  }
  return nullptr;
}

void Disk::finish_slice(Io& io, Duration service_time, TimePoint time) {
  add_service_time(stats_, io, service_time);
  if (io.io_class == IoClass::kRepair) stats_.repair_bytes += io.slice_size;

  const Duration sample_age = time - std::exchange(finish_time_, time);
  const double weight = qos::is_background(io.io_class) ? 0 : (io.receipt.is_reserved ? 1 : kSpareLoadWeight);
  const double memory = to_seconds(std::max(kLoadMemory, kLoadMemoryIoCount * nominal_profile_.io_time));
  tenant_load_ = ((tenant_load_ * memory) + (weight * to_seconds(service_time))) / (memory + to_seconds(sample_age));

  io.start_time = kNever;
  io.remaining_size -= io.slice_size;
  if (qos::is_background(io.io_class)) background_size_ -= io.slice_size;
  io.remaining_size > 0 ? enqueue_slice(io, time) : retire_io(io, absl::OkStatus(), time);
}

void Disk::retire_io(Io& io, Status status, TimePoint now) {
  if (qos::is_background(io.io_class)) {
    --background_count_;
    background_size_ -= io.remaining_size;
  }
  if (io.io_class == IoClass::kRepair && --repair_count_ == 0)
    stats_.repair_pending_time += now - repair_pending_since_;
  io.status = std::move(status);
  retired_.splice(retired_.end(), queued_, queued_.iterator_to(io));
}

void Disk::run_callbacks() {
  while (!retired_.empty()) {
    const std::unique_ptr<Io> io(&retired_.front());
    retired_.pop_front();
    io->receipt.lateness = runtime_.get_loop_meter().get_lateness();
    if (io->callback) io->callback(io->status, io->receipt, [] {});
  }
}

}  // namespace tierq
