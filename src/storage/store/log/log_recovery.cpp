#include "storage/store/log/log_recovery.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>

#include <ranges>

#include "runtime/completion.h"
#include "runtime/storage_keys.h"
#include "storage/store/dirty_key_queue.h"
#include "storage/store/log/volume_jobs.h"

namespace tierq {
namespace {

constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max();

// The node's other disks wait for a recovery. This is half of the default `out_timeout`, and enough for a few bad
// sectors, each of which a hard disk retries for 7 s.
constexpr Duration kFailedReadBudget = 30s;

// The page cache drops only whole folios.
constexpr std::uint32_t kMaxFolioSize = 2 * kMiB;

// After a crash of the process or a failed sync, the page cache can have entries that the device lacks.
Result<SegmentScan> scan_durable_entries(Volume& volume, std::uint64_t volume_id, std::uint32_t segment,
                                         std::uint32_t offset) {
  const auto file = volume.open_file(make_segment_name(segment));
  if (!file.ok()) return file.status();
  if (Status status = (*file)->sync(); !status.ok()) return status;
  (*file)->drop_cached_range(offset - (offset % kMaxFolioSize), 0);
  return scan_segment(**file, volume_id, segment, offset);
}

bool is_allocated(const std::vector<VolumeFile::Range>& ranges, LogAddress address) {
  const auto range = std::ranges::upper_bound(ranges, address.offset, {}, &VolumeFile::Range::end);
  return range != ranges.end() && range->begin <= address.offset && range->end >= address.offset + address.size;
}

// Returns those of one segment's `entries` that the volume lacks. A hole or a truncation is visible without a read. An
// earlier copy of the file has zeros in the place of its last entries, so these are read until one is intact. A
// shared block may have been freed and used again.
Result<std::vector<ListedEntry>> find_missing_entries(Volume& volume, std::uint64_t volume_id,
                                                      std::vector<ListedEntry> entries) {
  const auto file = volume.open_file(make_segment_name(entries.front().address.segment));
  if (absl::IsNotFound(file.status())) return entries;
  const auto ranges = file.ok() ? (*file)->list_data_ranges() : file.status();
  if (!ranges.ok()) return ranges.status();
  std::vector<ListedEntry> missing;
  bool has_intact_entry = false;
  for (ListedEntry& entry : std::views::reverse(entries)) {
    if (has_intact_entry && !entry.address.is_packed() && is_allocated(*ranges, entry.address)) continue;
    // Packed entries share blocks, which the page cache then reads only once.
    const bool is_intact = has_intact_entry
                               ? read_log_entry(volume, volume_id, entry.address, entry.id, /*verify_data=*/true).ok()
                               : read_uncached_log_entry(volume, volume_id, entry.address, entry.id).ok();
    if (is_intact) {
      has_intact_entry = true;
    } else {
      missing.push_back(std::move(entry));
    }
  }
  return missing;
}

class LogRecovery {
 public:
  LogRecovery(Runtime& runtime, Storage& storage, std::uint8_t disk_index, LogState& state)
      : runtime_(runtime),
        storage_(storage),
        volume_(storage.get_volume(disk_index)),
        disk_index_(disk_index),
        catalog_(storage, disk_index),
        state_(state) {}

  Task<Status> run_recovery() {
    auto ends = catalog_.load_segment_ends();
    if (!ends.ok()) co_return ends.status();
    ends_ = std::move(*ends);
    Status status = co_await bind_volume();
    if (status.ok()) status = co_await replay_segments();
    if (status.ok()) status = co_await report_missing_entries();
    if (!status.ok()) co_return status;
    auto extents = catalog_.load_erased_extents();
    if (!extents.ok()) co_return extents.status();
    state_.erased_extents.insert(state_.erased_extents.end(), extents->begin(), extents->end());
    for (auto& [segment, size] : state_.segment_sizes) size = std::min(size, ends_[segment]);
    if (!ends_.empty()) state_.last_segment = ends_.rbegin()->first;
    co_return absl::OkStatus();
  }

 private:
  Task<Status> write_batch(WriteBatch batch) {
    if (batch.mutations.empty()) co_return absl::OkStatus();
    co_return co_await await_callback<Status>(runtime_,
                                              [&](const auto& on_done) { storage_.write(std::move(batch), on_done); });
  }

