#pragma once

#include <algorithm>

#include "control/client/cluster_status.h"

namespace tierq {

// Remembers which tiers the gateways shed for lack of CPU time.
class CpuShortage {
 public:
  // `tier_count` is a gateway's `UsageReport::cpu_shed_tier_count`.
  void record_report(std::size_t tier_count, TimePoint now) {
    std::fill_n(expiries_.begin(), std::min(tier_count, expiries_.size()), now + kRecoveryDelay);
  }

  // Adds to what `status` says of the disks.
  void describe_shortage(ClusterStatus& status, TimePoint now) const {
    const auto tier_count = std::ranges::count_if(expiries_, [&](TimePoint expiry) { return now < expiry; });
    if (tier_count == 0) return;
    status.is_degraded = true;
    status.scarce_resources.emplace_back(kCpuTime);
    const auto* const end = kSheddingOrder.end() - expiries_.size() + tier_count;
    if (std::ssize(status.shedding) < end - kSheddingOrder.begin()) status.shedding.assign(kSheddingOrder.begin(), end);
  }

 private:
  static constexpr Duration kRecoveryDelay = 5s;

  std::array<TimePoint, 3> expiries_{TimePoint::min(), TimePoint::min(), TimePoint::min()};  // From bronze up.
};

}  // namespace tierq
