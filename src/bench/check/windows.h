#pragma once

#include <algorithm>
#include <vector>

#include "bench/history/run_record.h"

// Time is cut into ticks of 100 ms from zero, and window `index` starts at tick `index`.
namespace tierq::check {

using history::Interval;
using history::kForever;

inline constexpr Duration kTick = 100ms;
inline constexpr Duration kWindow = 10s;

// The tick that contains `time`, or 0 for a negative time.
constexpr std::size_t get_tick_index(Duration time) { return std::max(time, Duration{}) / kTick; }

// The number of ticks that start before `time`.
constexpr std::size_t count_ticks(Duration time) { return get_tick_index(time + kTick - 1ns); }

constexpr Interval get_window(std::size_t index, Duration length = kWindow) {
  const Duration begin = kTick * static_cast<std::int64_t>(index);
  return {.begin = begin, .end = begin + length};
}

// The number of windows that end by `end`.
constexpr std::size_t count_windows(Duration end, Duration length = kWindow) {
  return end < length ? 0 : get_tick_index(end - length) + 1;
}

constexpr Duration get_overlap(Interval first, Interval second) {
  return std::max(Duration{}, std::min(first.end, second.end) - std::max(first.begin, second.begin));
}

inline bool overlaps_any(const std::vector<Interval>& intervals, Interval interval) {
  return std::ranges::any_of(intervals, [&](Interval other) { return other.overlaps(interval); });
}

inline bool is_inside_any(const std::vector<Interval>& intervals, Interval interval) {
  return std::ranges::any_of(
      intervals, [&](Interval other) { return other.begin <= interval.begin && interval.end <= other.end; });
}

// Returns the union as disjoint intervals in time order.
std::vector<Interval> merge_intervals(std::vector<Interval> intervals);

// Adds `interval`, or extends the last of `intervals` if `interval` begins in it.
void append_interval(std::vector<Interval>& intervals, Interval interval);

// An amount for each tick. Amounts outside the ticks are dropped.
class TickSeries {
 public:
  TickSeries() = default;
  explicit TickSeries(std::size_t tick_count) : values_(tick_count) {}

  void add_at(Duration time, double amount);

  // Spreads `amount` evenly over `interval`.
  void add_over(Interval interval, double amount);

  // The sum of the ticks that start in `interval`.
  [[nodiscard]] double get_sum(Interval interval = {.end = kForever}) const;

  [[nodiscard]] double get_value(std::size_t tick) const { return values_[tick]; }
  [[nodiscard]] std::size_t get_tick_count() const { return values_.size(); }

 private:
  std::vector<double> values_;
};

// A piecewise constant rate, which is zero before its first step.
class StepRate {
 public:
  // `from` must not decrease from call to call.
  void add_step(Duration from, double rate);

  [[nodiscard]] double get_rate(Duration time) const;

  // Whether the rate is zero in any part of `interval`.
  [[nodiscard]] bool has_zero_rate(Interval interval) const;

  // The integral of the rate up to `time`, with time in seconds.
  [[nodiscard]] double get_integral(Duration time) const;

 private:
  struct Step {
    Duration from{};
    double rate = 0;
    double integral = 0;
  };

  [[nodiscard]] Step find_step(Duration time) const;

  std::vector<Step> steps_;
};

}  // namespace tierq::check
