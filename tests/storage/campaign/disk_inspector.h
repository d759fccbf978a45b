#pragma once

#include <deque>
#include <optional>

#include "bench/sim_cluster/sim_cluster.h"
#include "storage/store/record.h"

namespace tierq::campaign {

// Reads what is durable on the nodes' disks, also of dead nodes. It consults no map, and does not affect the run.
class DiskInspector {
 public:
  DiskInspector(SimCluster& cluster, std::uint8_t disk_count, std::size_t group_count)
      : cluster_(cluster), disk_count_(disk_count), group_count_(group_count) {}

  // The record of `key` with the highest rank in any membership interval of `node`, or a default record.
  Record read_record(NodeId node, const Bytes& key);

  // Does not verify the data. No value if the shard is absent.
  std::optional<Bytes> read_shard(DiskId disk, const ShardId& id);

  // Searches all disks for the shards of one stripe of `record`.
  ShardLocations find_shards(const Bytes& key, const Record& record, std::uint32_t stripe);

 private:
  Storage& get_storage(NodeId node);

  SimCluster& cluster_;
  std::uint8_t disk_count_;
  std::size_t group_count_;
  Simulator simulator_;  // A `SimStorage` draws from its runtime's random numbers, so it gets none of the cluster's.
  std::deque<SimStorage> storages_;
};

}  // namespace tierq::campaign
