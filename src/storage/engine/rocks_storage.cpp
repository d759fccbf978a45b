#include "storage/engine/rocks_storage.h"

#include <fmt/format.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/version.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <array>
#include <cstdarg>
#include <cstdio>
#include <deque>
#include <map>

#include "base/checksum.h"
#include "runtime/loop/worker_pool.h"
#include "storage/engine/block_cache.h"
#include "storage/engine/commit_numbers.h"
#include "storage/engine/compaction_space.h"
#include "storage/engine/deletion_runs.h"
#include "storage/engine/directories.h"
#include "storage/engine/file_eviction.h"
#include "storage/engine/hashed_memtable.h"
#include "storage/engine/large_values.h"
#include "storage/engine/log_creation.h"
#include "storage/engine/nonblocking_reads.h"
#include "storage/engine/reserve_file.h"
#include "storage/engine/store_inspection.h"

// Debian builds RocksDB without the CRC32 instruction. The linker redirects the calls of `rocksdb::crc32c::Extend` to
// this function, which returns the same values. journal/044-large-values.md has the gain.
// NOLINTNEXTLINE(bugprone-reserved-identifier, cert-dcl*, readability-identifier-naming)
extern "C" std::uint32_t __wrap__ZN7rocksdb6crc32c6ExtendEjPKcm(std::uint32_t crc, const char* data, std::size_t size) {
  return tierq::compute_crc32c({data, size}, crc);
}

namespace tierq {
namespace {

constexpr std::size_t kMemtableSize = 4 * kMiB;

// A group takes no more batches once it has this many bytes, which bounds the overshoot of a memtable.
constexpr std::size_t kMaxGroupSize = 2 * kMiB;

// Bounds the delay that erasing a whole disk adds to each write.
constexpr std::size_t kMaxReleasesPerGroup = 64;

// Reads that may wait for devices at the same time: more than a node has disks.
constexpr std::size_t kMaxReaderThreadCount = 16;
constexpr Duration kReaderIdleTimeout = 500ms;

// The erased keys that a scan in `run_nonblocking` may step over. A deletion marker costs about 0.1 us, and a key under
// a range tombstone 1.4 us.
constexpr std::size_t kMaxSkippedMarkerCount = 1024;
constexpr std::size_t kMaxCoveredKeyCount = 256;

// A node has at most this many disks.
constexpr std::size_t kMaxVolumeCount = 255;

// Sends RocksDB's errors to the process's log, from any thread. Its own logger writes a file in the store's directory,
// and Debian's build aborts when that file is appended to after a failure, as on a full volume.
class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger(const std::string& name, const PinnedDirectory& directory)
      : Logger(rocksdb::ERROR_LEVEL),
        directory_(directory),
        logger_(name, std::make_shared<spdlog::sinks::stderr_sink_mt>()) {}

  void Logv(const char* /*format*/, va_list /*arguments*/) override {}

  [[gnu::format(printf, 3, 0)]] void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level != rocksdb::ERROR_LEVEL && level != rocksdb::FATAL_LEVEL) return;
    std::array<char, 1024> message{};
    if (std::vsnprintf(message.data(), message.size(), format, arguments) > 0)
      logger_.error("RocksDB: {}", directory_.restore_name(message.data()));
  }

 private:
  const PinnedDirectory& directory_;
  spdlog::logger logger_;
};

// After NoSpace, RocksDB would resume by itself, whatever `max_bgerror_resume_count` is. That recovery can wait forever
// for a flush, and closing the database waits for it. A storage resumes only by being opened again.
class AutoRecoveryDisabler final : public rocksdb::EventListener {
 public:
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* auto_recovery) override {
    *auto_recovery = false;
  }
};

// About the records of one page of a merge, so that a hard disk seeks once for each table.
constexpr std::size_t kPrefetchReadSize = 64 * kKiB;

