#pragma once

#include <vector>

#include "base/task.h"
#include "runtime/runtime.h"
#include "server/node/node_config.h"
#include "storage/store/log/log_state.h"
#include "storage/store/node_metadata.h"

namespace tierq {

struct DiskVolumes {
  std::vector<LogState> logs;  // By disk index.

  // A disk was replaced, so the stored metadata has a new store id. The node must start again.
  bool needs_restart = false;
};

// Checks that each disk's volume is the one that the index describes, and then recovers all logs at the same time. An
// I/O error fails only its disk. Fails with the cause if a volume is missing, is another's, or is on an unsuitable file
// system. Raises the format version of `metadata` if a volume has a log.
Task<Result<DiskVolumes>> open_disk_volumes(Runtime& runtime, Storage& storage, const NodeConfig& config,
                                            NodeMetadata& metadata);

// Fails if the volume of a disk belongs to another cluster. A new index does not know its cluster until it has joined.
Status check_volume_cluster(Storage& storage, std::uint8_t disk_index, const LogState& log, std::uint64_t cluster_id);

}  // namespace tierq
