#pragma once

#include <array>
#include <string_view>

#include "bench/history/run_record.h"

// The figures and formulas that docs/promises.md publishes. The product has its own copies, and the checkers use none
// of those, so that a change of the product cannot move a bound.
namespace tierq::check {

inline constexpr double kReservableFraction = 0.8;
inline constexpr double kCapacityTolerance = 0.03;
inline constexpr double kDeviceCapacityTolerance = 0.1;

// Of a tenant's share of spare capacity, or of a shed tier's service: a fraction, or this many requests.
inline constexpr double kShareTolerance = 0.1;
inline constexpr double kToleratedRequestCount = 2;

// The time within which the status must follow a loss of capacity.
inline constexpr Duration kDetectionTime = 5s;

// In the order of shedding. The last three are the reservations of those tiers.
inline constexpr auto kShedClasses =
    std::to_array<std::string_view>({"scrub", "rebalance", "unreserved", "bronze", "silver", "gold"});

inline constexpr std::uint64_t kPricedStripeSize = 1536 * kKiB;
inline constexpr std::size_t kReadShardCount = 6;
inline constexpr std::size_t kWrittenShardCount = 9;

// In whole nanoseconds, like every time.
inline double get_io_seconds(const DiskProfile& profile, double byte_count) {
  return to_seconds(profile.io_time + from_seconds(byte_count / static_cast<double>(profile.bytes_per_second)));
}

inline double get_unit_seconds(const DiskProfile& profile) { return get_io_seconds(profile, 4096); }

// The price of writing one full stripe, in I/O units.
inline double get_stripe_write_units(const DiskProfile& profile) {
  const double shard_size = static_cast<double>(kPricedStripeSize) / kReadShardCount;
  return kWrittenShardCount * get_io_seconds(profile, shard_size) / get_unit_seconds(profile);
}

}  // namespace tierq::check
