#include "server/node/repair/membership_table.h"

#include <ranges>

#include <bitset>

#include "base/check.h"

namespace tierq {
namespace {

bool has_suspect_holder(const Group& group, const std::vector<bool>& is_suspect) {
  return std::ranges::any_of(group.disks, [&](DiskId disk) { return is_suspect[disk.node]; }) ||
         std::ranges::any_of(group.backfills,
                             [&](const Backfill& backfill) { return is_suspect[backfill.source.node]; });
}

// After a split, a member that lacks more shards scans its records instead, so that the event loop does not wait.
constexpr std::size_t kMaxRecheckedKeyCount = 64;

// Of a group's recent changes. All nodes are up at a split, so the members differ only in the latest ones.
constexpr std::size_t kMaxRegroupedKeyCount = 64;

// By each call of `prune_unsettled_memberships`.
constexpr std::size_t kVerifiedMembershipCount = 8;

// What the member knows of all keys of `parent` also holds for those of `group`. Its tasks start anew.
MembershipPtr make_half(const Membership& parent, GroupId group) {
  auto half =
      std::make_shared<Membership>(Membership{.membership_interval = {group, parent.membership_interval.join_epoch},
                                              .slot = parent.slot,
                                              .disk_index = parent.disk_index});
  half->state = parent.state;
  half->start_time = parent.start_time;
  half->quorum_time = parent.quorum_time;
  half->has_set_fence = parent.has_set_fence;
  half->copy_cursor = parent.copy_cursor;
  half->purged_epoch = parent.purged_epoch;
  half->swept_epoch = parent.swept_epoch;
  half->merged_epoch = parent.merged_epoch;
  half->required_merge_count = parent.required_merge_count + 1;
  half->served_merge_count = parent.served_merge_count;
  half->uncertain_merge_count = parent.uncertain_merge_count;
  half->substituted_slots = parent.substituted_slots;
  half->unprotected_slots = parent.unprotected_slots;
  half->needs_inventory = !parent.is_inventory_complete || parent.missing.size() > kMaxRecheckedKeyCount;
  half->update_inventory_state();
  return half;
}

// A shard that is newly missing, or a lost one that is restored, ends the result of the last pass. A lost version that
// is deleted or replaced does not, because the member then depends on no further node.
void track_lost_key(Membership& membership, const Bytes& key, Version version, bool is_missing) {
  const auto entry = membership.lost_versions.find(key);
  const bool was_lost = entry != membership.lost_versions.end() && entry->second == version;
  if (was_lost && is_missing) return;
  if (entry != membership.lost_versions.end()) membership.lost_versions.erase(entry);
  if (was_lost || is_missing) membership.lost_key_substitutes.reset();
}

}  // namespace

MembershipTable::MembershipTable(NodeId self, MapClient& maps, RecordStore& records, DiskArray& disks,
                                 Handlers handlers)
    : self_(self),
      maps_(maps),
      records_(records),
      disks_(disks),
      handlers_(std::move(handlers)),
      by_group_(maps.get_map().groups.size()),
      by_disk_(kMaxDiskCount) {}

void MembershipTable::update_memberships(const MapChanges& changes, const std::vector<std::uint64_t>& store_ids) {
  store_ids_ = store_ids;
  if (changes.is_replaced || !changes.nodes.empty()) node_change_epoch_ = maps_.get_map().epoch;
  const bool has_split = by_group_.size() != maps_.get_map().groups.size();
  const std::vector<Bytes> missing_keys = has_split ? split_memberships() : std::vector<Bytes>();
  const bool affects_all_groups = has_split || changes.is_replaced || std::ranges::count(changes.nodes, self_) > 0;
  if (affects_all_groups) {
    for (GroupId group = 0; group < by_group_.size(); ++group) update_membership(group);
    for (const Bytes& key : missing_keys) check_key(key);
  } else {
    for (const GroupId group : changes.groups) update_membership(group);
    if (changes.nodes.empty()) return;
  }
  const std::vector<bool> is_suspect = find_suspect_nodes(changes);
  for (const auto& [id, membership] : memberships_) {
    read_group_state(*membership);
    if (std::max(membership->merged_epoch, membership->membership_interval.join_epoch) >= node_change_epoch_) continue;
    if (affects_all_groups) membership->is_catching_up = true;
    // The voters of an earlier group epoch may have left or restarted, and then track no substitutes.
    if (affects_all_groups || !membership->has_tracking_voters || membership->merged_epoch < membership->group_epoch ||
        has_suspect_holder(maps_.get_map().groups[id], is_suspect)) {
      require_merge(*membership);
    }
  }
}

std::vector<bool> MembershipTable::find_suspect_nodes(const MapChanges& changes) {
  const std::vector<NodeInfo>& nodes = maps_.get_map().nodes;
  std::vector<bool> is_suspect(nodes.size());
  if (changes.is_replaced) down_nodes_.clear();
  for (const NodeId id : changes.nodes) {
    auto previous = down_nodes_.extract(id);
    if (previous) previous.mapped().up = true;
    is_suspect[id] = !previous || previous.mapped() != nodes[id];
    if (!nodes[id].up) down_nodes_.emplace(id, nodes[id]);
  }
  return is_suspect;
}

bool MembershipTable::is_disk_ready(std::uint8_t disk_index) const {
  const ClusterMap& map = maps_.get_map();
  return disk_index < std::min<std::size_t>(disks_.get_disk_count(), store_ids_.size()) &&
         !disks_.is_failed(disk_index) && map.has_disk({self_, disk_index}) &&
         map.nodes[self_].disks[disk_index].store_id == store_ids_[disk_index];
}

void MembershipTable::update_membership(GroupId group_id) {
  const Group& group = maps_.get_map().groups[group_id];
  const std::size_t slot = group.find_slot(self_).value_or(kGroupSize);
  const bool is_member = slot < kGroupSize && is_disk_ready(group.disks[slot].index);

  if (Membership* existing = by_group_[group_id]) {
    if (is_member && existing->membership_interval.join_epoch == group.join_epochs[slot]) {
      read_group_state(*existing);
      return;
    }
    remove_membership(group_id);
  }
  if (!is_member) return;
  const MembershipPtr membership = make_membership({group_id, group.join_epochs[slot]}, slot, group.disks[slot].index);
  add_membership(membership);
}

std::vector<Bytes> MembershipTable::split_memberships() {
  const std::size_t parent_count = by_group_.size();
  check_invariant(maps_.get_map().groups.size() > parent_count, "the map of a running node has lost groups");
  by_group_.resize(maps_.get_map().groups.size());
  std::vector<Bytes> missing_keys;
  RecentChanges& changes = records_.get_recent_changes();
  for (const MembershipPtr& parent : list_memberships()) {
    const auto [parent_group, join_epoch] = parent->membership_interval;
    std::vector<Bytes> changed_keys = changes.list_keys(parent->membership_interval, kMaxRegroupedKeyCount);
    std::ranges::reverse(changed_keys);
    changes.clear_membership_interval(parent->membership_interval);
    for (const Bytes& key : changed_keys) changes.add_key({locate_key(key).get_group(), join_epoch}, key);

    remove_membership(parent_group);
    for (std::size_t id = parent_group; id < by_group_.size(); id += parent_count) {
      const auto group = static_cast<GroupId>(id);
      add_membership(make_half(*parent, group));
      if (parent->needs_merge || parent->requested_merge_count > 0) request_merge(group);
      if (parent->unprotected_slots.any()) unprotected_groups_.insert(group);
    }
    if (parent->missing.size() > kMaxRecheckedKeyCount) continue;
    for (const auto& [key, byte_count] : parent->missing) missing_keys.push_back(key);
  }
  return missing_keys;
}

void MembershipTable::remove_membership(GroupId group) {
  const MembershipPtr membership = std::move(memberships_.extract(group).mapped());
  membership->is_current = false;
  std::erase(by_disk_[membership->disk_index], membership);
  unsynced_groups_.erase(group);
  unsettled_memberships_.erase(group);
  uncount_swept_epoch(membership->swept_epoch);
  by_group_[group] = nullptr;
}

void MembershipTable::add_membership(const MembershipPtr& membership) {
  const GroupId group_id = membership->membership_interval.group;
  memberships_.emplace(group_id, membership);
  mark_unsettled(*membership);
  ++counts_by_swept_epoch_[membership->swept_epoch];
  read_group_state(*membership);
  by_group_[group_id] = membership.get();
  by_disk_[membership->disk_index].push_back(membership);
  if (!membership->is_synced()) {
    unsynced_groups_.insert(group_id);
    request_merge(group_id);
  }
  if (membership->needs_inventory) handlers_.on_inventory_needed();
}

MembershipPtr MembershipTable::make_membership(MembershipInterval membership_interval, std::size_t slot,
                                               std::uint8_t disk_index) {
  const ClusterMap& map = maps_.get_map();
  auto membership = std::make_shared<Membership>(Membership{
      .membership_interval = membership_interval, .slot = static_cast<std::uint8_t>(slot), .disk_index = disk_index});
  ++membership->required_merge_count;
  // A group starts empty, so its first members are up to date from the start.
  const bool is_initial_member = membership_interval.join_epoch == map.creation_epoch;
  if (is_initial_member && map.nodes[self_].boot_epoch <= map.creation_epoch) {
    membership->state = MemberState::kSynced;
    membership->merged_epoch = map.creation_epoch;
    membership->has_tracking_voters = true;
    // No node has changed yet. Before the finalization, only a merge shows whether the voters track substitutes.
    if (map.epoch == map.creation_epoch && map.is_upgrade_finalized()) membership->required_merge_count = 0;
  } else if (is_initial_member || records_.has_sync_marker(membership_interval).value_or(false)) {
    membership->state = MemberState::kRestarted;
  } else {
    membership->copy_cursor = Bytes();
  }
  // Every later record is checked when it is stored.
  membership->needs_inventory = !records_.is_empty(membership_interval);
  membership->update_inventory_state();
  membership->start_time = maps_.get_client().get_runtime().now();
  return membership;
}

void MembershipTable::read_group_state(Membership& membership) {
  const ClusterMap& map = maps_.get_map();
  const Group& group = map.groups[membership.membership_interval.group];
  std::bitset<kGroupSize> backfilling;
  std::bitset<kGroupSize> copyable;
  for (const Backfill& backfill : group.backfills) {
    backfilling.set(backfill.slot);
    if (backfill.is_source_complete && map.is_disk_up(backfill.source)) copyable.set(backfill.slot);
  }
  std::bitset<kGroupSize> lost = backfilling & ~copyable;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    if (!map.is_disk_up(group.disks[slot])) lost.set(slot);
  }
  membership.group_epoch = map.get_group_epoch(membership.membership_interval.group);
  if (!membership.has_merged()) mark_unsettled(membership);
  membership.has_live_source = copyable[membership.slot];
  membership.has_displaced_voter = std::ranges::any_of(group.backfills,
                                                       [&](const Backfill& backfill) {
                                                         return backfill.slot == membership.slot &&
                                                                backfill.source != group.disks[backfill.slot] &&
                                                                map.is_disk_up(backfill.source) &&
                                                                map.nodes[backfill.source.node].boot_epoch <
                                                                    membership.membership_interval.join_epoch;
                                                       }) ||
                                   membership.has_live_source;
  membership.is_temporary = group.is_temporary(membership.slot);
  membership.lost_slot_count = lost.count();
}

