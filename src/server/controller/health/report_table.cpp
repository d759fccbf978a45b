#include "server/controller/health/report_table.h"

#include <cmath>

namespace tierq {
namespace {

bool has_same_placement_input(const NodeReport& left, const NodeReport& right) {
  return left.map_epoch == right.map_epoch && left.swept_epoch == right.swept_epoch &&
         left.unsynced_groups == right.unsynced_groups && left.incomplete_groups == right.incomplete_groups &&
         (left.free_slot_count == 0U) == (right.free_slot_count == 0U) &&
         left.unlisted_groups == right.unlisted_groups && left.unchecked_groups == right.unchecked_groups &&
         left.stalled_groups == right.stalled_groups && left.is_ready_for_split == right.is_ready_for_split &&
         std::ranges::equal(left.disks, right.disks, {}, &DiskReport::full, &DiskReport::full);
}

std::vector<double> compute_repair_loads(const NodeReport& previous, const NodeReport& current) {
  const Duration elapsed = current.activity.uptime - previous.activity.uptime;
  std::vector<double> loads;
  if (elapsed <= Duration::zero() || previous.repair_times.size() != current.repair_times.size()) return loads;
  for (std::size_t index = 0; index < current.repair_times.size(); ++index) {
    const double seconds = to_seconds(current.repair_times[index]) - to_seconds(previous.repair_times[index]);
    loads.push_back(std::clamp(seconds / to_seconds(elapsed), 0.0, 1.0));
  }
  return loads;
}

bool is_same_working_disk(const DiskInfo& reported, const DiskInfo& recorded) {
  return !reported.failed && reported.store_id == recorded.store_id &&
         reported.replacement_tag == recorded.replacement_tag;
}

}  // namespace

bool ReportTable::store_report(NodeId node, std::uint64_t process_id, std::uint64_t sequence, NodeReport report) {
  if (node >= entries_.size()) entries_.resize(node + 1);
  Entry& entry = entries_[node];
  const bool is_same_process = entry.process_id == process_id;
  if (is_same_process && sequence <= entry.sequence) return false;
  std::ranges::sort(report.unsynced_groups);
  std::ranges::sort(report.restarted_groups);
  std::ranges::sort(report.incomplete_groups);
  std::ranges::sort(report.unchecked_groups);
  std::ranges::sort(report.unlisted_groups);
  std::ranges::sort(report.substitute_nodes);
  std::ranges::sort(report.lagging_groups);
  std::ranges::sort(report.substituted_groups);
  std::ranges::sort(report.stalled_groups, {}, &StalledGroup::group);
  if (is_same_process) {
    repaired_bytes_ += report.repaired_bytes - std::min(report.repaired_bytes, entry.report.repaired_bytes);
    rebalanced_bytes_ += report.rebalanced_bytes - std::min(report.rebalanced_bytes, entry.report.rebalanced_bytes);
  }
  // During a repair the disks' speeds are an input too, and they differ in every report.
  const bool has_changed =
      !is_same_process || report.repair_backlog_bytes > 0 || !has_same_placement_input(entry.report, report);
  std::vector<double> repair_loads =
      is_same_process ? compute_repair_loads(entry.report, report) : std::vector<double>();
  entry = {process_id, sequence, std::move(report), std::move(repair_loads)};
  return has_changed;
}

const NodeReport* ReportTable::find_report(NodeId node) const {
  const bool is_current = node < entries_.size() && entries_[node].process_id != 0 &&
                          entries_[node].process_id == map_.nodes[node].process_id;
  return is_current ? &entries_[node].report : nullptr;
}

const NodeReport* ReportTable::find_current_report(DiskId disk) const {
  const NodeInfo& node = map_.nodes[disk.node];
  const NodeReport* report = find_report(disk.node);
  const bool is_valid = report != nullptr && disk.index < report->disks.size() &&
                        report->map_epoch >= std::max(node.boot_epoch, map_.split.epoch) &&
                        is_same_working_disk(report->disks[disk.index].info, node.disks[disk.index]);
  return is_valid ? report : nullptr;
}

// A report from an earlier epoch omits the group because the node did not know of its membership interval yet.
const NodeReport* ReportTable::find_membership_report(GroupId group, std::size_t slot) const {
  const NodeReport* report = find_current_report(map_.groups[group].disks[slot]);
  return report != nullptr && report->map_epoch >= map_.groups[group].join_epochs[slot] ? report : nullptr;
}

std::vector<SlotSet> ReportTable::list_slots(bool needs_shards) const {
  // By node and disk: the epoch after that of its current report, or 0.
  std::vector<std::vector<Epoch>> end_epochs(map_.nodes.size());
  std::vector<bool> is_listed(map_.groups.size());
  for (std::size_t index = 0; index < map_.nodes.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    for (std::size_t disk_index = 0; disk_index < map_.nodes[node].disks.size(); ++disk_index) {
      const DiskId disk{node, static_cast<std::uint8_t>(disk_index)};
      const NodeReport* report = map_.is_disk_up(disk) ? find_current_report(disk) : nullptr;
      end_epochs[node].push_back(report != nullptr ? report->map_epoch + 1 : 0);
    }
    const NodeReport* report = find_report(node);
    if (report == nullptr) continue;
    for (const auto* groups : {&report->unsynced_groups, &report->incomplete_groups}) {
      for (const GroupId id : *groups) {
        if (id < is_listed.size()) is_listed[id] = true;
      }
    }
  }
  std::vector<SlotSet> slots(map_.groups.size());
  for (GroupId id = 0; id < slots.size(); ++id) {
    const Group& group = map_.groups[id];
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const auto [node, index] = group.disks[slot];
      const bool is_reported = index < end_epochs[node].size() && group.join_epochs[slot] < end_epochs[node][index];
      slots[id][slot] = is_reported && (!is_listed[id] || (needs_shards ? is_complete(id, slot) : is_synced(id, slot)));
    }
  }
  return slots;
}

