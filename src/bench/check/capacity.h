#pragma once

#include <array>
#include <vector>

#include "bench/check/outages.h"
#include "bench/check/terms.h"

namespace tierq::check {

inline constexpr std::size_t kTierCount = static_cast<std::size_t>(Tier::kMaxValue) + 1;

// The tiers are the last entries of the shedding order, from the lowest.
constexpr std::string_view get_tier_name(std::size_t tier) { return kShedClasses[kShedClasses.size() - 1 - tier]; }

// A period with constant capacity and policies. Rates are in I/O units per second.
struct CapacityPeriod {
  Interval interval;
  double capacity = 0;
  std::size_t live_node_count = 0;
  std::array<double, kTierCount> reservations{};  // By Tier.

  // Whether the reservations total more than 80% of the capacity.
  [[nodiscard]] bool is_overcommitted() const;
};

// The policy in force at `time`. The tenant must have at least one.
const TenantPolicy& get_policy(const history::TenantRecord& tenant, Duration time);

// Computes the capacity from the disks and faults of `record`. The periods cover all time from zero, in order.
std::vector<CapacityPeriod> compute_capacity_periods(const history::RunRecord& record, const Outages& outages);

}  // namespace tierq::check
