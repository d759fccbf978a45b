#include "tierq/qos/admission_window.h"

#include <algorithm>
#include <cmath>

#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

// Durations in I/O times. journal/003-weights-across-gateways.md has the measurements behind the constants.
constexpr double kMinInterval = 4;
constexpr double kMaxInterval = 16;  // An update counts for no more than this, and needs only one sample after it.
constexpr double kErrorSmoothing = 64;
constexpr double kOnsetSmoothing = 4;  // While queues are over their target and not yet counted as congested.
constexpr double kMemory = 2000;       // The decay of the peak, and the longest gap between admissions.

constexpr double kMinSampleCount = 16;

// One sample counts for at most this multiple of the highest target unless most samples exceed that, so that a few hot
// or slow disks cannot throttle the whole cluster.
constexpr double kOutlierRatio = 1.5;
constexpr double kMaxQueueLength = 80;

// The queue length that is worth accepting per unit of drain fraction: 2% justifies 6 requests.
constexpr double kLengthPerDrainFraction = 300;

// Per I/O time. The cubic term reacts to a change of load in a few intervals, and vanishes near the target.
constexpr double kLinearGain = 0.005;
constexpr double kCubicGain = 0.05;

// Per horizon of lag: on the error, and on the logarithm of the size.
constexpr double kLagGain = 0.5;
constexpr double kProportionalGain = 2;

// Horizons of lag per unit of rate error. A bias of 0.1 in one client's error then changes its rate by 5%.
constexpr double kRateErrorGain = 4;

// With queues this many requests below the target, a window that shedding has closed reopens at its initial size.
// Exponential growth from `kMinSize` would leave the disks idle for 200 I/O times.
constexpr double kReopeningHeadroom = 12;

// Only receipts reopen a window. A client that has had none for this many I/O times admits an operation to get one.
constexpr int kProbeIoCount = 64;
constexpr int kShortProbeIoCount = 16;  // After a sample of short queues.

// A level is nearly congested while its mean error exceeds the congested one by less than this.
constexpr double kUncongestedError = 0.25;

constexpr double kMaxRatio = 2;         // Between the size and what it follows: the base size and the cost in flight.
constexpr double kMinSize = 1.0 / 256;  // In I/O times.

double get_growth(double drive) { return (kLinearGain * drive) + (kCubicGain * drive * drive * drive); }

}  // namespace

AdmissionWindow::AdmissionWindow(Cost unit_cost, QueueTarget target, bool is_shared)
    : unit_cost_(unit_cost), target_(target), is_shared_(is_shared), peer_lag_(unit_cost) {
  set_initial_size(unit_cost);
}

void AdmissionWindow::set_initial_size(Cost cost) {
  initial_size_ = to_double(cost);
  if (update_time_ == TimePoint{}) reset_size();
}

void AdmissionWindow::reset_size() {
  size_ = base_size_ = max_own_size_ = initial_size_;
  min_own_size_ = is_shared_ && !is_congested() ? initial_size_ : 0;
}

double AdmissionWindow::get_total_in_flight() const {
  return to_double(in_flight_) + to_double(peer_in_flight_) + to_double(other_in_flight_);
}

void AdmissionWindow::set_shared_size(Cost size, Cost peer_in_flight) {
  peer_in_flight_ = peer_in_flight;
  // The estimates of clients that have just started to report cover only their own load.
  const double min_size =
      is_congested() ? kMinSize * to_double(unit_cost_) : std::max(base_size_, get_total_in_flight());
  size_ = base_size_ = std::max(to_double(size), min_size);
}

void AdmissionWindow::start_congestion(Cost min_size, TimePoint now) {
  congestion_time_ = now;
  if (is_congested()) return;
  mean_error_ = min_own_size_ = 0;
  size_ = base_size_ = std::max(base_size_, to_double(min_size));
}

bool AdmissionWindow::is_congested() const { return mean_error_ < target_.congested_error; }

bool AdmissionWindow::is_nearly_congested() const { return mean_error_ < target_.congested_error + kUncongestedError; }

TimePoint AdmissionWindow::get_admission_time(double fraction) const {
  const double size = std::clamp((size_ - to_double(other_in_flight_)) * fraction, min_own_size_, max_own_size_);
  if (to_double(in_flight_) >= size) return kNever;
  if (to_double(finished_price_) <= size) return TimePoint::min();

  // A window smaller than one operation is kept on average, by a gap between operations.
  const double gap = to_double(finished_latency_) * ((to_double(finished_price_) / size) - 1);
  const TimePoint gap_end =
      finish_time_ + Duration(static_cast<std::int64_t>(std::min(gap, kMemory * to_double(unit_cost_))));
  if (is_shared_) return gap_end;
  return std::min(gap_end, std::max(finish_time_, update_time_) + (kProbeIoCount * unit_cost_));
}