  Task<Status> bind_volume() {
    if (state_.binding.volume_id != 0) co_return absl::OkStatus();
    const auto entries = co_await catalog_.read_catalog(runtime_, nullptr, 1);
    if (!entries.ok()) co_return entries.status();
    is_rebuilding_ = true;
    state_.binding = {state_.superblock.value_or(Superblock{}).volume_id, state_.release_mark.value_or(0),
                      /*has_shard_values=*/!entries->empty()};
    WriteBatch batch;
    catalog_.stage_binding(batch, state_.binding);
    batch.erase(make_storage_key(KeySpace::kAuditProgress, disk_index_));
    co_return co_await write_batch(std::move(batch));
  }

  // In ascending order, so that an interruption leaves only the index's last segment incomplete.
  Task<Status> replay_segments() {
    std::vector<LogAddress> tails;
    for (const auto& [segment, size] : state_.segment_sizes) {
      if (const std::optional<std::uint32_t> offset = find_replay_offset(ends_, segment)) {
        tails.push_back({segment, *offset, size - std::min(size, *offset)});
      }
    }
    const auto erased_extents = catalog_.load_erased_extents();
    if (!erased_extents.ok()) co_return erased_extents.status();
    std::size_t entry_count = 0;
    for (const LogAddress tail : tails) {
      state_.erased_extents.push_back({tail.segment});  // The segment may be empty.
      if (tail.size == 0) continue;
      auto scan_tail = [volume_id = state_.binding.volume_id, tail](Volume& volume) {
        return scan_durable_entries(volume, volume_id, tail.segment, tail.offset);
      };
      const Result<SegmentScan> scan = co_await await_job(runtime_, volume_, scan_tail, max_failed_read_time_);
      if (!scan.ok()) co_return scan.status();
      // An earlier start may have found garbage where another copy of the volume has entries.
      WriteBatch batch;
      for (auto extent = std::ranges::lower_bound(*erased_extents, LogAddress{tail.segment, tail.offset});
           extent != erased_extents->end() && extent->segment == tail.segment; ++extent) {
        catalog_.stage_freed_extent(batch, *extent);
      }
      for (const LogAddress extent : scan->garbage) catalog_.stage_erased_extent(batch, extent);
      Status status = stage_entries(batch, scan->entries);
      if (status.ok()) status = co_await write_batch(std::move(batch));
      if (!status.ok()) co_return status;
      if (!scan->entries.empty()) ends_[tail.segment] = scan->entries.back().address.get_end();
      entry_count += scan->entries.size();
    }
    if (entry_count > 0)
      runtime_.get_logger().info("the index has taken {} shards from the log of disk {}", entry_count, disk_index_);
    co_return absl::OkStatus();
  }

  // An entry may be garbage, which its dirty key reveals. After a rebuild, the audit of the catalog does.
  Status stage_entries(WriteBatch& batch, const std::vector<LogEntry>& entries) {
    DirtyKeyQueue dirty_keys(storage_, /*start_epoch=*/0);
    absl::flat_hash_map<Bytes, CatalogEntry> staged;
    for (const auto& [header, address] : entries) {
      const CatalogEntry entry{.id = header.id, .modeled_size = header.modeled_size, .address = address};
      const auto [position, is_new] = staged.try_emplace(catalog_.make_catalog_key(entry.id), entry);
      const Result<std::optional<CatalogEntry>> found =
          is_new ? catalog_.find_entry(entry.id) : std::optional(std::exchange(position->second, entry));
      if (!found.ok()) return found.status();
      if (const std::optional<CatalogEntry>& previous = *found) {
        catalog_.stage_release(batch, *previous);
        ++state_.binding.release_number;
      }
      catalog_.stage_log_entry(batch, entry);
      if (!is_rebuilding_) dirty_keys.stage_key(batch, disk_index_, entry.id.key);
    }
    if (!entries.empty()) catalog_.stage_binding(batch, state_.binding);
    return absl::OkStatus();
  }

