#include "server/controller/health/growth_meter.h"

namespace tierq {
namespace {

constexpr Duration kMinWindow = 10min;

// Covers the daily and weekly cycles of writes and deletes.
constexpr Duration kMaxWindow = 7 * 24h;

}  // namespace

void GrowthMeter::record_total(std::int64_t byte_count, TimePoint now) {
  if (!samples_.empty() && now < samples_.back().first + kSampleInterval) return;
  samples_.emplace_back(now, byte_count);
  while (samples_.front().first < now - kMaxWindow) samples_.pop_front();
  bytes_per_second_.reset();
  if (now - samples_.front().first < kMinWindow) return;

  // Least squares.
  double mean_seconds = 0;
  for (const auto& [time, total] : samples_) mean_seconds += to_seconds(time - now);
  mean_seconds /= static_cast<double>(samples_.size());
  double covariance = 0;
  double variance = 0;
  for (const auto& [time, total] : samples_) {
    const double seconds = to_seconds(time - now) - mean_seconds;
    covariance += seconds * static_cast<double>(total - byte_count);
    variance += seconds * seconds;
  }
  bytes_per_second_ = covariance / variance;
}

}  // namespace tierq
