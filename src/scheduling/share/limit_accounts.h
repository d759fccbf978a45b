#pragma once

#include <utility>
#include <vector>

#include "control/placement/tenant.h"

// The limit claims treat a traffic class with a limit as a tenant of its own, in its tenant's claim group.
namespace tierq::share {

constexpr TenantId get_class_limit_account(TenantId tenant, ClassIndex index) {
  return kEndTenantId | static_cast<TenantId>((tenant * qos::kClassIndexCount) + index);
}

constexpr TenantId get_limit_account_tenant(TenantId account) {
  return account < kEndTenantId ? account : static_cast<TenantId>((account - kEndTenantId) / qos::kClassIndexCount);
}

// Returns the accounts of the classes of `policy` that have a limit, with their rates. It adds every other class's
// account for which `is_known` holds, without a limit.
template <typename Predicate>
std::vector<std::pair<TenantId, TenantPolicy>> list_class_limit_accounts(TenantId tenant, const TenantPolicy& policy,
                                                                         Predicate is_known) {
  std::vector<std::pair<TenantId, TenantPolicy>> accounts;
  const std::vector<TrafficClass> classes = policy.classes.empty() ? policy.classes : policy.list_classes();
  for (ClassIndex index = 0; index < qos::kClassIndexCount; ++index) {
    const TenantId account = get_class_limit_account(tenant, index);
    if (index < classes.size() && classes[index].limit) {
      accounts.emplace_back(account, policy.resolve_class(classes[index]));
    } else if (is_known(account)) {
      accounts.emplace_back(account, TenantPolicy());
    }
  }
  return accounts;
}

}  // namespace tierq::share
