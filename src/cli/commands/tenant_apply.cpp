#include "cli/commands/tenant_apply.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "base/config/files.h"
#include "cli/commands/command.h"
#include "cli/commands/tenant_output.h"
#include "cli/config/tenant_file.h"

namespace tierq::cli {
namespace {

using TenantIndex = absl::flat_hash_map<std::string, config::TenantDefinition>;

struct ApplyOutcome {
  TenantIndex previous;               // All tenants before the batch.
  std::vector<TenantChange> changes;  // Those that differ from `previous`.
  std::vector<Tenant> results;        // Of `changes`.
  std::size_t listed_count = 0;
  bool dry_run = false;
};

double get_full_capacity(const ClusterStatus& cluster, const std::vector<NodeStatus>& nodes) {
  const double disk_capacity = 1 / to_seconds(cluster.disk_profile.get_unit_cost());
  double capacity = 0;
  for (const NodeStatus& node : nodes) {
    if (!node.info.is_removed())
      capacity += std::max(node.capacity, disk_capacity * static_cast<double>(node.info.disks.size()));
  }
  return capacity;
}

// The policy's fields that differ, as {"weight": {"from": 1, "to": 4}}.
Json describe_differences(const config::TenantDefinition& previous, const TenantPolicy& policy,
                          const TenantTerms& terms) {
  const Json before = describe_tenant({.policy = previous.policy}, previous.terms, /*with_secret=*/false);
  const Json after = describe_tenant({.policy = policy}, terms, /*with_secret=*/false);
  Json differences = Json::object();
  for (const auto& field : before.items()) {
    if (field.value() != after[field.key()])
      differences[field.key()] = {{"from", field.value()}, {"to", after[field.key()]}};
  }
  return differences;
}

Json describe_outcome(const ApplyOutcome& outcome) {
  Json added = Json::array();
  Json changed = Json::array();
  for (std::size_t index = 0; index < outcome.results.size(); ++index) {
    const Tenant& tenant = outcome.results[index];
    const TenantTerms& terms = outcome.changes[index].terms;
    if (const auto previous = outcome.previous.find(tenant.name); previous != outcome.previous.end()) {
      changed.push_back(
          {{"name", tenant.name}, {"changes", describe_differences(previous->second, tenant.policy, terms)}});
    } else {
      added.push_back(describe_tenant(tenant, terms, /*with_secret=*/true));
    }
  }
  return {{"dry_run", outcome.dry_run},
          {"unchanged_count", outcome.listed_count - outcome.results.size()},
          {"unlisted_count", outcome.previous.size() + added.size() - outcome.listed_count},
          {"added", std::move(added)},
          {"changed", std::move(changed)}};
}

void print_outcome(const Json& outcome) {
  for (const Json& tenant : outcome["added"]) fmt::print("add {}\n", format_cell(tenant["name"]));
  for (const Json& tenant : outcome["changed"]) {
    std::vector<std::string> parts;
    for (const auto& field : tenant["changes"].items()) {
      parts.push_back(fmt::format("{} {} -> {}", field.key(), format_cell(field.value()["from"]),
                                  format_cell(field.value()["to"])));
    }
    fmt::print("change {}: {}\n", format_cell(tenant["name"]), fmt::join(parts, ", "));
  }
  fmt::print("{}: {} added, {} changed, {} unchanged, {} not in the file.\n",
             outcome["dry_run"] == true ? "Dry run" : "Applied", outcome["added"].size(), outcome["changed"].size(),
             format_cell(outcome["unchanged_count"]), format_cell(outcome["unlisted_count"]));
}

}  // namespace

Task<Status> apply_tenant_file(AdminClient& admin, bool json, std::string file, TenantChangeOptions options) {
  const Result<std::string> text = config::read_file(file, config::kMaxTenantFileSize);
  if (!text.ok()) co_return to_input_error(text.status());
  const Result<ClusterStatus> cluster = co_await admin.get_status();
  if (!cluster.ok()) co_return cluster.status();
  Result<std::vector<Tenant>> tenants = co_await admin.list_tenants();
  if (!tenants.ok()) co_return tenants.status();
  auto terms = co_await admin.list_tenant_terms();
  if (!terms.ok()) co_return terms.status();
  const Result<std::vector<NodeStatus>> nodes = co_await admin.list_nodes();
  if (!nodes.ok()) co_return nodes.status();
  config::TenantFileBaseline baseline{.full_capacity = get_full_capacity(*cluster, *nodes)};
  for (const Tenant& tenant : *tenants)
    baseline.tenants[tenant.name] = {tenant.name, tenant.policy, (*terms)[tenant.id]};
  const auto listed = config::parse_tenant_file(*text, file, *cluster, baseline);
  if (!listed.ok()) co_return listed.status();

  ApplyOutcome outcome{
      .previous = std::move(baseline.tenants), .listed_count = listed->size(), .dry_run = options.dry_run};
  double reservation_increase = 0;
  // The batch has the unchanged tenants too, because another command may change them before it applies.
  std::vector<TenantChange> batch;
  std::vector<std::size_t> changed_indexes;
  for (const config::TenantDefinition& tenant : *listed) {
    const auto previous = outcome.previous.find(tenant.name);
    const bool exists = previous != outcome.previous.end();
    // Leaders of earlier releases know only kAddOrSet.
    const bool has_classes = !tenant.policy.classes.empty() || (exists && !previous->second.policy.classes.empty());
    batch.push_back(TenantChange::for_policy(has_classes ? TenantAction::kDefine : TenantAction::kAddOrSet, tenant.name,
                                             tenant.policy, tenant.terms));
    if (exists && previous->second.policy.is_equivalent(tenant.policy) && previous->second.terms == tenant.terms)
      continue;
    reservation_increase += tenant.policy.reservation - (exists ? previous->second.policy.reservation : 0);
    changed_indexes.push_back(batch.size() - 1);
  }
  if (!batch.empty()) {
    tenants = co_await admin.change_tenants(batch, options);
    if (!tenants.ok()) co_return tenants.status();
  }
  for (const std::size_t index : changed_indexes) {
    outcome.changes.push_back(std::move(batch[index]));
    outcome.results.push_back(std::move(tenants->at(index)));
  }
  if (options.dry_run && !json) print_dry_run_notice(*cluster, reservation_increase);
  json ? print_json(describe_outcome(outcome)) : print_outcome(describe_outcome(outcome));
  co_return absl::OkStatus();
}

}  // namespace tierq::cli
