#pragma once

#include <deque>
#include <optional>

#include "base/types.h"

namespace tierq {

// Fits a line to the bytes that the cluster has stored during the last week.
class GrowthMeter {
 public:
  static constexpr Duration kSampleInterval = 1min;

  // Ignores a sample that follows the previous one within `kSampleInterval`.
  void record_total(std::int64_t byte_count, TimePoint now);

  // No value during the first ten minutes.
  [[nodiscard]] std::optional<double> get_bytes_per_second() const { return bytes_per_second_; }

 private:
  std::deque<std::pair<TimePoint, std::int64_t>> samples_;
  std::optional<double> bytes_per_second_;
};

}  // namespace tierq
