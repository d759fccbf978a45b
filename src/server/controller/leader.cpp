#include "server/controller/leader.h"

#include <fmt/format.h>

#include "server/controller/membership.h"
#include "server/controller/tenant_planner.h"

namespace tierq {
namespace {

// `results` has the tenant of each of `changes`.
Result<SettingsChange> plan_terms(const ControlState& state, const std::vector<TenantChange>& changes,
                                  const std::vector<Tenant>& results) {
  std::map<TenantId, TenantTerms> changed;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const TenantChange& change = changes[index];
    if (std::max(change.terms.reservation_text.size(), change.terms.limit_text.size()) > kMaxRateTextLength) {
      return absl::InvalidArgumentError(
          fmt::format("tenant {:?}: a rate exceeds {} characters", change.name, kMaxRateTextLength));
    }
    const TenantId id = results[index].id;
    update_terms(changed.try_emplace(id, state.get_terms(id)).first->second, change);
  }
  SettingsChange settings;
  for (auto& [id, terms] : changed) {
    if (terms != state.get_terms(id)) settings.terms.push_back({id, std::move(terms)});
  }
  return settings;
}

}  // namespace

Leader::Leader(const ControllerConfig& config, Runtime& runtime, const ControlState& state, Duration leaderless_time)
    : config_(config),
      runtime_(runtime),
      state_(state),
      maps_(config, runtime, state, leaderless_time),
      health_(state, maps_, config.repair_deadline, runtime.now()),
      activity_(state, maps_, health_, runtime) {}

// The map goes first, because repair and restarted nodes wait for it. Its intervals leave time for the rest.
std::optional<Proposal> Leader::take_proposal() {
  if (maps_.get_plan_time() <= runtime_.now()) {
    if (std::optional<MapDelta> delta = maps_.plan_epoch()) return Proposal{{.map = std::move(delta)}};
  }
  if (ClusterFlags flags = state_.get_flags(); flags.is_degraded != health_.is_degraded()) {
    flags.is_degraded = health_.is_degraded();
    runtime_.get_logger().warn("the cluster is {}: {:.0f} I/O units/s are reserved, and the capacity is {:.0f}",
                               flags.is_degraded ? "degraded" : "ok", state_.get_total_reservation(),
                               health_.get_capacity());
    return Proposal{{.flags = flags}};
  }
  if (!collected_tenants_.empty()) {
    RemovedTenants remaining = state_.get_removed_tenants();
    std::erase_if(remaining, [&](const RemovedTenant& tenant) { return collected_tenants_.contains(tenant.id); });
    collected_tenants_.clear();
    return Proposal{{.removed_tenants = std::move(remaining)}};
  }
  if (!state_.get_placement_settings() && !state_.get_map().groups.empty()) {
    return Proposal{
        {.settings = SettingsChange{.placement = PlacementSettings{config_.groups_per_disk, config_.scatter_width}}}};
  }
  while (!requests_.empty()) {
    std::optional<Proposal> proposal = requests_.front()();
    requests_.pop_front();
    if (proposal) return proposal;
  }
  return std::nullopt;
}

std::optional<Proposal> Leader::propose_change(const control::ChangeTenants& request,
                                               rpc::Responder<control::ChangeTenants> responder) {
  const TenantTable& tenants = state_.get_tenants();
  if (state_.has_applied(request.request_id)) {
    control::TenantList reply;
    for (const TenantChange& change : request.changes) {
      const Tenant* tenant = tenants.find_by_name(change.name);
      reply.tenants.push_back(tenant != nullptr ? *tenant : Tenant{.name = change.name});
    }
    responder.send_reply(reply);
    return std::nullopt;
  }
  Result<TenantPlan> plan =
      plan_tenant_changes(tenants, request.changes, request.options, health_.get_capacity(), runtime_);
  Result<SettingsChange> settings = plan.ok() ? plan_terms(state_, request.changes, plan->results) : plan.status();
  if (!settings.ok()) {
    responder.send_error(settings.status());
    return std::nullopt;
  }
  auto send_reply = [responder, reply = control::TenantList{std::move(plan->results)}] { responder.send_reply(reply); };
  if (request.options.dry_run) {
    send_reply();
    return std::nullopt;
  }
  std::optional<RemovedTenants> removed;
  if (!plan->delta.removed.empty()) {
    removed = state_.get_removed_tenants();
    for (const TenantId id : plan->delta.removed) removed->push_back({id, state_.get_map().epoch});
  }
  return Proposal{{.tenants = std::move(plan->delta),
                   .request_id = request.request_id,
                   .removed_tenants = std::move(removed),
                   .settings = std::move(*settings)},
                  std::move(send_reply)};
}

