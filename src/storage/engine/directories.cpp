#include "storage/engine/directories.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/statvfs.h>

namespace tierq {

bool sync_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return file.is_open() && fsync(file.get()) == 0;
}

std::error_code create_store_directory(const std::filesystem::path& directory) {
  std::error_code error;
  bool is_created = false;
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : directory) {
    prefix /= component;
    if (std::filesystem::create_directory(prefix, error)) {
      is_created = true;
      if (!sync_directory(prefix / "..")) error.assign(errno, std::generic_category());
    }
    if (error) return error;
  }
  if (is_created) std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  return error;
}

std::string get_descriptor_path(const FileDescriptor& file) { return "/proc/self/fd/" + std::to_string(file.get()); }

std::uint64_t get_file_system_free_bytes(const FileDescriptor& file) {
  // An opening of the index creates a MANIFEST, a log, tables and option files.
  constexpr std::uint64_t kMinFreeInodeCount = 16;
  struct statvfs info{};
  if (fstatvfs(file.get(), &info) != 0) return 0;
  // A file system without a limit on inodes, such as Btrfs, reports a total of 0.
  return info.f_files > 0 && info.f_favail < kMinFreeInodeCount ? 0 : info.f_bavail * info.f_frsize;
}

std::uint64_t get_file_system_size_bytes(const FileDescriptor& file) {
  struct statvfs info{};
  return fstatvfs(file.get(), &info) == 0 ? (info.f_blocks - (info.f_bfree - info.f_bavail)) * info.f_frsize : 0;
}

// RocksDB's own lock tells the users within one process apart by their paths, which now differ.
Result<PinnedDirectory> PinnedDirectory::pin(const std::filesystem::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file.is_open()) return absl::FailedPreconditionError(std::generic_category().message(errno));
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    return absl::FailedPreconditionError("another process holds its lock");
  return PinnedDirectory(std::move(file), path);
}

PinnedDirectory::PinnedDirectory(FileDescriptor file, std::string name)
    : file_(std::move(file)), name_(std::move(name)), pinned_path_(get_descriptor_path(file_)) {}

std::string PinnedDirectory::restore_name(const std::string& message) const {
  return absl::StrReplaceAll(message, {{pinned_path_, name_}});
}

}  // namespace tierq
