#include "server/controller/health/health_monitor.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "control/client/late_node_messages.h"
#include "control/placement/failure_domains.h"
#include "control/placement/filled_fraction.h"
#include "control/placement/shard_targets.h"
#include "server/controller/health/headroom.h"
#include "server/controller/health/uncertain_slots.h"
#include "server/controller/membership/membership.h"

namespace tierq {
namespace {

constexpr Duration kDegradationDelay = 1s;
constexpr Duration kRecoveryDelay = 5s;
constexpr Duration kInheritedRecoveryDelay = 3s;  // The predecessor may already have waited for `kRecoveryDelay`.

// A node that has not reported to a new leader after this long is probably down.
constexpr Duration kFirstReportTimeout = 1s;

constexpr double kReservationMargin = 1.05;  // Covers what the gateways grant above a reservation.

// A tier stays named this long after it fits again, because the gateways take some time to raise its rate.
constexpr Duration kRampUpTime = 3s;

// The deliverable fraction takes a third of the time of a status, and follows the speeds of thousands of disks.
constexpr Duration kDeliverableLifetimePerGroup = 10us;

// Returns the length of the prefix of `kSheddingOrder` that is shed.
std::size_t count_shed_classes(const qos::Shedding& shedding) {
  return kSheddingOrder.size() - static_cast<std::size_t>(std::ranges::count(shedding.fitting_fractions, 1.0));
}

// Whether the member of `slot` has the shards that were written since it took over the slot, and can store more.
bool takes_new_shards(const ClusterMap& map, const ReportTable& reports, GroupId id, std::size_t slot) {
  return is_shard_target(map, map.groups[id].disks[slot], [&](DiskId disk) { return !reports.is_full(disk); }) &&
         !reports.lacks_new_shards(id, slot);
}

DomainSpread make_group_spread(const ClusterMap& map, const ReportTable& reports, GroupId id, SlotSet excluded_slots) {
  const Group& group = map.groups[id];
  DomainSpread spread(map);
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    if (!excluded_slots[slot] && map.is_disk_up(group.disks[slot]) && reports.is_complete(id, slot))
      spread.add_shard(slot, group.disks[slot].node);
  }
  for (const Backfill& backfill : group.backfills) {
    const std::size_t slot = backfill.slot;
    // The migration source lacks the writes since the move, and erases the shards that the member has copied.
    if (!excluded_slots[slot] && backfill.is_source_complete && map.is_disk_up(backfill.source) &&
        takes_new_shards(map, reports, id, slot) && !reports.is_complete(id, slot))
      spread.add_moving_shard(slot, backfill.source.node, group.disks[slot].node);
  }
  return spread;
}

// The groups whose `complete_slots` alone do not survive the loss of every domain. Comparing labels would cost 1 us
// for each group.
std::vector<GroupId> list_doubtful_groups(const ClusterMap& map, const std::vector<SlotSet>& complete_slots,
                                          DomainLevel level) {
  std::map<std::string_view, std::size_t> first_nodes;
  std::vector<std::size_t> domains;  // By node: the first node of its domain.
  for (const NodeInfo& node : map.nodes) {
    const std::string_view label = get_domain_label(node, level);
    domains.push_back(label.empty() ? domains.size() : first_nodes.try_emplace(label, domains.size()).first->second);
  }
  std::vector<GroupId> ids;
  std::vector<std::uint8_t> member_counts(map.nodes.size());
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    const std::array<DiskId, kGroupSize>& disks = map.groups[id].disks;
    std::uint8_t max_count = 0;
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      if (complete_slots[id][slot]) max_count = std::max(max_count, ++member_counts[domains[disks[slot].node]]);
    }
    for (const DiskId disk : disks) member_counts[domains[disk.node]] = 0;
    if (complete_slots[id].count() < kDataShardCount + max_count) ids.push_back(id);
  }
  return ids;
}

