#include "control/placement/map_delta.h"

#include "base/codec.h"

namespace tierq {
namespace {

// Each field is a stored value of its own, so `group_disks` keeps the plain encoding in every storage format.
struct EncodedMap {
  MapDelta header;  // Every node, and the groups that differ from their state at creation in more than the disks.
  std::vector<std::array<DiskId, kGroupSize>> group_disks;
};

Group make_initial_group(const std::array<DiskId, kGroupSize>& disks, Epoch creation_epoch) {
  Group group{.disks = disks};
  group.join_epochs.fill(creation_epoch);
  return group;
}

bool is_valid(const Group& group, const std::vector<std::size_t>& disk_counts) {
  const auto exists = [&](DiskId disk) {
    return disk.node < disk_counts.size() && disk.index < disk_counts[disk.node];
  };
  return std::ranges::all_of(group.disks, exists) && std::ranges::all_of(group.backfills, [&](const Backfill& entry) {
           return entry.slot < kGroupSize && exists(entry.source);
         });
}

// Returns the disk count of every node after `delta`.
std::vector<std::size_t> get_disk_counts(const ClusterMap& map, const MapDelta& delta) {
  std::vector<std::size_t> counts;
  counts.reserve(map.nodes.size());
  for (const NodeInfo& node : map.nodes) counts.push_back(node.disks.size());
  for (const NodeUpdate& update : delta.nodes) {
    if (update.id >= counts.size()) counts.resize(update.id + 1);
    counts[update.id] = update.info.disks.size();
  }
  return counts;
}

bool apply_updates(ClusterMap& map, const MapDelta& delta) {
  const std::vector<std::size_t> disk_counts = get_disk_counts(map, delta);
  std::size_t group_count = map.groups.size();
  for (const GroupUpdate& update : delta.groups) {
    if (update.id > group_count || !is_valid(update.group, disk_counts)) return false;
    if (update.id == group_count) ++group_count;
  }
  if (delta.split.count >= 32 || group_count % (std::size_t{1} << delta.split.count) != 0) return false;
  map.cluster_id = delta.cluster_id;
  map.epoch = delta.epoch;
  map.creation_epoch = delta.creation_epoch;
  map.min_write_epoch = delta.min_write_epoch;
  map.tombstone_epoch = delta.tombstone_epoch;
  map.disk_profile = delta.disk_profile;
  map.format_version = delta.format_version;
  map.split = delta.split;
  map.nodes.resize(disk_counts.size());
  map.groups.resize(group_count);
  for (const NodeUpdate& update : delta.nodes) map.nodes[update.id] = update.info;
  for (const GroupUpdate& update : delta.groups) map.groups[update.id] = update.group;
  return true;
}

}  // namespace

MapDelta make_empty_delta(const ClusterMap& map) {
  return {.cluster_id = map.cluster_id,
          .epoch = map.epoch,
          .creation_epoch = map.creation_epoch,
          .min_write_epoch = map.min_write_epoch,
          .tombstone_epoch = map.tombstone_epoch,
          .disk_profile = map.disk_profile,
          .format_version = map.format_version,
          .split = map.split};
}

bool apply_delta(ClusterMap& map, const MapDelta& delta) {
  return delta.epoch == map.epoch + 1 && apply_updates(map, delta);
}

Bytes encode_map(const ClusterMap& map) {
  EncodedMap encoded{.header = make_empty_delta(map)};
  for (std::size_t id = 0; id < map.nodes.size(); ++id) {
    encoded.header.nodes.push_back({static_cast<NodeId>(id), map.nodes[id]});
  }
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    const Group& group = map.groups[id];
    encoded.group_disks.push_back(group.disks);
    if (group != make_initial_group(group.disks, map.creation_epoch)) encoded.header.groups.push_back({id, group});
  }
  return wire::encode(encoded.header) + wire::encode(encoded.group_disks);
}

// Reads an `EncodedMap` without building its `group_disks`, which would add a third to a node's memory at 1,000 nodes.
std::optional<ClusterMap> decode_map(std::string_view input) {
  MapDelta header;
  std::uint32_t group_count = 0;
  std::array<DiskId, kGroupSize> disks;
  if (!wire::consume_encoded(input, header) || !wire::consume_encoded(input, group_count) ||
      input.size() != group_count * wire::get_encoded_size(disks)) {
    return std::nullopt;
  }
  ClusterMap map;
  const std::vector<std::size_t> disk_counts = get_disk_counts(map, header);
  map.groups.reserve(group_count);
  while (wire::consume_encoded(input, disks)) {
    map.groups.push_back(make_initial_group(disks, header.creation_epoch));
    if (!is_valid(map.groups.back(), disk_counts)) return std::nullopt;
  }
  if (!apply_updates(map, header)) return std::nullopt;
  return map;
}

}  // namespace tierq
