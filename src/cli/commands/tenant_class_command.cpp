#include "cli/commands/tenant_class_command.h"

#include "cli/commands/admin_command.h"
#include "cli/commands/tenant_output.h"
#include "cli/config/policy_values.h"
#include "server/monitoring/overview_view.h"

namespace tierq::cli {
namespace {

struct ClassOptions {
  std::string tenant;
  std::string name;
  std::optional<std::string> reservation;
  std::optional<double> weight;
  std::optional<std::string> limit;
};

void print_classes(const TenantPolicy& policy, bool json) {
  Json list = Json::array();
  std::vector<Row> rows = {{"CLASS", "RESERVATION", "WEIGHT", "LIMIT"}};
  for (const TrafficClass& definition : policy.list_classes()) {
    if (definition.is_vacant()) continue;
    list.push_back(monitoring::describe_rates(definition.name, policy.resolve_class(definition)));
    std::ranges::transform(list.back(), std::back_inserter(rows.emplace_back()), format_cell);
  }
  json ? print_json(list) : print_table(rows);
}

Task<Status> apply_change(AdminClient& admin, bool json, TenantChange change) {
  const Result<std::vector<Tenant>> tenants = co_await admin.change_tenants({std::move(change)});
  if (tenants.ok()) print_classes(tenants->front().policy, json);
  co_return tenants.status();
}

Task<Status> set_class(AdminClient& admin, bool json, ClassOptions options) {
  const Result<ClusterStatus> cluster = co_await admin.get_status();
  if (!cluster.ok()) co_return cluster.status();
  ClassChange change{.name = options.name, .weight = options.weight};
  Status status = parse_flag("--reservation", options.reservation, change.reservation,
                             [&](const auto& text) { return config::parse_class_rate(text, *cluster); });
  status.Update(parse_flag("--limit", options.limit, change.limit,
                           [&](const auto& text) { return config::parse_class_limit(text, *cluster); }));
  if (!status.ok()) co_return status;
  change.remove_limit = options.limit && !change.limit;
  co_return co_await apply_change(admin, json,
                                  {.action = TenantAction::kSetClass, .name = options.tenant, .traffic_class = change});
}

Task<Status> remove_class(AdminClient& admin, bool json, const ClassOptions& options) {
  return apply_change(admin, json,
                      {.action = TenantAction::kRemoveClass, .name = options.tenant, .traffic_class = {options.name}});
}

Task<Status> list_classes(AdminClient& admin, bool json, ClassOptions options) {
  const Result<Tenant> tenant = co_await admin.get_tenant(options.tenant);
  if (tenant.ok()) print_classes(tenant->policy, json);
  co_return tenant.status();
}

}  // namespace

void add_class_commands(CLI::App& tenant_group) {
  CLI::App& group =
      *tenant_group.add_subcommand("class", "Divide a tenant's rates among traffic classes")->require_subcommand(1);
  const auto options = std::make_shared<ClassOptions>();
  CLI::App& set = add_tenant_subcommand(group, "set", "Add a class, or change the given settings", options, set_class);
  set.add_option("CLASS", options->name, "Its name; `default` is that of the keys without one")->required();
  set.add_option("--reservation", options->reservation, "The rate that goes to it first (a new class: 0)")
      ->type_name("RATE");
  set.add_option("--weight", options->weight, "Its share of the rest (a new class: 1)");
  set.add_option("--limit", options->limit, "The maximum rate, or none (a new class: none)")->type_name("RATE");
  set.footer(
      "A RATE is as in `tenant add`, but a percentage is of the tenant's rate of the same kind,\n"
      "or of its other rate if it lacks that one. `tenant key add --class` selects the class.");
  add_tenant_subcommand(group, "list", "List the classes", options, list_classes);
  add_tenant_subcommand(group, "remove", "Remove a class that no key selects", options, remove_class)
      .add_option("CLASS", options->name, "Its name")
      ->required();
}

}  // namespace tierq::cli