// Substitutes may protect a stripe where its group does not, but the controllers do not know their shards. A late node
// may be the only possible substitute of any group.
std::vector<std::string> list_unprotected_domains(const ClusterMap& map, const ReportTable& reports,
                                                  const std::vector<SlotSet>& complete_slots, bool has_late_nodes,
                                                  DomainLevel level) {
  std::set<std::string_view> labels;
  bool needs_substitutes = has_late_nodes || !reports.have_nodes_seen_last_change();  // These may be in any domain.
  const auto add_labels = [&](GroupId id, SlotSet excluded_slots) {
    const DomainSpread spread = make_group_spread(map, reports, id, excluded_slots);
    needs_substitutes = needs_substitutes || !spread.is_readable();
    for (const std::string_view label : spread.list_unprotected_domains(level)) labels.insert(label);
  };
  for (const GroupId id : list_doubtful_groups(map, complete_slots, level)) add_labels(id, {});
  for (const auto& [id, slots] : collect_uncertain_slots(map, reports)) add_labels(id, slots);
  for (const NodeInfo& node : map.nodes) {
    if (needs_substitutes && node.up && !get_domain_label(node, level).empty())
      labels.insert(get_domain_label(node, level));
  }
  return {labels.begin(), labels.end()};
}

// After a restart, a member is incomplete until it has checked its shards, although it may lack none. After a split,
// its last report does not describe the group.
bool is_unchecked(const ClusterMap& map, const ReportTable& reports, GroupId id, std::size_t slot) {
  const NodeReport* report = reports.find_report(map.groups[id].disks[slot].node);
  if (report != nullptr && report->map_epoch != 0 && report->map_epoch < map.split.epoch) return true;
  report = map.groups[id].has_backfill(slot) ? nullptr : reports.find_membership_report(id, slot);
  return report != nullptr && std::ranges::binary_search(report->unchecked_groups, id);
}

}  // namespace

HealthMonitor::HealthMonitor(const ControlState& state, const MapManager& maps, Duration repair_deadline, TimePoint now)
    : state_(state),
      maps_(maps),
      map_(maps.get_map()),
      reports_(maps.get_reports()),
      start_time_(now),
      is_degraded_(state.get_flags().is_degraded),
      configured_deadline_(repair_deadline),
      repair_pacer_(repair_deadline) {
  take_sample(now);
}

bool HealthMonitor::is_capacity_measured(TimePoint now) const {
  for (std::size_t id = 0; id < map_.nodes.size(); ++id) {
    if (map_.nodes[id].up && reports_.find_report(static_cast<NodeId>(id)) == nullptr)
      return now >= start_time_ + kFirstReportTimeout;
  }
  return true;
}

void HealthMonitor::take_sample(TimePoint now) {
  sample_time_ = now;
  const double reservation = state_.get_total_reservation();
  const double capacity = get_capacity();
  const qos::Shedding shedding = qos::plan_shedding(state_.get_tier_reservations(), capacity);
  const bool is_exceeded = shedding.is_degraded();
  disagreement_start_ = is_exceeded == is_degraded_ ? kNever : std::min(disagreement_start_, now);
  const Duration recovery_delay = disagreement_start_ == start_time_ ? kInheritedRecoveryDelay : kRecoveryDelay;
  if (disagreement_start_ <= now - (is_exceeded ? kDegradationDelay : recovery_delay)) {
    is_degraded_ = is_exceeded;
    disagreement_start_ = kNever;
  }
  repair_meter_.record_total(reports_.get_repaired_bytes(), now);
  rebalance_meter_.record_total(reports_.get_rebalanced_bytes(), now);
  storage_.remove_stale_reports();
  std::erase_if(late_node_expiries_, [now](const auto& entry) { return entry.second <= now; });

  ClusterStatus status;
  describe_nodes(status);
  const std::size_t shed_count = count_shed_classes(shedding);
  if (shed_count >= shed_count_ || now >= shed_time_ + kRampUpTime) {
    shed_count_ = shed_count;
    shed_time_ = now;
  }
  repair_pacer_.set_settings(get_repair_settings());
  repair_pacer_.record_progress(
      {.backlog_bytes = status.repair_backlog_bytes,
       .repaired_bytes = reports_.get_repaired_bytes(),
       .repair_load = status.repair_backlog_bytes > 0 ? compute_repair_load() : std::nullopt,
       .unreserved_fraction = 1 - (kReservationMargin * reservation / std::max(capacity, 1.0))},
      now);
}

void HealthMonitor::record_late_node(NodeId node, TimePoint now) {
  late_node_expiries_[node] = now + control::ReportLateNode::kLeaderLifetime;
}

