#include "cli/config/tenant_file.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "base/config/toml_reader.h"
#include "base/config/unit_rate.h"
#include "cli/config/policy_values.h"
#include "control/client/tenant_change.h"

namespace tierq::config {
namespace {

// Keys that `table` lacks keep their value in `tenant`.
TenantDefinition read_definition(const Field& table, TenantDefinition tenant, const ClusterStatus& cluster) {
  TenantPolicy& policy = tenant.policy;
  table.get("tier").read_parsed(policy.tier, parse_tier);
  table.get("weight").read_number(policy.weight);
  table.get("burst").read_duration(policy.burst);
  table.get("quota").read_parsed(tenant.terms.quota_bytes, parse_quota);
  const auto read_rate = [&](const Field& field, auto& rate, std::string& rate_text, auto parse) {
    if (field.is_string()) {
      field.read_parsed(rate, [&](std::string_view text) {
        rate_text = get_rate_text(text);
        return parse(text, cluster);
      });
    } else if (double units = 0; read_plain_rate(field, units)) {
      rate = units;
      rate_text.clear();
    }
  };
  read_rate(table.get("reservation"), policy.reservation, tenant.terms.reservation_text, parse_rate);
  read_rate(table.get("limit"), policy.limit, tenant.terms.limit_text, parse_limit);
  return tenant;
}

TrafficClass read_class(const Field& table, const ClusterStatus& cluster) {
  TrafficClass definition;
  table.get("name").require().read_string(definition.name);
  table.get("weight").read_number(definition.weight);
  const auto read_rate = [&](const Field& field, auto& rate, auto parse) {
    if (field.is_string()) {
      field.read_parsed(rate, [&](std::string_view text) { return parse(text, cluster); });
    } else if (double units = 0; read_plain_rate(field, units)) {
      rate = ClassRate{units};
    }
  };
  read_rate(table.get("reservation"), definition.reservation, parse_class_rate);
  read_rate(table.get("limit"), definition.limit, parse_class_limit);
  return definition;
}

// The classes that the tenant has keep their order, which is their index.
std::vector<TrafficClass> read_classes(const Field& table, const ClusterStatus& cluster,
                                       const std::vector<TrafficClass>& stored) {
  std::vector<TrafficClass> classes;
  for (const Field& entry : table.get("class").get_elements()) {
    TrafficClass definition = read_class(entry, cluster);
    if (std::ranges::count(classes, definition.name, &TrafficClass::name) > 0)
      entry.get("name").reject("another class of the tenant has this name");
    classes.push_back(std::move(definition));
    if (classes.size() > kMaxClassCount) break;
  }
  std::ranges::sort(classes, {}, [&](const TrafficClass& entry) {
    return std::pair(std::ranges::find(stored, entry.name, &TrafficClass::name) - stored.begin(), entry.name);
  });
  return classes;
}

// A rate whose text is unchanged keeps its stored value, within what the text means now and at the full capacity.
void retain_rates(TenantDefinition& tenant, const ClusterStatus& cluster, const TenantFileBaseline& baseline) {
  const auto entry = baseline.tenants.find(tenant.name);
  if (entry == baseline.tenants.end()) return;
  const TenantDefinition& stored = entry->second;
  const ClusterStatus full_cluster{.disk_profile = cluster.disk_profile, .capacity = baseline.full_capacity};
  const auto retain_rate = [&](double& rate, const std::string& text, double stored_rate,
                               const std::string& stored_text) {
    if (text == stored_text) rate = std::max(rate, std::min(stored_rate, parse_rate(text, full_cluster).value_or(0)));
  };
  retain_rate(tenant.policy.reservation, tenant.terms.reservation_text, stored.policy.reservation,
              stored.terms.reservation_text);
  if (tenant.policy.limit && stored.policy.limit)
    retain_rate(*tenant.policy.limit, tenant.terms.limit_text, *stored.policy.limit, stored.terms.limit_text);
}

}  // namespace

Result<std::vector<TenantDefinition>> parse_tenant_file(std::string_view text, const std::string& file_name,
                                                        const ClusterStatus& cluster,
                                                        const TenantFileBaseline& baseline) {
  std::vector<TenantDefinition> tenants;
  Status status = read_toml_text(text, file_name, [&](const Field& root) {
    const TenantDefinition defaults = read_definition(root.get("defaults"), {}, cluster);
    const std::vector<Field> tables = root.get("tenant").require().get_elements();
    absl::flat_hash_map<std::string, std::size_t> indexes;
    for (const Field& table : tables) {
      TenantDefinition& tenant = tenants.emplace_back(read_definition(table, defaults, cluster));
      const Field name = table.get("name").require();
      // Without a name, the classes are still read, or their key would be reported as unknown.
      name.read_string(tenant.name);
      if (const Status validity = validate_tenant_name(tenant.name); !validity.ok()) name.reject(get_message(validity));
      if (const auto [first, is_new] = indexes.try_emplace(tenant.name, tenants.size() - 1); !is_new) {
        name.reject(fmt::format("{} has the same name", tables[first->second].describe()));
      }
      retain_rates(tenant, cluster, baseline);
      if (const std::optional<std::string> error = find_policy_error(tenant.policy)) name.reject(*error);
      const auto stored = baseline.tenants.find(tenant.name);
      tenant.policy.classes =
          read_classes(table, cluster, (stored == baseline.tenants.end() ? defaults : stored->second).policy.classes);
      if (const std::optional<std::string> error = find_class_error(tenant.policy)) name.reject(*error);
    }
  });
  if (!status.ok()) return status;
  return tenants;
}

}  // namespace tierq::config
