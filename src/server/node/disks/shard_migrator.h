#pragma once

#include "server/node/node_state.h"

namespace tierq {

// Moves the shards that are values of the index, as in storage formats 1 to 4, to the logs of their disks. It rewrites
// one shard at a time per disk, in the scrub class, so it needs no more free space than that. A restart loses no
// progress, because the catalog shows which shards have moved.
class ShardMigrator {
 public:
  explicit ShardMigrator(NodeState node);

 private:
  Task<> migrate_disk(std::uint8_t disk_index);

  // Returns false if a shard was left in the index.
  Task<bool> run_pass(std::uint8_t disk_index);
  Task<Status> migrate_shard(std::uint8_t disk_index, const CatalogEntry& entry);

  NodeState node_;
  TaskScope tasks_;
};

}  // namespace tierq
