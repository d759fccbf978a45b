#include "server/controller/membership/map_manager.h"

#include <fmt/format.h>

#include "control/placement/group_creation.h"
#include "control/placement/salvage.h"
#include "server/controller/membership/disk_administration.h"
#include "server/controller/membership/lost_groups.h"
#include "server/controller/membership/membership.h"
#include "server/controller/membership/split_planner.h"
#include "server/controller/membership/volume_validation.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxLabelLength = 255;

// A longer outage of the controllers says nothing about when a node failed.
constexpr Duration kMaxLeaderlessSilence = 2s;

// A node has been down for this long before a temporary member takes its vote. With the second that its detection
// takes, this outlasts a pause of 5 s, after which two copies of the records would compete with the requests that have
// waited.
constexpr Duration kAbsenceTimeout = 4500ms;

// Keeps the observations within one transaction of the consensus store.
constexpr std::size_t kMaxObservationCount = 16'384;

Status validate_heartbeat(const control::Heartbeat& heartbeat, const ClusterMap& map) {
  const NodeIdentity& identity = heartbeat.identity;
  const std::uint64_t cluster_id = identity.store.map_cursor.cluster_id;
  if (cluster_id != 0 && cluster_id != map.cluster_id) {
    return absl::PermissionDeniedError(
        fmt::format("node {} belongs to cluster {:016x}, not to {:016x}", identity.id, cluster_id, map.cluster_id));
  }
  if (heartbeat.map_cursor.version > map.epoch) {
    return absl::UnavailableError(fmt::format("the node has epoch {}, but this controller only epoch {}",
                                              heartbeat.map_cursor.version, map.epoch));
  }
  if (heartbeat.process_id == 0 || identity.address.empty() || identity.address.size() > kMaxLabelLength ||
      identity.rack.size() > kMaxLabelLength || identity.zone.size() > kMaxLabelLength ||
      heartbeat.report.disks.size() > kMaxDiskCount) {
    return absl::InvalidArgumentError(fmt::format(
        "node {} needs a process id, an address, a rack and a zone of at most {} characters, and at most {} disks",
        identity.id, kMaxLabelLength, kMaxDiskCount));
  }
  return absl::OkStatus();
}

// A rack's name identifies it in the whole cluster.
Status check_rack_zone(const ClusterMap& map, const std::map<NodeId, control::Heartbeat>& registrations,
                       const NodeIdentity& identity) {
  Status status;
  const auto check_node = [&](std::size_t id, const auto& other) {
    if (id == identity.id || other.rack != identity.rack || other.zone.empty() || other.zone == identity.zone) return;
    status.Update(absl::PermissionDeniedError(
        fmt::format("node {} has zone {:?}, but node {} has rack {:?} in zone {:?}. Give the racks of different zones "
                    "different names",
                    identity.id, identity.zone, id, other.rack, other.zone)));
  };
  if (identity.rack.empty() || identity.zone.empty()) return status;
  for (std::size_t id = 0; id < map.nodes.size(); ++id) {
    if (map.nodes[id].up) check_node(id, map.nodes[id]);
  }
  for (const auto& [id, heartbeat] : registrations) check_node(id, heartbeat.identity);
  return status;
}

std::set<NodeId> find_swapped_nodes(const ClusterMap& map, const ReportTable& reports,
                                    const std::map<NodeId, control::Heartbeat>& registrations) {
  std::set<NodeId> nodes;
  for (const auto& [id, heartbeat] : registrations) {
    if (id < map.nodes.size() &&
        (!is_same_store(map.nodes[id], heartbeat) || is_rolled_back_store(map, reports, heartbeat)))
      nodes.insert(id);
  }
  return nodes;
}

}  // namespace

MapManager::MapManager(const ControllerConfig& config, Runtime& runtime, const ControlState& state,
                       Duration leaderless_time)
    : config_(config),
      runtime_(runtime),
      state_(state),
      editor_(state.get_map()),
      detector_(config),
      weights_(editor_.get_map()),
      reports_(editor_.get_map()),
      last_plan_time_(runtime.now()),
      plan_time_(runtime.now()) {
  for (std::size_t index = 0; index < get_map().nodes.size(); ++index) {
    const auto id = static_cast<NodeId>(index);
    detector_.set_earlier_silence(id, get_map().nodes[id].up
                                          ? std::min(leaderless_time, kMaxLeaderlessSilence)
                                          : runtime.now() - state.get_down_time(id) + detector_.get_down_timeout());
  }
  update_intervals();
}

