#pragma once

#include "control/client/overview.h"
#include "server/monitoring/status_view.h"

// The JSON of `tierq top`, `tierq tenant show` and the dashboard.
namespace tierq::monitoring {

inline std::string_view get_tier_name(Tier tier) { return kIoClassNames[static_cast<std::size_t>(tier)]; }
std::string_view get_cause_name(ThrottleCause cause);
std::optional<TenantOrder> parse_tenant_order(std::string_view name);

// Says why the tenant's requests wait, and what would change that.
std::string explain_throttling(const TenantOverview& tenant);

// The name, reservation, weight and limit of a tenant or a traffic class.
Json describe_rates(const std::string& name, const TenantPolicy& rates);

// The tenant's `activity`, `classes`, `storage` and `throttle`.
Json describe_activity(const TenantOverview& tenant);

// Both of the above, and its tier.
Json describe_tenant_overview(const TenantOverview& tenant);

Json describe_overview(const Overview& overview);

}  // namespace tierq::monitoring