// A row costs a fiftieth of a block, and the page cache has the blocks too.
std::uint64_t get_block_cache_size(const StorageLayout& layout) {
  return layout.rows.read_spaces.empty() ? layout.cache_size : layout.cache_size / 4;
}

// Sized for 1,000 nodes on one machine. journal/031-rocksdb.md has the measurements.
rocksdb::Options make_options(const std::shared_ptr<BlockCache>& block_cache) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = block_cache->get_cache();
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.data_block_index_type = rocksdb::BlockBasedTableOptions::kDataBlockBinaryAndHash;
  table.checksum = rocksdb::kXXH3;

  rocksdb::Options options;
  options.create_missing_column_families = true;
  // Otherwise a log could be the only copy of extents whose keys are in a table, and no earlier state would be whole.
  options.atomic_flush = true;
  options.max_total_wal_size = 4 * kMemtableSize;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.listeners.push_back(block_cache);
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = kMemtableSize;
  options.max_write_buffer_number = 3;
  options.memtable_factory = make_hashed_memtable_factory();
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = 4 * kMemtableSize;
  options.target_file_size_base = 4 * kMemtableSize;

  // A compaction needs as much free space as its inputs take. The default of 25 tables exceeds a full node's reserve.
  options.max_compaction_bytes = 3 * options.target_file_size_base;
#if ROCKSDB_MAJOR == 8 || (ROCKSDB_MAJOR == 7 && ROCKSDB_MINOR >= 8)
  options.ignore_max_compaction_bytes_for_input = false;
#endif

  // Compactions move the values in the blob files of earlier versions into tables. No new ones are written, because
  // `max_compaction_bytes` does not count them.
  options.enable_blob_garbage_collection = true;
  options.blob_garbage_collection_force_threshold = 0.5;

  // After a failed sync, the page cache may show data that is not on the disk.
  options.max_bgerror_resume_count = 0;
  options.listeners.push_back(std::make_shared<AutoRecoveryDisabler>());
  options.allow_concurrent_memtable_write = false;
  options.allow_fallocate = false;  // Preallocation costs 8 MiB per node, in memory on tmpfs.
  options.max_open_files = 4096;
  options.max_manifest_file_size = 16 * kMiB;
  options.max_file_opening_threads = 1;
  options.avoid_flush_during_shutdown = true;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// A write that waits for a compaction fails with Incomplete if that does, and has the compaction's error only as text.
// So is EDQUOT.
bool is_out_of_space(const rocksdb::Status& status) {
  return status.IsNoSpace() ||
         (!status.ok() && status.ToString().find(std::generic_category().message(EDQUOT)) != std::string::npos) ||
         (status.IsIncomplete() && status.ToString().find(rocksdb::Status::NoSpace().ToString()) != std::string::npos);
}

Status convert_status(const rocksdb::Status& status, const PinnedDirectory& directory) {
  if (status.ok()) return absl::OkStatus();
  return {is_out_of_space(status) ? absl::StatusCode::kOutOfRange : absl::StatusCode::kDataLoss,
          directory.restore_name(status.ToString())};
}

// The caller fails a disk whose records are reported as lost, so a lack of descriptors or memory must not be. ext4 and
// XFS report damaged metadata as EBADMSG and EUCLEAN. RocksDB keeps an errno only as text.
Status convert_read_status(const rocksdb::Status& status, const PinnedDirectory& directory) {
  if (status.ok()) return absl::OkStatus();
  const std::string message = status.ToString();
  const bool is_lost = status.IsCorruption() || std::ranges::any_of(std::array{EIO, EBADMSG, EUCLEAN}, [&](int error) {
                         return message.find(std::generic_category().message(error)) != std::string::npos;
                       });
  return {is_lost ? absl::StatusCode::kDataLoss : absl::StatusCode::kUnavailable, directory.restore_name(message)};
}

