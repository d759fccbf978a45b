#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/shared_view.h"
#include "runtime/volume.h"

namespace tierq {

// Mutations that are applied atomically and in order.
struct WriteBatch {
  enum class Kind : std::uint8_t { kPut, kErase, kEraseRange };

  // The first `size` bytes of a value, which a store may keep apart from the rest.
  struct Bulk {
    std::size_t size = 0;
    std::uint32_t checksum = 0;  // CRC32C
  };

  struct Mutation {
    Kind kind;
    Bytes key;
    Bytes value;  // For kEraseRange, the exclusive end key.
    std::optional<Bulk> bulk;
  };

  void put(Bytes key, Bytes value) { mutations.push_back({Kind::kPut, std::move(key), std::move(value)}); }
  void erase(Bytes key) { mutations.push_back({Kind::kErase, std::move(key), {}}); }
  void erase_range(Bytes begin, Bytes end) {
    mutations.push_back({Kind::kEraseRange, std::move(begin), std::move(end)});
  }

  std::vector<Mutation> mutations;
};

// The concatenation of `bulk` and `bytes`.
struct StoredValue {
  SharedView bulk;  // Empty, or an unverified file range of the size that the writer gave in `WriteBatch::Bulk`.
  Bytes bytes;
};

// The first `max_count` keys in [begin, end).
struct ScanRange {
  Bytes begin;
  Bytes end;
  std::size_t max_count = 0;
};

using PrefetchCallback = absl::AnyInvocable<void()>;

using RangeEntries = std::vector<std::pair<Bytes, Bytes>>;  // Keys and their values.
using RangeCallback = absl::AnyInvocable<void(Result<RangeEntries>)>;

// A node's index, an ordered key-value store, and the volumes of its disks. Reads see a batch only once it is durable,
// which may be before its callback runs.
class Storage {
 public:
  using WriteCallback = absl::AnyInvocable<void(const Status&)>;

  using ReadCallback = absl::AnyInvocable<void(Result<std::optional<StoredValue>>)>;

  // Returns false to end the scan. The views are valid during the call only.
  using ScanVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

  // Callbacks of unfinished reads and writes are dropped without being called.
  virtual ~Storage() = default;

  // Yields no value if `key` is absent.
  virtual Result<std::optional<Bytes>> get(std::string_view key) = 0;

  // Like `get`, but the caller's thread never waits for a device. `on_read` runs before this returns if the value is
  // cached, and otherwise from the event loop. Without `allows_file_range`, the result has no `bulk`.
  virtual void read(std::string_view key, bool allows_file_range, ReadCallback on_read) = 0;

  // Whether `get` would find a small value of `key`, or its absence, without waiting for a device. A `read` caches it.
  virtual bool is_cached(std::string_view key) = 0;

  // A shortcut for `get` that allocates nothing. Returns no value unless `key` is present and in the storage's own
  // memory. The view is valid until the next call of any method.
  virtual std::optional<std::string_view> find_cached_value(std::string_view /*key*/) { return std::nullopt; }

  // Visits the keys in [begin, end) in bytewise order.
  virtual Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) = 0;

  // Calls `on_cached` once a `scan` of `range` is unlikely to wait for a device: before this returns if that holds
  // already, and otherwise from the event loop. It reports no error, because the `scan` will.
  virtual void prefetch(const ScanRange& /*range*/, PrefetchCallback on_cached) { on_cached(); }

  // Drops the cached copies of the values in [begin, end), so that their next reads come from the device. It may drop
  // others too, and keeps those in the write buffer and the row cache. `on_evicted` runs as for `prefetch`.
  virtual void evict_range(const Bytes& /*begin*/, const Bytes& /*end*/, PrefetchCallback on_evicted) { on_evicted(); }

  // Runs `function`, in which a `get` or `scan` fails with kUnavailable instead of waiting for a device, and so does a
  // `scan` that meets many erased keys.
  virtual void run_nonblocking(absl::FunctionRef<void()> function) { function(); }

  // Like `scan`, but the caller's thread never waits for a device or steps over many erased keys. `on_read` runs as for
  // `read`, with the state at some time since this call.
  virtual void read_range(const ScanRange& range, RangeCallback on_read) { on_read(collect_entries(range)); }

  // Blocks like `scan`.
  Result<RangeEntries> collect_entries(const ScanRange& range) {
    RangeEntries entries;
    Status status = scan(range.begin, range.end, [&](std::string_view key, std::string_view value) {
      entries.emplace_back(key, value);
      return entries.size() < range.max_count;
    });
    if (!status.ok()) return status;
    return entries;
  }

  // Batches become durable in the order of these calls, and their callbacks run in that order from the event loop.
  // After one write fails, every later write fails.
  virtual void write(WriteBatch batch, WriteCallback on_durable) = 0;

  // Like `write`, but the batch may wait a fraction of a second for the next `write`, and then shares its sync. `stage`
  // adds to it, and runs before this returns.
  virtual void write_deferred(absl::FunctionRef<void(WriteBatch&)> stage, WriteCallback on_durable) {
    WriteBatch batch;
    stage(batch);
    write(std::move(batch), std::move(on_durable));
  }

  // Like the write of an empty batch, but also checks some more of the storage's files. Fails with kNotFound once one
  // of them is missing or short. The next opening then reports the lost values.
  virtual void check_files(WriteCallback on_checked) { write({}, std::move(on_checked)); }

  // Bytes that the index's file system can still take.
  virtual std::uint64_t get_free_bytes() = 0;

  // Requires the index of a disk that the storage was opened with.
  virtual Volume& get_volume(std::uint8_t disk_index) = 0;

  // Closes the disk's volume: it drops its waiting jobs, and releases its directory once no job runs. References to it
  // stay valid. `get_volume` then returns the volume at `path`, where an empty one means the disk's subdirectory of the
  // index's. Without `path`, it returns one that must not be used.
  virtual void reopen_volume(std::uint8_t disk_index, std::optional<std::string> path) = 0;
};

inline Result<std::optional<StoredValue>> to_stored_value(Result<std::optional<Bytes>> value) {
  if (!value.ok()) return value.status();
  std::optional<Bytes>& bytes = *value;
  return bytes ? std::optional(StoredValue{.bytes = std::move(*bytes)}) : std::nullopt;
}

}  // namespace tierq
