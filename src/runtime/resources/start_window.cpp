#include "runtime/resources/start_window.h"

#include <algorithm>

namespace tierq {
namespace {

// The window changes by at most this fraction per round trip.
constexpr double kGain = 0.25;

constexpr int kAgeSmoothing = 8;
constexpr int kLifetimeFactor = 4;
constexpr Duration kMinSlotLifetime = 2ms;
constexpr Duration kMaxSlotLifetime = 200ms;

}  // namespace

StartWindow::Slot::Slot(StartWindow& window) : window_(window), start_time_(window.runtime_.now()) {
  window_.slots_.push_back(*this);
}

StartWindow::Slot::~Slot() {
  if (!is_linked()) return;
  const bool was_full = window_.is_full();
  window_.slots_.erase(window_.slots_.iterator_to(*this));
  if (was_full) window_.on_room_();
}

void StartWindow::Slot::record_finish(Duration age, Duration round_trip_time, Duration batching_delay) {
  window_.mean_age_ += (std::min(age, kMaxSlotLifetime) - window_.mean_age_) / kAgeSmoothing;
  age -= batching_delay;
  double& size = window_.size_;
  if (size == kMinSize && age > kTargetDelay) window_.network_delay_ = round_trip_time;
  if (age - std::min(round_trip_time, window_.network_delay_) > kTargetDelay) {
    size = std::max(size - kGain, kMinSize);
  } else if (size < 2.0 * static_cast<double>(window_.slots_.size())) {
    const bool was_full = window_.is_full();
    size += kGain;
    if (was_full) window_.on_room_();
  }
}

Duration StartWindow::get_slot_lifetime() const {
  return std::clamp(kLifetimeFactor * mean_age_, kMinSlotLifetime, kMaxSlotLifetime);
}

bool StartWindow::expire_slots() {
  const TimePoint now = runtime_.now();
  while (is_full() && get_expiry() <= now) slots_.pop_front();
  return !is_full();
}

}  // namespace tierq
