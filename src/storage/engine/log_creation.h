#pragma once

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include <memory>

namespace tierq {

// Wraps a file system. Once `defer_errors` was called, a failure to create a log is reported by the first write to
// that log instead. With `atomic_flush`, `DBImpl::ScheduleFlushes` of RocksDB 7.8 leaks a reference to a column family
// if the creation fails, and closing the database then fails an assertion.
class LogCreationGuard {
 public:
  explicit LogCreationGuard(const std::shared_ptr<rocksdb::FileSystem>& target);

  // Valid while this object exists.
  [[nodiscard]] rocksdb::Env& get_environment() const { return *environment_; }

  // Call after the database has opened, and before its first write.
  void defer_errors();

 private:
  class FileSystem;

  std::shared_ptr<FileSystem> file_system_;
  std::unique_ptr<rocksdb::Env> environment_;
};

}  // namespace tierq