void MapManager::adopt_observations(const NodeObservations& observations) {
  for (const NodeObservation& observation : observations) {
    const NodeId id = observation.node;
    if (id >= get_map().nodes.size() || get_map().nodes[id].process_id != observation.process_id) continue;
    reports_.set_earlier_write_count(id, observation.write_count);
    if (get_liveness(get_map().nodes[id]) == Liveness::kDown && observation.downtime > get_downtime(id)) {
      adopted_down_times_[id] = runtime_.now() - observation.downtime;
      detector_.set_earlier_silence(id, observation.downtime + detector_.get_down_timeout());
    }
    detector_.adopt_silence(id, observation.silence);
    flap_damper_.adopt_outages(get_map(), id, observation.outages);
  }
}

NodeObservations MapManager::make_observations() const {
  NodeObservations observations;
  for (std::size_t index = 0; index < get_map().nodes.size() && observations.size() < kMaxObservationCount; ++index) {
    const auto id = static_cast<NodeId>(index);
    const NodeInfo& node = get_map().nodes[id];
    if (node.address.empty()) continue;
    observations.push_back({id, node.process_id, reports_.get_write_count(id), detector_.describe_silence(id)});
    if (!get_map().is_upgrade_finalized()) continue;
    if (get_liveness(node) == Liveness::kDown) observations.back().downtime = get_downtime(id);
    observations.back().outages = flap_damper_.describe_outages(id);
  }
  return observations;
}

Duration MapManager::get_downtime(NodeId node) const {
  const auto adopted = adopted_down_times_.find(node);
  const TimePoint down_time = adopted != adopted_down_times_.end() ? adopted->second : state_.get_down_time(node);
  return runtime_.now() - std::min(down_time, runtime_.now());
}

// Every epoch costs each node a message, so this keeps the messages per second constant as the cluster grows.
void MapManager::update_intervals() {
  const auto node_count = static_cast<int>(std::max<std::size_t>(get_map().nodes.size(), config_.initial_node_count));
  routine_interval_ = std::clamp<Duration>(node_count * 1ms, 100ms, 1s);
  urgent_interval_ =
      get_map().groups.empty() ? routine_interval_ : std::clamp<Duration>(node_count * 200us, 10ms, 200ms);
}

void MapManager::schedule_plan(Duration interval) { plan_time_ = std::min(plan_time_, last_plan_time_ + interval); }

Result<control::Heartbeat::Reply> MapManager::handle_heartbeat(control::Heartbeat heartbeat) {
  if (Status status = validate_heartbeat(heartbeat, get_map()); !status.ok()) return status;
  const NodeId id = heartbeat.identity.id;
  if (id < get_map().nodes.size() && get_map().nodes[id].process_id == heartbeat.process_id) {
    record_heartbeat(std::move(heartbeat));
    const NodeInfo& node = get_map().nodes[id];
    const bool is_returning = !node.up && !flap_damper_.is_held_down(id);
    if (is_returning || get_reported_disks(node, *reports_.find_report(id)) != node.disks)
      schedule_plan(urgent_interval_);
  } else if (heartbeat.identity.store.has_unasked_witnesses && id < get_map().nodes.size() &&
             is_same_store(get_map().nodes[id], heartbeat) && reports_.find_report(id) == nullptr) {
    // This leader has not heard the node's last process, which may have written after its last stored count.
    return control::Heartbeat::Reply{.interval = detector_.get_heartbeat_interval(), .needs_witnesses = true};
  } else if (Status status = queue_registration(std::move(heartbeat)); !status.ok()) {
    return status;
  }
  return control::Heartbeat::Reply{detector_.get_heartbeat_interval()};
}

