#include "server/node/membership_table.h"

#include <bitset>

namespace tierq {
namespace {

// Per group. Further keys are found by another merge once these are restored.
constexpr std::size_t kMaxMissingCount = 4096;

// That merge starts when this many are left, so keys that cannot be restored do not hold it up.
constexpr std::size_t kRefillCount = kMaxMissingCount / 8;

}  // namespace

MembershipTable::MembershipTable(NodeId self, MapClient& maps, RecordStore& records, DiskArray& disks,
                                 Handlers handlers)
    : self_(self),
      maps_(maps),
      records_(records),
      disks_(disks),
      handlers_(std::move(handlers)),
      by_group_(maps.get_map().groups.size()),
      by_disk_(disks.get_disk_count()) {}

void MembershipTable::update_memberships(const MapChanges& changes, const std::vector<std::uint64_t>& store_ids) {
  if (changes.is_replaced || std::ranges::count(changes.nodes, self_) > 0) {
    for (GroupId group = 0; group < by_group_.size(); ++group) update_membership(group, store_ids);
    return;
  }
  for (const GroupId group : changes.groups) update_membership(group, store_ids);
  if (changes.nodes.empty()) return;
  for (const auto& [group, membership] : memberships_) read_group_state(*membership);
}

void MembershipTable::update_membership(GroupId group_id, const std::vector<std::uint64_t>& store_ids) {
  const ClusterMap& map = maps_.get_map();
  const Group& group = map.groups[group_id];
  const auto is_disk_ready = [&](DiskId disk) {
    return disk.index < disks_.get_disk_count() && !disks_.is_failed(disk.index) && map.has_disk(disk) &&
           map.nodes[self_].disks[disk.index].store_id == store_ids[disk.index];
  };
  const std::size_t slot = group.find_slot(self_).value_or(kGroupSize);
  const bool is_member = slot < kGroupSize && is_disk_ready(group.disks[slot]);

  if (Membership* existing = by_group_[group_id]) {
    if (is_member && existing->tenure.join_epoch == group.join_epochs[slot]) {
      read_group_state(*existing);
      return;
    }
    existing->is_current = false;
    std::erase(by_disk_[existing->disk_index], memberships_.at(group_id));
    memberships_.erase(group_id);
    by_group_[group_id] = nullptr;
  }
  if (!is_member) return;
  const MembershipPtr membership = make_membership({group_id, group.join_epochs[slot]}, slot, group.disks[slot].index);
  read_group_state(*membership);
  memberships_.emplace(group_id, membership);
  by_group_[group_id] = membership.get();
  by_disk_[membership->disk_index].push_back(membership);
  if (!membership->is_synced()) request_merge(group_id);
}

MembershipPtr MembershipTable::make_membership(Tenure tenure, std::size_t slot, std::uint8_t disk_index) {
  const ClusterMap& map = maps_.get_map();
  auto membership = std::make_shared<Membership>(
      Membership{.tenure = tenure, .slot = static_cast<std::uint8_t>(slot), .disk_index = disk_index});
  // A group starts empty, so its first members are up to date from the start.
  const bool is_initial_member = tenure.join_epoch == map.creation_epoch;
  if (is_initial_member && map.nodes[self_].boot_epoch <= map.creation_epoch) {
    membership->state = MemberState::kSynced;
    membership->is_inventory_complete = true;
  } else if (is_initial_member || records_.has_sync_marker(tenure).value_or(false)) {
    membership->state = MemberState::kRestarted;
  }
  membership->start_time = maps_.get_client().get_runtime().now();
  return membership;
}

void MembershipTable::read_group_state(Membership& membership) const {
  const ClusterMap& map = maps_.get_map();
  const Group& group = map.groups[membership.tenure.group];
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
  membership.group_epoch = map.get_group_epoch(membership.tenure.group);
  membership.has_live_source = copyable[membership.slot];
  membership.lost_slot_count = lost.count();
}

Membership* MembershipTable::find_membership(GroupId group) const {
  return group < by_group_.size() ? by_group_[group] : nullptr;
}

void MembershipTable::request_merge(GroupId group) {
  const auto position = memberships_.find(group);
  if (position == memberships_.end() || std::exchange(position->second->needs_merge, true)) return;
  handlers_.on_merge_needed(position->second);
}

void MembershipTable::check_key(const Bytes& key) {
  Membership* membership = find_membership(locate_key(key).get_group());
  if (membership == nullptr) return;
  const Result<Record> record = records_.get_record(membership->tenure, key);
  if (record.ok()) check_record(*membership, key, *record);
}

void MembershipTable::check_record(Membership& membership, const Bytes& key, const Record& record) {
  std::vector<std::uint32_t> stripes = find_missing_stripes(membership, key, record);
  // A write is committed before its slowest shard is durable.
  if (!stripes.empty() && disks_.watch_pending_write(record.version) && !membership.missing.contains(key))
    stripes.clear();

  const auto entry = membership.missing.find(key);
  const bool was_listed = entry != membership.missing.end();
  if (was_listed) {
    membership.missing_bytes -= entry->second;
    membership.missing.erase(entry);
    const std::size_t refill_count = membership.has_dropped_missing_key ? kRefillCount : 0;
    if (stripes.empty() && membership.missing.size() <= refill_count && !membership.is_inventory_complete)
      request_merge(membership.tenure.group);
  }
  if (membership.missing.empty() && membership.is_inventory_complete) membership.substitute_nodes.clear();
  if (stripes.empty()) return;
  const std::uint8_t shard_index = locate_key(key).get_shard_index(membership.slot);
  for (const ShardLocation& location : record.locations) {
    const auto is_source = [&](const Backfill& backfill) {
      return backfill.slot == membership.slot && backfill.source == location.disk;
    };
    if (location.shard_index == shard_index && location.disk.node != self_ &&
        std::ranges::none_of(maps_.get_map().groups[membership.tenure.group].backfills, is_source)) {
      membership.substitute_nodes.insert(location.disk.node);
    }
  }
  std::uint64_t byte_count = 0;
  for (const std::uint32_t stripe : stripes) byte_count += record.layout.get_modeled_shard_size(stripe);
  if (membership.missing.size() >= kMaxMissingCount) {
    membership.is_inventory_complete = false;
    membership.has_dropped_missing_key = true;
    membership.dropped_bytes += byte_count;
    membership.unlisted_bytes = std::max(membership.unlisted_bytes, membership.dropped_bytes);
    return;
  }
  membership.missing[key] = byte_count;
  if (!was_listed) membership.unlisted_bytes -= std::min(membership.unlisted_bytes, byte_count);
  membership.missing_bytes += byte_count;
  handlers_.on_shard_missing();
}

std::vector<std::uint32_t> MembershipTable::find_missing_stripes(const Membership& membership, const Bytes& key,
                                                                 const Record& record) {
  std::vector<std::uint32_t> stripes;
  const std::uint8_t shard_index = locate_key(key).get_shard_index(membership.slot);
  if (!record.exists || shard_index >= record.layout.get_shard_count()) return stripes;
  for (ShardId id{key, record.version, 0, shard_index}; id.stripe < record.layout.get_stripe_count(); ++id.stripe) {
    if (!disks_.get_shards(membership.disk_index).contains_shard(id).value_or(false)) stripes.push_back(id.stripe);
  }
  return stripes;
}

}  // namespace tierq
