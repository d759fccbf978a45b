#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "base/task.h"
#include "runtime/runtime.h"
#include "runtime/storage.h"
#include "storage/store/log/log_format.h"

namespace tierq {

struct CatalogEntry {
  ShardId id;
  std::uint64_t modeled_size = 0;
  bool is_suspect = false;  // A read has failed. The shard counts as missing, but is kept until it is written again.
  std::optional<LogAddress> address;  // Without a value, the shard is a value of the index.
};

// What the index knows about a disk's volume.
struct VolumeBinding {
  std::uint64_t volume_id = 0;
  std::uint64_t release_number = 0;  // Grows with each erasure of a log entry.
  bool has_shard_values = false;     // Some shards may still be values of the index.
};

// A shard's entry in the log, as the index lists it.
struct ListedEntry {
  LogAddress address;
  ShardId id;
};

// The keys of the index that describe one disk's shards. It has no state, and sees only what is durable in the index.
// A running node changes them through its `ShardStore`.
class ShardCatalog {
 public:
  ShardCatalog(Storage& storage, std::uint8_t disk_index) : storage_(storage), disk_index_(disk_index) {}

  // Blocks, and also searches the tail of the log. Fails with kNotFound if the shard is absent, and with kDataLoss if
  // it is corrupt. Without `verify_data`, only the name and the checksums are known to be intact, and the final reader
  // has to check the data against those.
  Result<Shard> read_shard(const ShardId& id, bool verify_data = true);
  Result<Shard> read_entry(const CatalogEntry& entry, bool verify_data = true);

  Result<std::optional<CatalogEntry>> find_entry(const ShardId& id);

  // Returns up to `max_count` entries after `previous`, or from the start if it is null. The entries of one key are
  // adjacent, and ordered by version.
  Result<std::vector<CatalogEntry>> scan_catalog(const ShardId* previous, std::size_t max_count);

  // The same for a serving node, through `Storage::read_range`. After a disk's replacement, a page can span all of the
  // old disk's erased keys.
  Task<Result<std::vector<CatalogEntry>>> read_catalog(Runtime& runtime, const ShardId* previous,
                                                       std::size_t max_count) const;

  // Returns up to `max_count` shards of `key` with a version below `version`.
  Result<std::vector<CatalogEntry>> find_older_shards(const Bytes& key, Version version, std::size_t max_count);

  // The same through `Storage::read_range`, for the shards that follow `previous` in the catalog if that is set.
  Task<Result<std::vector<CatalogEntry>>> read_older_shards(Runtime& runtime, const Bytes& key, Version version,
                                                            const std::optional<ShardId>& previous,
                                                            std::size_t max_count) const;

  // Returns up to `max_count` shards whose addresses are in [begin, end), in the order of the log.
  Result<std::vector<ListedEntry>> scan_log(LogAddress begin, LogAddress end, std::size_t max_count);

  // The same through `Storage::read_range`.
  Task<Result<std::vector<ListedEntry>>> read_log(Runtime& runtime, LogAddress begin, LogAddress end,
                                                  std::size_t max_count) const;

  // Blocks. Returns the shards that are durable in the log, but that the index has not taken: all of them, if the index
  // describes another volume.
  Result<std::vector<CatalogEntry>> scan_log_tail();

  // For each segment, the offset up to which the index has taken its entries.
  Result<absl::btree_map<std::uint32_t, std::uint32_t>> load_segment_ends();

  // The extents of erased entries that may still take space.
  Result<std::vector<LogAddress>> load_erased_extents();

  Result<std::optional<VolumeBinding>> load_binding();

  // Stores a shard as a value of the index.
  void stage_shard(WriteBatch& batch, const CatalogEntry& entry, Shard shard) const;

  // Lists a shard that is in the log. `stage_release` must come first if it replaces one.
  void stage_log_entry(WriteBatch& batch, const CatalogEntry& entry) const;

  // Replaces only the value of the catalog, such as for a suspect mark.
  void stage_entry(WriteBatch& batch, const CatalogEntry& entry) const;

  // Gives up the bytes of `entry`, but leaves its key in the catalog.
  void stage_release(WriteBatch& batch, const CatalogEntry& entry) const;

  void stage_erasure(WriteBatch& batch, const CatalogEntry& entry) const;
  void stage_erasure(WriteBatch& batch, const ShardId& id);

  // Erases all shards, without listing their extents as erased.
  void stage_wipe(WriteBatch& batch) const;

  // Erases all shards and all that the index knows about the volume.
  void stage_unbinding(WriteBatch& batch) const;

  void stage_binding(WriteBatch& batch, const VolumeBinding& binding) const;
  void stage_segment_end(WriteBatch& batch, std::uint32_t segment, std::uint32_t end) const;
  void stage_segment_removal(WriteBatch& batch, std::uint32_t segment) const;
  void stage_erased_extent(WriteBatch& batch, LogAddress extent) const;
  void stage_freed_extent(WriteBatch& batch, LogAddress extent) const;

  // Flips one bit of a stored shard, for fault injection. One in the log changes at once, which blocks.
  Status stage_corruption(WriteBatch& batch, const CatalogEntry& entry);

  [[nodiscard]] Bytes make_catalog_key(const ShardId& id) const;
  [[nodiscard]] Bytes make_data_key(const ShardId& id) const;
  static CatalogEntry parse_entry(ShardId id, std::string_view catalog_value);

  // Yields no value unless `storage_key` is that of a shard's data. The first part is the disk index.
  static std::optional<std::pair<std::uint8_t, ShardId>> parse_data_key(std::string_view storage_key);

 private:
  [[nodiscard]] ScanRange make_catalog_range(const ShardId* previous, std::size_t max_count) const;
  [[nodiscard]] ScanRange make_version_range(const Bytes& key, Version version, std::size_t max_count) const;
  [[nodiscard]] ScanRange make_log_range(LogAddress begin, LogAddress end, std::size_t max_count) const;

  Storage& storage_;
  std::uint8_t disk_index_;
};

// The offset from which `segment` may have entries that the index lacks, if any. The index takes entries in the order
// of the log, so only its last segment can be incomplete.
std::optional<std::uint32_t> find_replay_offset(const absl::btree_map<std::uint32_t, std::uint32_t>& segment_ends,
                                                std::uint32_t segment);

}  // namespace tierq