void MapManager::record_heartbeat(control::Heartbeat heartbeat) {
  const NodeId id = heartbeat.identity.id;
  detector_.record_heartbeat(id);
  // A node may have registered before the finalization, when the map could not store its zone.
  if (get_map().has_format4() && get_map().nodes[id].zone != heartbeat.identity.zone) {
    changed_zones_[id] = heartbeat.identity.zone;
    request_plan();
  }
  cut_off_detector_.record_failures(id, std::move(heartbeat.failing_nodes));
  if (reports_.store_report(id, heartbeat.process_id, heartbeat.sequence, std::move(heartbeat.report))) request_plan();
}

Status MapManager::queue_registration(control::Heartbeat heartbeat) {
  const NodeId id = heartbeat.identity.id;
  if (id < get_map().nodes.size()) {
    const NodeInfo& node = get_map().nodes[id];
    // Either a predecessor that has not learned of its successor, or a new process that will ask again.
    if (heartbeat.map_cursor.version < node.boot_epoch) return absl::OkStatus();
    Status status =
        check_store(get_map(), reports_, heartbeat, find_swapped_nodes(get_map(), reports_, registrations_));
    // Only the same address shows that the earlier process has ended: a store can be copied. A refused copy has
    // nothing to wait for.
    if (node.up && node.address != heartbeat.identity.address && (status.ok() || !is_same_store(node, heartbeat))) {
      return absl::AlreadyExistsError(fmt::format("node id {} is in use by a running process at {}", id, node.address));
    }
    if (!status.ok()) return status;
  }
  if (Status status = check_rack_zone(get_map(), registrations_, heartbeat.identity); !status.ok()) return status;
  const auto queued = registrations_.find(id);
  if (queued == registrations_.end() || queued->second.process_id != heartbeat.process_id ||
      queued->second.sequence < heartbeat.sequence) {
    registrations_[id] = std::move(heartbeat);
  }
  schedule_plan(urgent_interval_);
  return absl::OkStatus();
}

void MapManager::advance_time(Duration elapsed) {
  std::erase_if(adopted_down_times_, [&](const auto& entry) { return get_map().nodes[entry.first].up; });
  detector_.advance_time(get_map(), elapsed);
  flap_damper_.advance_time(get_map(), detector_, elapsed);
  if (std::set<NodeId> nodes = list_absent_nodes(); std::exchange(absent_nodes_, nodes) != nodes)
    schedule_plan(urgent_interval_);
  if (cut_off_detector_.advance_time(get_map(), elapsed)) request_plan();
  if (const std::size_t count = list_declared_lost_nodes().size(); std::exchange(declared_lost_count_, count) != count)
    request_plan();
  for (std::size_t id = 0; id < get_map().nodes.size(); ++id) {
    const NodeInfo& node = get_map().nodes[id];
    const Liveness liveness = compute_liveness(static_cast<NodeId>(id), get_liveness(node));
    if (node.address.empty() || liveness == get_liveness(node)) continue;
    schedule_plan(liveness == Liveness::kOut ? Duration::zero() : urgent_interval_);
  }
}

void MapManager::sample_disk_speeds(std::uint64_t stored_bytes) {
  if (weights_.take_sample(get_map(), reports_, stored_bytes, runtime_.now())) request_plan();
}

Liveness MapManager::compute_liveness(NodeId node, Liveness current) const {
  Liveness liveness = detector_.compute_liveness(node, current);
  // The heartbeats of a node that is held down do not restart its `out_timeout`, but only an outage makes it go out.
  if (current != Liveness::kUp && flap_damper_.is_held_down(node)) {
    if (liveness == Liveness::kUp) return current;
    if (state_.get_down_time(node) <= runtime_.now() - config_.out_timeout) liveness = Liveness::kOut;
  }
  // The operator has given the node up, so neither a mass failure nor its maintenance delays that.
  if (liveness != Liveness::kUp && current == Liveness::kDown && get_map().nodes[node].is_declared_lost &&
      runtime_.now() - state_.get_down_time(node) >= config_.out_timeout) {
    return Liveness::kOut;
  }
  if (liveness != Liveness::kOut || current == Liveness::kOut) return liveness;
  const std::optional<Duration> max_downtime = state_.get_maintenance().find_max_downtime(node);
  const bool is_delayed = max_downtime && (current == Liveness::kUp || get_downtime(node) < *max_downtime);
  return is_delayed ? Liveness::kDown : Liveness::kOut;
}

