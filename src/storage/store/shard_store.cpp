#include "storage/store/shard_store.h"

#include "storage/store/shard_value.h"

namespace tierq {
namespace {

constexpr Duration kFormattingRetryDelay = 10s;

Status read_uncached_block(Volume& volume, const std::string& name, std::uint64_t random_bits) {
  const auto file = volume.open_file(name);
  const Result<std::uint64_t> size = file.ok() ? (*file)->get_size() : file.status();
  if (!size.ok()) return size.status();
  return (*file)->read_device_block(random_bits % std::max<std::uint64_t>(*size, 1));
}

}  // namespace

ShardStore::Log::Log(ShardStore& store, const LogState& state)
    : space(store.runtime_, store.storage_, store.disk_index_, state),
      writer(store.runtime_, store.get_volume(), state.binding.volume_id, state.last_segment,
             [this](std::uint32_t segment, std::uint32_t end) {
               const auto offset = static_cast<std::uint32_t>(round_up_to_block(end));
               space.add_erased_extent({segment, offset, kMaxLogOffset - offset});
             }) {}

ShardStore::ShardStore(Runtime& runtime, Storage& storage, std::uint8_t disk_index, const LogState& state)
    : runtime_(runtime),
      storage_(storage),
      disk_index_(disk_index),
      catalog_(storage, disk_index),
      jobs_(storage.get_volume(disk_index)),
      failure_(state.failure),
      superblock_(state.superblock),
      binding_(state.binding),
      needs_formatting_(!state.release_mark || state.has_empty_disk_marker),
      log_end_{state.last_segment + 1} {
  if (superblock_ && failure_.ok()) log_.emplace(*this, state);
}

// The empty write comes first, so that no volume is formatted before the index is marked as format 5.
void ShardStore::enable_log(std::uint64_t cluster_id, NodeId node_id) {
  if (has_failed() || runtime_.now() < formatting_time_ ||
      (superblock_ && superblock_->cluster_id == cluster_id && !needs_formatting_))
    return;
  formatting_time_ = kNever;
  const Superblock superblock{
      .cluster_id = cluster_id,
      .node_id = node_id,
      .disk_index = disk_index_,
      .volume_id = superblock_ ? superblock_->volume_id : runtime_.get_random().draw_bits() | 1U};
  storage_.write({}, [this, superblock](const Status& index_status) {
    if (!index_status.ok()) return;
    jobs_.submit_write([superblock, number = binding_.release_number](
                           Volume& volume) { return format_volume(volume, superblock, number); },
                       [this, superblock](const Status& status) {
                         status.ok() ? finish_formatting(superblock) : postpone_formatting(status);
                       });
  });
}

// Shards in the index need no volume. Failing their disks could stop a whole cluster at the end of its upgrade.
void ShardStore::postpone_formatting(const Status& status) {
  formatting_time_ = runtime_.now() + kFormattingRetryDelay;
  if (log_ || catalog_.scan_catalog(nullptr, 1).value_or(std::vector<CatalogEntry>()).empty())
    check_change_status(status);
  if (has_failed()) return;
  runtime_.get_logger().error("cannot format the volume of disk {}, so its shards stay in the index: {}", disk_index_,
                              get_message(status));
}

// The binding is durable before the first entry, so that a missing mount is noticed.
void ShardStore::finish_formatting(const Superblock& superblock) {
  if (!log_) binding_ = {.volume_id = superblock.volume_id, .has_shard_values = true};
  WriteBatch batch;
  catalog_.stage_binding(batch, binding_);
  storage_.write(std::move(batch), [this, superblock](const Status& status) {
    if (!status.ok()) return;
    superblock_ = superblock;
    needs_formatting_ = false;
    if (!log_) log_.emplace(*this, LogState{.release_mark = 0, .binding = binding_});
  });
}

void ShardStore::detach_volume() {
  failure_.Update(absl::DataLossError("the disk is detached"));
  jobs_.cancel_jobs();
  if (!log_) return;
  log_->writer.cancel_jobs();
  log_->space.cancel_jobs();
}

void ShardStore::finish_migration() {
  if (has_failed()) return;
  binding_.has_shard_values = false;
  storage_.write_deferred([&](WriteBatch& batch) { catalog_.stage_binding(batch, binding_); },
                          [](const Status& /*status*/) {});
}

void ShardStore::check_change_status(const Status& status) {
  if (status.ok() || absl::IsOutOfRange(status) || absl::IsUnavailable(status) || has_failed()) return;
  failure_ = absl::DataLossError(status.message());
  runtime_.get_logger().error("disk {} has failed: {}", disk_index_, get_message(status));
}

Result<std::optional<CatalogEntry>> ShardStore::find_entry(const ShardId& id) {
  if (!pending_changes_.empty()) {
    const auto change = pending_changes_.find(catalog_.make_catalog_key(id));
    if (change != pending_changes_.end()) return change->second.entry;
  }
  return catalog_.find_entry(id);
}

Result<bool> ShardStore::contains_shard(const ShardId& id) {
  const auto found = find_entry(id);
  if (!found.ok()) return found.status();
  const std::optional<CatalogEntry>& entry = *found;
  return entry && !entry->is_suspect;
}

std::optional<ShardView> ShardStore::find_cached_shard(const ShardId& id) {
  const Bytes key = catalog_.make_catalog_key(id);
  const std::optional<std::string_view> value = storage_.find_cached_value(key);
  if (!value || pending_changes_.contains(key)) return std::nullopt;
  const std::optional<LogAddress> address = ShardCatalog::parse_entry({}, *value).address;
  std::optional<Result<ShardView>> shard =
      address ? read_cached_entry(id, *address, /*verify_data=*/false) : std::nullopt;
  return shard && shard->ok() ? std::optional(std::move(**shard)) : std::nullopt;
}

std::optional<Result<ShardView>> ShardStore::read_cached_entry(const ShardId& id, LogAddress address,
                                                               bool verify_data) const {
  auto cached = get_volume().find_cached_range(make_segment_name(address.segment), address.offset, address.size);
  if (!cached) return std::nullopt;
  return parse_log_entry(binding_.volume_id, address, id, std::move(*cached), verify_data);
}

void ShardStore::start_read(const ShardId& id, ShardReadMode mode, ReadCallback on_read) {
  const Bytes key = catalog_.make_catalog_key(id);
  if (const auto change = pending_changes_.find(key); change != pending_changes_.end()) {
    read_entry(change->second.entry.value_or(CatalogEntry{.id = id}), mode, std::move(on_read));
    return;
  }
  storage_.read(key, /*allows_file_range=*/false,
                [this, id = id, mode, on_read = std::move(on_read)](Result<std::optional<StoredValue>> value) mutable {
                  if (!value.ok()) {
                    on_read(value.status());
                    return;
                  }
                  const StoredValue stored = std::move(*value).value_or(StoredValue{});
                  read_entry(ShardCatalog::parse_entry(std::move(id), stored.bytes), mode, std::move(on_read));
                });
}

// A write may have replaced the shard, and freed its earlier bytes, since `entry` was found.
void ShardStore::read_entry(const CatalogEntry& entry, ShardReadMode mode, ReadCallback on_read) {
  read_data(entry, mode, [this, entry, mode, on_read = std::move(on_read)](Result<ShardView> shard) mutable {
    if (shard.ok()) {
      on_read(std::move(shard));
      return;
    }
    const std::optional<CatalogEntry> current = find_entry(entry.id).value_or(entry);
    if (current && current->address != entry.address) {
      read_entry(*current, mode, std::move(on_read));
    } else {
      on_read(current ? shard.status() : absl::NotFoundError("the shard is not on this disk"));
    }
  });
}

void ShardStore::read_data(const CatalogEntry& entry, ShardReadMode mode, ReadCallback on_read) {
  const bool verify_data = mode != ShardReadMode::kUnverified;
  if (!entry.address) {
    const Bytes key = catalog_.make_data_key(entry.id);
    storage_.read(
        key, /*allows_file_range=*/!verify_data,
        [key, shard_index = entry.id.shard_index, verify_data, on_read = std::move(on_read)](auto value) mutable {
          on_read(parse_shard_value(key, shard_index, verify_data, std::move(value)));
        });
    return;
  }
  const LogAddress address = *entry.address;
  if (mode == ShardReadMode::kFromDevice) {
    jobs_.submit_read([volume_id = binding_.volume_id, address, id = entry.id](
                          Volume& volume) { return read_uncached_log_entry(volume, volume_id, address, id); },
                      std::move(on_read));
    return;
  }
  if (std::optional<Result<ShardView>> shard = read_cached_entry(entry.id, address, verify_data)) {
    on_read(std::move(*shard));
    return;
  }
  jobs_.submit_read([volume_id = binding_.volume_id, address, id = entry.id, verify_data](
                        Volume& volume) { return read_log_entry(volume, volume_id, address, id, verify_data); },
                    std::move(on_read));
}

void ShardStore::start_probe(WriteCallback on_read, bool waits_for_writes) {
  const std::string name = log_end_.offset > 0 ? make_segment_name(log_end_.segment) : kSuperblockName;
  auto read_block = [name, bits = runtime_.get_random().draw_bits()](Volume& volume) {
    const Status status = read_uncached_block(volume, name, bits);
    return absl::IsNotFound(status) ? read_uncached_block(volume, kSuperblockName, 0) : status;
  };
  waits_for_writes ? jobs_.submit_write(std::move(read_block), std::move(on_read))
                   : jobs_.submit_read(std::move(read_block), std::move(on_read));
}

void ShardStore::start_write(CatalogEntry entry, Shard shard, WriteCallback on_durable) {
  if (has_failed()) {
    on_durable(failure_);
  } else if (log_) {
    log_->writer.append_entry({std::move(entry.id), entry.modeled_size, std::move(shard.checksums)},
                              std::move(shard.data),
                              [this, on_durable = std::move(on_durable)](const Result<LogEntry>& appended) mutable {
                                check_change_status(appended.status());
                                if (appended.ok() && appended->address.segment <= wiped_segment_) {
                                  on_durable(absl::UnavailableError("the disk was replaced"));
                                  return;
                                }
                                if (appended.ok()) index_entry(*appended);
                                on_durable(appended.status());
                              });
  } else {
    pending_changes_.erase(catalog_.make_catalog_key(entry.id));
    WriteBatch batch;
    catalog_.stage_shard(batch, entry, std::move(shard));
    on_stage_(batch, entry.id.key);
    storage_.write(std::move(batch), std::move(on_durable));
  }
}

void ShardStore::index_entry(const LogEntry& appended) {
  const auto& [header, address] = appended;
  log_end_ = {address.segment, address.get_end()};
  log_->space.handle_append(address);  // NOLINT(bugprone-unchecked-optional-access): its writer has called.
  std::optional<CatalogEntry> previous = find_entry(header.id).value_or(std::nullopt);
  // A lookup does not see a shard value that is still being written.
  if (!previous && binding_.has_shard_values) previous = {.id = header.id};
  change_entry(header.id, previous,
               CatalogEntry{.id = header.id, .modeled_size = header.modeled_size, .address = address});
}

// A store that has failed at its start lacks the binding, which an erasure would overwrite.
void ShardStore::erase_shard(const ShardId& id) {
  if (has_failed()) return;
  const Result<std::optional<CatalogEntry>> found = find_entry(id);
  if (found.ok() && !found->has_value() && !has_shard_values()) return;
  change_entry(id, found.value_or(std::nullopt).value_or(CatalogEntry{.id = id}), std::nullopt);
}

// A shard whose entry is unreadable counts as missing anyway, and a mark would overwrite its address.
bool ShardStore::mark_suspect(const ShardId& id) {
  std::optional<CatalogEntry> entry = find_entry(id).value_or(std::nullopt);
  if (!entry || has_failed() || std::exchange(entry->is_suspect, true)) return false;
  change_entry(id, std::nullopt, std::move(entry));
  return true;
}

void ShardStore::change_entry(const ShardId& id, const std::optional<CatalogEntry>& released,
                              std::optional<CatalogEntry> entry) {
  const std::optional<LogAddress> extent = released ? released->address : std::nullopt;
  const bool is_append = entry && !entry->is_suspect;
  if (extent) ++binding_.release_number;
  const auto stage = [&](WriteBatch& batch) {
    if (released) entry ? catalog_.stage_release(batch, *released) : catalog_.stage_erasure(batch, *released);
    if (extent) catalog_.stage_binding(batch, binding_);
    if (!entry) return;
    is_append ? catalog_.stage_log_entry(batch, *entry) : catalog_.stage_entry(batch, *entry);
    on_stage_(batch, id.key);
  };
  Bytes key = catalog_.make_catalog_key(id);
  storage_.write_deferred(stage, [this, key, number = ++change_count_, extent, is_append,
                                  release_number = binding_.release_number](const Status& status) {
    if (!status.ok()) return;
    const auto change = pending_changes_.find(key);
    if (change != pending_changes_.end() && change->second.number == number) pending_changes_.erase(change);
    if (log_ && is_append) log_->space.handle_indexing();
    if (log_ && extent) log_->space.add_erased_extent(*extent, release_number);
  });
  pending_changes_[std::move(key)] = {std::move(entry), change_count_};
}

absl::AnyInvocable<void()> ShardStore::stage_wipe(WriteBatch& batch) {
  catalog_.stage_wipe(batch);
  pending_changes_.clear();
  if (!log_) return [] {};
  wiped_segment_ = log_->writer.seal_segment();
  ++binding_.release_number;
  catalog_.stage_binding(batch, binding_);
  return [&space = log_->space, extents = log_->space.stage_wipe(batch, wiped_segment_),
          number = binding_.release_number] {
    for (const LogAddress extent : extents) space.add_erased_extent(extent, number);
  };
}

void ShardStore::start_maintenance(WriteCallback on_done) {
  if (!log_ || !is_maintenance_due()) {
    on_done(absl::OkStatus());
    return;
  }
  log_->space.start_step(log_->writer.is_writing(), [this, on_done = std::move(on_done)](const Status& status) mutable {
    check_change_status(status);
    on_done(status);
  });
}

void ShardStore::check_files(absl::AnyInvocable<void(const std::string& path)> on_loss) {
  if (log_ && !has_failed()) log_->space.check_next_files(std::move(on_loss));
}

}  // namespace tierq
