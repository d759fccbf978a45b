#include "storage/store/shard_store.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "runtime/storage_keys.h"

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

// The catalog's value is the modeled size, and for a suspect shard this byte after it.
constexpr char kSuspectMark = 1;

bool has_suspect_mark(std::string_view value) { return value.size() > sizeof(std::uint64_t); }

CatalogEntry parse_entry(ShardId id, std::string_view value) {
  return {std::move(id), wire::decode<std::uint64_t>(value.substr(0, sizeof(std::uint64_t))).value_or(0),
          has_suspect_mark(value)};
}

// A value is the data, its `ShardChecksums` without their count, and this.
struct Footer {
  std::uint8_t checksum_count = 0;
  std::uint32_t magic = 0;  // Distinguishes the footer from the last bytes of a value of storage format 1.
  Checksum checksum = 0;    // Of the storage key and the checksums, so that a shard under another name is detected.
};

constexpr std::uint32_t kFooterMagic = 0x32'64'68'73;
constexpr std::size_t kFooterSize = 9;

Checksum compute_keyed_checksum(std::string_view storage_key, std::string_view bytes) {
  return compute_crc32c(bytes, compute_crc32c(storage_key));
}

// Removes the trailer from `shard.data` and sets `shard.checksums`. Returns false if there is no valid trailer.
bool consume_trailer(std::string_view storage_key, Shard& shard) {
  const std::string_view value = shard.data;
  if (value.size() < kFooterSize) return false;
  const Footer footer = wire::decode<Footer>(value.substr(value.size() - kFooterSize)).value_or(Footer{});
  const std::size_t list_size = footer.checksum_count * sizeof(Checksum);
  if (footer.magic != kFooterMagic || value.size() < kFooterSize + list_size) return false;
  const std::size_t data_size = value.size() - kFooterSize - list_size;
  std::string_view list = value.substr(data_size, list_size);
  if (footer.checksum != compute_keyed_checksum(storage_key, list)) return false;
  for (Checksum checksum = 0; wire::consume_encoded(list, checksum);) shard.checksums.push_back(checksum);
  shard.data.resize(data_size);
  return true;
}

// The same for storage format 1, whose trailer is one checksum of the storage key and the data.
bool consume_format1_trailer(std::string_view storage_key, Shard& shard) {
  const std::string_view value = shard.data;
  if (value.size() < sizeof(Checksum)) return false;
  const std::string_view data = value.substr(0, value.size() - sizeof(Checksum));
  shard.checksums = {compute_crc32c(data)};
  if (wire::decode<Checksum>(value.substr(data.size())) != compute_keyed_checksum(storage_key, data)) return false;
  shard.data.resize(data.size());
  return true;
}

// If `value` has a bulk, that is the shard's data, and the result has none.
Result<Shard> parse_shard(std::string_view storage_key, std::uint8_t shard_index, bool verify_data,
                          Result<std::optional<StoredValue>>& value) {
  if (!value.ok()) return value.status();
  std::optional<StoredValue>& stored = *value;
  if (!stored) return absl::NotFoundError("the shard is not on this disk");
  Shard shard{.data = std::move(stored->bytes)};
  const bool is_intact = consume_trailer(storage_key, shard)
                             ? !verify_data || verify_shard(shard.data, shard_index, shard.checksums)
                             : consume_format1_trailer(storage_key, shard);
  if (!is_intact) return absl::DataLossError("shard checksum mismatch");
  return shard;
}

}  // namespace

Result<Shard> ShardStore::read_shard(const ShardId& id, bool verify_data) {
  const Bytes storage_key = make_shard_key(KeySpace::kShardData, disk_index_, id);
  auto value = to_stored_value(storage_.get(storage_key));
  return parse_shard(storage_key, id.shard_index, verify_data, value);
}

void ShardStore::start_read(const ShardId& id, bool verify_data, absl::AnyInvocable<void(Result<ShardView>)> on_read) {
  const Bytes storage_key = make_shard_key(KeySpace::kShardData, disk_index_, id);
  storage_.read(storage_key, /*allows_file_range=*/!verify_data,
                [storage_key, shard_index = id.shard_index, verify_data,
                 on_read = std::move(on_read)](Result<std::optional<StoredValue>> value) mutable {
                  SharedView bulk;
                  if (value.ok() && value->has_value()) bulk = std::move(value->value().bulk);
                  Result<Shard> shard = parse_shard(storage_key, shard_index, verify_data, value);
                  if (!shard.ok()) {
                    on_read(shard.status());
                    return;
                  }
                  on_read(ShardView{std::move(shard->checksums),
                                    bulk.file ? std::move(bulk) : SharedView::take_bytes(std::move(shard->data))});
                });
}

Bytes ShardStore::copy_shard(std::string_view data) {
  Bytes copy;
  copy.reserve(data.size() + (kGroupSize * sizeof(Checksum)) + kFooterSize);
  copy.append(data);
  return copy;
}

void ShardStore::stage_shard(WriteBatch& batch, const CatalogEntry& entry, Shard shard) const {
  Bytes storage_key = make_shard_key(KeySpace::kShardData, disk_index_, entry.id);
  Bytes& value = shard.data;
  const std::size_t data_size = value.size();
  for (const Checksum checksum : shard.checksums) wire::append_encoded(value, checksum);
  wire::append_encoded(value, Footer{static_cast<std::uint8_t>(shard.checksums.size()), kFooterMagic,
                                     compute_keyed_checksum(storage_key, std::string_view(value).substr(data_size))});
  batch.put(make_shard_key(KeySpace::kShardCatalog, disk_index_, entry.id), wire::encode(entry.modeled_size));
  batch.put(std::move(storage_key), std::move(value));
  if (const std::optional<Checksum> checksum = find_shard_checksum(shard.checksums, entry.id.shard_index))
    batch.mutations.back().bulk = {data_size, *checksum};
}

void ShardStore::stage_suspect_mark(WriteBatch& batch, const CatalogEntry& entry) const {
  batch.put(make_catalog_key(entry.id), wire::encode(entry.modeled_size) + kSuspectMark);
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
  const Result<Shard> shard = read_shard(entry.id);
  if (!shard.ok()) return shard.status();
  stage_shard(batch, entry, *shard);
  batch.mutations.back().value[shard->data.size() / 2] ^= 1;
  return absl::OkStatus();
}

Bytes ShardStore::make_catalog_key(const ShardId& id) const {
  return make_shard_key(KeySpace::kShardCatalog, disk_index_, id);
}

std::optional<std::pair<std::uint8_t, ShardId>> ShardStore::parse_data_key(std::string_view storage_key) {
  if (!storage_key.starts_with(static_cast<char>(KeySpace::kShardData))) return std::nullopt;
  return std::pair(static_cast<std::uint8_t>(storage_key[sizeof(KeySpace)]), parse_shard_key(storage_key));
}

Result<std::optional<CatalogEntry>> ShardStore::find_entry(const ShardId& id) {
  const auto value = storage_.get(make_catalog_key(id));
  if (!value.ok()) return value.status();
  const std::optional<Bytes>& encoded = *value;
  return encoded ? std::optional(parse_entry(id, *encoded)) : std::nullopt;
}

Result<bool> ShardStore::contains_shard(const ShardId& id) {
  const auto value = storage_.get(make_catalog_key(id));
  if (!value.ok()) return value.status();
  const std::optional<Bytes>& encoded = *value;
  return encoded && !has_suspect_mark(*encoded);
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
    entries.push_back(parse_entry(parse_shard_key(key), value));
    return entries.size() < max_count;
  });
  if (!status.ok()) return status;
  return entries;
}

}  // namespace tierq
