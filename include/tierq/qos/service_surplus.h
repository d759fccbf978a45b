#pragma once

#include <utility>

#include "tierq/qos/tags.h"

namespace tierq::qos {

// The recent service of one tenant at one client that is well above its reservation. Its windows already contain that
// service, so its spare requests need not be promoted at the disks, where they would delay requests that have tokens.
class ServiceSurplus {
 public:
  // Call for every admitted operation. `mean_price` scales the fluctuation that is ignored.
  void record_service(Cost price, Rate reservation, Cost mean_price, TimePoint now) {
    const Cost noise = kNoiseRequestCount * mean_price;
    const Cost drained = get_accrued_service(reservation, (now - std::exchange(time_, now)) * 3 / 2);
    level_ = std::clamp(level_ - drained, Cost{}, get_accrued_service(reservation, kMaxTime) + noise);
    surplus_ = std::max(level_ - noise, Cost{});
    level_ += price;
  }

  // Before the latest operation.
  [[nodiscard]] Cost get_surplus() const { return surplus_; }

 private:
  static constexpr int kNoiseRequestCount = 3;
  static constexpr Duration kMaxTime = std::chrono::seconds(5);  // Half a window.

  Cost level_{};  // Drains at 1.5 times the reservation.
  Cost surplus_{};
  TimePoint time_;
};

}  // namespace tierq::qos
