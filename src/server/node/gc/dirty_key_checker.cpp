#include "server/node/gc/dirty_key_checker.h"

#include <algorithm>
#include <utility>

#include "server/node/gc/ended_membership_intervals.h"
#include "server/node/index_prefetch.h"
#include "server/node/repair/orphaned_stripe.h"
#include "storage/protocol/stripe_spread.h"

namespace tierq {
namespace {

constexpr Duration kLookupTimeout = 1s;
constexpr Duration kOrphanCheckInterval = 10min;

// Whether the copy of `id` on `node` protects a failure domain that the members' shards do not, until a slot moves.
bool is_needed_for_domain(const ClusterMap& map, const Layout& layout, const ShardId& id, NodeId node) {
  const DomainSpread spread = make_member_spread(map, KeyLocation(id.key, map.groups.size()), layout);
  return id.shard_index < layout.get_shard_count() &&
         spread.get_deficit_with(id.shard_index, node) < spread.get_deficit();
}

}  // namespace

Task<> DirtyKeyChecker::check_dirty_keys() {
  node_.dirty_keys.start_generation();
  if (!(co_await node_.write_records({})).ok()) co_return;
  for (std::optional<DirtyKeyQueue::Entry> previous;; co_await sleep_for(node_.runtime, kStepInterval)) {
    const auto entries = co_await node_.dirty_keys.scan_entries(node_.runtime, previous, kStepSize);
    if (!entries.ok() || entries->empty()) co_return;
    std::vector<Bytes> keys;
    for (const DirtyKeyQueue::Entry& entry : *entries) keys.push_back(entry.key);
    co_await prefetch_records(node_, std::move(keys));
    WriteBatch batch;
    std::vector<std::pair<std::uint8_t, const Bytes*>> unresolved;
    std::size_t checked_count = 0;
    for (const DirtyKeyQueue::Entry& entry : *entries) {
      for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index) {
        if (entry.disk_index != index && entry.disk_index != DirtyKeyQueue::kEveryDisk) continue;
        if (!co_await check_dirty_key(index, entry.key)) unresolved.emplace_back(index, &entry.key);
        ++checked_count;
        co_await yield_to_tenants();
      }
      DirtyKeyQueue::stage_removal(batch, entry);
      previous = entry;
      if (checked_count >= kStepSize) break;
    }
    for (const auto& [index, key] : unresolved) {
      // A failed disk has no member, and would keep its keys in the queue for good.
      node_.disks.is_failed(index) ? auditor_.stage_catalog_audit(batch, index)
                                   : node_.dirty_keys.stage_key(batch, index, *key);
    }
    node_.storage.write(std::move(batch));
  }
}

Task<bool> DirtyKeyChecker::check_dirty_key(std::uint8_t disk_index, const Bytes& key) {
  if (node_.disks.is_failed(disk_index)) co_return false;
  co_await recheck_orphaned_key(key);
  Result<std::vector<CatalogEntry>> entries = co_await node_.disks.list_shards(disk_index, key);
  if (!entries.ok() || node_.disks.is_failed(disk_index)) co_return false;
  bool is_resolved = has_own_shards(disk_index, key);

  // The stripes of one version share one decision, but only while nothing suspends: the map may change meanwhile.
  std::vector<CatalogEntry>& shards = *entries;
  const auto get_name = [](const CatalogEntry& entry) { return std::pair(entry.id.version, entry.id.shard_index); };
  std::ranges::sort(shards, {}, [&](const CatalogEntry& entry) { return std::pair(get_name(entry), entry.id.stripe); });
  Version quorum_base;
  for (auto first = shards.begin(), last = first; first != shards.end(); first = last) {
    last = std::ranges::upper_bound(first, shards.end(), get_name(*first), {}, get_name);
    const ShardId& id = first->id;
    if (node_.memberships.is_current_shard(disk_index, id)) continue;
    const KnownShard known{id.version, id.shard_index, id.stripe, (last - 1)->id.stripe - id.stripe + 1};
    // Every overwrite of the last `collection_delay` has left such a shard, and a lookup would only release it again.
    if (collector_.has_delayed_release(disk_index, known)) {
      is_resolved = false;
      continue;
    }
    const ShardAction action = co_await choose_action(disk_index, id, quorum_base);
    is_resolved = is_resolved && action == ShardAction::kErase;
    if (action == ShardAction::kRelease) {
      collector_.enqueue_release({.key = id.key, .disk_index = disk_index, .shard = known});
    } else if (action == ShardAction::kErase) {
      std::for_each(first, last,
                    [&](const CatalogEntry& entry) { node_.disks.get_shards(disk_index).erase_shard(entry.id); });
    }
  }
  co_return is_resolved;
}

// Whether the disk lacks no shard of `key` that it should have as a member. One that it lacks is listed as missing.
bool DirtyKeyChecker::has_own_shards(std::uint8_t disk_index, const Bytes& key) {
  Membership* membership = node_.memberships.find_membership(node_.memberships.locate_key(key).get_group());
  if (membership == nullptr || membership->disk_index != disk_index) return true;
  const Result<Record> record = node_.records.get_record(membership->membership_interval, key);
  return record.ok() && !node_.memberships.recheck_record(*membership, key, *record);
}