void MembershipTable::mark_synced(Membership& membership) {
  membership.state = MemberState::kSynced;
  if (membership.is_current) unsynced_groups_.erase(membership.membership_interval.group);
}

Membership* MembershipTable::find_membership(GroupId group) const {
  return group < by_group_.size() ? by_group_[group] : nullptr;
}

Result<Membership*> MembershipTable::find_member(GroupId group, Epoch group_epoch) const {
  Membership* member = find_membership(group);
  if (member != nullptr && member->group_epoch == group_epoch) return member;
  const ClusterMap& map = maps_.get_map();
  // A later map may have split the groups.
  if (group >= map.groups.size() && group_epoch <= map.epoch) return absl::InvalidArgumentError("no such group");
  if (group >= map.groups.size() || map.get_group_epoch(group) != group_epoch)
    return absl::FailedPreconditionError("the group epochs differ");
  return absl::UnavailableError("the member's disk has failed");
}

std::vector<MembershipPtr> MembershipTable::list_memberships() const {
  std::vector<MembershipPtr> list;
  list.reserve(memberships_.size());
  for (const auto& [group, membership] : memberships_) list.push_back(membership);
  return list;
}

std::vector<MembershipPtr> MembershipTable::list_unsettled_memberships() const {
  const auto memberships = std::views::values(unsettled_memberships_);
  return {memberships.begin(), memberships.end()};
}

