#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "storage/store/log/log_space.h"
#include "storage/store/log/log_writer.h"
#include "storage/store/shard_catalog.h"

namespace tierq {

enum class ShardReadMode : std::uint8_t {
  kUnverified,  // The data may be a file range.
  kVerified,
  kFromDevice,  // Verified, and for a shard in the log never from the page cache.
};

// The checksummed shards on one disk of a running node. A write is durable after one sync of the disk's log. The index
// takes its address later, and lookups see it meanwhile. docs/developers/storage-format.md has the order of the writes.
class ShardStore {
 public:
  using ReadCallback = absl::AnyInvocable<void(Result<ShardView>)>;
  using WriteCallback = Storage::WriteCallback;

  // Can add writes to each batch that stores a shard of `key` or marks one as suspect.
  using StageHandler = std::function<void(WriteBatch&, const Bytes& key)>;

  // `state` is from `recover_log`, or from `inspect_volume` if the volume is unused.
  ShardStore(Runtime& runtime, Storage& storage, std::uint8_t disk_index, const LogState& state);

  void set_stage_handler(StageHandler handler) { on_stage_ = std::move(handler); }

  // Formats an unused volume. Until that has succeeded, shards are values of the index, as in format 3. Call it
  // periodically, once the write that marks the index as format 5 has started.
  void enable_log(std::uint64_t cluster_id, NodeId node_id);

  // Results are as for `ShardCatalog::read_shard`. `on_read` runs before this returns if no device is needed, and
  // otherwise from the event loop.
  void start_read(const ShardId& id, ShardReadMode mode, ReadCallback on_read);

  // A shortcut for a `start_read` with `kUnverified`. Returns no value unless that would succeed without a device.
  std::optional<ShardView> find_cached_shard(const ShardId& id);

  // Replaces a shard of the same id. Writes that start together share a sync. Fails with kOutOfRange on a full volume.
  void start_write(CatalogEntry entry, Shard shard, WriteCallback on_durable);

  // Reads one block that is not cached, to measure the device. With `waits_for_writes`, it follows the volume's write
  // jobs.
  void start_probe(WriteCallback on_read, bool waits_for_writes = false);

  // Lookups see these changes at once. They are durable no later than the next write of the storage.
  void erase_shard(const ShardId& id);
  bool mark_suspect(const ShardId& id);  // False if it is absent or has a mark. A write of the shard removes the mark.

  // Erases all shards. `batch` must be the next one that is written, and the result is called once it is durable.
  [[nodiscard]] absl::AnyInvocable<void()> stage_wipe(WriteBatch& batch);

  Result<std::optional<CatalogEntry>> find_entry(const ShardId& id);
  Result<bool> contains_shard(const ShardId& id);  // False for a suspect shard.

  // For scans, which see a change only once it is durable.
  ShardCatalog& get_catalog() { return catalog_; }

  // Whether `start_maintenance` has the space of erased shards to free.
  [[nodiscard]] bool is_maintenance_due() const { return !has_failed() && log_ && log_->space.is_step_due(); }
  void start_maintenance(WriteCallback on_done);

  // Checks some more of the log's files. Calls `on_loss` if one is missing or short; the next start reports its shards.
  void check_files(absl::AnyInvocable<void(const std::string& path)> on_loss);

  // Whether new shards go to the log.
  [[nodiscard]] bool has_log() const { return log_.has_value(); }

  // Whether some shards may be values of the index. Call `finish_migration` once none is.
  [[nodiscard]] bool has_shard_values() const { return !log_ || binding_.has_shard_values; }
  void finish_migration();

  // Above the address of every shard.
  [[nodiscard]] LogAddress get_log_end() const { return log_end_; }

  // Fails the store, and ends its operations without waiting for the volume. It changes the index no more.
  void detach_volume();

  // After an I/O error in a change of the volume, it takes no other. The cause was logged.
  [[nodiscard]] bool has_failed() const { return !failure_.ok(); }

  // Of the volume that new shards go to.
  [[nodiscard]] std::uint64_t get_free_bytes() const {
    return log_ ? get_volume().get_free_bytes() : storage_.get_free_bytes();
  }

  [[nodiscard]] Volume& get_volume() const { return jobs_.get_volume(); }

 private:
  struct Log {
    Log(ShardStore& store, const LogState& state);

    LogSpace space;
    LogWriter writer;
  };

  // The last change of a shard that is not durable in the index.
  struct PendingChange {
    std::optional<CatalogEntry> entry;
    std::uint64_t number = 0;
  };

  void postpone_formatting(const Status& status);
  void finish_formatting(const Superblock& superblock);
  void read_entry(const CatalogEntry& entry, ShardReadMode mode, ReadCallback on_read);
  void read_data(const CatalogEntry& entry, ShardReadMode mode, ReadCallback on_read);
  std::optional<Result<ShardView>> read_cached_entry(const ShardId& id, LogAddress address, bool verify_data) const;
  void index_entry(const LogEntry& appended);

  // Replaces `released`, if set, by `entry`. No `entry` erases the shard.
  void change_entry(const ShardId& id, const std::optional<CatalogEntry>& released, std::optional<CatalogEntry> entry);

  void check_change_status(const Status& status);

  Runtime& runtime_;
  Storage& storage_;
  std::uint8_t disk_index_;
  ShardCatalog catalog_;
  VolumeJobs jobs_;
  StageHandler on_stage_ = [](WriteBatch& /*batch*/, const Bytes& /*key*/) {};
  Status failure_;
  std::optional<Superblock> superblock_;
  VolumeBinding binding_;
  bool needs_formatting_;
  TimePoint formatting_time_ = TimePoint::min();  // Of the next attempt.
  std::optional<Log> log_;
  LogAddress log_end_;
  std::uint32_t wiped_segment_ = 0;                            // No shard is in this segment or an earlier one.
  absl::flat_hash_map<Bytes, PendingChange> pending_changes_;  // By catalog key.
  std::uint64_t change_count_ = 0;
};

}  // namespace tierq
