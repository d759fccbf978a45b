#pragma once

#include "control/placement/tenant.h"

// `CpuScheduler` treats a traffic class as a tenant for the steps before its admission and for its reserved ones, so
// they wait behind no other class. Admitted spare work stays in the tenant's account, which keeps the tenants' weights.
namespace tierq {

// The default class uses the tenant's own account.
constexpr TenantId get_cpu_account(TenantId tenant, ClassIndex index) {
  return index == 0 ? tenant : kEndTenantId | static_cast<TenantId>((tenant * kMaxClassCount) + index - 1);
}

constexpr TenantId get_account_tenant(TenantId account) {
  return account < kEndTenantId ? account : static_cast<TenantId>((account - kEndTenantId) / kMaxClassCount);
}

}  // namespace tierq
