#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "control/client/cluster_access.h"
#include "control/placement/cluster_map.h"
#include "server/node/disks/disk_source.h"
#include "storage/device/device_profile.h"

namespace tierq {

struct NodeConfig {
  NodeId id = 0;
  std::string listen_address = "127.0.0.1:0";
  std::string advertised_address;  // Defaults to the bound address.
  std::string rack;
  std::string zone;
  ClusterAccess access;

  bool is_declared_empty = false;  // Lets storage that has never been used replace this node's earlier storage.
  bool is_declared_moved = false;  // Lets used storage register at another address than the map records.

  // Of the lock that the process holds on its storage: no two running processes have the same id. 0 if it is unknown.
  std::uint64_t lock_id = 0;

  // Connects to the other nodes after the start instead of on first use. Connections cost a simulation only memory.
  bool connects_ahead = false;

  std::uint8_t disk_count = 12;
  std::shared_ptr<DiskSource> disk_source;  // If set, it overrides `disk_count`, and `tierq disk` can open volumes.
  DiskProfile disk_profile;
  bool simulate_disks = true;  // If false, the schedulers drive and measure the devices that hold the shards.
  std::optional<DeviceProfile> simulated_device;  // In the simulator, the devices of disks that are not modeled.

  // Below this much free space, the node refuses new shards. The rest is left to deletes and compaction.
  std::uint64_t min_free_bytes = 256 * kMiB;

  // How long the shards of an overwritten version are kept after the overwrite and after their last read.
  Duration collection_delay = 60s;
  Duration sweep_interval = 10min;  // Between merges of a group's records, and collections of its garbage.
  Duration scrub_interval = 7 * 24h;

  bool test_mode = false;  // Accepts scaled objects, preloading and injected faults.
};

}  // namespace tierq
