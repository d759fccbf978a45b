#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "bench/check/windows.h"
#include "bench/report/run_report.h"

namespace tierq::report {

// Exact latency percentiles, at microsecond resolution, of the requests scheduled in any range of ticks.
class LatencyTable {
 public:
  explicit LatencyTable(std::size_t tick_count) : ticks_(tick_count) {}

  // `latency` has no value if the request never succeeded. Drops a request that was scheduled outside the ticks.
  void add_request(Duration scheduled, std::optional<Duration> latency);

  // Call after the last `add_request` and before the methods below.
  void sort_latencies();

  // The nearest-rank percentile in milliseconds over the ticks that start in `interval`, or NaN if they are empty.
  [[nodiscard]] double get_percentile(history::Interval interval, double fraction) const;

  [[nodiscard]] LatencySummary summarize_interval(history::Interval interval) const;

 private:
  [[nodiscard]] std::uint64_t count_at_most(history::Interval interval, std::uint32_t latency_us) const;

  std::vector<std::vector<std::uint32_t>> ticks_;
};

}  // namespace tierq::report