bool MapManager::may_have_lease(NodeId node) const {
  return node >= state_.get_map().nodes.size() || state_.get_down_time(node) > runtime_.now() - kLeaseWaitTime;
}

std::set<NodeId> MapManager::list_declared_lost_nodes() const {
  std::set<NodeId> nodes;
  for (std::size_t index = 0; index < get_map().nodes.size(); ++index) {
    const auto id = static_cast<NodeId>(index);
    if (get_map().nodes[id].is_declared_lost && !may_have_lease(id)) nodes.insert(id);
  }
  return nodes;
}

// Empty while no group can lack three members.
std::set<NodeId> MapManager::list_absent_nodes() const {
  std::set<NodeId> nodes;
  std::size_t faulty_count = 0;
  for (std::size_t index = 0; index < state_.get_map().nodes.size() && get_map().has_format4(); ++index) {
    const auto id = static_cast<NodeId>(index);
    const NodeInfo& node = get_map().nodes[id];
    if (node.address.empty()) continue;
    if (!node.up && !node.out && state_.get_down_time(id) <= runtime_.now() - kAbsenceTimeout) nodes.insert(id);
    if (nodes.contains(id) || node.out || std::ranges::any_of(node.disks, &DiskInfo::failed)) ++faulty_count;
  }
  return faulty_count > kMaxAbsentMemberCount ? nodes : std::set<NodeId>();
}

void MapManager::set_min_write_epoch(Epoch epoch) {
  min_write_epoch_ = epoch;
  request_plan();
}

void MapManager::update_liveness() {
  for (std::size_t index = 0; index < get_map().nodes.size(); ++index) {
    const auto id = static_cast<NodeId>(index);
    const Liveness current = get_liveness(get_map().nodes[id]);
    const Liveness liveness = compute_liveness(id, current);
    if (get_map().nodes[id].address.empty() || liveness == current) continue;
    NodeInfo& node = editor_.edit_node(id);
    node.up = liveness == Liveness::kUp;
    node.out = liveness == Liveness::kOut;
    if (node.up) node.is_declared_lost = false;
    runtime_.get_logger().info("epoch {}: node {} is {}", editor_.get_next_epoch(), id,
                               node.up ? "up" : (node.out ? "out" : "down"));
  }
}

void MapManager::update_placement(const std::set<DiskId>& emptied_disks) {
  if (get_map().groups.empty()) {
    const auto is_ready = [](const NodeInfo& node) { return node.up && is_node_eligible(node); };
    if (std::ranges::count_if(get_map().nodes, is_ready) < config_.initial_node_count) return;
    create_groups(editor_, config_.groups_per_disk, config_.scatter_width, runtime_.get_random());
    runtime_.get_logger().info("epoch {}: created {} groups", editor_.get_next_epoch(), get_map().groups.size());
    return;
  }
  clear_finished_backfills(editor_, reports_);
  end_abandonments(editor_, reports_);
  SlotPlanner planner(editor_, reports_, config_.max_moves_per_disk, runtime_.get_random());
  std::set<NodeId> maintenance_nodes;
  for (const auto& entry : state_.get_maintenance().entries) maintenance_nodes.insert(entry.node);
  planner.set_maintenance_nodes(std::move(maintenance_nodes));
  planner.exclude_destinations(cut_off_detector_.list_nodes(Duration::zero()));
  planner.avoid_destinations(cut_off_detector_.get_minority());
  planner.set_declared_lost_nodes(list_declared_lost_nodes());
  planner.release_temporary_members();
  planner.replace_lost_members(emptied_disks);
  const std::size_t repair_move_count = planner.get_move_count();
  planner.appoint_temporary_members(list_absent_nodes());
  if (const std::size_t count = planner.get_move_count() - repair_move_count; count > 0)
    runtime_.get_logger().info("epoch {}: {} slots get temporary members", editor_.get_next_epoch(), count);
  // A node that has stopped is down before this time, so its maintenance or a mass failure still delays its repair.
  planner.replace_cut_off_members(cut_off_detector_.list_nodes(detector_.get_down_timeout() + config_.out_timeout));
  planner.replace_slow_targets();
  planner.replace_full_members();
  planner.move_misplaced_members(state_.get_flags().is_rebalance_paused);
  if (!state_.get_flags().is_rebalance_paused) planner.balance_disks();
  remaining_move_count_ = planner.count_remaining_moves();
  if (min_write_epoch_ > get_map().min_write_epoch) editor_.edit_header().min_write_epoch = min_write_epoch_;
  advance_tombstone_epoch(editor_, reports_);
  if (!state_.get_flags().is_rebalance_paused && plan_split(editor_, reports_, config_.groups_per_disk)) {
    reports_.record_node_change(editor_.get_next_epoch());
    runtime_.get_logger().info("epoch {}: split into {} groups", editor_.get_next_epoch(), get_map().groups.size());
  }
}

