#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "base/types.h"

namespace tierq {

// Counts durations in four buckets per doubling, from 250 us to 65 s. The last bucket has no upper bound.
struct LatencyHistogram {
  static constexpr std::size_t kBucketsPerDoubling = 4;
  static constexpr std::size_t kBucketCount = (19 * kBucketsPerDoubling) + 1;
  static constexpr Duration kResolution = Duration(250us) / kBucketsPerDoubling;

  // Inclusive. Every fourth bound is 250 us times a power of two.
  static constexpr Duration get_upper_bound(std::size_t index) {
    if (index < kBucketsPerDoubling) return kResolution * (index + 1);
    return kResolution *
           ((kBucketsPerDoubling + (index % kBucketsPerDoubling) + 1) << (index / kBucketsPerDoubling - 1));
  }

  static std::size_t find_bucket(Duration latency) {
    const auto step_count = static_cast<std::uint64_t>(std::max(latency - 1ns, 0ns) / kResolution);
    const auto shift = static_cast<std::size_t>(std::bit_width(step_count / (2 * kBucketsPerDoubling)));
    return std::min((shift * kBucketsPerDoubling) + (step_count >> shift), kBucketCount - 1);
  }

  void record_latency(Duration latency) {
    ++counts[find_bucket(latency)];
    sum_seconds += to_seconds(latency);
  }

  void add_histogram(const LatencyHistogram& other);
  [[nodiscard]] std::uint64_t get_count() const;

  // Interpolates inside a bucket. Returns no value if the histogram is empty.
  [[nodiscard]] std::optional<Duration> estimate_quantile(double quantile) const;

  std::array<std::uint64_t, kBucketCount> counts{};
  double sum_seconds = 0;
};

}  // namespace tierq
