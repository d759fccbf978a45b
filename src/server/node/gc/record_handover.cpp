#include "server/node/gc/record_handover.h"

#include <algorithm>
#include <utility>

#include "control/client/feed.h"
#include "runtime/concurrent_loop.h"
#include "server/node/startup/import_commit.h"
#include "server/node/startup/import_filter.h"
#include "server/node/startup/voted_epoch_table.h"
#include "server/s3/schema.h"
#include "storage/protocol/abandoned_write.h"
#include "storage/protocol/record_reader.h"
#include "storage/protocol/stripe_restorer.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

constexpr Duration kRecordTimeout = 2s;
constexpr std::size_t kMaxConcurrency = 8;

// Whether only the operator can tell that a record of `epoch` may return. If a read quorum has joined since, the group
// may have been abandoned, and then lacks the tombstones of deleted keys too. The epoch and the tenant id of a record
// from before a recovery may belong to another history.
bool requires_import(MapClient& maps, GroupId group, Epoch epoch) {
  const auto has_joined = [epoch](Epoch join_epoch) { return join_epoch > epoch; };
  return std::cmp_greater_equal(std::ranges::count_if(maps.get_map().groups[group].join_epochs, has_joined),
                                kReadQuorum) ||
         maps.get_feed().get_history().starts_after({.version = epoch});
}

// The other conditional writes are steps of the S3 layer, such as a manifest, whose parts an abort may have collected.
bool is_plain_s3_object(const KeyedRecord& entry) {
  if (entry.key.size() <= sizeof(TenantId) || entry.key[sizeof(TenantId)] != s3::kObjectKeyPrefix) return false;
  const auto metadata = s3::decode_stored<s3::ObjectMetadata>(entry.record.metadata);
  return metadata.ok() && metadata->part_count == 0;
}

// Whether the write of the unconfirmed `entry` may apply now even if it was never answered.
bool may_apply_late(const ClusterMap& map, const KeyedRecord& entry) {
  const Record& record = entry.record;
  if (!map.is_upgrade_finalized()) return false;
  // A plain delete needs no shards, and may apply as it does from a member that has kept its slot.
  if (!record.exists && !record.position) return true;
  // Collections rely on an expired write never applying.
  return record.version.epoch >= map.min_write_epoch &&
         (!record.exists ||
          ((!record.position || is_plain_s3_object(entry)) && !record.whole_layout && !is_tail_stripe_key(entry.key)));
}

// Whether `tierq node import --latest` would add the unconfirmed `entry` if the group had no record of its key.
bool is_importable_if_absent(const ClusterMap& map, const KeyedRecord& entry) {
  const Record& record = entry.record;
  return record.exists && !record.is_confirmed &&
         record.version.epoch >= (is_tail_stripe_key(entry.key) ? map.tombstone_epoch : map.min_write_epoch);
}

// Seven members had a confirmed record, so the group still has it unless seven have restarted or joined since. The node
// has voted in `group` in `voted_epoch` or later.
bool may_be_lost(const NodeState& node, GroupId group, const KeyedRecord& entry, Epoch voted_epoch) {
  const ClusterMap& map = node.maps.get_map();
  const Epoch epoch = entry.record.version.epoch;
  if (!is_importable(entry) || count_changed_members(map, group, epoch) < kCommitQuorum) return false;
  if (is_importable_if_absent(map, entry)) return true;
  if (!entry.record.is_confirmed && !may_apply_late(map, entry)) return false;
  if (epoch >= map.tombstone_epoch && !requires_import(node.maps, group, epoch)) return true;
  if (!entry.record.is_confirmed) return false;
  // The other records are most of a volume. Merges have spread them for as long as the node has voted.
  const Membership* membership = node.memberships.find_membership(group);
  if (membership == nullptr || !membership->is_synced())
    return count_changed_members(map, group, voted_epoch) >= kCommitQuorum;
  const Result<Record> current = node.records.get_latest_record(membership->membership_interval, entry.key);
  return !current.ok() || is_missing_record(map, entry.key, entry.record, {.record = *current});
}

