#include <fmt/format.h>

#include <cmath>

#include "base/config/units.h"
#include "cli/commands/activity_table.h"
#include "cli/commands/admin_command.h"
#include "cli/commands/tenant_apply.h"
#include "cli/commands/tenant_class_command.h"
#include "cli/commands/tenant_key_command.h"
#include "cli/commands/tenant_output.h"
#include "cli/commands/tenant_report.h"
#include "cli/config/policy_values.h"
#include "server/monitoring/overview_view.h"

namespace tierq::cli {
namespace {

struct TenantOptions {
  std::string name;
  std::string file;
  std::optional<std::string> tier;
  std::optional<std::string> reservation;
  std::optional<double> weight;
  std::optional<std::string> limit;
  std::optional<std::string> burst;
  std::optional<std::string> quota;
  TenantChangeOptions change;
  bool show_secret = false;
  bool deletes_objects = false;
};

Result<TenantChange> make_change(TenantAction action, const TenantOptions& options, const ClusterStatus& cluster) {
  TenantChange change{
      .action = action, .name = options.name, .weight = options.weight, .deletes_objects = options.deletes_objects};
  Status status = parse_flag("--tier", options.tier, change.tier, config::parse_tier);
  status.Update(parse_flag("--reservation", options.reservation, change.reservation,
                           [&](const auto& text) { return config::parse_rate(text, cluster); }));
  status.Update(parse_flag("--limit", options.limit, change.limit,
                           [&](const auto& text) { return config::parse_limit(text, cluster); }));
  status.Update(parse_flag("--burst", options.burst, change.burst, config::parse_duration));
  status.Update(parse_flag("--quota", options.quota, change.terms.quota_bytes, config::parse_quota));
  change.remove_limit = options.limit && !change.limit;
  change.remove_quota = options.quota && !change.terms.quota_bytes;
  change.terms.reservation_text = config::get_rate_text(options.reservation.value_or(""));
  change.terms.limit_text = config::get_rate_text(options.limit.value_or(""));
  if (!status.ok()) return status;
  return change;
}

void print_tenant(const Tenant& tenant, const TenantTerms& terms, bool json, bool with_secret,
                  const TenantOverview* overview = nullptr, std::optional<double> credit_units = std::nullopt) {
  Json description = describe_tenant(tenant, terms, with_secret);
  std::vector<Row> rows = tabulate_tenant(tenant, terms, with_secret);
  if (overview != nullptr) {
    description.update(monitoring::describe_activity(*overview));
    std::ranges::move(tabulate_activity(*overview), std::back_inserter(rows));
    description["credit_units"] = credit_units ? Json(std::llround(*credit_units)) : Json();
    if (credit_units && tenant.policy.reservation > 0) {
      rows.push_back({"credit", fmt::format("{:.0f} units ({:.1f} s of the reservation)", *credit_units,
                                            *credit_units / tenant.policy.reservation)});
    }
  }
  json ? print_json(description) : print_table(rows);
}

Task<Status> change_tenant(AdminClient& admin, bool json, TenantAction action, TenantOptions options) {
  const Result<ClusterStatus> cluster = co_await admin.get_status();
  const Result<TenantChange> change = cluster.ok() ? make_change(action, options, *cluster) : cluster.status();
  if (!change.ok()) co_return change.status();
  auto all_terms = co_await admin.list_tenant_terms();
  if (!all_terms.ok()) co_return all_terms.status();
  const Result<std::vector<Tenant>> tenants = co_await admin.change_tenants({*change}, options.change);
  if (!tenants.ok()) co_return tenants.status();
  if (options.change.dry_run) {
    const Tenant previous = (co_await admin.get_tenant(options.name)).value_or(Tenant());
    print_dry_run_notice(*cluster, tenants->front().policy.reservation - previous.policy.reservation);
  }
  if (options.burst && !tenants->front().policy.limit)
    fmt::print(stderr, "tierq: --burst has no effect until the tenant has a limit\n");
  if (const std::size_t count = tenants->front().added_keys.size(); action == TenantAction::kRotateKeys && count > 0)
    fmt::print(stderr, "tierq: the tenant's {} added keys stay valid; see `tierq tenant key list`\n", count);
  if (action != TenantAction::kRemove) {
    TenantTerms& terms = (*all_terms)[tenants->front().id];
    update_terms(terms, *change);
    print_tenant(tenants->front(), terms, json, /*with_secret=*/action != TenantAction::kSet);
  } else {
    json ? print_json({{"name", options.name}}) : fmt::print("Tenant {} is removed.\n", options.name);
  }
  co_return absl::OkStatus();
}

Task<Status> show_tenant(AdminClient& admin, bool json, TenantOptions options) {
  const Result<Tenant> tenant = co_await admin.get_tenant(options.name);
  if (!tenant.ok()) co_return tenant.status();
  const Result<Overview> overview = co_await admin.get_overview({.max_tenant_count = 1, .name_filter = options.name});
  if (!overview.ok()) co_return overview.status();
  auto terms = co_await admin.list_tenant_terms();
  if (!terms.ok()) co_return terms.status();
  // A leader of version 0.6.0 does not know the request.
  const std::optional<double> credit_units = (co_await admin.get_credit_units(tenant->id)).value_or(std::nullopt);
  const bool is_present = !overview->tenants.empty() && overview->tenants[0].name == options.name;
  print_tenant(*tenant, (*terms)[tenant->id], json, options.show_secret,
               is_present ? overview->tenants.data() : nullptr, credit_units);
  co_return absl::OkStatus();
}

Task<Status> list_tenants(AdminClient& admin, bool json, bool with_secret) {
  const Result<std::vector<Tenant>> tenants = co_await admin.list_tenants();
  if (!tenants.ok()) co_return tenants.status();
  auto terms = co_await admin.list_tenant_terms();
  if (!terms.ok()) co_return terms.status();
  Json list = Json::array();
  std::vector<Row> rows = {{"NAME", "TIER", "RESERVATION", "WEIGHT", "LIMIT", "BURST", "QUOTA", "ACCESS KEY"}};
  if (with_secret) rows[0].emplace_back("SECRET KEY");
  for (const Tenant& tenant : *tenants) {
    list.push_back(describe_tenant(tenant, (*terms)[tenant.id], with_secret));
    std::ranges::transform(tabulate_tenant(tenant, (*terms)[tenant.id], with_secret),
                           std::back_inserter(rows.emplace_back()), [](const Row& field) { return field[1]; });
  }
  json ? print_json(list) : print_table(rows);
  co_return absl::OkStatus();
}

void add_change_options(CLI::App& command, TenantOptions& options) {
  command.add_flag("--dry-run", options.change.dry_run, "Validate and change nothing");
  command.add_flag("--allow-overcommit", options.change.allow_overcommit,
                   "Accept reservations above 80% of the capacity, which makes the cluster degraded");
  command.footer(
      "A RATE is I/O units per second (5000), a share of the current capacity (10%),\n"
      "or reads: 100/s (of 4KiB each), 50MB/s (in reads of 1MiB), 100/s@512KiB or 50MB/s@64KiB.\n"
      "One unit is a random 4 KiB read.");
}

void add_policy_options(CLI::App& command, TenantOptions& options) {
  command.add_option("--tier", options.tier, "Lower tiers are shed first (a new tenant: silver)")
      ->type_name("gold|silver|bronze");
  command.add_option("--reservation", options.reservation, "The guaranteed rate (a new tenant: 0)")->type_name("RATE");
  command.add_option("--weight", options.weight, "The share of spare capacity (a new tenant: 1)");
  command.add_option("--limit", options.limit, "The maximum rate, or none (a new tenant: none)")->type_name("RATE");
  command.add_option("--burst", options.burst, "The burst allowance is limit * burst (a new tenant: 1s)")
      ->type_name("DURATION");
  command.add_option("--quota", options.quota, "Writes fail once the objects have this size (a new tenant: none)")
      ->type_name("SIZE|none");
  add_change_options(command, options);
}

void add_apply_command(CLI::App& group, const std::shared_ptr<TenantOptions>& options) {
  CLI::App& command = *group.add_subcommand("apply", "Add or change all tenants of a file at once; removes none");
  command.add_option("FILE", options->file, "TOML: a [[tenant]] table for each tenant, and optionally [defaults]")
      ->required();
  add_change_options(command, *options);
  command.footer(
      "A tenant has a name, and optionally tier, reservation, weight, limit, burst and quota, as in `tenant add`:\n"
      "  [[tenant]]\n  name = \"web\"\n  reservation = \"10%\"\n\n" +
      command.get_footer());
  set_admin_action(command, [options](AdminClient& admin, bool json) {
    return apply_tenant_file(admin, json, options->file, options->change);
  });
}

}  // namespace

void add_tenant_commands(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("tenant", "Manage tenants, their rates and keys")->require_subcommand(1);
  const auto options = std::make_shared<TenantOptions>();
  const auto add_named_command = [&](const char* name, const char* description, AdminAction action) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    command.add_option("NAME", options->name, "The tenant's name")->required();
    set_admin_action(command, std::move(action));
    return command;
  };
  const auto bind_change = [&](TenantAction action) -> AdminAction {
    return [options, action](AdminClient& admin, bool json) { return change_tenant(admin, json, action, *options); };
  };

  add_policy_options(add_named_command("add", "Add a tenant and print its keys", bind_change(TenantAction::kAdd)),
                     *options);
  add_policy_options(add_named_command("set", "Change the given settings", bind_change(TenantAction::kSet)), *options);
  add_named_command("show", "Show a tenant's policy, its current rate, and why it is throttled",
                    [options](AdminClient& admin, bool json) { return show_tenant(admin, json, *options); })
      .add_flag("--show-secret", options->show_secret, "Include the secret key");
  CLI::App& list = *group.add_subcommand("list", "List the tenants");
  list.add_flag("--show-secret", options->show_secret, "Include the secret keys");
  set_admin_action(
      list, [options](AdminClient& admin, bool json) { return list_tenants(admin, json, options->show_secret); });
  add_apply_command(group, options);
  add_report_command(group);
  add_key_commands(group);
  add_class_commands(group);
  add_named_command("rotate-keys", "Revoke the primary key and print a new one",
                    bind_change(TenantAction::kRotateKeys));
  add_named_command("remove", "Remove a tenant that has no objects", bind_change(TenantAction::kRemove))
      .add_flag("--delete-objects", options->deletes_objects, "Also if it has objects, which are deleted for good");
}

}  // namespace tierq::cli
