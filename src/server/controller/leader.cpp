#include "server/controller/leader.h"

#include <fmt/format.h>

#include "control/placement/group_quorum.h"
#include "server/controller/membership/membership.h"
#include "server/controller/membership/stop_check.h"

namespace tierq {
namespace {

// Ends before the administrative client repeats its request, which then waits again.
constexpr Duration kStorageTimeout = 1s;

// The slots that count for a majority. A node that is declared lost, and has not registered in this incarnation, has
// none of its epochs, so it can support no second leader of it.
std::size_t count_voting_slots(const ControlState& state) {
  const ClusterMap& map = state.get_map();
  const Epoch first_epoch = state.get_first_retained_epoch();
  return count_slots(
      map, [&](NodeId node) { return !map.nodes[node].is_declared_lost || map.nodes[node].boot_epoch >= first_epoch; });
}

bool has_voting_majority(const ControlState& state) {
  return 2 * count_up_slots(state.get_map()) > count_voting_slots(state);
}

// The leader of a minority may have a copy of etcd, while the nodes that seem down follow another leader.
Status check_majority_remains(const ControlState& state, const control::ChangeNode& request) {
  const ClusterMap& map = state.get_map();
  const bool is_drain = request.action == NodeAction::kDrain || request.action == NodeAction::kDeclareLost;
  if (!is_drain || !check_node_exists(map, request.node).ok() || map.nodes[request.node].up || map.groups.empty() ||
      has_voting_majority(state)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      fmt::format("node {} is down, and the nodes that are up hold no majority of the slots. Start the others, or name "
                  "those that are lost for good in `tierq recover --lost`",
                  request.node));
}

}  // namespace

Leader::Leader(const ControllerConfig& config, rpc::Client& client, const ControlState& state, const NodeProber& prober,
               Duration leaderless_time)
    : config_(config),
      runtime_(client.get_runtime()),
      state_(state),
      prober_(prober),
      maps_(config, runtime_, state, leaderless_time),
      health_(state, maps_, config.repair_deadline, runtime_.now()),
      activity_(state, maps_, health_, runtime_) {}

void Leader::request_status(StatusCallback callback) {
  status_callbacks_.push_back(std::move(callback));
  if (status_callbacks_.size() > 1) return;
  queries_.add_query([this] {
    const ClusterStatus status = activity_.make_status();
    for (StatusCallback& waiting : std::exchange(status_callbacks_, {})) waiting(status);
  });
}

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

std::optional<Proposal> Leader::make_proposal(Result<StateChange> change, PendingReply reply) {
  if (!change.ok()) {
    reply.send_reply(change.status());
    return std::nullopt;
  }
  // The nodes store no settings, so an epoch stands for the change of one.
  if (!change->map) change->map = maps_.make_empty_epoch();
  return Proposal{std::move(*change), [this, reply = std::move(reply)] { queue_reply(reply); }};
}

void Leader::queue_reply(PendingReply reply) {
  reply.epoch = state_.get_map().epoch;
  reply.deadline = runtime_.now() + kStorageTimeout;
  pending_replies_.push_back(std::move(reply));
  send_due_replies();
}

void Leader::send_due_replies() {
  for (; !pending_replies_.empty(); pending_replies_.pop_front()) {
    const PendingReply& reply = pending_replies_.front();
    const Status status = check_stored(reply);
    if (!status.ok() && runtime_.now() < reply.deadline) return;
    reply.send_reply(status);
  }
}

// A majority of every group, which a change of tenants and a recovery need, is also a majority of all slots. This
// quorum is smaller, so that a group that is unavailable blocks no change.
Status Leader::check_stored(const PendingReply& reply) const {
  const auto has_stored = [&](NodeId node) {
    const NodeReport* report = maps_.get_reports().find_report(node);
    return report != nullptr && report->stored_map_epoch.value_or(report->map_epoch) >= reply.epoch;
  };
  const std::size_t voting_count = count_voting_slots(state_);
  const std::size_t slot_count = count_slots(state_.get_map(), has_stored);
  if (state_.get_map().groups.empty() || 2 * slot_count > voting_count) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "the change is committed and applies, but the nodes that have stored it hold only {} of the {} slots. Until they "
      "hold a majority, a restoration or a second copy of etcd may undo it. Start or reconnect the nodes, check that "
      "all controllers have the same etcd, and repeat the command",
      slot_count, voting_count));
}

