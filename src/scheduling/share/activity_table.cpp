#include "scheduling/share/activity_table.h"

#include <algorithm>

namespace tierq::share {
namespace {

// A list outlasts one lost renewal.
constexpr Duration kListLifetime = kRenewalInterval * 5 / 2;
static_assert(kListLifetime < kHoldDuration);

}  // namespace

std::optional<std::vector<std::uint32_t>> ActivityTable::exchange_list(GatewayId gateway,
                                                                       const std::vector<TenantId>& tenants,
                                                                       std::uint32_t gateway_count, TimePoint now) {
  expire_lists(now);
  List& list = lists_[gateway];
  subtract_list(list);
  list = {.expiry = now + kListLifetime, .tenants = tenants};
  std::vector<std::uint32_t> counts;
  counts.reserve(tenants.size());
  for (const TenantId tenant : tenants) counts.push_back(++gateway_counts_[tenant]);
  if (lists_.size() < gateway_count) return std::nullopt;
  return counts;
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
  for (const TenantId tenant : list.tenants) {
    if (--gateway_counts_[tenant] == 0) gateway_counts_.erase(tenant);
  }
}

}  // namespace tierq::share
