#pragma once

#include <vector>

#include "control/client/tenant_change.h"
#include "control/client/tenant_table.h"
#include "runtime/runtime.h"

namespace tierq {

struct TenantPlan {
  TenantDelta delta;
  std::vector<Tenant> results;  // The tenant of each change, directly after it.
};

// Replaces the primary key of `tenant`.
void generate_keys(Tenant& tenant, Runtime& runtime);

// Validates `changes` against `table` and `capacity`, in I/O units per second, and draws the new keys. Reservations are
// admitted against `deliverable_fraction` of the capacity.
Result<TenantPlan> plan_tenant_changes(const TenantTable& table, const std::vector<TenantChange>& changes,
                                       const TenantChangeOptions& options, double capacity, double deliverable_fraction,
                                       Runtime& runtime);

}  // namespace tierq