void MembershipTable::mark_unsettled(const Membership& membership) {
  const GroupId group = membership.membership_interval.group;
  if (membership.is_current && !unsettled_memberships_.contains(group))
    unsettled_memberships_.emplace(group, memberships_.at(group));
}

void MembershipTable::prune_unsettled_memberships() {
  absl::erase_if(unsettled_memberships_, [](const auto& entry) { return entry.second->is_settled(); });
  auto entry = memberships_.lower_bound(next_verified_group_);
  for (std::size_t count = 0; count < kVerifiedMembershipCount && entry != memberships_.end(); ++count, ++entry) {
    check_invariant(entry->second->is_settled() || unsettled_memberships_.contains(entry->first),
                    "an unsettled membership is not in unsettled_memberships_");
  }
  next_verified_group_ = entry == memberships_.end() ? 0 : entry->first;
}

std::optional<Epoch> MembershipTable::get_min_swept_epoch() const {
  return counts_by_swept_epoch_.empty() ? std::nullopt : std::optional(counts_by_swept_epoch_.begin()->first);
}

void MembershipTable::raise_swept_epoch(Membership& membership, Epoch epoch) {
  if (epoch <= membership.swept_epoch || !membership.is_current) return;
  uncount_swept_epoch(std::exchange(membership.swept_epoch, epoch));
  ++counts_by_swept_epoch_[epoch];
}

