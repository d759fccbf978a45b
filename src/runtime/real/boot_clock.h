#pragma once

#include <ctime>

#include "base/check.h"
#include "base/types.h"

namespace tierq {

// The clock of the real runtime and its timers. Unlike `std::chrono::steady_clock`, it counts a system suspend.
inline constexpr clockid_t kRuntimeClockId = CLOCK_BOOTTIME;

inline TimePoint read_boot_clock() {
  timespec time{};
  check_invariant(clock_gettime(kRuntimeClockId, &time) == 0, "cannot read CLOCK_BOOTTIME");
  return TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace tierq
