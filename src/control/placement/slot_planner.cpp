#include "control/placement/slot_planner.h"

#include <cmath>
#include <ranges>
#include <utility>

#include "control/placement/failure_domains.h"
#include "control/placement/salvage.h"
#include "control/placement/shard_targets.h"

namespace tierq {
namespace {

// The limits of docs/developers/protocol.md, "Catching up".
constexpr std::size_t kMinSyncedCount = 5;
constexpr std::size_t kMaxJoiningCount = 2;

// These bound the size of one delta and the time that one plan blocks the event loop. The next epoch does the rest.
constexpr std::size_t kMaxMovesPerEpoch = 8192;
constexpr std::size_t kMaxChecksPerEpoch = 4'000'000;

// A move lowers the difference between two disks by 2, so it helps only above 1. The margin covers the random term.
constexpr double kTieBreakRange = 1e-3;
constexpr double kMinExcessDifference = 1 + (2 * kTieBreakRange);

constexpr double kSlowDiskFraction = 0.5;

// Among devices that are faster than this and than the nominal speed, the differences are noise of the measurement.
constexpr Duration kMinComparedUnitCost = 500us;

// Each move restarts the slot's repair, so disks that are slow in turn must not move it for ever.
constexpr std::ptrdiff_t kMaxMigrationSourceCount = 3;

bool has_other_member_on(const Group& group, std::size_t slot, NodeId node) {
  for (std::size_t other = 0; other < kGroupSize; ++other) {
    if (other != slot && group.disks[other].node == node) return true;
  }
  return false;
}

// Whether `node` would lose its claim to another slot, which has a temporary member, by taking `slot`.
bool awaits_other_slot(const Group& group, std::size_t slot, NodeId node) {
  return std::ranges::any_of(group.backfills, [&](const Backfill& backfill) {
    return backfill.is_absent_member && backfill.slot != slot && backfill.source.node == node;
  });
}

double get_max_compared_speed(const ClusterMap& map) {
  return std::max(1.0, to_seconds(map.disk_profile.get_unit_cost()) / to_seconds(kMinComparedUnitCost));
}

// The live disks for which `get_speed` is less than half the median, slowest first.
std::vector<DiskId> find_outliers(const ClusterMap& map, const MemberReports& reports,
                                  double (MemberReports::*get_speed)(DiskId) const) {
  std::vector<std::pair<double, DiskId>> speeds;
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    for (std::size_t index = 0; index < map.nodes[node].disks.size(); ++index) {
      const DiskId disk{static_cast<NodeId>(node), static_cast<std::uint8_t>(index)};
      if (map.is_disk_up(disk)) speeds.emplace_back((reports.*get_speed)(disk), disk);
    }
  }
  std::ranges::sort(speeds);
  const double max_speed = get_max_compared_speed(map);
  std::vector<DiskId> slow_disks;
  for (const auto& [speed, disk] : speeds) {
    if (speed >= kSlowDiskFraction * std::min(speeds[speeds.size() / 2].first, max_speed)) break;
    slow_disks.push_back(disk);
  }
  return slow_disks;
}

// The disks' background speeds. Gateways avoid a node with a slow machine or link, which leaves all its disks idle. So
// a node whose mean exceeds the median node's by some factor counts as slower than that node by the same factor.
DiskValues estimate_target_speeds(const ClusterMap& map, const MemberReports& reports) {
  DiskValues speeds(map.nodes.size());
  std::vector<double> means(map.nodes.size());
  std::vector<double> live_means;
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    const std::size_t disk_count = map.nodes[node].disks.size();
    for (std::size_t index = 0; index < disk_count; ++index) {
      speeds[node].push_back(
          reports.get_background_speed({static_cast<NodeId>(node), static_cast<std::uint8_t>(index)}));
      means[node] += speeds[node].back() / static_cast<double>(disk_count);
    }
    if (map.nodes[node].up && means[node] > 0) live_means.push_back(means[node]);
  }
  if (live_means.empty()) return speeds;
  std::ranges::sort(live_means);
  const double median = live_means[live_means.size() / 2];
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    const double ratio = median / std::max(means[node], median);
    for (double& speed : speeds[node]) speed *= ratio * ratio;
  }
  return speeds;
}

}  // namespace