void MembershipTable::uncount_swept_epoch(Epoch epoch) {
  if (--counts_by_swept_epoch_[epoch] == 0) counts_by_swept_epoch_.erase(epoch);
}

std::size_t MembershipTable::count_missing_keys(std::uint8_t disk_index) const {
  std::size_t count = 0;
  for (const MembershipPtr& membership : by_disk_[disk_index]) count += membership->missing.size();
  return count;
}

void MembershipTable::fail_disk(MembershipInterval membership_interval, const Status& cause) {
  const Membership* membership = find_membership(membership_interval.group);
  if (membership == nullptr || membership->membership_interval != membership_interval ||
      disks_.is_failed(membership->disk_index))
    return;
  maps_.get_client().get_runtime().get_logger().error("disk {} has failed: the records of group {} are unreadable: {}",
                                                      membership->disk_index, membership_interval.group,
                                                      get_message(cause));
  disks_.set_failed(membership->disk_index, true);
}

bool MembershipTable::is_assigned_disk(std::uint8_t disk_index, const ShardId& id) const {
  return locate_key(id.key).get_member(maps_.get_map(), id.shard_index) == DiskId{self_, disk_index};
}

bool MembershipTable::is_current_shard(std::uint8_t disk_index, const ShardId& id) {
  const Membership* membership = find_membership(locate_key(id.key).get_group());
  return membership != nullptr && is_assigned_disk(disk_index, id) &&
         records_.get_latest_version(membership->membership_interval, id.key).value_or(Version{}) == id.version;
}

void MembershipTable::request_merge(GroupId group) {
  const auto position = memberships_.find(group);
  if (position == memberships_.end() || std::exchange(position->second->needs_merge, true)) return;
  mark_unsettled(*position->second);
  handlers_.on_merge_needed(position->second);
}

void MembershipTable::require_merge(Membership& membership) {
  ++membership.required_merge_count;
  mark_unsettled(membership);
}

void MembershipTable::mark_substituted_slots(Membership& membership, std::bitset<kGroupSize> slots, bool has_deficit) {
  slots.reset(membership.slot);
  membership.substituted_slots |= slots;
  if (!has_deficit) return;
  membership.unprotected_slots |= slots;
  mark_unsettled(membership);
  unprotected_groups_.insert(membership.membership_interval.group);
}

