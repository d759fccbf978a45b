#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "base/task.h"
#include "control/placement/cluster_map.h"
#include "runtime/runtime.h"
#include "runtime/storage.h"

namespace tierq {

// The keys whose shards on a disk may not be those that the disk's record calls for, because either has changed. A key
// is stored no later than its change, so after any crash all missing and all unneeded shards are found from here.
//
// Keys go to the current generation, and only earlier ones are read. Removing an entry therefore never hides a change
// that its reader has not seen.
class DirtyKeyQueue {
 public:
  static constexpr std::uint8_t kEveryDisk = 255;

  struct Entry {
    std::uint64_t generation = 0;
    std::uint8_t disk_index = 0;
    Bytes key;
  };

  // `start_epoch` is above that of every earlier process on `storage`.
  DirtyKeyQueue(Storage& storage, Epoch start_epoch)
      : storage_(storage), generation_(std::uint64_t{start_epoch} << 32U) {}

  // `batch` must be the next one that is written.
  void stage_key(WriteBatch& batch, std::uint8_t disk_index, std::string_view key);

  static void stage_removal(WriteBatch& batch, const Entry& entry);

  // The ended generation may be read once all batches that were written before this call are durable.
  void start_generation();

  // Returns up to `max_count` entries of earlier generations, after `previous` if that is set.
  Task<Result<std::vector<Entry>>> scan_entries(Runtime& runtime, std::optional<Entry> previous, std::size_t max_count);

 private:
  Storage& storage_;
  std::uint64_t generation_;

  // Some of the current generation's storage keys. A shard, its record and the versions of a hot key share one put.
  absl::flat_hash_set<Bytes> staged_keys_;
};

}  // namespace tierq