std::vector<std::string> HealthMonitor::describe_late_nodes() const {
  std::vector<std::string> descriptions;
  descriptions.reserve(late_node_expiries_.size());
  for (const auto& [node, expiry] : late_node_expiries_) {
    descriptions.push_back(fmt::format(
        "node {} answers too slowly, so writes omit its shards. Check its link and CPU, or add a node to its rack",
        node));
  }
  return descriptions;
}

std::optional<double> HealthMonitor::compute_repair_load() {
  if (std::exchange(repair_disks_epoch_, map_.epoch) != map_.epoch) repair_disks_ = reports_.list_repair_disks();
  return reports_.compute_repair_load(repair_disks_);
}

double HealthMonitor::get_node_capacity(NodeId node) const {
  double speed = 0;
  for (std::size_t index = 0; index < map_.nodes[node].disks.size(); ++index) {
    const DiskId disk{node, static_cast<std::uint8_t>(index)};
    if (map_.is_disk_up(disk)) speed += reports_.get_relative_speed(disk);
  }
  return speed / to_seconds(map_.disk_profile.get_unit_cost());
}

double HealthMonitor::get_capacity() const {
  double capacity = 0;
  for (std::size_t id = 0; id < map_.nodes.size(); ++id) capacity += get_node_capacity(static_cast<NodeId>(id));
  return capacity;
}

double HealthMonitor::get_deliverable_fraction() const {
  return compute_deliverable_fraction(map_, list_comparable_speeds(map_, reports_));
}

double HealthMonitor::get_recent_deliverable_fraction() const {
  if (deliverable_.epoch != map_.epoch || deliverable_.expiry <= sample_time_) {
    deliverable_ = {get_deliverable_fraction(), map_.epoch,
                    sample_time_ + kDeliverableLifetimePerGroup * static_cast<int>(map_.groups.size())};
  }
  return deliverable_.fraction;
}

void HealthMonitor::describe_nodes(ClusterStatus& status) const {
  status.min_node_epoch = map_.epoch;
  for (std::size_t id = 0; id < map_.nodes.size(); ++id) {
    const NodeInfo& node = map_.nodes[id];
    if (node.address.empty()) continue;
    ++(node.up ? status.up_node_count : (node.out ? status.out_node_count : status.down_node_count));
    if (node.draining) ++status.draining_node_count;
    if (!node.up) continue;
    const NodeReport* report = reports_.find_report(static_cast<NodeId>(id));
    status.min_node_epoch = std::min(status.min_node_epoch, report == nullptr ? 0 : report->map_epoch);
    if (report == nullptr) continue;
    status.repair_backlog_bytes += report->repair_backlog_bytes;
    status.rebalance_backlog_bytes += report->rebalance_backlog_bytes;
    status.incomplete_object_count += report->incomplete_object_count;
    status.unaudited_group_count += report->unaudited_group_count;
    if (!report->is_speed_measured) ++status.unmeasured_node_count;
    status.verification_age = std::max(status.verification_age, report->verification_age);
    // Version 0.6.0 begins a pass only once it is overdue, and the warning would hold up a rolling upgrade.
    if (report->is_scrub_overdue && map_.has_format4()) ++status.scrub_overdue_node_count;
  }
}

void HealthMonitor::describe_disks(ClusterStatus& status) const {
  std::size_t live_disk_count = 0;
  for (std::size_t id = 0; id < map_.nodes.size(); ++id) {
    for (std::size_t index = 0; index < map_.nodes[id].disks.size(); ++index) {
      const DiskId disk{static_cast<NodeId>(id), static_cast<std::uint8_t>(index)};
      // The map keeps a disk that the node's replacement does not have.
      const NodeReport* report = reports_.find_report(disk.node);
      const bool is_installed = report == nullptr || index < report->disks.size();
      const bool is_hung = report != nullptr && report->is_device_hung;
      if ((map_.nodes[id].disks[index].failed || is_hung) && is_installed) status.failed_disks.push_back(disk);
      if (!map_.is_disk_up(disk)) continue;
      if (reports_.is_full(disk)) status.full_disks.push_back(disk);
      ++live_disk_count;
    }
  }
  status.nominal_capacity = static_cast<double>(live_disk_count) / to_seconds(map_.disk_profile.get_unit_cost());
  for (const DiskId disk : find_slow_disks(map_, reports_)) {
    status.slow_disks.push_back({disk, reports_.get_relative_speed(disk)});
  }
}