class RocksStorage final : public Storage, private EventSource {
 public:
  RocksStorage(RealRuntime& runtime, std::shared_ptr<const PinnedDirectory> directory,
               std::unique_ptr<CommitGapFilter> gap_filter, LogCreationGuard log_guard,
               std::shared_ptr<CompactionSpaceGuard> space_guard, std::unique_ptr<rocksdb::DB> database,
               rocksdb::ColumnFamilyHandle* extent_family, std::string point_erased_spaces, ReserveFile reserve,
               std::shared_ptr<BlockCache> block_cache, StorageLayout layout)
      : EventSource(runtime.get_event_loop()),
        logger_(runtime.get_logger()),
        directory_(std::move(directory)),
        point_erased_spaces_(std::move(point_erased_spaces)),
        unconfirmed_spaces_(point_erased_spaces_ + layout.hint_spaces),
        reserve_(std::move(reserve)),
        gap_filter_(std::move(gap_filter)),
        log_guard_(std::move(log_guard)),
        space_guard_(std::move(space_guard)),
        database_(std::move(database)),
        large_values_(*database_, extent_family, runtime.get_timers()),
        block_cache_(std::move(block_cache)),
        rows_(layout.rows, layout.cache_size - (layout.cache_size / 4)),
        volume_locations_(std::move(layout.volumes)),
        volume_workers_(runtime.get_event_loop(), kMaxVolumeCount * kMaxVolumeThreadCount, kReaderIdleTimeout,
                        DescriptorTable::kPrivate),
        readers_(runtime.get_event_loop(), kMaxReaderThreadCount, kReaderIdleTimeout),
        writer_(runtime.get_event_loop()) {
    block_cache_->measure_tables(*database_);
    grow_row_cache();
  }

  rocksdb::Status open_for_reading() {
    write_status_ = absl::FailedPreconditionError("the store is open for reading only");
    is_read_only_ = true;
    return large_values_.open_for_reading();
  }

  rocksdb::Status recover_state(bool is_new_store) {
    if (gap_filter_->has_found_gap())
      logger_.error("{} has lost a log or a part of its MANIFEST, and is recovered up to there",
                    directory_->get_name());
    rocksdb::Status status = large_values_.recover_state(is_new_store);
    if (const std::uint64_t count = large_values_.get_damaged_count(); count > 0)
      logger_.error("{} values are missing from the .values files in {}", count, directory_->get_name());
    return status;
  }

  Result<std::optional<Bytes>> get(std::string_view key) override {
    if (const std::optional<RowCache::Row> row = rows_.find_row(key)) return std::optional<Bytes>(row->value);
    Result<std::optional<Bytes>> value = read_value(read_options_, key);
    if (value.ok()) rows_.fill_row(key, {*value});
    return value;
  }

  // A reader thread's result fills no row, because a write may have replaced it by the time it arrives.
  void read(std::string_view key, bool allows_file_range, ReadCallback on_read) override {
    if (const std::optional<RowCache::Row> row = rows_.find_row(key)) {
      on_read(to_stored_value(std::optional<Bytes>(row->value)));
      return;
    }
    if (std::optional<StoredValue> value = large_values_.find_cached_value(key, allows_file_range)) {
      if (value->bulk.get_size() == 0) rows_.fill_row(key, {value->bytes});
      on_read(std::move(value));
      return;
    }
    const auto result = std::make_shared<Result<std::optional<Bytes>>>();
    readers_.submit_job(
        [this, result, key = Bytes(key)] { *result = read_value(read_options_, key); },
        [result, on_read = std::move(on_read)]() mutable { on_read(to_stored_value(std::move(*result))); });
  }

  bool is_cached(std::string_view key) override {
    if (rows_.find_row(key)) return true;
    const NonblockingReadScope scope;
    rocksdb::PinnableSlice value;
    const rocksdb::Status status = database_->Get(read_options_, database_->DefaultColumnFamily(), key, &value);
    if (status.IsNotFound()) rows_.fill_row(key, {});
    if (status.ok() && !large_values_.may_be_placeholder(key, value.ToStringView()))
      rows_.fill_row(key, {value.ToStringView()});
    return status.ok() || status.IsNotFound();
  }

