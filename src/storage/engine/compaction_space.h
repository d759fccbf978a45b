#pragma once

#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>

#include <atomic>
#include <memory>
#include <thread>

#include "base/types.h"

namespace tierq {

// Keeps a database's compactions from filling its volume. RocksDB frees a compaction's inputs only at its end, and
// checks the free space only after an error.
//
// - A compaction that would take the last free bytes fails with NoSpace. Writes go on, and RocksDB repeats it each
//   second. Only once writes have stopped for it does the error become the database's.
// - A compaction of level 0 takes all of that level and of the base level, whatever `max_compaction_bytes` is, and both
//   grow while writes outpace compactions. So writes are delayed while it might not fit.
//
// Add it to the database's listeners. The database runs one compaction at a time, without subcompactions.
class CompactionSpaceGuard final : public rocksdb::EventListener,
                                   public std::enable_shared_from_this<CompactionSpaceGuard> {
 public:
  CompactionSpaceGuard(std::shared_ptr<rocksdb::FileSystem> target, std::string directory)
      : target_(std::move(target)), directory_(std::move(directory)) {}

  // Returns the file system that the database must use.
  std::shared_ptr<rocksdb::FileSystem> make_file_system();

  [[nodiscard]] bool should_delay_writes() const;

  // If `should_delay_writes`, blocks for a time that is proportional to `byte_count`, or until the compactions end.
  void delay_write(std::size_t byte_count) const;

  void OnCompactionBegin(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;
  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;
  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& job) override;
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override;

 private:
  class FileSystem;
  class OutputFile;

  // The maximum if it is unknown.
  [[nodiscard]] std::uint64_t get_free_bytes() const;
  void measure_level0_input(rocksdb::DB& database);

  const std::shared_ptr<rocksdb::FileSystem> target_;
  const std::string directory_;
  std::atomic<std::thread::id> compaction_thread_;  // Of no thread between compactions.
  std::atomic<std::uint64_t> margin_bytes_ = 0;     // What the current compaction must leave free.
  std::atomic<std::uint64_t> level0_input_bytes_ = 0;
  std::atomic<bool> has_failed_ = false;        // Of the last compaction that ended.
  std::atomic<int> stopped_failure_count_ = 0;  // Consecutive compactions that failed while writes were stopped.
};

}  // namespace tierq