const DiskReport* ReportTable::find_disk_report(DiskId disk) const {
  const NodeReport* report = find_report(disk.node);
  return report != nullptr && disk.index < report->disks.size() ? &report->disks[disk.index] : nullptr;
}

std::uint64_t ReportTable::get_write_count(NodeId node) const {
  const NodeReport* report = find_report(node);
  const bool has_earlier_count =
      node < earlier_counts_.size() && earlier_counts_[node].process_id == map_.nodes[node].process_id;
  return std::max(report != nullptr ? report->write_count : 0,
                  has_earlier_count ? earlier_counts_[node].write_count : 0);
}

void ReportTable::set_earlier_write_count(NodeId node, std::uint64_t write_count) {
  earlier_counts_.resize(map_.nodes.size());
  earlier_counts_[node] = {map_.nodes[node].process_id, write_count};
}

bool ReportTable::is_synced(GroupId group, std::size_t slot) const {
  const NodeReport* report = find_membership_report(group, slot);
  return report != nullptr && !std::ranges::binary_search(report->unsynced_groups, group);
}

bool ReportTable::has_caught_up(GroupId group, std::size_t slot) const {
  const NodeReport* report = find_membership_report(group, slot);
  return is_synced(group, slot) || (report != nullptr && std::ranges::binary_search(report->restarted_groups, group));
}

bool ReportTable::is_complete(GroupId group, std::size_t slot) const {
  return is_synced(group, slot) &&
         !std::ranges::binary_search(find_membership_report(group, slot)->incomplete_groups, group);
}

bool ReportTable::lacks_shards(GroupId group, std::size_t slot) const {
  return is_synced(group, slot) && !is_complete(group, slot) &&
         !std::ranges::binary_search(find_membership_report(group, slot)->unchecked_groups, group);
}

bool ReportTable::lacks_new_shards(GroupId group, std::size_t slot) const {
  const NodeReport* report = find_membership_report(group, slot);
  return report != nullptr && std::ranges::binary_search(report->lagging_groups, group);
}

const StalledGroup* ReportTable::find_stall(GroupId group, std::size_t slot) const {
  const NodeReport* report = find_membership_report(group, slot);
  if (report == nullptr || report->map_epoch < std::max(node_change_epoch_, map_.get_group_epoch(group)))
    return nullptr;
  const auto entry = std::ranges::lower_bound(report->stalled_groups, group, {}, &StalledGroup::group);
  return entry != report->stalled_groups.end() && entry->group == group ? &*entry : nullptr;
}