  std::optional<std::string_view> find_cached_value(std::string_view key) override {
    return rows_.find_row(key).value_or(RowCache::Row{}).value;
  }

  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    if (begin >= end) return absl::OkStatus();
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions get_options;
    get_options.fill_cache = false;  // A sweep over all groups would evict the hot records.
    rocksdb::ReadOptions options = get_options;
    options.iterate_upper_bound = &upper_bound;
    // Before RocksDB 8.7, an iterator that applies range tombstones can drop a read error and omit the rest of a level.
    // A get has no such fault, so it decides whether a tombstone covers a key.
    options.ignore_range_deletions = true;
    const bool is_bounded = NonblockingReadScope::is_active();
    if (is_bounded) options.max_skippable_internal_keys = kMaxSkippedMarkerCount;
    std::size_t covered_count = 0;
    const bool needs_confirmation = std::ranges::none_of(unconfirmed_spaces_, [&](char space) {
      const std::array next_space{static_cast<char>(space + 1)};
      return begin.starts_with(space) && (end.starts_with(space) || std::ranges::equal(end, next_space));
    });
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    Result<std::optional<Bytes>> current;
    for (iterator->Seek(begin); iterator->Valid(); iterator->Next()) {
      const std::string_view key = iterator->key().ToStringView();
      std::string_view value = iterator->value().ToStringView();
      if (needs_confirmation || large_values_.may_be_placeholder(key, value)) {
        current = read_value(get_options, key);
        if (!current.ok()) return current.status();
        const std::optional<Bytes>& current_value = *current;
        if (!current_value && is_bounded && ++covered_count > kMaxCoveredKeyCount)
          return absl::UnavailableError("the range has many erased keys");
        if (!current_value) continue;
        value = *current_value;
      }
      if (!visitor(key, value)) break;
    }
    return convert_read_status(iterator->status(), *directory_);
  }

  void prefetch(const ScanRange& range, PrefetchCallback on_cached) override {
    if (is_range_cached(range)) {
      on_cached();
      return;
    }
    readers_.submit_job([this, range] { iterate_range(range, kPrefetchReadSize); }, std::move(on_cached));
  }

  void evict_range(const Bytes& begin, const Bytes& end, PrefetchCallback on_evicted) override {
    readers_.submit_job(
        [this, begin, end] {
          evict_value_files(*database_, directory_->get_pinned_path(), begin, end);
          block_cache_->get_cache()->EraseUnRefEntries();
        },
        std::move(on_evicted));
  }

  void run_nonblocking(absl::FunctionRef<void()> function) override {
    const NonblockingReadScope scope;
    function();
  }

  void read_range(const ScanRange& range, RangeCallback on_read) override {
    Result<RangeEntries> entries;
    run_nonblocking([&] { entries = collect_entries(range); });
    if (entries.ok()) {
      on_read(std::move(entries));
      return;
    }
    const auto result = std::make_shared<Result<RangeEntries>>();
    readers_.submit_job([this, result, range] { *result = collect_entries(range); },
                        [result, on_read = std::move(on_read)]() mutable { on_read(std::move(*result)); });
  }

  void write(WriteBatch batch, WriteCallback on_durable) override {
    waiting_.push_back({std::move(batch), std::move(on_durable)});
    request_flush();
  }

  void check_files(WriteCallback on_checked) override {
    waiting_.push_back({.on_durable = std::move(on_checked), .checks_files = true});
    request_flush();
  }

  std::uint64_t get_free_bytes() override { return directory_->get_free_bytes(); }

  Volume& get_volume(std::uint8_t disk_index) override {
    std::unique_ptr<ClosableVolume>& volume = volumes_[disk_index];
    if (volume) return *volume;
    VolumeLocation location = disk_index < volume_locations_.size() ? volume_locations_[disk_index] : VolumeLocation{};
    if (location.directory.empty()) {
      const std::string suffix = fmt::format("/disk-{}", disk_index);
      location.directory = directory_->get_pinned_path() + suffix;
      location.creates_directory = !is_read_only_;
      location.name = directory_->get_name() + suffix;
    }
    volume = open_file_volume(location, volume_workers_);
    return *volume;
  }

  void reopen_volume(std::uint8_t disk_index, std::optional<std::string> path) override {
    if (auto volume = volumes_.extract(disk_index)) closed_volumes_.emplace_back(std::move(volume.mapped()))->close();
    volume_locations_.resize(std::max<std::size_t>(volume_locations_.size(), disk_index + 1));
    if (path) volume_locations_[disk_index].directory = *path;
    volume_locations_[disk_index].is_failed = !path;
  }

 private:
  struct PendingWrite {
    WriteBatch batch;
    WriteCallback on_durable;
    bool checks_files = false;
  };

  // A small store would fill a fixed capacity with the rows of erased keys, and so seem to leak.
  void grow_row_cache() { rows_.reserve_capacity(block_cache_->get_table_bytes()); }

  bool is_range_cached(const ScanRange& range) {
    const NonblockingReadScope scope;
    return iterate_range(range, /*readahead_size=*/0);
  }

  // Returns whether every read succeeded. It fills only the page cache, as `scan` does.
  bool iterate_range(const ScanRange& range, std::size_t readahead_size) {
    const rocksdb::Slice upper_bound(range.end);
    rocksdb::ReadOptions options;
    options.fill_cache = false;
    options.ignore_range_deletions = true;
    options.iterate_upper_bound = &upper_bound;
    options.readahead_size = readahead_size;
    if (NonblockingReadScope::is_active()) options.max_skippable_internal_keys = kMaxSkippedMarkerCount;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    iterator->Seek(range.begin);
    for (std::size_t count = 1; count < range.max_count && iterator->Valid(); ++count) iterator->Next();
    return iterator->status().ok();
  }

  Result<std::optional<Bytes>> read_value(const rocksdb::ReadOptions& options, std::string_view key) {
    std::optional<Bytes> value(std::in_place);
    rocksdb::Status status = database_->Get(options, key, &*value);
    if (status.ok() && large_values_.may_be_placeholder(key, *value)) status = large_values_.read_value(key, *value);
    if (status.IsNotFound()) {
      value.reset();
    } else if (!status.ok()) {
      return convert_read_status(status, *directory_);
    }
    return value;
  }

  // Starts a group at the end of the pass, so that all the writes of one pass share a wake-up and a sync.
  void flush() override {
    if (!group_.empty() || waiting_.empty()) return;
    std::size_t size = 0;
    while (!waiting_.empty() && size < kMaxGroupSize) {
      for (const auto& mutation : waiting_.front().batch.mutations) size += mutation.key.size() + mutation.value.size();
      rows_.start_batch(waiting_.front().batch);
      group_.push_back(std::move(waiting_.front()));
      waiting_.pop_front();
    }
    writer_.submit_job([this, size] { write_group(size); }, [this] { complete_group(); });
  }

  Status stage_mutation(rocksdb::WriteBatch& batch, const WriteBatch::Mutation& mutation) {
    if (mutation.kind == WriteBatch::Kind::kEraseRange) {
      for (const char space : point_erased_spaces_) {
        const Bytes first_key = std::max(mutation.key, Bytes(1, space));
        if (first_key.starts_with(space) && first_key < mutation.value) {
          return absl::InternalError(fmt::format("erase_range covers the point-erased key space {:?}", space));
        }
      }
    }
    return convert_status(large_values_.stage_mutation(batch, mutation), *directory_);
  }

  // RocksDB syncs the log before it makes the batch visible to reads.
  void write_group(std::size_t size) {
    rocksdb::WriteBatch merged(std::min(size, LargeValues::kMinSize) + (16 * group_.size()));
    for (const PendingWrite& pending : group_) {
      for (const auto& mutation : pending.batch.mutations) {
        if (write_status_.ok()) write_status_ = stage_mutation(merged, mutation);
      }
    }
    if (write_status_.ok()) write_status_ = convert_status(large_values_.prepare_commit(merged), *directory_);
    if (write_status_.ok() && merged.Count() > 0) {
      space_guard_->delay_write(merged.GetDataSize());
      rocksdb::WriteOptions options;
      options.sync = true;
      write_status_ = convert_status(database_->Write(options, &merged), *directory_);
    }
    if (absl::IsOutOfRange(write_status_)) reserve_.free_space();
    if (!write_status_.ok()) return;
    release_status_ = large_values_.release_space(kMaxReleasesPerGroup);
    if (std::ranges::none_of(group_, &PendingWrite::checks_files)) return;
    has_lost_segment_ = !large_values_.check_next_segments();
    reserve_.update_allocation();
  }

  void complete_group() {
    const Status status = write_status_;
    if (!status.ok() && !std::exchange(failure_logged_, true)) {
      logger_.error("{} accepts no more writes until it is opened again: {}", directory_->get_name(),
                    get_message(status));
    }
    if (!std::exchange(release_failure_logged_, !release_status_.ok()) && !release_status_.ok()) {
      logger_.warn("cannot free the space of an erased value: {}",
                   directory_->restore_name(release_status_.ToString()));
    }
    for (const PendingWrite& pending : group_) {
      large_values_.forget_entries(pending.batch);
      if (status.ok()) rows_.finish_batch(pending.batch);
    }
    rows_.finish_group();
    grow_row_cache();
    if (status.ok() && waiting_.empty() && large_values_.has_unreleased_space()) waiting_.emplace_back();
    request_flush();
    EventLoop& loop = get_loop();
    const Key key = get_key();
    const Status file_status =
        status.ok() && has_lost_segment_
            ? absl::NotFoundError(fmt::format("a .values file in {} is missing or truncated", directory_->get_name()))
            : status;
    for (PendingWrite& pending : std::exchange(group_, {})) {
      if (pending.on_durable && loop.find_source(key) != nullptr)
        pending.on_durable(pending.checks_files ? file_status : status);
    }
  }

  spdlog::logger& logger_;
  std::shared_ptr<const PinnedDirectory> directory_;
  const std::string point_erased_spaces_;
  const std::string unconfirmed_spaces_;         // Their scans make no gets.
  ReserveFile reserve_;                          // For the writer thread.
  std::unique_ptr<CommitGapFilter> gap_filter_;  // The options of `database_` point to it.
  LogCreationGuard log_guard_;                   // Owns the environment of `database_`.
  std::shared_ptr<CompactionSpaceGuard> space_guard_;
  std::unique_ptr<rocksdb::DB> database_;
  LargeValues large_values_;
  std::shared_ptr<BlockCache> block_cache_;
  RowCache rows_;  // For the event loop.
  rocksdb::ReadOptions read_options_;
  std::deque<PendingWrite> waiting_;  // Bounded by the callers, which hold a request until its callback runs.
  bool failure_logged_ = false;
  bool release_failure_logged_ = false;

  // The writer thread owns these from `submit_job` to `complete_group`.
  std::vector<PendingWrite> group_;
  Status write_status_;
  rocksdb::Status release_status_;
  bool has_lost_segment_ = false;

  bool is_read_only_ = false;
  std::vector<VolumeLocation> volume_locations_;
  std::map<std::uint8_t, std::unique_ptr<ClosableVolume>> volumes_;
  std::vector<std::unique_ptr<ClosableVolume>> closed_volumes_;  // A few for each command of an operator.
  WorkerPool volume_workers_;
  WorkerPool readers_;
  WorkerThread writer_;
};

}  // namespace