void MembershipTable::describe_membership(const Membership& membership, NodeReport& report) const {
  const GroupId group = membership.membership_interval.group;
  if (membership.is_merge_pending()) report.has_pending_merges = true;
  if (membership.served_merge_count < membership.uncertain_merge_count)
    report.uncertain_slots.push_back({group, membership.slot});
  for (std::uint8_t slot = 0; slot < kGroupSize && membership.unprotected_slots.any(); ++slot) {
    if (membership.unprotected_slots[slot]) report.uncertain_slots.push_back({group, slot});
  }
  if (membership.is_complete()) return;
  report.incomplete_groups.push_back(group);
  if (!membership.is_synced()) report.unsynced_groups.push_back(group);
  if (membership.state == MemberState::kRestarted) report.restarted_groups.push_back(group);
  if (!membership.new_keys.empty() || membership.has_other_new_keys) report.lagging_groups.push_back(group);
  const std::optional<PostponedKeys>& last = membership.last_postponed;
  const bool is_last_pass_current = last && last->shortage.epoch >= get_change_epoch(membership);
  const bool keeps_last_result = is_last_pass_current && membership.lost_key_substitutes &&
                                 membership.has_current_records() && !membership.inventory_cursor;
  if (!membership.has_checked_records() && !keeps_last_result) report.unlisted_groups.push_back(group);
  if (membership.missing.empty() && !membership.postponed && !membership.last_postponed)
    report.unchecked_groups.push_back(group);
  (membership.has_live_source ? report.rebalance_backlog_bytes : report.repair_backlog_bytes) +=
      membership.is_temporary ? 0 : membership.get_backlog_bytes();

  const bool has_only_lost_keys = keeps_last_result || (membership.is_repair_idle() && membership.postponed &&
                                                        !membership.postponed->shortage.may_have_copies);
  absl::btree_set<NodeId> substitute_nodes = membership.substitute_nodes;
  if (keeps_last_result)
    substitute_nodes.insert(membership.lost_key_substitutes->begin(), membership.lost_key_substitutes->end());
  for (const NodeId node : substitute_nodes) {
    if (!has_only_lost_keys || !membership.unneeded_nodes.contains(node)) report.substitute_nodes.push_back(node);
  }
  if (is_last_pass_current) {
    report.stalled_groups.push_back(
        {group, last->shortage.max_missing_count, has_only_lost_keys && !last->shortage.may_have_copies});
  } else if (membership.is_synced() && !membership.needs_inventory && !membership.missing.empty() &&
             !membership.postponed && membership.min_missing_epoch >= node_change_epoch_) {
    report.substituted_groups.push_back(group);
  }
}

void MembershipTable::check_key(const Bytes& key) {
  Membership* membership = find_membership(locate_key(key).get_group());
  if (membership == nullptr) return;
  if (const Result<Record> record = records_.get_record(membership->membership_interval, key); record.ok()) {
    check_record(*membership, key, *record);
  } else {
    membership->defer_key(key);
    membership->has_unread_record = true;
    mark_unsettled(*membership);
    handlers_.on_inventory_needed();
  }
}

bool MembershipTable::recheck_record(Membership& membership, const Bytes& key, const Record& record) {
  if (find_missing_stripes(membership, key, record).empty()) return false;
  if (!membership.inventory_cursor || key < *membership.inventory_cursor) check_record(membership, key, record);
  return true;
}

