#include "bench/check/windows.h"

namespace tierq::check {

std::vector<Interval> merge_intervals(std::vector<Interval> intervals) {
  std::ranges::sort(intervals, {}, &Interval::begin);
  std::vector<Interval> merged;
  for (const Interval& interval : intervals) append_interval(merged, interval);
  return merged;
}

void append_interval(std::vector<Interval>& intervals, Interval interval) {
  if (!intervals.empty() && intervals.back().begin <= interval.begin && interval.begin <= intervals.back().end) {
    intervals.back().end = std::max(intervals.back().end, interval.end);
  } else {
    intervals.push_back(interval);
  }
}

void TickSeries::add_at(Duration time, double amount) {
  if (time >= Duration{} && get_tick_index(time) < values_.size()) values_[get_tick_index(time)] += amount;
}

void TickSeries::add_over(Interval interval, double amount) {
  if (amount == 0 || interval.get_length() <= Duration{}) return;
  const double rate = amount / to_seconds(interval.get_length());
  const std::size_t end = std::min(values_.size(), count_ticks(interval.end));
  for (std::size_t tick = get_tick_index(interval.begin); tick < end; ++tick) {
    values_[tick] += rate * to_seconds(get_overlap(interval, get_window(tick, kTick)));
  }
}

double TickSeries::get_sum(Interval interval) const {
  double sum = 0;
  const std::size_t end = std::min(values_.size(), count_ticks(interval.end));
  for (std::size_t tick = count_ticks(interval.begin); tick < end; ++tick) sum += values_[tick];
  return sum;
}

void StepRate::add_step(Duration from, double rate) {
  steps_.push_back({.from = from, .rate = rate, .integral = get_integral(from)});
}

double StepRate::get_rate(Duration time) const { return find_step(time).rate; }

bool StepRate::has_zero_rate(Interval interval) const {
  return get_rate(interval.begin) <= 0 ||
         std::ranges::any_of(steps_, [&](const Step& step) { return step.rate <= 0 && interval.contains(step.from); });
}

double StepRate::get_integral(Duration time) const {
  const Step step = find_step(time);
  return step.integral + (step.rate * to_seconds(time - step.from));
}

StepRate::Step StepRate::find_step(Duration time) const {
  const auto next = std::ranges::upper_bound(steps_, time, {}, &Step::from);
  return next == steps_.begin() ? Step{} : *std::prev(next);
}

}  // namespace tierq::check
