#pragma once

#include <optional>
#include <vector>

#include "runtime/storage.h"
#include "storage/store/record.h"
#include "storage/store/shard.h"

namespace tierq {

struct CatalogEntry {
  ShardId id;
  std::uint64_t modeled_size = 0;
  bool is_suspect = false;  // A read has failed. The shard counts as missing, but is kept until it is written again.
};

// The checksummed shards on one disk. A small catalog entry beside each shard lets scans skip the data.
class ShardStore {
 public:
  ShardStore(Storage& storage, std::uint8_t disk_index) : storage_(storage), disk_index_(disk_index) {}

  // Fails with kNotFound if the shard is absent, and with kDataLoss if it is corrupt. Without `verify_data`, only the
  // name and the checksums are known to be intact, and the final reader has to check the data against those.
  Result<Shard> read_shard(const ShardId& id, bool verify_data = true);

  // The same through `Storage::read`. Without `verify_data`, the data may be a file range.
  void start_read(const ShardId& id, bool verify_data, absl::AnyInvocable<void(Result<ShardView>)> on_read);

  // The copy has room for its trailer, so `stage_shard` does not copy it again.
  static Bytes copy_shard(std::string_view data);

  void stage_shard(WriteBatch& batch, const CatalogEntry& entry, Shard shard) const;
  void stage_suspect_mark(WriteBatch& batch, const CatalogEntry& entry) const;  // `stage_shard` removes it.
  void stage_erasure(WriteBatch& batch, const ShardId& id) const;
  void stage_wipe(WriteBatch& batch) const;

  // Flips one bit of a stored shard, for fault injection.
  Status stage_corruption(WriteBatch& batch, const CatalogEntry& entry);

  // Yields no value unless `storage_key` is that of a shard's data. The first part is the disk index.
  static std::optional<std::pair<std::uint8_t, ShardId>> parse_data_key(std::string_view storage_key);

  Result<std::optional<CatalogEntry>> find_entry(const ShardId& id);
  Result<bool> contains_shard(const ShardId& id);                 // False for a suspect shard.
  [[nodiscard]] Bytes make_catalog_key(const ShardId& id) const;  // The key that `contains_shard` gets.

  // Returns up to `max_count` entries after `previous`, or from the start if it is null. The entries of one key are
  // adjacent, and ordered by version.
  Result<std::vector<CatalogEntry>> scan_catalog(const ShardId* previous, std::size_t max_count);

  // Returns up to `max_count` shards of `key` with a version below `version`.
  Result<std::vector<CatalogEntry>> find_older_shards(const Bytes& key, Version version, std::size_t max_count);

 private:
  Result<std::vector<CatalogEntry>> scan_range(const Bytes& begin, const Bytes& end, std::size_t max_count);

  Storage& storage_;
  std::uint8_t disk_index_;
};

}  // namespace tierq