Result<StateChange> Leader::plan_change(const control::ChangeNode& request) {
  if (Status status = check_majority_remains(state_, request); !status.ok()) return status;
  Result<MapDelta> delta = maps_.change_node(request.node, request.action);
  if (!delta.ok()) return delta.status();
  StateChange change{.map = std::move(*delta), .request_id = request.request_id};
  if (request.action == NodeAction::kRemove)
    change.maintenance = state_.get_maintenance().replace_entry(request.node, std::nullopt);
  return change;
}

Result<StateChange> Leader::plan_change(const control::ChangeDisk& request) {
  Result<MapDelta> delta = maps_.change_disk(request.disk, request.action);
  if (!delta.ok()) return delta.status();
  return StateChange{.map = std::move(*delta), .request_id = request.request_id};
}

Result<StateChange> Leader::plan_change(const control::AbandonGroups& request) {
  if (!has_voting_majority(state_)) {
    return absl::FailedPreconditionError(
        "the nodes that are up hold no majority of the slots. Start the others, or first name those that are lost for "
        "good in `tierq recover --lost`");
  }
  Result<MapDelta> delta = maps_.abandon_groups(request.groups);
  if (!delta.ok()) return delta.status();
  return StateChange{.map = std::move(*delta), .request_id = request.request_id};
}

Result<StateChange> Leader::plan_change(const control::SetMaintenance& request) const {
  if (request.max_downtime.value_or(0s) < 0s) return absl::InvalidArgumentError("max_downtime must not be negative");
  const MaintenanceTable& table = state_.get_maintenance();
  if (Status status = check_node_exists(state_.get_map(), request.node); !status.ok()) return status;
  if (request.max_downtime) {
    const Result<StopVerdict> verdict =
        check_stop(maps_.get_map(), maps_.get_reports(), prober_, table, {request.node});
    if (!verdict.ok()) return verdict.status();
    if (!verdict->obstacle.empty())
      return absl::FailedPreconditionError(fmt::format("node {} must not stop: {}", request.node, verdict->obstacle));
  }
  return StateChange{.request_id = request.request_id,
                     .maintenance = table.replace_entry(request.node, request.max_downtime,
                                                        state_.get_map().has_format4() ? request.owner_id : 0)};
}

Result<StateChange> Leader::plan_change(const control::FinalizeUpgrade& request) {
  if (state_.get_map().is_upgrade_finalized()) return StateChange{.request_id = request.request_id};
  // The first change in the current format. Migrations of the control state belong in it, so that they commit with it.
  return StateChange{.map = maps_.finalize_upgrade(), .request_id = request.request_id};
}

Result<StateChange> Leader::plan_change(const control::PauseRebalance& request) const {
  ClusterFlags flags = state_.get_flags();
  flags.is_rebalance_paused = request.paused;
  return StateChange{.flags = flags, .request_id = request.request_id};
}

Result<StateChange> Leader::plan_change(const control::ChangeRepairSettings& request) const {
  const RepairOverrides overrides =
      (request.resets_others ? RepairOverrides() : state_.get_repair_overrides()).apply_change(request.change);
  const auto [deadline, rate, ceiling] = overrides.resolve_settings(config_.repair_deadline);
  if (const bool is_valid = deadline >= 0s && kRepairFloor <= rate && rate <= ceiling && ceiling <= 1; !is_valid) {
    return absl::InvalidArgumentError(
        fmt::format("deadline = {}s, rate = {:.4g}% and ceiling = {:.4g}%: expected "
                    "deadline >= 0s and {:.4g}% <= rate <= ceiling <= 100%",
                    to_seconds(deadline), 100 * rate, 100 * ceiling, 100 * kRepairFloor));
  }
  return StateChange{.request_id = request.request_id, .settings = SettingsChange{.repair = overrides}};
}

}  // namespace tierq
