#include "cli/config/tenant_file.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "base/config/toml_reader.h"
#include "cli/config/policy_values.h"
#include "control/client/tenant_change.h"

namespace tierq::config {
namespace {

// Keys that `table` lacks keep their value in `policy`.
TenantPolicy read_policy(const Field& table, TenantPolicy policy, const ClusterStatus& cluster) {
  table.get("tier").read_parsed(policy.tier, parse_tier);
  table.get("weight").read_number(policy.weight);
  table.get("burst").read_duration(policy.burst);
  if (const Field reservation = table.get("reservation"); reservation.is_string()) {
    reservation.read_parsed(policy.reservation, [&](std::string_view text) { return parse_rate(text, cluster); });
  } else {
    reservation.read_number(policy.reservation);
  }
  double rate = 0;
  if (const Field limit = table.get("limit"); limit.is_string()) {
    limit.read_parsed(policy.limit, [&](std::string_view text) { return parse_limit(text, cluster); });
  } else if (limit.read_number(rate)) {
    policy.limit = rate;
  }
  return policy;
}

}  // namespace

Result<std::vector<Tenant>> parse_tenant_file(std::string_view text, const std::string& file_name,
                                              const ClusterStatus& cluster) {
  std::vector<Tenant> tenants;
  Status status = read_toml_text(text, file_name, [&](const Field& root) {
    const TenantPolicy defaults = read_policy(root.get("defaults"), {}, cluster);
    const std::vector<Field> tables = root.get("tenant").require().get_elements();
    absl::flat_hash_map<std::string, std::size_t> indexes;
    for (const Field& table : tables) {
      Tenant& tenant = tenants.emplace_back(Tenant{.policy = read_policy(table, defaults, cluster)});
      const Field name = table.get("name").require();
      if (!name.read_string(tenant.name)) continue;
      if (const Status validity = validate_tenant_name(tenant.name); !validity.ok()) name.reject(get_message(validity));
      if (const auto [first, is_new] = indexes.try_emplace(tenant.name, tenants.size() - 1); !is_new) {
        name.reject(fmt::format("{} has the same name", tables[first->second].describe()));
      }
      if (const std::optional<std::string> error = find_policy_error(tenant.policy)) name.reject(*error);
    }
  });
  if (!status.ok()) return status;
  return tenants;
}

}  // namespace tierq::config
