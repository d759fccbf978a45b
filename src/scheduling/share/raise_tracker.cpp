#include "scheduling/share/raise_tracker.h"

#include <utility>

namespace tierq::share {

void RaiseTracker::update_limits(TimePoint now) {
  if (std::exchange(version_, tenants_.get_version()) == tenants_.get_version()) return;
  absl::erase_if(limits_, [&](const auto& entry) {
    const Tenant* tenant = tenants_.find_by_id(entry.first);
    return tenant == nullptr || !tenant->policy.limit;
  });
  for (const auto& [id, tenant] : tenants_.get_tenants()) {
    if (const std::optional<double> limit = tenant.policy.limit) limits_[id].set_limit(*limit, 0, now);
  }
}

std::vector<LimitRaise> RaiseTracker::list_raises(TimePoint now) const {
  std::vector<LimitRaise> raises;
  for (const auto& [tenant, limit] : limits_) {
    if (const TimePoint end_time = limit.get_increase_end(); end_time > now)
      raises.push_back({.tenant = tenant, .rate_units = limit.get_rate_units(now), .remaining_time = end_time - now});
  }
  return raises;
}

}  // namespace tierq::share