// The node may have missed the end of an import.
Task<> DirtyKeyChecker::recheck_orphaned_key(const Bytes& key) {
  const GroupId group = node_.memberships.locate_key(key).get_group();
  Membership* membership = node_.memberships.find_membership(group);
  if (membership == nullptr || !membership->orphaned_keys.contains(key)) co_return;
  const Result<Record> record = node_.records.get_record(membership->membership_interval, key);
  TimePoint& check_time = membership->orphaned_keys.at(key);
  if (!record.ok() || (record->exists && node_.runtime.now() < check_time + kOrphanCheckInterval)) co_return;
  check_time = node_.runtime.now();
  const KeyedRecord entry{key, *record};
  if ((co_await check_orphaned_stripe(node_.maps, entry)).value_or(true)) co_return;
  membership = node_.memberships.find_membership(group);
  if (membership != nullptr) membership->orphaned_keys.erase(key);
}

// A substitute can be removed once no member reports that it depends on it, and a member that missed both a commit and
// its notice does not know that it does.
void DirtyKeyChecker::notify_lacking_member(const ShardId& id, const Lookup& lookup) {
  const ClusterMap& map = node_.maps.get_map();
  const KeyLocation location = node_.memberships.locate_key(id.key);
  const NodeInfo& self = map.nodes[node_.config.id];
  if (!(self.draining || std::ranges::any_of(self.disks, &DiskInfo::draining)) || id.shard_index >= kGroupSize ||
      map.groups[location.get_group()].has_backfill(location.get_slot(id.shard_index))) {
    return;
  }
  if (!lookup.shards[id.shard_index].value_or(ShardStatus{}).present)
    notices_.report_stale_group(location.get_member(map, id.shard_index).node, location.get_group());
}

// The pause paces the calls of `is_delay_over`, since a hot key has thousands of versions.
Task<DirtyKeyChecker::ShardAction> DirtyKeyChecker::choose_overwritten_action(const ShardId& id) {
  co_await yield_to_tenants();
  co_return co_await collector_.is_delay_over(id) ? ShardAction::kErase : ShardAction::kRelease;
}

Task<> DirtyKeyChecker::yield_to_tenants() {
  if (const Duration pause = node_.disks.get_cpu_pressure().get_background_pause(); pause > Duration::zero())
    co_await sleep_for(node_.runtime, pause);
}

Task<DirtyKeyChecker::ShardAction> DirtyKeyChecker::choose_action(std::uint8_t disk_index, const ShardId& id,
                                                                  Version& quorum_base) {
  if (quorum_base > id.version) co_return co_await choose_overwritten_action(id);
  const ClusterMap& map = node_.maps.get_map();
  const KeyLocation location = node_.memberships.locate_key(id.key);
  if (node_.memberships.is_assigned_disk(disk_index, id)) {
    const Membership* membership = node_.memberships.find_membership(location.get_group());
    if (membership == nullptr) co_return ShardAction::kKeep;
    const Result<Version> own_version = node_.records.get_latest_version(membership->membership_interval, id.key);
    if (!own_version.ok() || *own_version == id.version) co_return ShardAction::kKeep;
    if (*own_version < id.version && id.version.epoch >= map.min_write_epoch)
      co_return ShardAction::kKeep;  // Being written.
  }

  const Result<Lookup> lookup = co_await look_up_record(
      node_.maps, id.key, {.goal = LookupGoal::kAllMembers, .deadline = node_.runtime.now() + kLookupTimeout});
  if (!lookup.ok() || lookup->group_epoch != map.get_group_epoch(location.get_group(map))) co_return ShardAction::kKeep;
  const Record& record = lookup->record;
  const Version base = record.get_rank().position.base;
  quorum_base = base;
  if (base > id.version) co_return co_await choose_overwritten_action(id);
  // A plain write between `base` and a conditional write's version still ranks above that write.
  if (record.version > id.version)
    co_return id.version == base || id.version.epoch < lookup->settled_epoch ? ShardAction::kRelease
                                                                             : ShardAction::kKeep;
  // The record in an ended membership interval may be of a write that the group has lost.
  // A pinned version was deleted, and its reader has outlasted the tombstone.
  if (record.version < id.version) {
    const bool is_abandoned = id.version.epoch < lookup->settled_epoch && !has_stored_record(node_, id);
    co_return is_abandoned && !collector_.is_pinned(id.version) ? ShardAction::kErase : ShardAction::kKeep;
  }

  notify_lacking_member(id, *lookup);
  const bool is_whole = std::all_of(
      lookup->shards.begin(), lookup->shards.begin() + static_cast<std::ptrdiff_t>(record.layout.get_shard_count()),
      [](const std::optional<ShardStatus>& shard) { return shard && shard->present; });
  const bool is_extra = is_whole && !node_.memberships.is_assigned_disk(disk_index, id) &&
                        !is_needed_for_domain(map, record.layout, id, node_.config.id);
  co_return is_extra ? ShardAction::kErase : ShardAction::kKeep;
}

}  // namespace tierq
