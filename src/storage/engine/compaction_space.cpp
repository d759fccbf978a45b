#include "storage/engine/compaction_space.h"

#include <rocksdb/db.h>

#include <algorithm>
#include <limits>
#include <utility>

namespace tierq {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

// For the logs and flushes of concurrent writes. A compaction that begins with little space leaves a quarter of it, so
// that small ones can still free some.
constexpr std::uint64_t kMaxMarginBytes = 32 * kMiB;

// Bytes per second. Compactions write each of them some tens of times.
constexpr double kDelayedWriteRate = 512 * kKiB;

// Less than the time after which a node counts its device as late.
constexpr std::chrono::duration<double> kMaxWriteDelay = 500ms;
constexpr Duration kPollInterval = 5ms;

}  // namespace

class CompactionSpaceGuard::OutputFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  OutputFile(std::unique_ptr<FSWritableFile> target, const CompactionSpaceGuard& guard)
      : FSWritableFileOwnerWrapper(std::move(target)), guard_(guard) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    if (guard_.get_free_bytes() < data.size() + guard_.margin_bytes_)
      return IOStatus::NoSpace("a compaction is postponed, because it would fill the volume");
    return FSWritableFileOwnerWrapper::Append(data, options, context);
  }

 private:
  const CompactionSpaceGuard& guard_;
};

class CompactionSpaceGuard::FileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit FileSystem(std::shared_ptr<const CompactionSpaceGuard> guard)
      : FileSystemWrapper(guard->target_), guard_(std::move(guard)) {}

  [[nodiscard]] const char* Name() const override { return "TierqCompactionSpaceGuard"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* result, IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, result, context);
    if (status.ok() && guard_->compaction_thread_ == std::this_thread::get_id() &&
        (path.ends_with(".sst") || path.ends_with(".blob")))
      *result = std::make_unique<OutputFile>(std::move(*result), *guard_);
    return status;
  }

 private:
  std::shared_ptr<const CompactionSpaceGuard> guard_;
};

std::shared_ptr<rocksdb::FileSystem> CompactionSpaceGuard::make_file_system() {
  return std::make_shared<FileSystem>(shared_from_this());
}

bool CompactionSpaceGuard::should_delay_writes() const {
  return (has_failed_ || compaction_thread_ != std::thread::id()) &&
         get_free_bytes() < level0_input_bytes_ + (2 * kMaxMarginBytes);
}

void CompactionSpaceGuard::delay_write(std::size_t byte_count) const {
  const std::chrono::duration<double> delay(static_cast<double>(byte_count) / kDelayedWriteRate);
  const auto deadline = std::chrono::steady_clock::now() + std::min(delay, kMaxWriteDelay);
  while (should_delay_writes() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(kPollInterval);
}

void CompactionSpaceGuard::OnCompactionBegin(rocksdb::DB* database, const rocksdb::CompactionJobInfo& /*job*/) {
  measure_level0_input(*database);
  margin_bytes_ = std::min(get_free_bytes() / 4, kMaxMarginBytes);
  compaction_thread_ = std::this_thread::get_id();
}

void CompactionSpaceGuard::OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) {
  std::uint64_t is_stopped = 0;
  database->GetIntProperty(rocksdb::DB::Properties::kIsWriteStopped, &is_stopped);
  has_failed_ = !job.status.ok();
  stopped_failure_count_ = has_failed_ && is_stopped != 0 ? stopped_failure_count_ + 1 : 0;
  compaction_thread_ = std::thread::id();
}

void CompactionSpaceGuard::OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& /*job*/) {
  measure_level0_input(*database);
}

// RocksDB calls this error soft, but with `atomic_flush` it fails the next flush, and that stops all writes. A stopped
// write would wait forever without it. One stop is no proof of that, since a slow flush causes one too.
void CompactionSpaceGuard::OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) {
  if (reason == rocksdb::BackgroundErrorReason::kCompaction && error->IsNoSpace() && stopped_failure_count_ < 2)
    *error = rocksdb::Status::OK();
}

std::uint64_t CompactionSpaceGuard::get_free_bytes() const {
  std::uint64_t free_bytes = 0;
  return target_->GetFreeSpace(directory_, {}, &free_bytes, nullptr).ok() ? free_bytes
                                                                          : std::numeric_limits<std::uint64_t>::max();
}

// Only the default family counts. A write to the other one comes with a write to this one that has the same key.
void CompactionSpaceGuard::measure_level0_input(rocksdb::DB& database) {
  std::uint64_t base_level = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kBaseLevel, &base_level);
  rocksdb::ColumnFamilyMetaData family;
  database.GetColumnFamilyMetaData(&family);
  std::uint64_t input_bytes = 0;
  for (const rocksdb::LevelMetaData& level : family.levels) {
    if (std::cmp_less_equal(level.level, base_level)) input_bytes += level.size;
  }
  level0_input_bytes_ = input_bytes;
}

}  // namespace tierq