bool has_source(const ClusterMap& map, const MemberReports& reports, GroupId id, std::size_t slot) {
  const Group& group = map.groups[id];
  return !group.has_backfill(slot) || reports.has_caught_up(id, slot) ||
         std::ranges::any_of(group.backfills, [&](const Backfill& backfill) {
           return backfill.slot == slot && can_represent_slot(map, group, backfill);
         });
}

std::size_t count_survivors(const ClusterMap& map, const MemberReports& reports, GroupId id) {
  std::size_t count = 0;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot)
    count += map.is_disk_up(map.groups[id].disks[slot]) && has_source(map, reports, id, slot) ? 1 : 0;
  return count;
}

std::vector<DiskId> find_slow_disks(const ClusterMap& map, const MemberReports& reports) {
  return find_outliers(map, reports, &MemberReports::get_relative_speed);
}

DiskValues list_comparable_speeds(const ClusterMap& map, const MemberReports& reports) {
  DiskValues speeds(map.nodes.size());
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    for (std::size_t index = 0; index < map.nodes[node].disks.size(); ++index) {
      const DiskId disk{static_cast<NodeId>(node), static_cast<std::uint8_t>(index)};
      speeds[node].push_back(std::min(reports.get_relative_speed(disk), get_max_compared_speed(map)));
    }
  }
  return speeds;
}

SlotPlanner::SlotPlanner(MapEditor& editor, const MemberReports& reports, std::uint32_t max_moves_per_disk,
                         Random& random)
    : editor_(editor),
      map_(editor.get_map()),
      reports_(reports),
      max_moves_per_disk_(max_moves_per_disk),
      random_(random),
      topology_(map_),
      candidates_(map_.nodes.size()) {
  compute_loads();
}

void SlotPlanner::compute_loads() {
  for (const NodeInfo& node : map_.nodes) loads_.emplace_back(node.disks.size());
  for (const DiskId disk : find_slow_disks(map_, reports_)) get_load(disk).is_slow = true;
  for (const DiskId disk : find_outliers(map_, reports_, &MemberReports::get_background_speed))
    get_load(disk).is_busy = true;
  std::vector<double> slot_counts(topology_.get_cells().size());
  for (GroupId id = 0; id < map_.groups.size(); ++id) {
    const Group& group = map_.groups[id];
    const auto is_copying = [&](std::size_t slot) {
      return !group.is_temporary(slot) && !reports_.is_complete(id, slot) && !reports_.lacks_only_lost_shards(id, slot);
    };
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      DiskLoad& load = get_load(group.disks[slot]);
      ++load.excess;
      if (group.has_backfill(slot) && is_copying(slot)) ++load.incoming_count;
      if (group.is_temporary(slot)) ++load.temporary_count;
      ++slot_counts[map_.nodes[group.disks[slot].node].cell];
    }
    for (const Backfill& backfill : group.backfills) {
      if (is_copying(backfill.slot)) ++get_load(backfill.source).outgoing_count;
      if (backfill.is_absent_member) transfer_excess(group.disks[backfill.slot], backfill.source);
    }
  }
  std::vector<double> targets(map_.nodes.size());
  for (std::size_t cell = 0; cell < slot_counts.size(); ++cell) {
    topology_.compute_disk_targets(topology_.get_cells()[cell], slot_counts[cell] / kGroupSize, targets);
  }
  const DiskValues target_speeds = estimate_target_speeds(map_, reports_);
  for (std::size_t node = 0; node < loads_.size(); ++node) {
    const bool is_eligible = is_node_eligible(map_.nodes[node]);
    for (std::size_t index = 0; index < loads_[node].size(); ++index) {
      const DiskId disk{static_cast<NodeId>(node), static_cast<std::uint8_t>(index)};
      DiskLoad& load = get_load(disk);
      load.tie_break = random_.draw_fraction() * kTieBreakRange;
      const bool is_draining = map_.is_disk_draining(disk);
      load.excess += load.tie_break - (is_draining ? 0 : targets[node] * topology_.get_disk_weight(disk));
      load.accepts_lost_slots = is_shard_target(map_, disk, [this](DiskId other) { return !reports_.is_full(other); });
      load.is_full = reports_.is_full(disk);
      load.background_speed = target_speeds[node][index];
      load.accepts_slots = is_eligible && !is_draining && load.accepts_lost_slots;
    }
  }
  update_candidates();
}

