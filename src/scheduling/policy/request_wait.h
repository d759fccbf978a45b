#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "base/types.h"

namespace tierq {

enum class WaitCause : std::uint8_t {
  kLimit,       // The tenant's.
  kClassLimit,  // That of the request's traffic class.
  kCapacity,    // The disks are busy, and the tenant has had its share of them.
  kShed,        // The same, and the capacity does not cover the reservations of its tier.
  kCpu,
  kMemory,
};
inline constexpr std::array<std::string_view, 6> kWaitCauseNames = {"limit", "class_limit", "capacity",
                                                                    "shed",  "cpu",         "memory"};

// How long the schedulers have delayed one request, and why.
class RequestWait {
 public:
  // Call at `end_time`. Of concurrent waits, each instant counts once.
  void record_wait(WaitCause cause, TimePoint start_time, TimePoint end_time) {
    const Duration duration = end_time - std::max(start_time, end_time_);
    if (duration <= Duration::zero()) return;
    durations_[static_cast<std::size_t>(cause)] += duration;
    total_ += duration;
    end_time_ = end_time;
  }

  [[nodiscard]] Duration get_total() const { return total_; }
  [[nodiscard]] std::string_view get_main_cause() const {
    return kWaitCauseNames.at(std::ranges::max_element(durations_) - durations_.begin());
  }

 private:
  std::array<Duration, kWaitCauseNames.size()> durations_{};
  Duration total_{};
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace tierq
