#include "control/metering/latency_histogram.h"

#include <numeric>

namespace tierq {

void LatencyHistogram::add_histogram(const LatencyHistogram& other) {
  std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
  sum_seconds += other.sum_seconds;
}

std::uint64_t LatencyHistogram::get_count() const {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

std::optional<Duration> LatencyHistogram::estimate_quantile(double quantile) const {
  double rank = quantile * static_cast<double>(get_count());
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    const auto count = static_cast<double>(counts[index]);
    if (count > 0 && rank <= count) {
      const Duration lower_bound = index == 0 ? 0ns : get_upper_bound(index - 1);
      return lower_bound + from_seconds(to_seconds(get_upper_bound(index) - lower_bound) * rank / count);
    }
    rank -= count;
  }
  return std::nullopt;
}

}  // namespace tierq