void SlotPlanner::update_candidates() {
  for (std::size_t node = 0; node < loads_.size(); ++node) update_candidate(static_cast<NodeId>(node));
}

// Incoming slots per weight count before the excess: otherwise an empty node would become the only target of a repair.
// A slow or busy disk is the last choice, because the repair would end only when that disk has written its part. Among
// disks with equal slot counts, the best has the most time left by its tenants and by its reads as a source.
void SlotPlanner::update_candidate(NodeId node) {
  std::optional<Candidate>& best = candidates_[node];
  best.reset();
  for (std::size_t index = 0; index < loads_[node].size(); ++index) {
    const DiskLoad& load = loads_[node][index];
    const DiskId disk{node, static_cast<std::uint8_t>(index)};
    const Candidate candidate{load.is_slow,
                              load.is_busy,
                              (load.incoming_count + load.temporary_count + 1) / topology_.get_disk_weight(disk),
                              std::llround((load.excess - load.tie_break) / kTieBreakRange),
                              load.tie_break - (load.background_speed / (1 + load.source_count)),
                              disk};
    if (load.accepts_slots && (!best || candidate < *best)) best = candidate;
  }
}

bool SlotPlanner::is_epoch_full() const { return move_count_ >= kMaxMovesPerEpoch; }

void SlotPlanner::move_slot(GroupId id, std::size_t slot, DiskId destination) {
  const DiskId source = map_.groups[id].disks[slot];
  // The last report of a node that is down says nothing about the writes since.
  const bool is_source_complete = map_.is_disk_up(source) && reports_.is_complete(id, slot);
  editor_.assign_slot(id, slot, destination);
  DiskId counted_source = source;
  DiskId counted_destination = destination;
  // The holders before `source` lack the writes since they were replaced.
  for (Backfill& backfill : editor_.edit_group(id).backfills) {
    if (backfill.slot != slot) continue;
    backfill.is_source_complete = is_source_complete && backfill.source == source && source != destination;
    if (!backfill.is_absent_member) continue;
    counted_source = backfill.source;
    backfill.is_absent_member = backfill.source.node != destination.node;
    if (backfill.is_absent_member) counted_destination = backfill.source;
  }
  transfer_excess(counted_source, counted_destination);
  ++get_load(source).outgoing_count;
  ++get_load(destination).incoming_count;
  update_candidate(source.node);
  update_candidate(destination.node);
  ++move_count_;
}

bool SlotPlanner::can_replace_member(GroupId id, std::size_t slot) const {
  const Group& group = map_.groups[id];
  std::size_t synced_count = 0;
  std::size_t joining_count = 0;
  for (std::size_t other = 0; other < kGroupSize; ++other) {
    // A member that is down does not count as joining: three of them would block each other's replacement.
    if (other == slot || !map_.is_disk_up(group.disks[other])) continue;
    const bool is_synced = reports_.is_synced(id, other);
    synced_count += is_synced ? 1 : 0;
    joining_count += !is_synced && group.has_backfill(other) ? 1 : 0;
  }
  return synced_count >= kMinSyncedCount ? joining_count < kMaxJoiningCount : can_salvage_group(id);
}

