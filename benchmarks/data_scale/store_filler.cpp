#include "data_scale/store_filler.h"

#include <absl/container/btree_map.h>

#include "data_scale/objects.h"
#include "runtime/completion.h"
#include "runtime/real/real_runtime.h"
#include "runtime/storage_keys.h"
#include "server/s3/schema.h"
#include "storage/engine/rocks_storage.h"
#include "storage/store/key_location.h"
#include "storage/store/record_store.h"
#include "storage/store/shard_catalog.h"

namespace tierq::data_scale {
namespace {

constexpr std::size_t kBatchSize = 10'000;

// Keeps puts in memory and writes them in key order, which spares RocksDB the compactions.
class SortingStorage final : public Storage {
 public:
  explicit SortingStorage(Storage& storage) : storage_(storage) {}

  Result<std::optional<Bytes>> get(std::string_view key) override { return storage_.get(key); }
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    return storage_.scan(begin, end, visitor);
  }
  void read(std::string_view key, bool allows_file_range, ReadCallback on_read) override {
    storage_.read(key, allows_file_range, std::move(on_read));
  }
  bool is_cached(std::string_view key) override { return storage_.is_cached(key); }
  std::uint64_t get_free_bytes() override { return storage_.get_free_bytes(); }
  Volume& get_volume(std::uint8_t disk_index) override { return storage_.get_volume(disk_index); }
  void reopen_volume(std::uint8_t disk_index, std::optional<std::string> path) override {
    storage_.reopen_volume(disk_index, std::move(path));
  }

  void write(WriteBatch batch, WriteCallback on_durable) override {
    for (WriteBatch::Mutation& mutation : batch.mutations) {
      if (mutation.kind == WriteBatch::Kind::kPut)
        entries_.insert_or_assign(std::move(mutation.key), std::move(mutation.value));
    }
    on_durable(absl::OkStatus());
  }

  Task<Status> flush_entries(Runtime& runtime) {
    Status status;
    for (auto entry = entries_.begin(); entry != entries_.end() && status.ok();) {
      WriteBatch batch;
      for (; entry != entries_.end() && batch.mutations.size() < kBatchSize; ++entry)
        batch.put(entry->first, std::move(entry->second));
      status = co_await await_callback<Status>(
          runtime, [&](const auto& callback) { storage_.write(std::move(batch), callback); });
    }
    co_return status;
  }

 private:
  Storage& storage_;
  absl::btree_map<Bytes, Bytes> entries_;
};

void write_shard(Storage& storage, std::uint8_t disk_index, const ShardId& id, const Bytes& content,
                 bool uses_format1) {
  WriteBatch batch;
  ShardCatalog(storage, disk_index).stage_shard(batch, {id, content.size()}, {{compute_crc32c(content)}, content});
  if (WriteBatch::Mutation& data = batch.mutations.back(); uses_format1)
    data.value = content + wire::encode(compute_crc32c(content, compute_crc32c(data.key)));
  storage.write(std::move(batch), [](const Status& /*status*/) {});
}

}  // namespace

Status fill_store(const Placement& placement, const FillSettings& settings) {
  RealRuntime runtime;
  const auto rocks = open_rocks_storage(runtime, settings.data_directory);
  if (!rocks.ok()) return rocks.status();
  SortingStorage storage(**rocks);
  RecordStore records(storage);
  if (Status status = records.load_usage(); !status.ok()) return status;

  const s3::DigestFactory digests;
  for (std::uint64_t index = 0; index < settings.object_count; ++index) {
    const Bytes key = make_tenant_key(placement.tenant, s3::make_object_key({kBucket, make_object_name(index)}));
    const KeyLocation location(key, placement.groups.size());
    const Group& group = placement.groups[location.get_group()];
    const std::optional<std::size_t> slot = group.find_slot(settings.node);
    if (!slot) continue;

    const Bytes content = make_object_content(index);
    const s3::ObjectMetadata metadata{.size = content.size(),
                                      .md5 = digests.compute_digest(s3::Algorithm::kMd5, content)};
    Record record{.version = {placement.epoch, 1, mix_bits(index + 1)},
                  .exists = true,
                  .layout = Layout::for_size(content.size()),
                  .metadata = s3::encode_stored(metadata)};
    for (std::uint8_t copy = 0; copy < kSmallObjectCopyCount; ++copy)
      record.locations.push_back({copy, group.disks[location.get_slot(copy)]});
    RecordStore::Batch batch;
    records.stage_record(batch, {location.get_group(), group.join_epochs[*slot]}, key, record, /*is_new_key=*/true);
    records.write_batch(std::move(batch), [](const Status& /*status*/) {});
    if (const std::uint8_t copy = location.get_shard_index(*slot); record.has_shard(copy))
      write_shard(storage, group.disks[*slot].index, {key, record.version, 0, copy}, content, settings.uses_format1);
  }
  return runtime.run_task(storage.flush_entries(runtime));
}

}  // namespace tierq::data_scale