void HealthMonitor::describe_groups(ClusterStatus& status, const std::vector<SlotSet>& complete_slots) const {
  status.group_count = static_cast<std::uint32_t>(map_.groups.size());
  status.is_serving = !map_.groups.empty() && status.up_node_count > 0;
  std::vector<std::uint8_t> has_merged(map_.nodes.size());
  for (std::size_t node = 0; node < has_merged.size(); ++node)
    has_merged[node] = reports_.has_merged(static_cast<NodeId>(node)) ? 1 : 0;
  for (GroupId id = 0; id < map_.groups.size(); ++id) {
    const Group& group = map_.groups[id];
    std::size_t down_count = 0;
    std::size_t missing_count = 0;
    bool has_counted_source = false;
    std::size_t substituted_count = 0;
    std::size_t max_stripe_missing_count = 0;
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const bool is_complete = complete_slots[id][slot];
      const bool is_up = is_complete || map_.is_disk_up(group.disks[slot]);
      if (is_up && !is_complete && !reports_.is_synced(id, slot)) {
        status.is_serving = false;
        ++status.unsynced_slot_count;
      }
      if (group.has_backfill(slot)) ++status.moving_slot_count;
      // The migration source lacks the writes since the move, so it counts only beside a member that stores those, and
      // for one slot of a group: the other eight suffice for two losses.
      const bool has_source =
          group.has_backfill(slot) && !map_.is_rebuilding(group, slot) && takes_new_shards(map_, reports_, id, slot);
      if (is_complete || (has_source && !std::exchange(has_counted_source, true))) {
        if (has_merged[group.disks[slot].node] == 0) ++status.unchecked_slot_count;
        continue;
      }
      // Substitutes may have the shards that these members lack, so together they count as their worst stripe.
      if (const auto count = is_up ? reports_.find_max_missing_count(id, slot) : std::nullopt) {
        ++substituted_count;
        max_stripe_missing_count = std::max(max_stripe_missing_count, *count);
        continue;
      }
      if (is_up && is_unchecked(map_, reports_, id, slot)) {
        ++status.unchecked_slot_count;
      } else {
        ++(is_up ? missing_count : down_count);
      }
    }
    // A stripe was counted after the last change of any node, so its count includes the members that are down.
    ++status.groups_by_missing_count[missing_count +
                                     std::clamp(max_stripe_missing_count, down_count, down_count + substituted_count)];
  }
}

void HealthMonitor::describe_progress(ClusterStatus& status) const {
  status.storage = storage_.estimate_cluster_usage();
  status.repair_settings = get_repair_settings();
  status.free_bytes = storage_.get_free_bytes();
  status.is_rebalance_paused = state_.get_flags().is_rebalance_paused;
  const std::uint64_t slot_bytes = status.storage ? status.storage->shard_bytes / (map_.groups.size() * kGroupSize) : 0;
  for (GroupId id = 0; id < map_.groups.size(); ++id) {
    const Group& group = map_.groups[id];
    for (std::size_t slot = 0; slot < kGroupSize && !group.backfills.empty(); ++slot) {
      if (map_.is_disk_lost(group.disks[slot]) || !group.has_backfill(slot) || reports_.is_synced(id, slot)) continue;
      if (group.is_temporary(slot)) continue;
      // A member that has copied records reports its own backlog.
      const NodeReport* report = reports_.find_membership_report(id, slot);
      if (report != nullptr && !std::ranges::binary_search(report->unchecked_groups, id)) continue;
      (map_.is_rebuilding(group, slot) ? status.repair_backlog_bytes : status.rebalance_backlog_bytes) += slot_bytes;
    }
  }
  // A settled cluster may keep an imbalance that no permitted move reduces.
  if (!status.is_settled || status.is_rebalance_paused || status.draining_node_count > 0) {
    status.rebalance_backlog_bytes += maps_.get_remaining_move_count() * slot_bytes;
  }
  status.repair_bytes_per_second = repair_meter_.get_bytes_per_second();
  status.repair_eta = repair_meter_.estimate_remaining_time(status.repair_backlog_bytes);
  status.rebalance_bytes_per_second = rebalance_meter_.get_bytes_per_second();
  status.rebalance_eta = rebalance_meter_.estimate_remaining_time(status.rebalance_backlog_bytes);
}

