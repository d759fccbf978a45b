#include "storage/store/shard_store.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "storage/store/storage_keys.h"

namespace tierq {
namespace {

using Checksum = std::uint32_t;

Bytes make_shard_key(KeySpace space, std::uint8_t disk_index, const ShardId& id) {
  return make_storage_key(space, disk_index, static_cast<std::uint16_t>(id.key.size()), id.key, id.version.epoch,
                          id.version.counter, id.version.write_id, id.stripe, id.shard_index);
}

ShardId parse_shard_key(std::string_view key) {
  key.remove_prefix(sizeof(KeySpace) + sizeof(std::uint8_t));
  const auto key_size = consume_key_part<std::uint16_t>(key);
  ShardId id{.key = Bytes(key.substr(0, key_size))};
  key.remove_prefix(key_size);
  id.version.epoch = consume_key_part<Epoch>(key);
  id.version.counter = consume_key_part<std::uint64_t>(key);
  id.version.write_id = consume_key_part<std::uint64_t>(key);
  id.stripe = consume_key_part<std::uint32_t>(key);
  id.shard_index = consume_key_part<std::uint8_t>(key);
  return id;
}

// Covers the storage key too, so that a shard stored under another name is detected.
Checksum compute_shard_checksum(std::string_view storage_key, std::string_view data) {
  return compute_crc32c(data, compute_crc32c(storage_key));
}

}  // namespace

Result<Bytes> ShardStore::read_shard(const ShardId& id) {
  const Bytes storage_key = make_shard_key(KeySpace::kShardData, disk_index_, id);
  auto value = storage_.get(storage_key);
  if (!value.ok()) return value.status();
  std::optional<Bytes>& stored = *value;
  if (!stored) return absl::NotFoundError("the shard is not on this disk");
  if (stored->size() < sizeof(Checksum)) return absl::DataLossError("the shard is truncated");
  const std::size_t data_size = stored->size() - sizeof(Checksum);
  const std::optional<Checksum> expected = wire::decode<Checksum>(std::string_view(*stored).substr(data_size));
  stored->resize(data_size);
  if (expected != compute_shard_checksum(storage_key, *stored)) return absl::DataLossError("shard checksum mismatch");
  return std::move(*stored);
}

Bytes ShardStore::copy_shard(std::string_view data) {
  Bytes copy;
  copy.reserve(data.size() + sizeof(Checksum));
  copy.append(data);
  return copy;
}

void ShardStore::stage_shard(WriteBatch& batch, const CatalogEntry& entry, Bytes data) const {
  Bytes storage_key = make_shard_key(KeySpace::kShardData, disk_index_, entry.id);
  wire::append_encoded(data, compute_shard_checksum(storage_key, data));
  batch.put(make_shard_key(KeySpace::kShardCatalog, disk_index_, entry.id), wire::encode(entry.modeled_size));
  batch.put(std::move(storage_key), std::move(data));
}

void ShardStore::stage_erasure(WriteBatch& batch, const ShardId& id) const {
  for (const KeySpace space : {KeySpace::kShardCatalog, KeySpace::kShardData}) {
    batch.erase(make_shard_key(space, disk_index_, id));
  }
}

void ShardStore::stage_wipe(WriteBatch& batch) const {
  for (const KeySpace space : {KeySpace::kShardCatalog, KeySpace::kShardData}) {
    const Bytes prefix = make_storage_key(space, disk_index_);
    batch.erase_range(prefix, get_prefix_end(prefix));
  }
}

Status ShardStore::stage_corruption(WriteBatch& batch, const CatalogEntry& entry) {
  const Result<Bytes> data = read_shard(entry.id);
  if (!data.ok()) return data.status();
  stage_shard(batch, entry, *data);
  batch.mutations.back().value[data->size() / 2] ^= 1;
  return absl::OkStatus();
}

Result<bool> ShardStore::contains_shard(const ShardId& id) {
  const auto value = storage_.get(make_shard_key(KeySpace::kShardCatalog, disk_index_, id));
  if (!value.ok()) return value.status();
  return value->has_value();
}

Result<std::vector<CatalogEntry>> ShardStore::scan_catalog(const ShardId* previous, std::size_t max_count) {
  const Bytes prefix = make_storage_key(KeySpace::kShardCatalog, disk_index_);
  return scan_range(
      previous == nullptr ? prefix : get_successor(make_shard_key(KeySpace::kShardCatalog, disk_index_, *previous)),
      get_prefix_end(prefix), max_count);
}

Result<std::vector<CatalogEntry>> ShardStore::find_older_shards(const Bytes& key, Version version,
                                                                std::size_t max_count) {
  return scan_range(make_shard_key(KeySpace::kShardCatalog, disk_index_, {.key = key}),
                    make_shard_key(KeySpace::kShardCatalog, disk_index_, {.key = key, .version = version}), max_count);
}

Result<std::vector<CatalogEntry>> ShardStore::scan_range(const Bytes& begin, const Bytes& end, std::size_t max_count) {
  std::vector<CatalogEntry> entries;
  Status status = storage_.scan(begin, end, [&](std::string_view key, std::string_view value) {
    entries.push_back({parse_shard_key(key), wire::decode<std::uint64_t>(value).value_or(0)});
    return entries.size() < max_count;
  });
  if (!status.ok()) return status;
  return entries;
}

}  // namespace tierq