std::optional<Proposal> Leader::propose_change(const control::ChangeNode& request,
                                               rpc::Responder<control::ChangeNode> responder) {
  if (state_.has_applied(request.request_id)) {
    responder.send_reply({});
    return std::nullopt;
  }
  Result<MapDelta> delta = maps_.change_node(request.node, request.action);
  if (!delta.ok()) {
    responder.send_error(delta.status());
    return std::nullopt;
  }
  StateChange change{.map = std::move(*delta), .request_id = request.request_id};
  if (request.action == NodeAction::kRemove)
    change.maintenance = state_.get_maintenance().replace_entry(request.node, std::nullopt);
  return Proposal{std::move(change), [responder] { responder.send_reply({}); }};
}

std::optional<Proposal> Leader::propose_change(const control::SetMaintenance& request,
                                               rpc::Responder<control::SetMaintenance> responder) {
  if (state_.has_applied(request.request_id)) {
    responder.send_reply({});
    return std::nullopt;
  }
  const MaintenanceTable& table = state_.get_maintenance();
  Status status = check_node_exists(state_.get_map(), request.node);
  if (status.ok() && request.max_downtime) status = table.check_quorums(state_.get_map(), request.node);
  if (!status.ok()) {
    responder.send_error(status);
    return std::nullopt;
  }
  return Proposal{
      {.request_id = request.request_id, .maintenance = table.replace_entry(request.node, request.max_downtime)},
      [responder] { responder.send_reply({}); }};
}

std::optional<Proposal> Leader::propose_change(const control::PauseRebalance& request,
                                               rpc::Responder<control::PauseRebalance> responder) {
  ClusterFlags flags = state_.get_flags();
  if (!state_.has_applied(request.request_id)) flags.is_rebalance_paused = request.paused;
  maps_.request_plan();
  return Proposal{{.flags = flags, .request_id = request.request_id}, [responder] { responder.send_reply({}); }};
}

std::optional<Proposal> Leader::propose_change(const control::ChangeRepairSettings& request,
                                               rpc::Responder<control::ChangeRepairSettings> responder) {
  if (state_.has_applied(request.request_id)) {
    responder.send_reply({});
    return std::nullopt;
  }
  const RepairOverrides overrides =
      (request.resets_others ? RepairOverrides() : state_.get_repair_overrides()).apply_change(request.change);
  const auto [deadline, rate, ceiling] = overrides.resolve_settings(config_.repair_deadline);
  if (const bool is_valid = deadline >= 0s && kRepairFloor <= rate && rate <= ceiling && ceiling <= 1; !is_valid) {
    responder.send_error(
        absl::InvalidArgumentError(fmt::format("deadline = {}s, rate = {:.4g}% and ceiling = {:.4g}%: expected "
                                               "deadline >= 0s and {:.4g}% <= rate <= ceiling <= 100%",
                                               to_seconds(deadline), 100 * rate, 100 * ceiling, 100 * kRepairFloor)));
    return std::nullopt;
  }
  return Proposal{{.request_id = request.request_id, .settings = SettingsChange{.repair = overrides}},
                  [responder] { responder.send_reply({}); }};
}

}  // namespace tierq