ClusterStatus HealthMonitor::make_status() const {
  ClusterStatus status{.cluster_id = map_.cluster_id,
                       .epoch = map_.epoch,
                       .disk_profile = map_.disk_profile,
                       .is_degraded = state_.get_flags().is_degraded,  // What a successor would report.
                       .capacity = get_capacity(),
                       .total_reservation = state_.get_total_reservation(),
                       .tier_reservations = state_.get_tier_reservations(),
                       .tenant_count = static_cast<std::uint32_t>(state_.get_tenants().get_tenants().size()),
                       .is_mass_failure = maps_.is_mass_failure(),
                       .is_repair_late = repair_pacer_.is_late()};
  describe_nodes(status);
  status.deliverable_fraction = get_recent_deliverable_fraction();
  describe_disks(status);
  const std::vector<SlotSet> complete_slots = reports_.list_complete_slots();
  describe_groups(status, complete_slots);
  const bool is_whole = status.groups_by_missing_count[0] == status.group_count && status.unchecked_slot_count == 0;
  status.is_settled = status.is_serving && is_whole && status.moving_slot_count == 0 && maps_.get_plan_time() == kNever;
  // A new leader's last sample may precede the nodes' first reports.
  const std::size_t shed_count =
      std::max(shed_count_, count_shed_classes(qos::plan_shedding(state_.get_tier_reservations(), status.capacity)));
  if (status.is_degraded) status.shedding.assign(kSheddingOrder.begin(), kSheddingOrder.begin() + shed_count);
  describe_progress(status);
  std::vector<double> node_capacities(map_.nodes.size());
  for (std::size_t id = 0; id < map_.nodes.size(); ++id)
    node_capacities[id] = get_node_capacity(static_cast<NodeId>(id));
  status.outlook = compute_failure_outlook(map_, std::move(node_capacities));
  const bool has_late_nodes = !late_node_expiries_.empty();
  const auto is_registered = [](const NodeInfo& node) { return !node.address.empty(); };
  if (std::optional<RackOutlook>& rack = status.outlook.rack) {
    rack->unprotected_racks =
        list_unprotected_domains(map_, reports_, complete_slots, has_late_nodes, DomainLevel::kRack);
    rack->has_enough_racks = can_protect_domains(map_, DomainLevel::kRack, is_registered);
  }
  if (std::ranges::any_of(map_.nodes, [](const NodeInfo& node) { return !node.zone.empty(); })) {
    status.outlook.zone = {list_unprotected_domains(map_, reports_, complete_slots, has_late_nodes, DomainLevel::kZone),
                           can_protect_domains(map_, DomainLevel::kZone, is_registered)};
  }
  return status;
}

std::vector<NodeStatus> HealthMonitor::list_nodes() const {
  std::vector<std::uint32_t> slot_counts = count_node_slots(map_);
  std::vector<NodeStatus> nodes;
  for (std::size_t index = 0; index < map_.nodes.size(); ++index) {
    const auto id = static_cast<NodeId>(index);
    if (map_.nodes[id].address.empty()) continue;
    // A drain is finished when this count is 0.
    if (map_.nodes[id].draining && slot_counts[id] == 0)
      slot_counts[id] = std::max(count_dependent_slots(map_, reports_, id), count_unmerged_slots(map_, reports_));
    nodes.push_back({.id = id,
                     .info = map_.nodes[id],
                     .max_downtime = state_.get_maintenance().find_max_downtime(id),
                     .slot_count = slot_counts[id],
                     .capacity = get_node_capacity(id)});
    if (const NodeReport* report = reports_.find_report(id); report != nullptr && map_.nodes[id].up) {
      nodes.back().repair_backlog_bytes = report->repair_backlog_bytes;
      nodes.back().rebalance_backlog_bytes = report->rebalance_backlog_bytes;
    }
    nodes.back().used_bytes = storage_.get_used_bytes(id);
    nodes.back().free_bytes = storage_.get_free_bytes(id);
  }
  return nodes;
}

}  // namespace tierq
