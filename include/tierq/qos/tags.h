#pragma once

#include <algorithm>
#include <cstdint>

#include "tierq/qos/request.h"

// Arithmetic on tags. Every function accepts any input, because feedback arrives over the network.
namespace tierq::qos {

// In nanoseconds.
constexpr double to_double(Duration duration) { return static_cast<double>(duration.count()); }

// The time in which `rate`, which must be positive, accrues `service`. Saturates at about 11 days in each direction.
inline Duration get_accrual_time(Cost service, Rate rate) {
  constexpr double kMaxNanoseconds = 1e15;
  const double time = static_cast<double>(service.count()) * 1e9 / static_cast<double>(rate.nanoseconds_per_second);
  return Duration(static_cast<std::int64_t>(std::clamp(time, -kMaxNanoseconds, kMaxNanoseconds)));
}

// The service that `rate` accrues in `time`. Saturates at about 30 years of disk time in each direction.
inline Cost get_accrued_service(Rate rate, Duration time) {
  constexpr double kMaxNanoseconds = 1e18;
  const double service = static_cast<double>(rate.nanoseconds_per_second) * static_cast<double>(time.count()) / 1e9;
  return Cost(static_cast<std::int64_t>(std::clamp(service, -kMaxNanoseconds, kMaxNanoseconds)));
}

constexpr double to_disk_count(Rate rate) { return static_cast<double>(rate.nanoseconds_per_second) / 1e9; }

// Reservations and limits hold in every interval of this length.
inline constexpr Duration kPromiseWindow = std::chrono::seconds(10);

// A reservation is served this much faster, which covers the variation of latency between a window's two ends.
inline constexpr double kReservationMargin = 0.03;

// The part of a disk's time that pending repair gets at least.
inline constexpr double kDefaultRepairFloor = 0.15;

// It is also raised by this many of the tenant's largest requests per window.
inline constexpr double kRoundingRequestCount = 0.5;

// The step between two classes of deadlines is twice this many I/O times, which is the longest queue that is aimed at.
inline constexpr int kMaxDeadlineIoCount = 16;

// The time by which a reserved request may be later than at an ideal server.
inline constexpr int kAllowanceIoCount = 10;
constexpr Duration get_latency_allowance(Duration io_time) {
  return std::max<Duration>(std::chrono::milliseconds(100), kAllowanceIoCount * io_time);
}

// Limits `weight` to the range that virtual time resolves. A value that is not positive, or NaN, becomes 1.
inline double clamp_weight(double weight) { return weight > 0 ? std::clamp(weight, 1e-6, 1e6) : 1; }

// Units of virtual time per nanosecond of disk time at weight 1.
inline constexpr double kVirtualScale = 256;

// The virtual time that `cost` takes at a clamped `weight`.
inline VirtualTime get_virtual_duration(Cost cost, double weight) {
  return static_cast<VirtualTime>(std::clamp(static_cast<double>(cost.count()) * kVirtualScale / weight, 1.0, 1e17));
}

// The service of a clamped `weight` in a `distance` of virtual time.
inline Cost get_virtual_service(std::int64_t distance, double weight) {
  return Cost(
      static_cast<std::int64_t>(std::clamp(static_cast<double>(distance) * weight / kVirtualScale, -1e18, 1e18)));
}

// Positive if `first` is later than `second`.
constexpr std::int64_t get_distance(VirtualTime first, VirtualTime second) {
  return static_cast<std::int64_t>(first - second);
}

constexpr VirtualTime get_later(VirtualTime first, VirtualTime second) {
  return get_distance(first, second) > 0 ? first : second;
}

// Converts between a time and a `TagHeap` key. `kNever` has no key.
constexpr VirtualTime to_tag(TimePoint time) { return static_cast<VirtualTime>(time.time_since_epoch().count()); }
constexpr TimePoint to_time(VirtualTime tag) { return TimePoint(Duration(static_cast<std::int64_t>(tag))); }

}  // namespace tierq::qos