bool SlotPlanner::can_salvage_group(GroupId id) const {
  bool has_declared_lost_member = false;
  for (const DiskId disk : map_.groups[id].disks) {
    if (map_.is_disk_up(disk)) continue;
    if (!is_disk_declared_lost(map_, declared_lost_nodes_, disk)) return false;
    has_declared_lost_member = true;
  }
  return has_declared_lost_member && count_survivors(map_, reports_, id) >= get_min_survivor_count(map_.groups[id]);
}

// A migration source stops representing its slot once it is a member again.
std::vector<NodeId> SlotPlanner::list_required_sources(GroupId id) const {
  const Group& group = map_.groups[id];
  std::vector<NodeId> nodes;
  if (count_survivors(map_, reports_, id) > kMinSurvivorCount) return nodes;
  for (const Backfill& backfill : group.backfills) {
    if (map_.is_disk_up(group.disks[backfill.slot]) && !reports_.has_caught_up(id, backfill.slot) &&
        can_represent_slot(map_, group, backfill)) {
      nodes.push_back(backfill.source.node);
    }
  }
  return nodes;
}

// A slow disk that lags behind the writes never becomes complete while it keeps its slots.
bool SlotPlanner::is_movable(GroupId id, std::size_t slot) const {
  const DiskId disk = map_.groups[id].disks[slot];
  return map_.groups[id].backfills.empty() && are_members_synced(id) &&
         (reports_.is_complete(id, slot) || map_.nodes[disk.node].get_disk_weight(disk.index).speed_factor < 1);
}

// A group with a lost object never becomes complete, which must not keep its members from being drained. Nor does a
// slow disk that lags behind the writes.
bool SlotPlanner::is_drainable(GroupId id, std::size_t slot) const {
  const auto is_stalled = [&](const Backfill& backfill) { return reports_.lacks_only_lost_shards(id, backfill.slot); };
  const DiskId disk = map_.groups[id].disks[slot];
  return std::ranges::all_of(map_.groups[id].backfills, is_stalled) && are_members_synced(id) &&
         (reports_.is_complete(id, slot) || reports_.lacks_only_lost_shards(id, slot) ||
          loads_[disk.node][disk.index].is_slow);
}

bool SlotPlanner::are_members_synced(GroupId id, const std::set<NodeId>& ignored_nodes) const {
  const Group& group = map_.groups[id];
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    if (ignored_nodes.contains(group.disks[slot].node)) continue;
    if (!map_.is_disk_up(group.disks[slot]) || !reports_.is_synced(id, slot)) return false;
  }
  return true;
}

bool SlotPlanner::exceeds_maintenance_limit(const Group& group, std::size_t slot, NodeId destination) const {
  if (!maintenance_nodes_.contains(destination)) return false;
  const auto other_count = std::ranges::count_if(
      group.disks, [&](DiskId disk) { return disk != group.disks[slot] && maintenance_nodes_.contains(disk.node); });
  return std::cmp_greater_equal(other_count, kMaxAbsentMemberCount);
}

// Redundancy comes first: a disk in an exhausted domain, in another cell, in maintenance or that awaits another
// slot is chosen if there is no other.
std::optional<DiskId> SlotPlanner::select_destination(GroupId id, std::size_t slot) {
  const Group& group = map_.groups[id];
  const std::vector<NodeId> required_sources = list_required_sources(id);
  const std::uint16_t cell = map_.nodes[group.disks[slot].node].cell;
  std::optional<std::tuple<bool, bool, std::size_t, bool, Candidate>> best;
  for (const std::optional<Candidate>& candidate : candidates_) {
    if (!candidate) continue;
    const NodeId node = std::get<DiskId>(*candidate).node;
    std::tuple rank(map_.nodes[node].cell != cell, exceeds_maintenance_limit(group, slot, node), std::size_t{0},
                    awaits_other_slot(group, slot, node), *candidate);
    if ((best && *best < rank) || has_other_member_on(group, slot, node) ||
        std::ranges::count(required_sources, node) > 0)
      continue;
    std::get<2>(rank) = topology_.count_excess_members(group, slot, node);
    if (!best || rank < *best) best = rank;
  }
  check_count_ += candidates_.size();
  if (!best) return std::nullopt;
  return std::get<DiskId>(std::get<Candidate>(*best));
}