// This node's shards of the record. The members' repair reads only from the locations that a record names.
Task<ShardLocations> list_own_locations(NodeState node, const KeyedRecord& entry) {
  ShardLocations locations;
  for (std::uint8_t index = 0; index < node.disks.get_disk_count(); ++index) {
    if (node.disks.is_failed(index)) continue;
    const auto shards = co_await node.disks.list_shards(index, entry.key);
    for (const CatalogEntry& shard : shards.value_or(std::vector<CatalogEntry>())) {
      if (shard.id.version == entry.record.version)
        locations.push_back({shard.id.shard_index, {node.config.id, index}});
    }
  }
  co_return locations;
}

// Another former member may have handed over the record without a shard.
bool lacks_all_shards(const Lookup& lookup, const Record& record) {
  return record.exists && lookup.record.version == record.version &&
         std::ranges::none_of(lookup.shards, [](const auto& shard) { return shard && shard->present; });
}

// An interrupted write must not replace an object unless it is as redundant as an acknowledged one.
Task<Status> restore_shards(MapClient& maps, KeyedRecord& entry, TimePoint deadline) {
  ShardReader reader(maps);
  ShardWriter writer(maps);
  RecordWriter records(maps);
  StripeRestorer restorer(maps, reader, writer, records);
  co_return (
      co_await restorer.restore_shards(entry.key, entry.record, {.io_class = IoClass::kRepair, .deadline = deadline}))
      .status();
}

Task<Status> hand_over_record(NodeState node, const KeyedRecord& entry, absl::flat_hash_set<Bytes>& kept_keys) {
  const TimePoint deadline = node.runtime.now() + kRecordTimeout;
  const Result<Lookup> lookup = co_await look_up_record(node.maps, entry.key, {.deadline = deadline});
  if (!lookup.ok()) co_return lookup.status();
  // A conditional write that started later may have fenced an unconfirmed record.
  if (!entry.record.is_confirmed &&
      ((!entry.record.exists && !lookup->record.exists) || lookup->record.version >= entry.record.version))
    co_return absl::OkStatus();
  const bool is_missing = is_missing_record(node.maps.get_map(), entry.key, entry.record, *lookup);
  // The lookup may have brought a newer map.
  if (requires_import(node.maps, node.memberships.locate_key(entry.key).get_group(), entry.record.version.epoch) ||
      !(entry.record.is_confirmed || may_apply_late(node.maps.get_map(), entry))) {
    if (is_missing && (entry.record.is_confirmed || lookup->record.version == Version{})) kept_keys.insert(entry.key);
    co_return absl::OkStatus();
  }
  if (!is_missing && !lacks_all_shards(*lookup, entry.record)) co_return absl::OkStatus();

  KeyedRecord located_entry = entry;
  located_entry.record.add_locations(co_await list_own_locations(node, entry));
  if (!entry.record.is_confirmed && entry.record.exists) {
    // Another former member may return with the shards before the write expires.
    if (!(co_await restore_shards(node.maps, located_entry, node.runtime.now() + kRecordTimeout)).ok()) {
      kept_keys.insert(entry.key);
      co_return absl::OkStatus();
    }
    if (!may_apply_late(node.maps.get_map(), entry)) co_return absl::OkStatus();
  }
  co_return (co_await commit_imported_record(node.maps, located_entry, *lookup, /*is_referenced=*/false,
                                             node.runtime.now() + kRecordTimeout))
      .status();
}

}  // namespace

Task<Result<absl::flat_hash_set<Bytes>>> hand_over_records(NodeState node, GroupId group,
                                                           const std::vector<KeyedRecord>& records) {
  const Epoch voted_epoch = load_voted_epochs(node.storage, node.records.get_layout(), group).outdated_epoch;
  std::vector<const KeyedRecord*> candidates;
  for (const KeyedRecord& entry : records) {
    if (may_be_lost(node, group, entry, voted_epoch)) candidates.push_back(&entry);
  }
  absl::flat_hash_set<Bytes> kept_keys;
  if (candidates.empty()) co_return kept_keys;
  const Status status = co_await run_concurrently(
      node.runtime, candidates.size(), kMaxConcurrency,
      [&](std::size_t index) { return hand_over_record(node, *candidates[index], kept_keys); });
  if (!status.ok()) co_return status;
  co_return kept_keys;
}

}  // namespace tierq
