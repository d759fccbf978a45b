#pragma once

#include <deque>

#include "base/types.h"

namespace tierq {

// The recent rate of a cumulative byte count.
class ProgressMeter {
 public:
  void record_total(std::uint64_t byte_count, TimePoint now) {
    samples_.emplace_back(now, byte_count);
    while (samples_.front().first < now - kWindow) samples_.pop_front();
  }

  // No value until the samples span several heartbeats.
  [[nodiscard]] std::optional<double> get_bytes_per_second() const {
    const Duration span = samples_.empty() ? Duration::zero() : samples_.back().first - samples_.front().first;
    if (span < kMinSpan) return std::nullopt;
    return static_cast<double>(samples_.back().second - samples_.front().second) / to_seconds(span);
  }

  // No value if there is no backlog or no progress.
  [[nodiscard]] std::optional<Duration> estimate_remaining_time(std::uint64_t backlog_bytes) const {
    const double rate = get_bytes_per_second().value_or(0);
    if (backlog_bytes == 0 || rate == 0) return std::nullopt;
    const double seconds = static_cast<double>(backlog_bytes) / rate;
    return seconds < to_seconds(Duration::max() / 2) ? std::optional(from_seconds(seconds)) : std::nullopt;
  }

 private:
  static constexpr Duration kWindow = 5s;
  static constexpr Duration kMinSpan = 1s;

  std::deque<std::pair<TimePoint, std::uint64_t>> samples_;
};

}  // namespace tierq
