#include "storage/device/cost_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tierq {
namespace {

// One full shard, so that the two coefficients have similar magnitudes.
constexpr double kReferenceSize = 256 * kKiB;

constexpr double kMinSeconds = 1e-6;

// The variances below are relative to the square of the value that they describe. A sample's is 1.
constexpr double kInitialVariance = 25;

// While the speed is steady, the estimate averages over this many samples or this time, whichever is less.
constexpr double kSteadySampleCount = 256;
constexpr Duration kSteadyMemory = 16s;
constexpr double kMaxSteadyGain = 1.0 / 4;
constexpr double kMaxHistoryFraction = 1.0 / 4;

// The speed has changed if the mean relative error over this many samples or this time exceeds `kMaxSteadyError`. That
// is three standard deviations on a busy device whose service times vary by half of their mean.
constexpr double kChangeSampleCount = 16;
constexpr Duration kChangeMemory = 4s;
constexpr double kMaxSteadyError = 0.27;

// A change of speed adds this fraction of its variance to each coefficient alone.
constexpr double kRatioDriftFraction = 1.0 / 100;

// A sample counts as at most this multiple of its prediction, so that one stall does not make a device slow.
constexpr double kMaxSampleRatio = 4;

double get_gain(Duration elapsed, Duration memory, double sample_count) {
  return std::clamp(to_seconds(elapsed) / to_seconds(memory), 1 / sample_count, kMaxSteadyGain);
}

}  // namespace

CostModel::Line::Line(const DiskProfile& profile, TimePoint now)
    : seconds_{std::max(to_seconds(profile.io_time), kMinSeconds),
               std::max(kReferenceSize / static_cast<double>(profile.bytes_per_second), kMinSeconds)},
      sample_time_(now) {
  for (std::size_t index = 0; index < 2; ++index)
    covariance_[index][index] = kInitialVariance * seconds_[index] * seconds_[index];
}

Duration CostModel::Line::predict_time(std::uint64_t byte_count) const {
  return from_seconds(seconds_[0] + (seconds_[1] * static_cast<double>(byte_count) / kReferenceSize));
}

void CostModel::Line::add_drift(Duration elapsed) {
  // A filter whose drift is the square of a small gain settles at that gain.
  // The first samples were weighted by wrong predictions, so the average spans only the last part of all so far.
  const double gain = get_gain(
      elapsed, kSteadyMemory,
      std::clamp(kMaxHistoryFraction * static_cast<double>(sample_count_), 1 / kMaxSteadyGain, kSteadySampleCount));
  const double change = std::max(0.0, std::abs(mean_error_) - kMaxSteadyError);
  const double drift = (gain * gain) + (change * change);
  const double sum = seconds_[0] + seconds_[1];
  for (std::size_t row = 0; row < 2; ++row) {
    for (std::size_t column = 0; column < 2; ++column)
      covariance_[row][column] += drift * seconds_[row] * seconds_[column];
    // With the sum as a factor, a coefficient that is near zero can grow again. Without samples of different sizes the
    // variance of the ratio would grow without a bound.
    if (covariance_[row][row] < seconds_[row] * sum)
      covariance_[row][row] += ((gain * gain) + (kRatioDriftFraction * change * change)) * seconds_[row] * sum;
  }
}

void CostModel::Line::add_sample(std::uint64_t byte_count, Duration service_time, TimePoint now) {
  ++sample_count_;
  const Duration elapsed = now - std::exchange(sample_time_, now);
  add_drift(elapsed);
  const double size = static_cast<double>(byte_count) / kReferenceSize;
  const double prediction = seconds_[0] + (seconds_[1] * size);
  const bool is_bounded = to_seconds(service_time) > kMaxSampleRatio * prediction;
  const double error = (is_bounded ? kMaxSampleRatio * prediction : to_seconds(service_time)) - prediction;
  mean_error_ += get_gain(elapsed, kChangeMemory, kChangeSampleCount) * ((error / prediction) - mean_error_);
  const Vector cross{covariance_[0][0] + (covariance_[0][1] * size), covariance_[1][0] + (covariance_[1][1] * size)};
  const double variance = cross[0] + (cross[1] * size) + (prediction * prediction);
  for (std::size_t row = 0; row < 2; ++row) {
    seconds_[row] = std::max(seconds_[row] + (cross[row] / variance * error), kMinSeconds);
    // A bounded sample has not told the value, so the next one keeps its weight.
    for (std::size_t column = 0; column < 2 && !is_bounded; ++column)
      covariance_[row][column] -= cross[row] * cross[column] / variance;
  }
  // The variances are relative, so they follow the estimate.
  const double growth = (seconds_[0] + (seconds_[1] * size)) / prediction;
  for (Vector& row : covariance_) {
    for (double& entry : row) entry *= growth * growth;
  }
}

}  // namespace tierq
