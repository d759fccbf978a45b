#include "scheduling/share/activity_table.h"

#include <algorithm>

namespace tierq::share {
namespace {

// A list outlasts one lost renewal.
constexpr Duration kListLifetime = kRenewalInterval * 5 / 2;
static_assert(kListLifetime < kHoldDuration);

}  // namespace

void ActivityTable::exchange_list(const WriteClaims& request, WriteClaims::Reply& reply, TimePoint now) {
  if (!request.active_tenants) return;
  expire_lists(now);
  List& list = lists_[request.header.gateway];
  subtract_list(list);
  list = {.expiry = now + kListLifetime};
  if (lists_.size() >= reply.gateway_count) reply.active_gateway_counts.emplace();
  for (const TenantId tenant : *request.active_tenants) {
    const std::size_t index = list.demands.size();
    const std::uint16_t demand =
        index < request.active_demands.size() ? request.active_demands[index] : qos::kFullDemand;
    list.demands.emplace_back(tenant, demand);
    Sums& sums = sums_[tenant];
    sums = {sums.gateway_count + 1, sums.demand + demand};
    if (!reply.active_gateway_counts) continue;
    reply.active_gateway_counts->push_back(sums.gateway_count);
    reply.active_demand_totals.push_back(sums.demand);
  }
}

void ActivityTable::expire_lists(TimePoint now) {
  if (now < next_expiry_) return;
  next_expiry_ = now + kListLifetime;
  std::erase_if(lists_, [&](const auto& entry) {
    const bool has_expired = now >= entry.second.expiry;
    if (has_expired) subtract_list(entry.second);
    if (!has_expired) next_expiry_ = std::min(next_expiry_, entry.second.expiry);
    return has_expired;
  });
}

void ActivityTable::subtract_list(const List& list) {
  for (const auto& [tenant, demand] : list.demands) {
    Sums& sums = sums_[tenant];
    sums = {sums.gateway_count - 1, sums.demand - demand};
    if (sums.gateway_count == 0) sums_.erase(tenant);
  }
}

}  // namespace tierq::share
