#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "control/placement/cluster_map.h"

namespace tierq {

struct NodeUpdate {
  NodeId id = 0;
  NodeInfo info;
};

struct GroupUpdate {
  GroupId id = 0;
  Group group;
};

// Turns the map of `epoch` - 1 into the map of `epoch`. The updates are in order of id.
struct MapDelta {
  std::uint64_t cluster_id = 0;
  Epoch epoch = 0;
  Epoch creation_epoch = 0;
  Epoch min_write_epoch = 0;
  Epoch tombstone_epoch = 0;
  DiskProfile disk_profile;
  std::vector<NodeUpdate> nodes;
  std::vector<GroupUpdate> groups;

  wire::Format4Marker format4_marker;
  std::uint32_t format_version = kPreviousFormatVersion;
  SplitState split;
};

// Returns a delta with the scalar fields of `map` and no updates.
MapDelta make_empty_delta(const ClusterMap& map);

// Returns false, and leaves `map` unchanged, if `delta` is not for the next epoch or names a disk that does not exist.
[[nodiscard]] bool apply_delta(ClusterMap& map, const MapDelta& delta);

// A group that has not changed since its creation takes 27 bytes, against 67 in the plain wire encoding.
Bytes encode_map(const ClusterMap& map);

// Returns no value if `input` is malformed or names a disk that does not exist.
std::optional<ClusterMap> decode_map(std::string_view input);

}  // namespace tierq