std::optional<MapDelta> MapManager::plan_epoch() {
  std::set<DiskId> rolled_back_disks;
  for (auto& [id, heartbeat] : std::exchange(registrations_, {})) {
    if (is_rolled_back_store(get_map(), reports_, heartbeat)) {
      runtime_.get_logger().warn("epoch {}: node {} has an older copy of its storage", editor_.get_next_epoch(), id);
      for (std::size_t index = 0; index < get_map().nodes[id].disks.size(); ++index)
        rolled_back_disks.insert({id, static_cast<std::uint8_t>(index)});
    }
    if (id < get_map().nodes.size() && !is_same_store(get_map().nodes[id], heartbeat))
      record_lost_store(editor_, reports_, id);
    register_process(editor_, heartbeat);
    flap_damper_.reset_node(id);
    record_heartbeat(std::move(heartbeat));
  }
  for (auto& [id, zone] : std::exchange(changed_zones_, {})) editor_.edit_node(id).zone = std::move(zone);
  update_liveness();
  for (std::size_t id = 0; id < get_map().nodes.size(); ++id) {
    if (get_map().nodes[id].out) record_lost_store(editor_, reports_, static_cast<NodeId>(id));
  }
  const std::set<DiskId> emptied_disks = update_disks(editor_, reports_, std::move(rolled_back_disks));
  weights_.update_weights(editor_, reports_, runtime_.now());
  update_zone_protection(editor_);
  if (editor_.has_edited_nodes()) reports_.record_node_change(editor_.get_next_epoch());
  update_placement(emptied_disks);
  update_intervals();
  last_plan_time_ = runtime_.now();
  plan_time_ = kNever;
  std::optional<MapDelta> delta = editor_.take_delta();
  if (delta) request_plan();
  return delta;
}

Result<MapDelta> MapManager::change_disk(DiskId disk, DiskAction action) {
  if (Status status = apply_disk_action(editor_, disk, action); !status.ok()) return status;
  reports_.record_node_change(editor_.get_next_epoch());
  return make_empty_epoch();
}

MapDelta MapManager::finalize_upgrade() {
  editor_.edit_header().format_version = kCurrentFormatVersion;
  return make_empty_epoch();
}

MapDelta MapManager::make_empty_epoch() {
  editor_.edit_header();
  request_plan();
  return editor_.take_delta().value_or(MapDelta());
}

Result<MapDelta> MapManager::abandon_groups(const std::vector<GroupId>& ids) {
  if (Status status = tierq::abandon_groups(editor_, reports_, ids); !status.ok()) return status;
  runtime_.get_logger().warn("epoch {}: the operator abandons groups [{}]", editor_.get_next_epoch(),
                             fmt::join(ids, ", "));
  return make_empty_epoch();
}

Result<MapDelta> MapManager::change_node(NodeId node, NodeAction action) {
  if (Status status = apply_node_action(editor_, reports_, node, action); !status.ok()) return status;
  reports_.record_node_change(editor_.get_next_epoch());
  request_plan();
  return *editor_.take_delta();
}

}  // namespace tierq
