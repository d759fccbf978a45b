#include "storage/protocol/stripe_restorer.h"

#include <algorithm>

#include "control/placement/shard_targets.h"
#include "runtime/storage_keys.h"
#include "storage/protocol/node_health.h"
#include "storage/protocol/stripe_spread.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

// Bounds the data of the stripes that are being restored.
constexpr std::uint64_t kBufferCapacity = 8 * kStripeSize;

bool has_node(const ShardLocations& locations, NodeId node) {
  return std::ranges::any_of(locations, [&](ShardLocation location) { return location.disk.node == node; });
}

// Whether a further shard on a usable or delayed node would lower the deficit of a stripe of `record` that has shards
// at `locations`. A delayed node that the record names has probably only failed to answer, and a copy would delay it
// more. A node that was reported as late does not count.
bool can_lower_deficit(MapClient& maps, const LateNodeReporter& late_nodes, std::string_view key, const Record& record,
                       const ShardLocations& locations) {
  const ClusterMap& map = maps.get_map();
  const Layout& layout = record.layout;
  const DomainSpread spread = make_spread(map, KeyLocation(key, map.groups.size()), layout, locations);
  const std::size_t deficit = spread.get_deficit();
  if (deficit == 0) return false;
  const auto is_usable = [&](DiskId disk) {
    return check_disk_usable(maps, disk) ||
           (!has_node(record.locations, disk.node) && check_node_delayed(maps, disk.node));
  };
  for (std::size_t id = 0; id < map.nodes.size(); ++id) {
    const auto node = static_cast<NodeId>(id);
    if (has_node(locations, node)) continue;
    for (std::size_t index = 0; index < layout.get_shard_count(); ++index) {
      if (spread.get_deficit_with(index, node) < deficit && !list_shard_targets(map, node, is_usable).empty() &&
          !late_nodes.is_reported(node))
        return true;
    }
  }
  return false;
}

// One holder of each shard, and the second copies that lower the deficit. All are on distinct nodes.
ShardLocations select_counted_shards(const ClusterMap& map, const StripeRef& stripe, const ShardHolders& holders) {
  ShardLocations locations = select_independent_shards(map, stripe.key, holders);
  for (const ShardHolder& holder : holders) {
    const auto [shard_index, disk] = holder.location;
    if (has_node(locations, disk.node)) continue;
    const DomainSpread spread =
        make_spread(map, KeyLocation(stripe.key, map.groups.size()), stripe.record.layout, locations);
    if (spread.get_deficit_with(shard_index, disk.node) < spread.get_deficit()) locations.push_back(holder.location);
  }
  return locations;
}

// Whether the members alone hold enough shards and records. A member without a shard to hold reports it as present.
bool has_enough_members(MapClient& maps, const LateNodeReporter& late_nodes, std::string_view key,
                        const Lookup& lookup) {
  const auto is_present = [](const std::optional<ShardStatus>& shard) { return shard && shard->present; };
  const Layout& layout = lookup.record.layout;
  const KeyLocation location(key, maps.get_map().groups.size());
  ShardLocations present;
  for (std::uint8_t index = 0; index < layout.get_shard_count(); ++index) {
    if (is_present(lookup.shards[index])) present.push_back({index, location.get_member(maps.get_map(), index)});
  }
  return std::ranges::count_if(lookup.shards, is_present) >= static_cast<std::ptrdiff_t>(kCommitQuorum) &&
         present.size() + 1 >= layout.get_shard_count() &&
         !can_lower_deficit(maps, late_nodes, key, lookup.record, present);
}

}  // namespace

StripeRestorer::StripeRestorer(MapClient& maps, ShardReader& reader, ShardWriter& writer, RecordWriter& records)
    : maps_(maps),
      reader_(reader),
      writer_(writer),
      records_(records),
      buffers_(maps.get_client().get_runtime(), {.capacity = kBufferCapacity}) {}

Task<Result<StoredShards>> StripeRestorer::restore_stripe(StripeRef stripe, IoContext context) {
  const Layout& layout = stripe.record.layout;
  // A background class waits for every responsive holder.
  ShardHolders holders = co_await reader_.locate_shards(stripe, IoClass::kRepair, context.deadline);
  const ShardLocations present = select_counted_shards(maps_.get_map(), stripe, holders);
  if (select_independent_shards(maps_.get_map(), stripe.key, holders).size() + 1 >= layout.get_shard_count() &&
      !can_lower_deficit(maps_, get_late_nodes(), stripe.key, stripe.record, present)) {
    co_return StoredShards{.locations = present, .durable = present};
  }

  const std::uint64_t size = layout.get_stripe_size(stripe.stripe);
  std::string_view key = stripe.key;
  const auto buffer = co_await buffers_.acquire_grant(consume_key_part<TenantId>(key), size, context.deadline);
  if (!buffer.ok()) co_return buffer.status();
  Result<Bytes> data = co_await reader_.read_slice(stripe, {0, size}, std::move(holders), context);
  if (!data.ok()) co_return data.status();
  co_return co_await writer_.write_shards(stripe, std::move(*data), context, present);
}

Task<Result<DiskList>> StripeRestorer::restore_shards(const Bytes& key, Record& record, IoContext context) {
  DiskList disks;
  for (std::uint32_t stripe = 0; record.exists && stripe < record.layout.get_stripe_count(); ++stripe) {
    const Result<StoredShards> stored = co_await restore_stripe({key, record, stripe}, context);
    if (!stored.ok()) co_return stored.status();
    record.add_locations(stored->locations);
    for (const ShardLocation& location : stored->durable) {
      if (std::ranges::find(disks, location.disk) == disks.end()) disks.push_back(location.disk);
    }
  }
  co_return disks;
}

Task<Result<DiskList>> StripeRestorer::restore_committed_record(const Bytes& key, Version version, IoContext context) {
  Result<Lookup> lookup =
      co_await look_up_record(maps_, key, {.goal = LookupGoal::kAllMembers, .deadline = context.deadline});
  if (!lookup.ok()) co_return lookup.status();
  Record& record = lookup->record;
  if (record.version != version) co_return absl::DataLossError("the record of the stripe was deleted or replaced");

  DiskList disks;
  if (!has_enough_members(maps_, get_late_nodes(), key, *lookup)) {
    Result<DiskList> holders = co_await restore_shards(key, record, context);
    if (!holders.ok()) co_return holders;
    disks = std::move(*holders);
    // Also if no shard was written: an interrupted restoration may have left a location on only a few members.
    const Record no_previous;
    if (Status status = co_await records_.commit_record(key, record, no_previous, context.deadline); !status.ok())
      co_return status;
  }
  const KeyLocation location(key, maps_.get_map().groups.size());
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    if (lookup->shards[index]) disks.push_back(location.get_member(maps_.get_map(), index));
  }
  co_return disks;
}

}  // namespace tierq
