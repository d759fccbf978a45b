#include "cli/commands/tenant_output.h"

#include <fmt/format.h>

#include "base/config/units.h"
#include "cli/config/policy_values.h"

namespace tierq::cli {

Json describe_tenant(const Tenant& tenant, bool with_secret) {
  const TenantPolicy& policy = tenant.policy;
  Json result = {{"name", tenant.name},
                 {"tier", config::kTierNames.at(static_cast<std::size_t>(policy.tier))},
                 {"reservation", policy.reservation},
                 {"weight", policy.weight},
                 {"limit", to_json_or_null(policy.limit)},
                 {"burst", config::format_duration(policy.burst)},
                 {"access_key", tenant.access_key}};
  if (with_secret) result["secret_key"] = tenant.secret_key;
  return result;
}

std::string format_cell(const Json& value) {
  if (value.is_number()) return fmt::format("{:.8g}", value.get<double>());
  return value.is_null() ? "none" : value.get<std::string>();
}

}  // namespace tierq::cli
