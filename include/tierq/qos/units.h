#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace tierq::qos {

using Duration = std::chrono::nanoseconds;

// A reading of one process's monotonic clock. It is meaningless in another process: send durations instead.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr TimePoint kNever = TimePoint::max();

// Disk time at the disk's nominal speed.
using Cost = std::chrono::nanoseconds;

// Disk time per second. One whole disk is 1e9.
struct Rate {
  std::int64_t nanoseconds_per_second = 0;

  friend auto operator<=>(const Rate&, const Rate&) = default;
};

using TenantId = std::uint32_t;

enum class Tier : std::uint8_t { kGold, kSilver, kBronze, kMaxValue = kBronze };
inline constexpr std::size_t kTierCount = 3;

// The leaves of a disk's class tree. The first three have the values of `Tier`.
enum class IoClass : std::uint8_t { kGold, kSilver, kBronze, kRepair, kRebalance, kScrub, kMaxValue = kScrub };
inline constexpr std::size_t kIoClassCount = 6;

constexpr IoClass get_io_class(Tier tier) { return static_cast<IoClass>(tier); }
constexpr bool is_background(IoClass io_class) { return io_class >= IoClass::kRepair; }

}  // namespace tierq::qos
