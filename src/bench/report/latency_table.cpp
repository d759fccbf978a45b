#include "bench/report/latency_table.h"

#include <cmath>
#include <limits>

namespace tierq::report {
namespace {

constexpr std::uint32_t kInfinite = std::numeric_limits<std::uint32_t>::max();

}  // namespace

void LatencyTable::add_request(Duration scheduled, std::optional<Duration> latency) {
  if (scheduled < Duration{} || check::get_tick_index(scheduled) >= ticks_.size()) return;
  ticks_[check::get_tick_index(scheduled)].push_back(
      latency
          ? std::clamp<std::int64_t>(std::chrono::ceil<std::chrono::microseconds>(*latency).count(), 0, kInfinite - 1)
          : kInfinite);
}

void LatencyTable::sort_latencies() {
  for (auto& latencies : ticks_) std::ranges::sort(latencies);
}

std::uint64_t LatencyTable::count_at_most(history::Interval interval, std::uint32_t latency_us) const {
  std::uint64_t count = 0;
  const std::size_t end = std::min(ticks_.size(), check::count_ticks(interval.end));
  for (std::size_t tick = check::count_ticks(interval.begin); tick < end; ++tick) {
    count += std::ranges::upper_bound(ticks_[tick], latency_us) - ticks_[tick].begin();
  }
  return count;
}

double LatencyTable::get_percentile(history::Interval interval, double fraction) const {
  const std::uint64_t count = count_at_most(interval, kInfinite);
  if (count == 0) return std::numeric_limits<double>::quiet_NaN();
  const auto rank = static_cast<std::uint64_t>(std::ceil((fraction * static_cast<double>(count)) - 1e-9));
  std::uint32_t low = 0;
  std::uint32_t high = kInfinite;
  while (low < high) {
    const std::uint32_t middle = low + ((high - low) / 2);
    if (count_at_most(interval, middle) >= rank) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return low == kInfinite ? std::numeric_limits<double>::infinity() : low / 1000.0;
}

LatencySummary LatencyTable::summarize_interval(history::Interval interval) const {
  LatencySummary summary{.request_count = count_at_most(interval, kInfinite),
                         .p50 = get_percentile(interval, 0.5),
                         .p99 = get_percentile(interval, 0.99),
                         .p999 = get_percentile(interval, 0.999)};
  summary.failed_count = summary.request_count - count_at_most(interval, kInfinite - 1);
  summary.worst_window_p99 = summary.p99;
  for (Duration begin = interval.begin; begin + check::kWindow <= interval.end; begin += check::kTick) {
    summary.worst_window_p99 =
        std::fmax(summary.worst_window_p99, get_percentile({.begin = begin, .end = begin + check::kWindow}, 0.99));
  }
  return summary;
}

}  // namespace tierq::report