Result<std::unique_ptr<Storage>> open_rocks_storage(RealRuntime& runtime, const std::filesystem::path& directory,
                                                    std::string point_erased_spaces, rocksdb::Env* environment,
                                                    StorageLayout layout) {
  std::shared_ptr<const PinnedDirectory> pinned;
  const auto make_error = [&](const std::string& cause, bool lacks_space = false) {
    if (lacks_space && pinned && !layout.is_read_only) ReserveFile(*pinned, layout.reserve_size).free_space();
    return Status(lacks_space ? absl::StatusCode::kOutOfRange : absl::StatusCode::kFailedPrecondition,
                  fmt::format("cannot open the store in {}: {}", directory.string(),
                              pinned ? pinned->restore_name(cause) : cause));
  };
  if (const std::error_code error = create_store_directory(directory))
    return make_error(error.message(), error == std::errc::no_space_on_device || error.value() == EDQUOT);
  Result<PinnedDirectory> pin = PinnedDirectory::pin(directory);
  if (!pin.ok()) return make_error(get_message(pin.status()));
  pinned = std::make_shared<const PinnedDirectory>(std::move(*pin));
  const std::string& path = pinned->get_pinned_path();
  ReserveFile reserve(*pinned, layout.reserve_size);
  if (!layout.is_read_only) reserve.free_if_resized();
  const auto block_cache = std::make_shared<BlockCache>(get_block_cache_size(layout));
  rocksdb::Options options = make_options(block_cache);
  options.table_properties_collector_factories.push_back(make_deletion_run_detector(point_erased_spaces));
  options.info_log = std::make_shared<ErrorLogger>(runtime.get_logger().name(), *pinned);
  const auto space_guard = std::make_shared<CompactionSpaceGuard>(
      (environment != nullptr ? *environment : get_storage_environment()).GetFileSystem(), path);
  options.listeners.push_back(space_guard);
  LogCreationGuard log_guard(space_guard->make_file_system());
  options.env = &log_guard.get_environment();
  // Nodes take writes at equal rates. With equal memtables, all of them would flush and compact at the same time.
  options.write_buffer_size -= runtime.get_random().draw_below(kMemtableSize / 2);
  const Result<StoreInspection> inspection = inspect_store(path, options);
  if (!inspection.ok()) return make_error(std::string(inspection.status().message()));
  options.create_if_missing = inspection->is_new;
  auto gap_filter = std::make_unique<CommitGapFilter>(inspection->flushed_commit_number);
  options.wal_filter = gap_filter.get();
  rocksdb::DB* database = nullptr;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  const std::vector<rocksdb::ColumnFamilyDescriptor> descriptors = {{rocksdb::kDefaultColumnFamilyName, options},
                                                                    {LargeValues::kFamilyName, options}};
  rocksdb::Status status = layout.is_read_only
                               ? rocksdb::DB::OpenForReadOnly(options, path, descriptors, &families, &database)
                               : rocksdb::DB::Open(options, path, descriptors, &families, &database);
  if (!status.ok()) return make_error(status.ToString(), is_out_of_space(status));
  log_guard.defer_errors();
  delete families[0];  // The database has its own handle of the default family.
  auto storage = std::make_unique<RocksStorage>(runtime, pinned, std::move(gap_filter), std::move(log_guard),
                                                space_guard, std::unique_ptr<rocksdb::DB>(database), families[1],
                                                std::move(point_erased_spaces), reserve, block_cache, layout);
  status = layout.is_read_only ? storage->open_for_reading() : storage->recover_state(inspection->is_new);
  if (!status.ok()) return make_error(status.ToString(), is_out_of_space(status));
  return storage;
}

}  // namespace tierq
