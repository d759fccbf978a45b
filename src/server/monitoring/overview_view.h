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

// The tenant's `activity` and `throttle`.
Json describe_activity(const TenantOverview& tenant);

Json describe_overview(const Overview& overview);

}  // namespace tierq::monitoring