void SlotPlanner::exclude_destinations(const std::set<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    for (DiskLoad& load : loads_[node]) load.accepts_lost_slots = false;
  }
  avoid_destinations(nodes);
}

void SlotPlanner::avoid_destinations(const std::set<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    for (DiskLoad& load : loads_[node]) load.accepts_slots = false;
    update_candidate(node);
  }
}

void SlotPlanner::replace_lost_members(const std::set<DiskId>& emptied_disks) {
  std::vector<std::pair<GroupId, std::size_t>> lost_slots;
  for (GroupId id = 0; id < map_.groups.size(); ++id) {
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const DiskId disk = map_.groups[id].disks[slot];
      if (!map_.is_disk_lost(disk) && !emptied_disks.contains(disk)) continue;
      lost_slots.emplace_back(id, slot);
      for (const DiskId source : map_.groups[id].disks) ++get_load(source).source_count;
    }
  }
  for (const DiskId disk : emptied_disks) get_load(disk).accepts_slots = get_load(disk).accepts_lost_slots = false;
  update_candidates();
  const auto place_slots = [&](const std::vector<std::pair<GroupId, std::size_t>>& slots) {
    std::vector<std::pair<GroupId, std::size_t>> unplaced_slots;
    for (const auto& [id, slot] : slots) {
      if (move_count_ >= kMaxMovesPerEpoch || !can_replace_member(id, slot)) continue;
      const std::optional<DiskId> destination = select_destination(id, slot);
      if (destination) {
        move_slot(id, slot, *destination);
      } else {
        unplaced_slots.emplace_back(id, slot);
      }
    }
    return unplaced_slots;
  };
  lost_slots = place_slots(lost_slots);
  // An emptied disk keeps a slot that no other takes, and refills it.
  std::erase_if(lost_slots,
                [&](const auto& entry) { return !map_.is_disk_lost(map_.groups[entry.first].disks[entry.second]); });
  if (!lost_slots.empty()) use_last_resort_destinations([&] { place_slots(lost_slots); });
}

void SlotPlanner::use_last_resort_destinations(absl::FunctionRef<void()> place_slots) {
  const auto swap_destinations = [&] {
    for (DiskLoad& load : std::views::join(loads_)) std::swap(load.accepts_slots, load.accepts_lost_slots);
    update_candidates();
  };
  swap_destinations();
  place_slots();
  swap_destinations();
}

void SlotPlanner::replace_cut_off_members(const std::set<NodeId>& nodes) {
  if (nodes.empty()) return;
  for (GroupId id = 0; id < map_.groups.size(); ++id) {
    const Group& group = map_.groups[id];
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const DiskId disk = group.disks[slot];
      if (!nodes.contains(disk.node) || get_load(disk).outgoing_count >= max_moves_per_disk_ ||
          !are_members_synced(id, nodes)) {
        continue;
      }
      if (const auto destination = select_destination(id, slot)) move_slot(id, slot, *destination);
    }
  }
}

void SlotPlanner::replace_slow_targets() {
  for (GroupId id = 0; id < map_.groups.size() && move_count_ < kMaxMovesPerEpoch; ++id) {
    const Group& group = map_.groups[id];
    for (std::size_t slot = 0; slot < kGroupSize && !group.backfills.empty(); ++slot) {
      if (!get_load(group.disks[slot]).is_slow || !map_.is_rebuilding(group, slot) || !are_members_synced(id) ||
          std::ranges::count(group.backfills, slot, &Backfill::slot) >= kMaxMigrationSourceCount) {
        continue;
      }
      const std::optional<DiskId> destination = select_destination(id, slot);
      if (destination && !get_load(*destination).is_slow && !exceeds_maintenance_limit(group, slot, destination->node))
        move_slot(id, slot, *destination);
    }
  }
}

