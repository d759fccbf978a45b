#include "server/node/gc/record_handover.h"

#include <algorithm>
#include <utility>

#include "control/client/feed.h"
#include "runtime/concurrent_loop.h"
#include "server/node/startup/import_filter.h"
#include "storage/protocol/commit_round.h"
#include "storage/protocol/record_reader.h"

namespace tierq {
namespace {

constexpr Duration kRecordTimeout = 2s;
constexpr std::size_t kMaxConcurrency = 8;

// Seven members had a confirmed record, so the group still has it unless seven have restarted or joined since. If a
// read quorum has joined, the group may have been abandoned, and then lacks the tombstones of deleted keys too.
bool may_be_lost(MapClient& maps, GroupId group_id, const KeyedRecord& entry) {
  const ClusterMap& map = maps.get_map();
  const Epoch epoch = entry.record.version.epoch;
  // The key of an older record may have been deleted without a trace.
  if (!entry.record.is_confirmed || epoch < map.tombstone_epoch || !is_importable(entry)) return false;
  // The epoch and the tenant id of a record from before a recovery may belong to another history.
  if (maps.get_feed().get_history().starts_after({.version = epoch})) return false;
  const Group& group = map.groups[group_id];
  const auto has_joined = [epoch](Epoch join_epoch) { return join_epoch > epoch; };
  if (std::cmp_greater_equal(std::ranges::count_if(group.join_epochs, has_joined), kReadQuorum)) return false;
  std::size_t changed_count = 0;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    if (std::max(map.nodes[group.disks[slot].node].boot_epoch, group.join_epochs[slot]) > epoch) ++changed_count;
  }
  return changed_count >= kCommitQuorum;
}

// This node's shards of the record. The members' repair reads only from the locations that a record names.
ShardLocations list_own_locations(const NodeState& node, const KeyedRecord& entry) {
  ShardLocations locations;
  for (std::uint8_t index = 0; index < node.disks.get_disk_count(); ++index) {
    if (node.disks.is_failed(index)) continue;
    for (const CatalogEntry& shard : node.disks.list_shards(index, entry.key).value_or(std::vector<CatalogEntry>())) {
      if (shard.id.version == entry.record.version)
        locations.push_back({shard.id.shard_index, {node.config.id, index}});
    }
  }
  return locations;
}

// Another former member may have handed over the record without a shard.
bool lacks_all_shards(const Lookup& lookup, const Record& record) {
  return record.exists && lookup.record.version == record.version &&
         std::ranges::none_of(lookup.shards, [](const auto& shard) { return shard && shard->present; });
}

Task<Status> hand_over_record(NodeState node, GroupId group, const KeyedRecord& entry) {
  const TimePoint deadline = node.runtime.now() + kRecordTimeout;
  const Result<Lookup> lookup = co_await look_up_record(node.maps, entry.key, {.deadline = deadline});
  if (!lookup.ok()) co_return lookup.status();
  // The lookup may have brought a newer map.
  if (!may_be_lost(node.maps, group, entry)) co_return absl::OkStatus();
  if (!is_missing_record(node.maps.get_map(), entry.record, *lookup) && !lacks_all_shards(*lookup, entry.record))
    co_return absl::OkStatus();

  CommitRecord request{
      .key = entry.key, .group_epoch = lookup->group_epoch, .record = entry.record, .is_write_back = true};
  request.record.add_locations(list_own_locations(node, entry));
  CommitRound round(node.maps, request, {});
  co_return co_await round.collect_votes(kCommitQuorum, deadline);
}

}  // namespace

Task<Status> hand_over_records(NodeState node, GroupId group, const std::vector<KeyedRecord>& records) {
  std::vector<const KeyedRecord*> candidates;
  for (const KeyedRecord& entry : records) {
    if (may_be_lost(node.maps, group, entry)) candidates.push_back(&entry);
  }
  if (candidates.empty()) co_return absl::OkStatus();
  co_return co_await run_concurrently(node.runtime, candidates.size(), kMaxConcurrency, [&](std::size_t index) {
    return hand_over_record(node, group, *candidates[index]);
  });
}

}  // namespace tierq
