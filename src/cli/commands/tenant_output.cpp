#include "cli/commands/tenant_output.h"

#include <fmt/format.h>

#include "base/config/units.h"
#include "cli/config/policy_values.h"
#include "server/monitoring/overview_view.h"

namespace tierq::cli {

Json describe_tenant(const Tenant& tenant, const TenantTerms& terms, bool with_secret) {
  const TenantPolicy& policy = tenant.policy;
  Json result = {{"name", tenant.name},
                 {"tier", config::kTierNames.at(static_cast<std::size_t>(policy.tier))},
                 {"reservation", policy.reservation},
                 {"weight", policy.weight},
                 {"limit", to_json_or_null(policy.limit)},
                 {"burst", config::format_duration(policy.burst)},
                 {"quota_bytes", to_json_or_null(terms.quota_bytes)},
                 {"access_key", tenant.access_key}};
  if (with_secret) result["secret_key"] = tenant.secret_key;
  result["reservation_entered"] = terms.reservation_text.empty() ? Json() : Json(terms.reservation_text);
  result["limit_entered"] = terms.limit_text.empty() ? Json() : Json(terms.limit_text);
  result["classes"] = Json::array();
  for (const TrafficClass& definition : policy.classes)
    result["classes"].push_back(monitoring::describe_rates(definition.name, policy.resolve_class(definition)));
  return result;
}

std::vector<Row> tabulate_tenant(const Tenant& tenant, const TenantTerms& terms, bool with_secret) {
  const auto format_rate = [](std::optional<double> units, const std::string& text) {
    return text.empty() || !units ? format_cell(to_json_or_null(units))
                                  : fmt::format("{} ({:.1f} units/s)", text, *units);
  };
  const TenantPolicy& policy = tenant.policy;
  std::vector<Row> rows = {{"name", tenant.name},
                           {"tier", std::string(config::kTierNames.at(static_cast<std::size_t>(policy.tier)))},
                           {"reservation", format_rate(policy.reservation, terms.reservation_text)},
                           {"weight", format_cell(policy.weight)},
                           {"limit", format_rate(policy.limit, terms.limit_text)},
                           {"burst", config::format_duration(policy.burst)},
                           {"quota", terms.quota_bytes ? config::format_size(*terms.quota_bytes) : "none"},
                           {"access_key", tenant.access_key}};
  if (with_secret) rows.push_back({"secret_key", tenant.secret_key});
  return rows;
}

void print_dry_run_notice(ClusterStatus cluster, double reservation_increase) {
  cluster.total_reservation += reservation_increase;
  fmt::print(stderr, "tierq: dry run: nothing has changed. The headroom would be {}\n",
             monitoring::format_headroom(cluster));
}

std::string format_cell(const Json& value) {
  if (value.is_number()) return fmt::format("{:.8g}", value.get<double>());
  if (value.is_array()) return value.dump();
  return value.is_null() ? "none" : value.get<std::string>();
}

}  // namespace tierq::cli
