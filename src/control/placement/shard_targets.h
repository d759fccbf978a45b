#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstddef>

#include "control/placement/cluster_map.h"

// A target is a disk that takes new shards. A node can hold one shard of a stripe as long as any of its disks is a
// target, as a member or as a substitute. The writers, the planner, the stop check and the status share this rule.
namespace tierq {

// Returns false for a disk that the caller knows to be full, unreachable or about to stop. The map shows none of these.
using DiskFilter = absl::FunctionRef<bool(DiskId)>;

// A draining disk is a target, although the last choice.
inline bool is_shard_target(const ClusterMap& map, DiskId disk, DiskFilter is_available) {
  return map.is_disk_up(disk) && is_available(disk);
}

// The targets among the disks of `node`, by index.
absl::InlinedVector<DiskId, 16> list_shard_targets(const ClusterMap& map, NodeId node, DiskFilter is_available);

// The nodes that have a target. A write needs `kMinWriteNodeCount` of them.
std::size_t count_target_nodes(const ClusterMap& map, DiskFilter is_available);

}  // namespace tierq
