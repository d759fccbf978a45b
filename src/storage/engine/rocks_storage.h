#pragma once

#include <filesystem>
#include <memory>

#include "runtime/real/real_runtime.h"
#include "runtime/storage.h"
#include "storage/engine/file_volume.h"
#include "storage/engine/row_cache.h"

namespace rocksdb {
class Env;
}

namespace tierq {

struct StorageLayout {
  // By disk index. The volume of a disk without an entry is a subdirectory of the index's.
  std::vector<VolumeLocation> volumes;

  std::uint64_t cache_size = 8 * kMiB;  // For the index's blocks and rows.
  std::uint64_t reserve_size = 0;       // See `ReserveFile`.

  // Opening changes no file, and reports no damage. Every write fails.
  bool is_read_only = false;

  // Only the event loop may `get` a key of these spaces.
  RowCache::Config rows;

  // The first bytes of keys that are only hints. A scan within one of these spaces makes no get for each key, and so
  // may also visit keys that an `erase_range` has covered.
  std::string hint_spaces;
};

// Opens or creates a RocksDB database in `directory`. Writes are committed in groups on a thread of their own, each
// group with one sync, or two if it has large values. `get` and `scan` run
// on the caller's thread, and so does a `read` that the caches can answer. Fails if another process has the database
// open, and with kOutOfRange if the volume is full. The store never touches what appears at `directory` later.
//
// A damaged store is either refused, or recovered to a state that it once had, with a report of each value that is
// missing from that state (`KeySpace::kDamageReport`).
//
// `point_erased_spaces` lists the first bytes of the keys that no `erase_range` has ever covered; one that would do so
// fails. A scan that is not within one of these key spaces costs a get for each key (journal/151-scan-errors.md).
//
// `runtime` outlives the result. `environment` replaces the file system in tests.
Result<std::unique_ptr<Storage>> open_rocks_storage(RealRuntime& runtime, const std::filesystem::path& directory,
                                                    std::string point_erased_spaces = {},
                                                    rocksdb::Env* environment = nullptr, StorageLayout layout = {});

}  // namespace tierq
