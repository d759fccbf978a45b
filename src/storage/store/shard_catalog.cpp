#include "storage/store/shard_catalog.h"

#include "base/codec.h"
#include "runtime/range_read.h"
#include "runtime/storage_keys.h"
#include "storage/store/shard_value.h"

namespace tierq {
namespace {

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

Bytes make_address_key(KeySpace space, std::uint8_t disk_index, LogAddress address) {
  return make_storage_key(space, disk_index, address.segment, address.offset);
}

LogAddress parse_address_key(std::string_view key, std::uint32_t size) {
  key.remove_prefix(sizeof(KeySpace) + sizeof(std::uint8_t));
  return {consume_key_part<std::uint32_t>(key), consume_key_part<std::uint32_t>(key), size};
}

struct LogEntryValue {
  std::uint32_t size = 0;
  ShardId id;
};

CatalogEntry parse_catalog_row(std::string_view key, std::string_view value) {
  return ShardCatalog::parse_entry(parse_shard_key(key), value);
}

ListedEntry parse_log_row(std::string_view key, std::string_view value) {
  LogEntryValue entry = wire::decode<LogEntryValue>(value).value_or(LogEntryValue{});
  return {parse_address_key(key, entry.size), std::move(entry.id)};
}

template <typename Entry>
using RowParser = Entry (*)(std::string_view key, std::string_view value);

template <typename Entry>
Result<std::vector<Entry>> parse_rows(const Result<RangeEntries>& rows, RowParser<Entry> parse_row) {
  if (!rows.ok()) return rows.status();
  std::vector<Entry> entries;
  entries.reserve(rows->size());
  for (const auto& [key, value] : *rows) entries.push_back(parse_row(key, value));
  return entries;
}

template <typename Entry>
Task<Result<std::vector<Entry>>> read_rows(Runtime& runtime, Storage& storage, ScanRange range,
                                           RowParser<Entry> parse_row) {
  co_return parse_rows(co_await read_range(runtime, storage, std::move(range)), parse_row);
}

Status scan_prefix(Storage& storage, const Bytes& prefix, Storage::ScanVisitor visitor) {
  return storage.scan(prefix, get_prefix_end(prefix), visitor);
}

void stage_prefix_erasure(WriteBatch& batch, const Bytes& prefix) { batch.erase_range(prefix, get_prefix_end(prefix)); }

}  // namespace

std::optional<std::uint32_t> find_replay_offset(const absl::btree_map<std::uint32_t, std::uint32_t>& segment_ends,
                                                std::uint32_t segment) {
  const auto end = segment_ends.find(segment);
  if (end == segment_ends.end()) return 0;
  return std::next(end) == segment_ends.end() ? std::optional(end->second) : std::nullopt;
}

Bytes ShardCatalog::make_catalog_key(const ShardId& id) const {
  return make_shard_key(KeySpace::kShardCatalog, disk_index_, id);
}

Bytes ShardCatalog::make_data_key(const ShardId& id) const {
  return make_shard_key(KeySpace::kShardData, disk_index_, id);
}

std::optional<std::pair<std::uint8_t, ShardId>> ShardCatalog::parse_data_key(std::string_view storage_key) {
  if (!storage_key.starts_with(static_cast<char>(KeySpace::kShardData))) return std::nullopt;
  return std::pair(static_cast<std::uint8_t>(storage_key[sizeof(KeySpace)]), parse_shard_key(storage_key));
}

// The value is the modeled size, the suspect flag and the address. It ends before the first of these that is unused.
CatalogEntry ShardCatalog::parse_entry(ShardId id, std::string_view catalog_value) {
  CatalogEntry entry{.id = std::move(id)};
  if (wire::consume_encoded(catalog_value, entry.modeled_size) &&
      wire::consume_encoded(catalog_value, entry.is_suspect))
    entry.address = wire::decode<LogAddress>(catalog_value);
  return entry;
}

void ShardCatalog::stage_entry(WriteBatch& batch, const CatalogEntry& entry) const {
  Bytes value = wire::encode(entry.modeled_size);
  if (entry.is_suspect || entry.address) wire::append_encoded(value, entry.is_suspect);
  if (entry.address) wire::append_encoded(value, *entry.address);
  batch.put(make_catalog_key(entry.id), std::move(value));
}

Result<std::optional<CatalogEntry>> ShardCatalog::find_entry(const ShardId& id) {
  const auto value = storage_.get(make_catalog_key(id));
  if (!value.ok()) return value.status();
  const std::optional<Bytes>& encoded = *value;
  return encoded ? std::optional(parse_entry(id, *encoded)) : std::nullopt;
}

Result<Shard> ShardCatalog::read_shard(const ShardId& id, bool verify_data) {
  const auto entry = find_entry(id);
  if (!entry.ok()) return entry.status();
  if (const std::optional<CatalogEntry>& listed = *entry; listed && !listed->is_suspect)
    return read_entry(*listed, verify_data);
  const auto tail = scan_log_tail();
  if (!tail.ok()) return tail.status();
  const auto unlisted = std::ranges::find(*tail, id, &CatalogEntry::id);
  return read_entry(unlisted != tail->end() ? *unlisted : entry->value_or(CatalogEntry{.id = id}), verify_data);
}

Result<Shard> ShardCatalog::read_entry(const CatalogEntry& entry, bool verify_data) {
  Result<ShardView> shard;
  if (entry.address) {
    Volume& volume = storage_.get_volume(disk_index_);
    const auto superblock = load_superblock(volume);
    if (!superblock.ok()) return superblock.status();
    shard = read_log_entry(volume, superblock->value_or(Superblock{}).volume_id, *entry.address, entry.id, verify_data);
  } else {
    const Bytes key = make_data_key(entry.id);
    shard = parse_shard_value(key, entry.id.shard_index, verify_data, to_stored_value(storage_.get(key)));
  }
  if (!shard.ok()) return shard.status();
  return Shard{shard->checksums, Bytes(shard->data.bytes)};
}

ScanRange ShardCatalog::make_catalog_range(const ShardId* previous, std::size_t max_count) const {
  const Bytes prefix = make_storage_key(KeySpace::kShardCatalog, disk_index_);
  return {previous == nullptr ? prefix : get_successor(make_catalog_key(*previous)), get_prefix_end(prefix), max_count};
}

ScanRange ShardCatalog::make_version_range(const Bytes& key, Version version, std::size_t max_count) const {
  return {make_catalog_key({.key = key}), make_catalog_key({.key = key, .version = version}), max_count};
}

ScanRange ShardCatalog::make_log_range(LogAddress begin, LogAddress end, std::size_t max_count) const {
  return {make_address_key(KeySpace::kLogEntry, disk_index_, begin),
          make_address_key(KeySpace::kLogEntry, disk_index_, end), max_count};
}

Result<std::vector<CatalogEntry>> ShardCatalog::scan_catalog(const ShardId* previous, std::size_t max_count) {
  return parse_rows(storage_.collect_entries(make_catalog_range(previous, max_count)), parse_catalog_row);
}

Task<Result<std::vector<CatalogEntry>>> ShardCatalog::read_catalog(Runtime& runtime, const ShardId* previous,
                                                                   std::size_t max_count) const {
  return read_rows(runtime, storage_, make_catalog_range(previous, max_count), parse_catalog_row);
}

Result<std::vector<CatalogEntry>> ShardCatalog::find_older_shards(const Bytes& key, Version version,
                                                                  std::size_t max_count) {
  return parse_rows(storage_.collect_entries(make_version_range(key, version, max_count)), parse_catalog_row);
}

Task<Result<std::vector<CatalogEntry>>> ShardCatalog::read_older_shards(Runtime& runtime, const Bytes& key,
                                                                        Version version,
                                                                        const std::optional<ShardId>& previous,
                                                                        std::size_t max_count) const {
  ScanRange range = make_version_range(key, version, max_count);
  if (previous) range.begin = get_successor(make_catalog_key(*previous));
  return read_rows(runtime, storage_, std::move(range), parse_catalog_row);
}

Result<std::vector<ListedEntry>> ShardCatalog::scan_log(LogAddress begin, LogAddress end, std::size_t max_count) {
  return parse_rows(storage_.collect_entries(make_log_range(begin, end, max_count)), parse_log_row);
}

Task<Result<std::vector<ListedEntry>>> ShardCatalog::read_log(Runtime& runtime, LogAddress begin, LogAddress end,
                                                              std::size_t max_count) const {
  return read_rows(runtime, storage_, make_log_range(begin, end, max_count), parse_log_row);
}

Result<std::vector<CatalogEntry>> ShardCatalog::scan_log_tail() {
  std::vector<CatalogEntry> entries;
  Volume& volume = storage_.get_volume(disk_index_);
  const auto superblock = load_superblock(volume);
  if (!superblock.ok()) return superblock.status();
  const std::uint64_t volume_id = superblock->value_or(Superblock{}).volume_id;
  if (volume_id == 0) return entries;
  const auto binding = load_binding();
  if (!binding.ok()) return binding.status();
  auto segment_ends = load_segment_ends();
  if (!segment_ends.ok()) return segment_ends.status();
  if (binding->value_or(VolumeBinding{}).volume_id != volume_id) segment_ends->clear();
  const auto sizes = volume.list_file_sizes();
  if (!sizes.ok()) return sizes.status();
  for (const auto& [name, size] : *sizes) {
    const std::optional<std::uint32_t> segment = parse_segment_name(name);
    const std::optional<std::uint32_t> offset = segment ? find_replay_offset(*segment_ends, *segment) : std::nullopt;
    if (!segment || !offset || *offset >= size) continue;
    const auto file = volume.open_file(name);
    auto found = file.ok() ? scan_segment(**file, volume_id, *segment, *offset) : file.status();
    if (!found.ok()) return found.status();
    for (auto& [header, address] : found->entries)
      entries.push_back({.id = std::move(header.id), .modeled_size = header.modeled_size, .address = address});
  }
  return entries;
}

Result<absl::btree_map<std::uint32_t, std::uint32_t>> ShardCatalog::load_segment_ends() {
  absl::btree_map<std::uint32_t, std::uint32_t> ends;
  const Bytes prefix = make_storage_key(KeySpace::kLogSegment, disk_index_);
  Status status = scan_prefix(storage_, prefix, [&](std::string_view key, std::string_view value) {
    key.remove_prefix(prefix.size());
    ends.emplace(consume_key_part<std::uint32_t>(key), wire::decode<std::uint32_t>(value).value_or(0));
    return true;
  });
  if (!status.ok()) return status;
  return ends;
}

Result<std::vector<LogAddress>> ShardCatalog::load_erased_extents() {
  std::vector<LogAddress> extents;
  Status status =
      scan_prefix(storage_, make_storage_key(KeySpace::kErasedExtent, disk_index_),
                  [&](std::string_view key, std::string_view value) {
                    extents.push_back(parse_address_key(key, wire::decode<std::uint32_t>(value).value_or(0)));
                    return true;
                  });
  if (!status.ok()) return status;
  return extents;
}

Result<std::optional<VolumeBinding>> ShardCatalog::load_binding() {
  const auto value = storage_.get(make_storage_key(KeySpace::kVolume, disk_index_));
  if (!value.ok()) return value.status();
  const std::optional<Bytes>& encoded = *value;
  if (!encoded) return std::nullopt;
  std::optional<VolumeBinding> binding = wire::decode<VolumeBinding>(*encoded);
  if (!binding) return absl::DataLossError("the index's entry for the volume is malformed");
  return binding;
}

void ShardCatalog::stage_shard(WriteBatch& batch, const CatalogEntry& entry, Shard shard) const {
  stage_entry(batch, {.id = entry.id, .modeled_size = entry.modeled_size});
  stage_shard_value(batch, make_data_key(entry.id), entry.id.shard_index, std::move(shard));
}

void ShardCatalog::stage_log_entry(WriteBatch& batch, const CatalogEntry& entry) const {
  const LogAddress address = entry.address.value_or(LogAddress{});
  stage_entry(batch, entry);
  batch.put(make_address_key(KeySpace::kLogEntry, disk_index_, address),
            wire::encode(LogEntryValue{address.size, entry.id}));
  stage_segment_end(batch, address.segment, address.get_end());
}

void ShardCatalog::stage_release(WriteBatch& batch, const CatalogEntry& entry) const {
  batch.erase(entry.address ? make_address_key(KeySpace::kLogEntry, disk_index_, *entry.address)
                            : make_data_key(entry.id));
  if (entry.address) stage_erased_extent(batch, *entry.address);
}

void ShardCatalog::stage_erasure(WriteBatch& batch, const CatalogEntry& entry) const {
  batch.erase(make_catalog_key(entry.id));
  stage_release(batch, entry);
}

void ShardCatalog::stage_erasure(WriteBatch& batch, const ShardId& id) {
  stage_erasure(batch, find_entry(id).value_or(std::nullopt).value_or(CatalogEntry{.id = id}));
}

void ShardCatalog::stage_wipe(WriteBatch& batch) const {
  for (const KeySpace space : {KeySpace::kShardCatalog, KeySpace::kShardData, KeySpace::kLogEntry})
    stage_prefix_erasure(batch, make_storage_key(space, disk_index_));
}

void ShardCatalog::stage_unbinding(WriteBatch& batch) const {
  stage_wipe(batch);
  for (const KeySpace space : {KeySpace::kErasedExtent, KeySpace::kLogSegment, KeySpace::kVolume})
    stage_prefix_erasure(batch, make_storage_key(space, disk_index_));
}

void ShardCatalog::stage_binding(WriteBatch& batch, const VolumeBinding& binding) const {
  batch.put(make_storage_key(KeySpace::kVolume, disk_index_), wire::encode(binding));
}

void ShardCatalog::stage_segment_end(WriteBatch& batch, std::uint32_t segment, std::uint32_t end) const {
  batch.put(make_storage_key(KeySpace::kLogSegment, disk_index_, segment), wire::encode(end));
}

void ShardCatalog::stage_segment_removal(WriteBatch& batch, std::uint32_t segment) const {
  batch.erase(make_storage_key(KeySpace::kLogSegment, disk_index_, segment));
}

void ShardCatalog::stage_erased_extent(WriteBatch& batch, LogAddress extent) const {
  batch.put(make_address_key(KeySpace::kErasedExtent, disk_index_, extent), wire::encode(extent.size));
}

void ShardCatalog::stage_freed_extent(WriteBatch& batch, LogAddress extent) const {
  batch.erase(make_address_key(KeySpace::kErasedExtent, disk_index_, extent));
}

Status ShardCatalog::stage_corruption(WriteBatch& batch, const CatalogEntry& entry) {
  const Result<Shard> shard = read_shard(entry.id);
  if (!shard.ok()) return shard.status();
  const std::size_t size = shard->data.size();
  const std::optional<LogAddress> address = find_entry(entry.id).value_or(std::nullopt).value_or(entry).address;
  if (!address) {
    stage_shard(batch, entry, *shard);
    batch.mutations.back().value[size / 2] ^= 1;
    return absl::OkStatus();
  }
  const std::uint64_t offset = address->offset + address->size - std::max<std::size_t>(size - (size / 2), 1);
  const auto file = storage_.get_volume(disk_index_).open_file(make_segment_name(address->segment));
  Result<Bytes> byte = file.ok() ? (*file)->read(offset, 1) : file.status();
  if (!byte.ok()) return byte.status();
  (*byte)[0] ^= 1;
  const Status status = (*file)->write(offset, std::array{VolumeFile::Buffer{*byte}});
  return status.ok() ? (*file)->sync() : status;
}

}  // namespace tierq
