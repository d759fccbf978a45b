#include "storage/engine/nonblocking_reads.h"

#include <fcntl.h>
#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <sys/uio.h>

#include <algorithm>
#include <memory>
#include <system_error>

#include "runtime/loop/file_descriptor.h"
#include "storage/engine/page_cache.h"

namespace tierq {
namespace {

rocksdb::IOStatus make_errno_status(const std::string& path) {
  const int error = errno;
  const std::string cause = std::generic_category().message(error);
  return error == ENOENT ? rocksdb::IOStatus::PathNotFound(path, cause) : rocksdb::IOStatus::IOError(path, cause);
}

class ReadOnlyFile final : public rocksdb::FSRandomAccessFile {
 public:
  ReadOnlyFile(std::string path, FileDescriptor file)
      : path_(std::move(path)),
        file_(std::move(file)),
        probe_(file_.get(), std::max<off_t>(lseek(file_.get(), 0, SEEK_END), 0)) {}

  // The result is short only at the end of the file.
  rocksdb::IOStatus Read(std::uint64_t offset, std::size_t size, const rocksdb::IOOptions& /*options*/,
                         rocksdb::Slice* result, char* scratch, rocksdb::IODebugContext* /*context*/) const override {
    int flags = NonblockingReadScope::is_active() ? RWF_NOWAIT : 0;
    *result = {scratch, 0};
    if (flags != 0 && !probe_.is_range_cached(offset, size)) return rocksdb::IOStatus::Busy();
    std::size_t done_size = 0;
    while (done_size < size) {
      const iovec buffer{scratch + done_size, size - done_size};
      const ssize_t byte_count = preadv2(file_.get(), &buffer, 1, static_cast<off_t>(offset + done_size), flags);
      if (byte_count == 0) break;
      // On a file system without RWF_NOWAIT, the probe has to suffice.
      if (byte_count < 0 && errno == EOPNOTSUPP && std::exchange(flags, 0) != 0) continue;
      // A real error recurs in the blocking read that follows.
      if (byte_count < 0 && flags != 0) return rocksdb::IOStatus::Busy();
      if (byte_count < 0 && errno != EINTR) return make_errno_status(path_);
      if (byte_count > 0) done_size += byte_count;
    }
    *result = {scratch, done_size};
    return rocksdb::IOStatus::OK();
  }

  rocksdb::IOStatus Prefetch(std::uint64_t offset, std::size_t size, const rocksdb::IOOptions& /*options*/,
                             rocksdb::IODebugContext* /*context*/) override {
    posix_fadvise(file_.get(), static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
    return rocksdb::IOStatus::OK();
  }

  void Hint(AccessPattern pattern) override {
    posix_fadvise(file_.get(), 0, 0, pattern == kRandom ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  }

 private:
  std::string path_;
  FileDescriptor file_;
  PageCacheProbe probe_;
};

// RocksDB's own file does not expose its descriptor, so it cannot be wrapped.
class StorageFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  StorageFileSystem() : FileSystemWrapper(Default()) {}

  [[nodiscard]] const char* Name() const override { return "TierqFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* /*context*/) override {
    if (NonblockingReadScope::is_active()) return rocksdb::IOStatus::Busy();
    FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_open()) return make_errno_status(path);
    *result = std::make_unique<ReadOnlyFile>(path, std::move(file));
    return rocksdb::IOStatus::OK();
  }
};

}  // namespace

rocksdb::Env& get_storage_environment() {
  // Never destroyed, because RocksDB's threads may outlive static objects.
  static rocksdb::Env* const environment = rocksdb::NewCompositeEnv(std::make_shared<StorageFileSystem>()).release();
  return *environment;
}

bool& NonblockingReadScope::get_flag() {
  static thread_local bool is_active = false;
  return is_active;
}

}  // namespace tierq