void MembershipTable::check_record(Membership& membership, const Bytes& key, const Record& record) {
  std::vector<std::uint32_t> stripes;
  if (!membership.orphaned_keys.contains(key)) stripes = find_missing_stripes(membership, key, record);
  // A write is committed before its slowest shard is durable.
  if (!stripes.empty() && disks_.watch_pending_write(record.version) && !membership.missing.contains(key)) {
    stripes.clear();
    handlers_.on_shard_pending(membership, key);
  }

  track_lost_key(membership, key, record.version, !stripes.empty());
  const auto entry = membership.missing.find(key);
  const bool was_listed = entry != membership.missing.end();
  if (was_listed) {
    membership.missing_bytes -= entry->second;
    membership.missing.erase(entry);
    membership.new_keys.erase(key);
    if (stripes.empty() && membership.needs_refill()) handlers_.on_inventory_needed();
  }
  if (membership.missing.empty() && membership.is_inventory_complete) {
    membership.substitute_nodes.clear();
    membership.min_missing_epoch.reset();
  }
  if (stripes.empty()) return;
  mark_unsettled(membership);
  const std::uint8_t shard_index = locate_key(key).get_shard_index(membership.slot);
  Epoch epoch = std::min(record.version.epoch, membership.min_missing_epoch.value_or(record.version.epoch));
  if (epoch >= node_change_epoch_) {
    const auto stored =
        disks_.get_shards(membership.disk_index).find_entry({key, record.version, stripes.front(), shard_index});
    if (!stored.ok() || stored->has_value()) epoch = 0;
  }
  membership.min_missing_epoch = epoch;
  for (const ShardLocation& location : record.locations) {
    const auto is_source = [&](const Backfill& backfill) {
      return backfill.slot == membership.slot && backfill.source == location.disk;
    };
    if (location.shard_index == shard_index && location.disk.node != self_ &&
        std::ranges::none_of(maps_.get_map().groups[membership.membership_interval.group].backfills, is_source)) {
      membership.substitute_nodes.insert(location.disk.node);
    }
  }
  std::uint64_t byte_count = 0;
  for (const std::uint32_t stripe : stripes) byte_count += record.layout.get_modeled_shard_size(stripe);
  const bool has_backfill = maps_.get_map().groups[membership.membership_interval.group].has_backfill(membership.slot);
  const bool is_new = has_backfill && record.version.epoch >= membership.membership_interval.join_epoch;
  // The old stripes of such a group are probably lost, whereas a small object may have one copy left.
  if (has_backfill && !is_new && !was_listed && !record.layout.is_small() && !membership.relisting_time &&
      membership.lost_slot_count > kGroupSize - kDataShardCount) {
    add_postponed_bytes(membership, byte_count, {.max_missing_count = kGroupSize, .may_have_copies = true});
    membership.postponed->has_unexamined_stripes = true;  // NOLINT(bugprone-unchecked-optional-access): just set.
    add_repair_group(membership.membership_interval.group);
    return;
  }
  if (is_new && membership.new_keys.size() < Membership::kMaxMissingCount) {
    membership.new_keys.insert(key);
  } else if (is_new) {
    membership.has_other_new_keys = true;
  }
  if (membership.missing.size() >= Membership::kMaxMissingCount && !membership.new_keys.contains(key)) {
    membership.defer_key(key);
    membership.unlisted_bytes += byte_count;
    return;
  }
  membership.missing[key] = byte_count;
  add_repair_group(membership.membership_interval.group);
  if (!was_listed) membership.unlisted_bytes -= std::min(membership.unlisted_bytes, byte_count);
  membership.missing_bytes += byte_count;
  handlers_.on_shard_missing();
}

void MembershipTable::postpone_key(Membership& membership, const Bytes& key, Version version,
                                   const Shortage& shortage) const {
  if (shortage.may_have_copies) {
    membership.lost_versions.erase(key);
    membership.lost_key_substitutes.reset();
  } else if (membership.lost_versions.size() < Membership::kMaxMissingCount) {
    membership.lost_versions[key] = version;
  }
  const std::uint64_t byte_count = membership.missing.extract(key).mapped();
  membership.missing_bytes -= byte_count;
  if (membership.new_keys.erase(key) > 0) membership.has_other_new_keys = true;
  add_postponed_bytes(membership, byte_count, shortage);
  if (membership.needs_refill()) handlers_.on_inventory_needed();
}

void MembershipTable::record_import() {
  ++import_count_;
  for (const auto& [group, membership] : memberships_) {
    if (std::exchange(membership->orphaned_keys, {}).empty()) continue;
    membership->needs_inventory = true;
    membership->update_inventory_state();
    mark_unsettled(*membership);
    handlers_.on_inventory_needed();
  }
}

void MembershipTable::add_postponed_bytes(Membership& membership, std::uint64_t byte_count,
                                          const Shortage& shortage) const {
  if (!membership.postponed) {
    const TimePoint now = maps_.get_client().get_runtime().now();
    membership.postponed = {.shortage = shortage, .start_time = membership.relisting_time.value_or(now)};
  }
  membership.postponed->shortage.add_shortage(shortage);
  membership.postponed->byte_count += byte_count;
  membership.is_inventory_complete = false;
}

std::vector<std::uint32_t> MembershipTable::find_missing_stripes(const Membership& membership, const Bytes& key,
                                                                 const Record& record) {
  std::vector<std::uint32_t> stripes;
  const std::uint8_t shard_index = locate_key(key).get_shard_index(membership.slot);
  if (!record.has_shard(shard_index)) return stripes;
  for (ShardId id{key, record.version, 0, shard_index}; id.stripe < record.layout.get_stripe_count(); ++id.stripe) {
    if (!disks_.get_shards(membership.disk_index).contains_shard(id).value_or(false)) stripes.push_back(id.stripe);
  }
  return stripes;
}

}  // namespace tierq