  Task<Status> report_missing_entries() {
    for (const auto& [segment, end] : ends_) {
      const auto size = state_.segment_sizes.find(segment);
      const bool is_short = size == state_.segment_sizes.end() || size->second < end;
      if (!is_short && !may_list_freed_entries_) {
        // An earlier copy of any other segment can have the same size, because of its padding or a shared block.
        if (end > kLogSegmentSize && size->second == round_up_to_block(end)) continue;
        const Status status = co_await check_last_entry(segment, end);
        if (status.ok()) continue;
        if (absl::IsDeadlineExceeded(status)) co_return status;
      }
      if (Status status = co_await check_segment(segment); !status.ok()) co_return status;
    }
    if (state_.release_mark <= state_.binding.release_number) co_return absl::OkStatus();
    state_.binding.release_number = state_.release_mark.value_or(0);
    WriteBatch batch;
    catalog_.stage_binding(batch, state_.binding);
    co_return co_await write_batch(std::move(batch));
  }

  // Succeeds if the last entry that the index lists in `segment` is intact.
  Task<Status> check_last_entry(std::uint32_t segment, std::uint32_t end) {
    std::vector<ListedEntry> entries;
    for (std::uint32_t begin = end, distance = kVolumeBlockSize; entries.empty() && begin > 0; distance *= 2) {
      begin -= std::min(begin, distance);
      entries = catalog_.scan_log({segment, begin}, {segment + 1}, kNoLimit).value_or(entries);
    }
    if (entries.empty()) co_return absl::NotFoundError("the segment has no entry");
    auto read_entry = [volume_id = state_.binding.volume_id, entry = entries.back()](Volume& volume) {
      return read_uncached_log_entry(volume, volume_id, entry.address, entry.id).status();
    };
    co_return co_await await_job(runtime_, volume_, std::move(read_entry), max_failed_read_time_);
  }

  Task<Status> check_segment(std::uint32_t segment) {
    auto entries = catalog_.scan_log({segment}, {segment + 1}, kNoLimit);
    if (!entries.ok()) co_return entries.status();
    if (entries->empty()) {
      state_.erased_extents.push_back({segment, 0, kMaxLogOffset});
      co_return absl::OkStatus();
    }
    auto find_missing = [volume_id = state_.binding.volume_id, listed = std::move(*entries)](Volume& volume) mutable {
      return find_missing_entries(volume, volume_id, std::move(listed));
    };
    const auto missing = co_await await_job(runtime_, volume_, std::move(find_missing), max_failed_read_time_);
    if (!missing.ok()) co_return missing.status();
    WriteBatch batch;
    for (const ListedEntry& entry : *missing) {
      if (!catalog_.find_entry(entry.id).value_or(std::nullopt).value_or(CatalogEntry{}).is_suspect)
        batch.put(make_storage_key(KeySpace::kDamageReport, catalog_.make_data_key(entry.id)), {});
    }
    if (!batch.mutations.empty()) {
      runtime_.get_logger().error("{} shards are missing from {}/{}", batch.mutations.size(), volume_.get_name(),
                                  make_segment_name(segment));
    }
    co_return co_await write_batch(std::move(batch));
  }

  Runtime& runtime_;
  Storage& storage_;
  Volume& volume_;
  std::uint8_t disk_index_;
  ShardCatalog catalog_;
  LogState& state_;

  // The index may be an earlier state than the one whose erasures the volume has freed.
  bool may_list_freed_entries_ =
      state_.binding.volume_id != 0 && (!state_.release_mark || state_.release_mark > state_.binding.release_number);

  Duration max_failed_read_time_ = volume_.get_failed_read_time() + kFailedReadBudget;
  bool is_rebuilding_ = false;
  absl::btree_map<std::uint32_t, std::uint32_t> ends_;
};

}  // namespace

Result<LogState> inspect_volume(Volume& volume) {
  const auto sizes = volume.list_file_sizes();
  if (!sizes.ok()) return sizes.status();
  const auto superblock = load_superblock(volume);
  if (!superblock.ok()) return superblock.status();
  LogState state{.superblock = *superblock,
                 .release_mark = load_release_mark(volume),
                 .has_empty_disk_marker = sizes->contains(kEmptyDiskMarkerName)};
  for (const auto& [name, size] : *sizes) {
    if (const std::optional<std::uint32_t> segment = parse_segment_name(name))
      state.segment_sizes[*segment] = static_cast<std::uint32_t>(std::min<std::uint64_t>(size, kMaxLogOffset));
  }
  return state;
}

Task<Status> recover_log(Runtime& runtime, Storage& storage, std::uint8_t disk_index, LogState& state) {
  LogRecovery recovery(runtime, storage, disk_index, state);
  co_return co_await recovery.run_recovery();
}

}  // namespace tierq
