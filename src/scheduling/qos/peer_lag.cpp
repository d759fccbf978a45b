#include "tierq/qos/peer_lag.h"

#include <algorithm>
#include <utility>

#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

// Durations in I/O times. journal/003-weights-across-gateways.md has the measurements behind the constants.
constexpr double kLagSmoothing = 8;
constexpr double kLagFading = 64;
constexpr double kMinHorizon = 64;

constexpr double kMinHorizonNanoseconds = 200e6;
constexpr double kHorizonLatencies = 4;
constexpr double kHorizonSteps = 8;

constexpr double kOffsetGain = 0.05;
constexpr double kMaxPull = 8;  // Keeps one alignment of unrelated virtual times from widening the horizon for long.

}  // namespace

// The time by which a client may lag or lead before the difference is forgotten. A change of the window shows in the
// samples one latency later, so a shorter horizon would oscillate.
double PeerLag::get_horizon() const {
  return std::max({kMinHorizonNanoseconds, kMinHorizon * to_double(unit_cost_), kHorizonLatencies * mean_latency_});
}

void PeerLag::record_admission(Cost price, VirtualTime virtual_time, double total_weight) {
  virtual_time_ = virtual_time;
  smooth_value(virtual_step_, static_cast<double>(get_virtual_duration(price, total_weight)), 1.0 / 8);
}

void PeerLag::record_latency(Duration latency) { smooth_value(mean_latency_, to_double(latency), 1.0 / 16); }

void PeerLag::record_peer_time(VirtualTime peer_time) {
  const double horizon = (virtual_rate_ * get_horizon()) + (kHorizonSteps * virtual_step_) + 1;
  const auto distance = static_cast<double>(get_distance(peer_time, get_shared_time()));
  const double lag = std::clamp(distance, -horizon, horizon);

  // Forgetting the rest aligns a client that has just started, or has had less demand than its share.
  const double shift = kOffsetGain * (distance - lag);
  offset_ += static_cast<VirtualTime>(static_cast<std::int64_t>(shift));
  samples_.offset_sum += shift;
  samples_.count += 1;
  samples_.lag_sum += lag / horizon;
}

void PeerLag::update_lag(Duration elapsed, double step, bool is_congested, TimePoint now) {
  // A client that a faster one pulls along needs that one's horizon, or both would see each other as on time.
  const double own_rate = static_cast<double>(get_distance(virtual_time_, updated_virtual_time_)) / to_double(elapsed);
  const double pull_rate = std::clamp(samples_.offset_sum / to_double(elapsed), 0.0, kMaxPull * virtual_rate_);
  smooth_value(virtual_rate_, own_rate + pull_rate, 2 * to_double(elapsed) / get_horizon());
  // A client that admits little gets few samples. Its lag must fade, or a negative one would close its window for good.
  if (is_congested && samples_.count > 0) {
    const double sample_age = to_double(now - std::exchange(lag_time_, now)) / to_double(unit_cost_);
    smooth_value(lag_, samples_.lag_sum / samples_.count, std::min(sample_age / kLagSmoothing, 0.5));
  } else {
    smooth_value(lag_, 0, step / kLagFading);
  }
  samples_ = {};
  updated_virtual_time_ = virtual_time_;
}

}  // namespace tierq::qos
