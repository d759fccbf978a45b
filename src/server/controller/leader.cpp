#include "server/controller/leader.h"

#include <fmt/format.h>

#include "server/controller/membership.h"

namespace tierq {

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