void SlotPlanner::replace_full_members() {
  if (std::ranges::none_of(std::views::join(loads_), &DiskLoad::is_full)) return;
  const std::size_t max_check_count = check_count_ + kMaxChecksPerEpoch;
  for (GroupId id = 0; id < map_.groups.size() && move_count_ < kMaxMovesPerEpoch && check_count_ < max_check_count;
       ++id) {
    const Group& group = map_.groups[id];
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const DiskId disk = group.disks[slot];
      if (!get_load(disk).is_full || get_load(disk).outgoing_count >= max_moves_per_disk_ ||
          !reports_.lacks_shards(id, slot) || !are_members_synced(id)) {
        continue;
      }
      const std::optional<DiskId> destination = select_destination(id, slot);
      if (destination && get_load(*destination).incoming_count < max_moves_per_disk_) move_slot(id, slot, *destination);
      break;
    }
  }
}

std::optional<std::size_t> SlotPlanner::find_misplaced_slot(const Group& group) {
  std::optional<std::size_t> result;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    const DiskId disk = group.disks[slot];
    const NodeInfo& node = map_.nodes[disk.node];
    if (map_.is_disk_draining(disk) && get_load(disk).outgoing_count < max_moves_per_disk_) return slot;
    if ((node.rack.empty() && node.zone.empty()) || !topology_.is_domain_exhausted(group, slot, disk.node)) continue;
    if (!result || get_load(disk).excess > get_load(group.disks[*result]).excess) result = slot;
  }
  return result;
}

void SlotPlanner::move_misplaced_members(bool is_rebalance_paused) {
  // A random start keeps groups without a destination from using up the checks of every epoch.
  const std::size_t group_count = map_.groups.size();
  const std::size_t start = random_.draw_below(group_count);
  for (std::size_t step = 0; step < group_count && move_count_ < kMaxMovesPerEpoch && check_count_ < kMaxChecksPerEpoch;
       ++step) {
    const auto id = static_cast<GroupId>((start + step) % group_count);
    const Group& group = map_.groups[id];
    const std::optional<std::size_t> slot = find_misplaced_slot(group);
    if (!slot || get_load(group.disks[*slot]).outgoing_count >= max_moves_per_disk_) continue;
    const bool is_draining = map_.is_disk_draining(group.disks[*slot]);
    if (is_rebalance_paused && !is_draining && get_member_deficit(map_, group.disks) == 0) continue;
    if (is_draining ? !is_drainable(id, *slot) : !is_movable(id, *slot)) continue;
    const std::optional<DiskId> destination = select_destination(id, *slot);
    if (!destination || get_load(*destination).incoming_count >= max_moves_per_disk_ ||
        exceeds_maintenance_limit(group, *slot, destination->node))
      continue;
    if (is_draining || !topology_.is_domain_exhausted(group, *slot, destination->node)) {
      move_slot(id, *slot, *destination);
    }
  }
}

void SlotPlanner::balance_disks() {
  std::vector<DiskSet> sources(topology_.get_cells().size());
  std::vector<DiskSet> destinations(sources.size());
  for (std::size_t node = 0; node < loads_.size(); ++node) {
    if (!is_node_eligible(map_.nodes[node])) continue;
    for (std::size_t index = 0; index < loads_[node].size(); ++index) {
      const DiskId disk{static_cast<NodeId>(node), static_cast<std::uint8_t>(index)};
      const DiskLoad& load = get_load(disk);
      if (load.excess > kTieBreakRange && load.outgoing_count < max_moves_per_disk_) {
        sources[map_.nodes[node].cell].emplace(load.excess, disk);
      } else if (load.excess < -kTieBreakRange && load.accepts_slots && load.incoming_count < max_moves_per_disk_) {
        destinations[map_.nodes[node].cell].emplace(load.excess, disk);
      }
    }
  }
  bool is_indexed = false;
  for (std::size_t cell = 0; cell < sources.size(); ++cell) {
    if (sources[cell].empty() || destinations[cell].empty()) continue;
    if (sources[cell].rbegin()->first - destinations[cell].begin()->first < kMinExcessDifference) continue;
    if (!std::exchange(is_indexed, true)) {
      for (GroupId id = 0; id < map_.groups.size(); ++id) {
        for (const DiskId disk : map_.groups[id].disks) get_load(disk).movable_groups.push_back(id);
      }
    }
    balance_cell(sources[cell], destinations[cell]);
  }
}

