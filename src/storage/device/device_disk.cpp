#include "storage/device/device_disk.h"

#include <algorithm>

namespace tierq {
namespace {

// The next I/O is dispatched when the device has this much work left, which covers the wake-ups of the event loop and
// of a worker thread. A hard disk then has one or two I/Os in flight, and flash as many as it serves in this time.
constexpr Duration kDispatchLead = 1ms;

// An I/O that ends early would leave the device idle, so the lead is at least this multiple of the mean deviation.
constexpr int kDeviationFactor = 2;

// The event loop's batching would distort the measurement of a longer I/O, and leave its device idle. Shorter ones are
// in flight in numbers, and complete in batches anyway.
constexpr Duration kMinUnbatchedTime = 250us;

// A fast device completes its I/Os in bursts, so the time between two says little. A sample spans several. Its
// predicted time ends it, because the measured one would join the shorter samples to those of the other kind.
constexpr Duration kMinSampleTime = 4 * kDispatchLead;

// After an I/O that took this many times its prediction, the predictions are of no use for dispatching.
constexpr double kOverrunRatio = 4;

// Shorter reads make waits that are less than a round trip.
constexpr Duration kMinWaitingReadTime = 100us;

// A longer time between two calls of `run_maintenance` is a pause of the process.
constexpr Duration kMaxClockStep = 500ms;

// A new disk is probed as often as the caller asks, until it has this many samples.
constexpr std::uint64_t kInitialSampleCount = 16;
constexpr Duration kProbeInterval = 1s;

constexpr int kSmoothing = 8;

// The scheduler plans for the longest slice that it has seen, so one slice makes up for at most this fraction of its
// own time. A stall is no service, so a class owes at most `kMaxChargeErrorRatio` times a slice.
constexpr int kCorrectionDivisor = 4;
constexpr int kMaxChargeErrorRatio = 8;

// A slice that exceeds its prediction by this much has stalled. A hard disk may retry a sector for 7 s, which is
// service, and a node fails a disk that hangs for 10 s.
constexpr Duration kMinStallTime = 9s;

}  // namespace

DeviceDisk::DeviceDisk(Runtime& runtime, std::unique_ptr<IoScheduler> scheduler, DiskProfile nominal_profile,
                       std::unique_ptr<Device> device)
    : Disk(runtime, std::move(scheduler), nominal_profile),
      device_(std::move(device)),
      model_(nominal_profile, runtime.now()),
      capacity_(nominal_profile, runtime.now()) {}

DeviceDisk::~DeviceDisk() { set_batching_suspended(false); }

void DeviceDisk::run_maintenance() {
  const TimePoint now = get_runtime().now();
  stall_ = measure_stall(now);
  stall_update_time_ = now;
  Disk::run_maintenance();
}

bool DeviceDisk::has_waits() const { return mean_read_time_ >= kMinWaitingReadTime; }

double DeviceDisk::get_relative_speed() const { return capacity_.get_relative_speed(model_, get_runtime().now()); }

bool DeviceDisk::needs_probe() const {
  return model_.get_sample_count(IoKind::kRead) < kInitialSampleCount ||
         get_runtime().now() - model_.get_sample_time(IoKind::kRead) >= kProbeInterval;
}

// Costs are in proportion to the predicted times, so the scheduler sees the same speed after a read as after a write.
Cost DeviceDisk::get_cost(IoKind kind, std::uint64_t size) const {
  return std::max<Cost>(scale_duration(model_.predict_time(kind, size), get_relative_speed()), 1ns);
}

Disk::Service DeviceDisk::get_service(TimePoint now) const {
  if (in_flight_.empty()) return {};
  const Dispatch& first = in_flight_.front();
  return {first.io, has_paused(now) ? first.predicted_time : now - service_start_time_};
}

// A slice that is overdue is expected to take as long again, so readers soon avoid a device that hangs.
Duration DeviceDisk::get_remaining_service(TimePoint now) const {
  if (in_flight_.empty()) return {};
  const Duration first_time = in_flight_.front().predicted_time;
  return in_flight_time_ - first_time + std::chrono::abs(first_time - (now - service_start_time_));
}

// Only the first slice in flight is assumed to progress, so a device that has slowed down gets no more than it can
// take.
TimePoint DeviceDisk::get_dispatch_time() const {
  if (in_flight_.empty()) return TimePoint::min();
  if (has_overrun_ || in_flight_.size() == kMaxInFlightCount ||
      in_flight_time_ - in_flight_.front().predicted_time > kDispatchLead)
    return kNever;
  return service_start_time_ + in_flight_time_ - std::max(kDispatchLead, kDeviationFactor * mean_deviation_);
}

void DeviceDisk::handle_timer() {
  process_completions(get_runtime().now());
  TimePoint wakeup_time;
  do {
    run_callbacks();
    wakeup_time = dispatch_slices();
  } while (has_retired_io());
  set_batching_suspended(!in_flight_.empty() && in_flight_.front().predicted_time >= kMinUnbatchedTime);
  get_timer().start_at(wakeup_time);
}

// Returns when to try again.
TimePoint DeviceDisk::dispatch_slices() {
  while (get_queued_count() > in_flight_.size()) {
    const TimePoint now = get_runtime().now();
    if (const TimePoint time = get_dispatch_time(); time > now) return time;
    if (uncharged_ != nullptr) charge_scheduler(*uncharged_, uncharged_->predicted_time, now);
    Io* io = start_slice(now);
    if (io == nullptr) return std::max(get_scheduler().get_wakeup_time(), now + 1us);
    dispatch_slice(*io);
  }
  return kNever;
}

void DeviceDisk::dispatch_slice(Io& io) {
  if (in_flight_.empty()) restart_service(io.start_time, Duration::zero());
  Dispatch& dispatch = in_flight_.emplace_back(&io, model_.predict_time(io.kind, io.slice_size));
  const auto position = std::prev(in_flight_.end());
  in_flight_time_ += dispatch.predicted_time;
  uncharged_ = &dispatch;
  io.receipt.relative_speed = static_cast<float>(get_relative_speed());
  io.receipt.lateness = get_runtime().get_loop_meter().get_lateness();

  // Only a scaled object has several slices, and the last one moves all its real bytes.
  Device::Operation operation = [&io](Completion on_complete) {
    if (io.slice_size < io.remaining_size || !io.callback) {
      on_complete();
      return;
    }
    std::exchange(io.callback, nullptr)(absl::OkStatus(), io.receipt, std::move(on_complete));
  };
  device_->start_io(io.kind, io.slice_size, std::move(operation), [this, &dispatch] {
    dispatch.is_complete = true;
    get_timer().start_immediately();
  });
  if (!dispatch.is_complete) return;
  finish_dispatch(dispatch, Duration::zero(), get_runtime().now());
  in_flight_.erase(position);
}

void DeviceDisk::charge_scheduler(Dispatch& dispatch, Duration service_time, TimePoint now) {
  Duration& error = charge_errors_[static_cast<std::size_t>(dispatch.io->io_class)];
  const Duration correction = std::clamp(error, -service_time / kCorrectionDivisor, service_time / kCorrectionDivisor);
  error -= correction;
  get_scheduler().complete(*dispatch.io, service_time + correction, now);
  dispatch.charged_time = service_time;
  uncharged_ = nullptr;
}

// The slices that have completed together share the time since the previous completion. So on a device that works in
// parallel, a service time is the inverse of the throughput, and not a latency.
void DeviceDisk::process_completions(TimePoint now) {
  Duration predicted_sum{};
  for (const Dispatch& dispatch : in_flight_) {
    if (dispatch.is_complete) predicted_sum += dispatch.predicted_time;
  }
  if (predicted_sum == Duration::zero()) return;
  const Duration total_time = has_paused(now) ? predicted_sum : now - service_start_time_;
  // A read often overtakes the sync of a write, whose data the device has written first. That time stays with the
  // write.
  const bool is_in_order = in_flight_.front().is_complete;
  const Duration elapsed = is_in_order ? total_time : std::min(total_time, predicted_sum);
  const double ratio = to_seconds(elapsed) / to_seconds(predicted_sum);
  restart_service(now, total_time - elapsed);
  mean_deviation_ +=
      (std::min(std::chrono::abs(elapsed - predicted_sum), predicted_sum) - mean_deviation_) / kSmoothing;
  has_overrun_ = ratio > kOverrunRatio && elapsed > kMinSampleTime;
  for (Dispatch& dispatch : in_flight_) {
    if (!dispatch.is_complete) continue;
    const Duration service_time = scale_duration(dispatch.predicted_time, ratio);
    const auto kind = static_cast<std::size_t>(dispatch.io->kind);
    ++sample_.io_counts[kind];
    sample_.byte_counts[kind] += dispatch.io->slice_size;
    sample_.service_time += service_time;
    finish_dispatch(dispatch, service_time, now);
  }
  in_flight_.remove_if([](const Dispatch& dispatch) { return dispatch.is_complete; });
  sample_.predicted_time += predicted_sum;
  // A slice that has overtaken another was not measured, so they share a sample.
  if (in_flight_.empty() || has_overrun_ || (is_in_order && sample_.predicted_time >= kMinSampleTime))
    update_model(now);
}

// Reads and writes share the sample's time in proportion to their predictions.
void DeviceDisk::update_model(TimePoint now) {
  const Sample sample = std::exchange(sample_, {});
  std::array<std::uint64_t, 2> mean_sizes{};
  std::array<Duration, 2> mean_times{};
  Duration predicted_time{};  // The model may have changed since the dispatches.
  for (std::size_t kind = 0; kind < 2; ++kind) {
    mean_sizes[kind] = sample.byte_counts[kind] / std::max<std::uint64_t>(sample.io_counts[kind], 1);
    mean_times[kind] = model_.predict_time(static_cast<IoKind>(kind), mean_sizes[kind]);
    predicted_time += mean_times[kind] * static_cast<std::int64_t>(sample.io_counts[kind]);
  }
  const double ratio = to_seconds(sample.service_time) / to_seconds(predicted_time);
  for (std::size_t kind = 0; kind < 2; ++kind) {
    if (sample.io_counts[kind] > 0)
      model_.add_sample(static_cast<IoKind>(kind), mean_sizes[kind], scale_duration(mean_times[kind], ratio), now);
  }
}

void DeviceDisk::finish_dispatch(Dispatch& dispatch, Duration service_time, TimePoint now) {
  Io& io = *dispatch.io;
  in_flight_time_ -= dispatch.predicted_time;
  const bool has_stalled = service_time - dispatch.predicted_time >= kMinStallTime;
  if (uncharged_ == &dispatch) charge_scheduler(dispatch, has_stalled ? dispatch.predicted_time : service_time, now);
  Duration& error = charge_errors_[static_cast<std::size_t>(io.io_class)];
  const Duration max_error = kMaxChargeErrorRatio * dispatch.predicted_time;
  error = std::clamp(error + service_time - dispatch.charged_time, -max_error, max_error);

  const Duration expected_time = service_time > Duration::zero() ? dispatch.predicted_time : Duration::zero();
  slowdown_ += ((to_seconds(expected_time) / to_seconds(io.cost)) - slowdown_) / kSmoothing;
  if (io.kind == IoKind::kRead) mean_read_time_ += (expected_time - mean_read_time_) / kSmoothing;
  if (io.receipt.is_reserved) capacity_.add_reserved_io(model_, io.kind, io.slice_size, now);
  finish_slice(io, service_time, now);
}

void DeviceDisk::restart_service(TimePoint now, Duration elapsed) {
  service_start_time_ = now - elapsed;
  stall_ = elapsed;
  stall_update_time_ = now;
}

Duration DeviceDisk::measure_stall(TimePoint now) const {
  return stall_ + std::min(now - stall_update_time_, kMaxClockStep);
}

void DeviceDisk::set_batching_suspended(bool is_suspended) {
  if (std::exchange(is_batching_suspended_, is_suspended) == is_suspended) return;
  is_suspended ? get_runtime().suspend_batching() : get_runtime().resume_batching();
}

}  // namespace tierq