std::optional<std::size_t> ReportTable::find_max_missing_count(GroupId group, std::size_t slot) const {
  if (const StalledGroup* stall = find_stall(group, slot)) return std::max<std::size_t>(stall->max_missing_count, 1);
  const NodeReport* report = find_membership_report(group, slot);
  const bool is_substituted = report != nullptr && has_merged(map_.groups[group].disks[slot].node) &&
                              std::ranges::binary_search(report->substituted_groups, group);
  return is_substituted ? std::optional<std::size_t>(1) : std::nullopt;
}

bool ReportTable::lacks_only_lost_shards(GroupId group, std::size_t slot) const {
  const StalledGroup* stall = find_stall(group, slot);
  return stall != nullptr && stall->has_only_lost_keys;
}

bool ReportTable::may_depend_on(GroupId group, std::size_t slot, NodeId node) const {
  const NodeReport* report = find_membership_report(group, slot);
  if (report == nullptr || !map_.is_disk_up(map_.groups[group].disks[slot])) return true;
  if (is_complete(group, slot)) return false;
  if (std::ranges::binary_search(report->substitute_nodes, node)) return true;
  // No disk that is up has a lost shard, but one that is down may.
  const auto is_migration_source = [&](const Backfill& backfill) {
    return backfill.slot == slot && backfill.source.node == node &&
           !(map_.is_disk_up(backfill.source) && lacks_only_lost_shards(group, slot));
  };
  if (std::ranges::any_of(map_.groups[group].backfills, is_migration_source)) return true;
  // Even a complete migration source lacks the shards that were written since the move.
  return std::ranges::binary_search(report->unlisted_groups, group);
}

bool ReportTable::has_merged(NodeId node) const {
  const NodeReport* report = find_report(node);
  return report != nullptr && report->map_epoch >= node_change_epoch_ && !report->has_pending_merges;
}

bool ReportTable::have_nodes_seen_last_change() const {
  for (std::size_t node = 0; node < map_.nodes.size(); ++node) {
    const NodeReport* report = find_report(static_cast<NodeId>(node));
    if (map_.nodes[node].up && (report == nullptr || report->map_epoch < node_change_epoch_)) return false;
  }
  return true;
}

std::optional<std::uint32_t> ReportTable::get_free_slot_count(NodeId node) const {
  const NodeReport* report = find_report(node);
  return report == nullptr ? std::nullopt : report->free_slot_count;
}

bool ReportTable::is_full(DiskId disk) const {
  const DiskReport* report = find_disk_report(disk);
  return report != nullptr && report->full;
}

std::vector<DiskId> ReportTable::list_repair_disks() const {
  std::vector<DiskId> disks;
  for (const Group& group : map_.groups) {
    if (group.backfills.empty()) continue;
    std::size_t source_count = 0;
    bool has_target = false;
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      if (!map_.is_disk_up(group.disks[slot]) || group.is_temporary(slot)) continue;
      const bool is_target = map_.is_rebuilding(group, slot);
      has_target = has_target || is_target;
      source_count += is_target ? 0 : 1;
    }
    if (has_target && source_count >= kDataShardCount)
      disks.insert(disks.end(), group.disks.begin(), group.disks.end());
  }
  std::ranges::sort(disks);
  disks.erase(std::ranges::unique(disks).begin(), disks.end());
  return disks;
}

std::optional<double> ReportTable::compute_repair_load(std::vector<DiskId> disks) const {
  std::erase_if(disks, [this](DiskId disk) {
    return !map_.is_disk_up(disk) || find_report(disk.node) == nullptr ||
           disk.index >= entries_[disk.node].repair_loads.size();
  });
  double sum = 0;
  for (const DiskId disk : disks) sum += entries_[disk.node].repair_loads[disk.index];
  return disks.empty() ? std::nullopt : std::optional(sum / static_cast<double>(disks.size()));
}

double ReportTable::get_relative_speed(DiskId disk) const {
  const DiskReport* report = find_disk_report(disk);
  return report != nullptr && std::isfinite(report->relative_speed) ? std::max(0.0, report->relative_speed) : 1;
}

double ReportTable::get_background_speed(DiskId disk) const {
  const DiskReport* report = find_disk_report(disk);
  return report != nullptr && std::isfinite(report->background_speed) ? std::max(0.0F, report->background_speed) : 1;
}

}  // namespace tierq