// A disk ends within one slot of its target, so either side may lose a fraction per disk.
std::size_t SlotPlanner::count_remaining_moves() const {
  double surplus = 0;
  double deficit = 0;
  for (std::size_t node = 0; node < loads_.size(); ++node) {
    for (std::size_t index = 0; index < loads_[node].size(); ++index) {
      const double excess = loads_[node][index].excess;
      if (map_.is_disk_lost({static_cast<NodeId>(node), static_cast<std::uint8_t>(index)})) {
        deficit -= std::max(excess, 0.0);  // Repair moves these slots.
      } else {
        (excess > 0 ? surplus : deficit) += std::floor(std::abs(excess) + kTieBreakRange);
      }
    }
  }
  return static_cast<std::size_t>(std::max(surplus, deficit));
}

bool SlotPlanner::has_space_for_slot(NodeId node) const {
  const std::optional<std::uint32_t> free_count = reports_.get_free_slot_count(node);
  if (!free_count) return true;
  std::uint32_t incoming_count = 0;
  for (const DiskLoad& load : loads_[node]) incoming_count += load.incoming_count;
  return incoming_count < *free_count;
}

void SlotPlanner::balance_cell(DiskSet& sources, DiskSet& destinations) {
  while (!sources.empty() && !destinations.empty() && move_count_ < kMaxMovesPerEpoch &&
         check_count_ < kMaxChecksPerEpoch) {
    const DiskId source = sources.extract(std::prev(sources.end())).value().second;
    const DiskLoad& source_load = get_load(source);
    if (source_load.excess - destinations.begin()->first < kMinExcessDifference) return;
    const std::optional<DiskId> destination = move_any_slot(source, destinations);
    if (!destination) continue;
    const DiskLoad& destination_load = get_load(*destination);
    destinations.erase(std::ranges::find(destinations, *destination, &DiskSet::value_type::second));
    if (destination_load.excess < -kTieBreakRange && destination_load.incoming_count < max_moves_per_disk_) {
      destinations.emplace(destination_load.excess, *destination);
    }
    if (source_load.excess > kTieBreakRange && source_load.outgoing_count < max_moves_per_disk_) {
      sources.emplace(source_load.excess, source);
    }
  }
}

// Moves a slot of `source` to the first of `destinations` that can take one, and returns that disk.
std::optional<DiskId> SlotPlanner::move_any_slot(DiskId source, const DiskSet& destinations) {
  std::vector<GroupId>& groups = get_load(source).movable_groups;
  std::erase_if(groups, [&](GroupId id) { return !map_.groups[id].backfills.empty(); });
  random_.shuffle(groups);
  std::set<NodeId> tried_nodes;
  for (const auto& [excess, destination] : destinations) {
    if (groups.empty() || get_load(source).excess - excess < kMinExcessDifference) break;
    if (!tried_nodes.insert(destination.node).second || !has_space_for_slot(destination.node)) continue;
    for (const GroupId id : groups) {
      ++check_count_;
      const Group& group = map_.groups[id];
      const std::size_t slot = std::ranges::find(group.disks, source) - group.disks.begin();
      if (has_other_member_on(group, slot, destination.node) ||
          exceeds_maintenance_limit(group, slot, destination.node) ||
          topology_.is_domain_exhausted(group, slot, destination.node) || !is_movable(id, slot)) {
        continue;
      }
      move_slot(id, slot, destination);
      return destination;
    }
  }
  return std::nullopt;
}

}  // namespace tierq