TimePoint AdmissionWindow::get_probe_time() const {
  if (in_flight_ > Cost{}) return kNever;
  const int io_count = latest_error_ > target_.congested_error ? kShortProbeIoCount : kProbeIoCount;
  return std::max({update_time_, finish_time_, congestion_time_}) + (io_count * unit_cost_);
}

void AdmissionWindow::start_operation(Cost price, TimePoint now) {
  if (in_flight_ == Cost{} &&
      to_double(now - std::max(update_time_, congestion_time_)) > 2 * kMemory * to_double(unit_cost_)) {
    mean_error_ = 1;
    peak_in_flight_ = 0;
    peer_lag_.reset_lag();
    reset_size();
  }
  in_flight_ += price;
  peak_in_flight_ = std::max(peak_in_flight_, to_double(in_flight_));
}

void AdmissionWindow::finish_operation(Cost price, Duration latency, TimePoint now) {
  in_flight_ -= price;
  finish_time_ = now;
  finished_price_ = in_flight_ == Cost{} ? price : Cost{};
  finished_latency_ = latency;
  peer_lag_.record_latency(latency);
}

void AdmissionWindow::record_queue_length(double queue_length, double drain_fraction, TimePoint now) {
  samples_.count += 1;
  const double length = queue_length > 0 ? std::min(queue_length, kMaxQueueLength) : 0;
  const double excess = std::max(0.0, length - (target_.maximum * kOutlierRatio));
  samples_.length_sum += length - excess;
  samples_.excess_count += excess > 0 ? 1 : 0;
  samples_.excess_sum += excess;
  samples_.drain_sum += drain_fraction > 0 ? std::min(drain_fraction, 1.0) : 0;
  const double interval = samples_.count >= kMinSampleCount ? kMinInterval : kMaxInterval;
  if (to_double(now - update_time_) >= interval * to_double(unit_cost_)) update_size(now);
}

// A second window of the client's own, which keeps the queues at the onset of congestion and closes beyond it. So a
// client whose disks have short queues is not held back by one that waits for a few hot disks.
void AdmissionWindow::update_min_own_size(double error, double step) {
  const double size = std::max(min_own_size_ * std::exp(step * get_growth(error - target_.congested_error)),
                               std::min(min_own_size_, to_double(in_flight_) / kMaxRatio));
  min_own_size_ = size < to_double(unit_cost_) ? 0 : std::min(size, max_own_size_);
  if (!is_congested()) min_own_size_ = std::max(min_own_size_, initial_size_ / kMaxRatio);
  if (!is_nearly_congested()) min_own_size_ = max_own_size_;
}

void AdmissionWindow::update_size(TimePoint now) {
  const double unit = to_double(unit_cost_);
  const double elapsed = to_double(now - update_time_);
  const double step = std::min(elapsed / unit, kMaxInterval);

  const double drain_fraction = samples_.drain_sum / samples_.count;
  const double target = std::clamp(kLengthPerDrainFraction * drain_fraction, target_.minimum, target_.maximum);
  const bool are_most_long = 2 * samples_.excess_count > samples_.count;
  const double length = (samples_.length_sum + (are_most_long ? samples_.excess_sum : 0)) / samples_.count;
  const double error = (target - length) / std::max(target, length);
  latest_error_ = error;
  smooth_value(mean_error_, error, step / (error < 0 && !is_congested() ? kOnsetSmoothing : kErrorSmoothing));
  peer_lag_.update_lag(now - update_time_, step, is_congested(), now);
  const double lag = peer_lag_.get_lag();

  smooth_value(peak_in_flight_, to_double(in_flight_), elapsed / unit / kMemory);
  max_own_size_ = std::max(initial_size_, kMaxRatio * peak_in_flight_);
  if (is_shared_) update_min_own_size(error, step);
  const double max_size = max_own_size_ + (kMaxRatio * (to_double(peer_in_flight_) + to_double(other_in_flight_)));
  // The lag shifts the error, so that it can cancel any bias in this client's samples.
  const double growth = get_growth(error + (kLagGain * (lag + std::tanh(kRateErrorGain * rate_error_))));

  // Shrinking far below what is still in flight has no effect now, and would leave the disks idle afterwards.
  const double min_size = std::max(kMinSize * unit, std::min(base_size_, get_total_in_flight() / kMaxRatio));
  base_size_ = std::min(std::max(base_size_ * std::exp(step * growth), min_size), max_size);
  if (target - length > kReopeningHeadroom) base_size_ = std::max(base_size_, initial_size_);
  // A tier that returns from idleness meets the other tiers' queues, and cannot wait for its window to grow.
  if (target - length > kReopeningHeadroom && !is_congested()) base_size_ = max_size;
  size_ = std::min(base_size_ * std::min(std::exp(kProportionalGain * lag), kMaxRatio), max_size);

  samples_ = {};
  update_time_ = now;
}

}  // namespace tierq::qos
