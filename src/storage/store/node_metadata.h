#pragma once

#include <optional>
#include <vector>

#include "control/placement/cluster_map.h"
#include "runtime/storage.h"

namespace tierq {

// The format of a node's storage in a cluster of format 4, to which it adds the disks' logs.
inline constexpr std::uint32_t kLogFormatVersion = 5;

// The identity of a node's storage.
struct NodeMetadata {
  std::uint32_t format_version = kPreviousFormatVersion;  // The first field in every format version.
  NodeId node_id = 0;
  std::uint64_t cluster_id = 0;          // 0 until the node has joined a cluster.
  std::vector<std::uint64_t> store_ids;  // By disk index.
  Duration last_scrub_time{};            // Wall time since the Unix epoch.
};

// Yields no value for empty storage. Fails if the format version is above `kCurrentFormatVersion`. One below
// `kPreviousFormatVersion` is raised to that, and must be stored before anything else: an older program would misread
// what this one writes.
Result<std::optional<NodeMetadata>> load_node_metadata(Storage& storage);

void stage_node_metadata(WriteBatch& batch, const NodeMetadata& metadata);

}  // namespace tierq
