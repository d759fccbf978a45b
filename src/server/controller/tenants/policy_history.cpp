#include "server/controller/tenants/policy_history.h"

namespace tierq {
namespace {

// A policy may have applied this long before it was recorded.
constexpr Duration kDetectionDelay = 100ms;

}  // namespace

void PolicyHistory::record_changes(TimePoint now) {
  if (std::exchange(version_, tenants_.get_version()) == tenants_.get_version()) return;
  absl::erase_if(current_, [&](const auto& entry) { return tenants_.find_by_id(entry.first) == nullptr; });
  for (const auto& [id, tenant] : tenants_.get_tenants()) {
    TenantPolicy& policy = current_.try_emplace(id, tenant.policy).first->second;
    if (policy != tenant.policy) replaced_.emplace(id, ReplacedPolicy{now, std::exchange(policy, tenant.policy)});
  }
}

void PolicyHistory::forget_before(TimePoint time) {
  std::erase_if(replaced_, [&](const auto& entry) { return entry.second.end < time; });
}

void PolicyHistory::visit_policies(TenantId tenant, TimePoint begin, TimePoint end,
                                   absl::FunctionRef<void(const TenantPolicy&)> visit) const {
  for (auto [entry, last] = replaced_.equal_range(tenant); entry != last; ++entry) {
    if (entry->second.end > begin) visit(entry->second.policy);
    if (entry->second.end > end + kDetectionDelay) return;
  }
  visit(current_.at(tenant));
}

}  // namespace tierq
