#include "scheduling/tierq_policy/link_window.h"

#include <algorithm>

namespace tierq {
namespace {

// Fewer lookups may all have met a slow node.
constexpr int kMinLookupCount = 8;

}  // namespace

void LinkWindow::record_lookup(Duration duration, Cost in_flight, TimePoint now) {
  base_duration_ = std::min(base_duration_, duration);
  if (now - duration < period_.start_time) return;
  period_.min_duration = std::min(period_.min_duration, duration);
  period_.max_duration = std::max(period_.max_duration, duration);
  period_.max_in_flight = std::max(period_.max_in_flight, in_flight);
  // The lookups that a stall has held up all end at once, and must not make up a period.
  if (++period_.lookup_count == 1) period_.end_time = now + std::max(max_delay_, std::min(duration, 2 * max_delay_));
  if (period_.lookup_count < kMinLookupCount || now < period_.end_time) return;
  if (!size_) bound_time_ = now;
  resize_window();
  const bool is_slow = size_ || period_.min_duration > max_delay_;
  reply_delay_ = is_slow ? std::max(2 * (period_.max_duration - base_duration_), reply_delay_ * 7 / 8) : Duration{};
  period_ = {.start_time = now};
}

void LinkWindow::resize_window() {
  const Duration delay = period_.min_duration - base_duration_;
  const Cost in_flight = std::min(period_.max_in_flight, size_.value_or(Cost::max()));
  if (delay <= max_delay_) {
    worst_period_.reset();
    if (!size_ || delay > max_delay_ / 2) return;
    size_ = 2 * in_flight < *size_ ? std::nullopt : std::optional(*size_ + (*size_ / (delay > max_delay_ / 4 ? 4 : 1)));
    return;
  }
  const Duration worst_delay = worst_period_ ? worst_period_->min_duration - base_duration_ : Duration{};
  if (delay > worst_delay * 9 / 8) {
    worst_period_ = period_;
  } else if (in_flight <= std::max(worst_period_->max_in_flight / 2, min_size_) && delay > worst_delay * 3 / 4) {
    base_duration_ = period_.min_duration;
    worst_period_.reset();
    size_.reset();
    return;
  }
  size_ = std::max(delay > 2 * max_delay_ ? in_flight / 2 : in_flight * 3 / 4, min_size_);
}

}  // namespace tierq
