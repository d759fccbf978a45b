#pragma once

#include <filesystem>
#include <string>
#include <system_error>

#include "base/result.h"
#include "runtime/loop/file_descriptor.h"

namespace tierq {

// Makes the creation and removal of the directory's entries durable, which syncing the files themselves does not.
// Returns false with `errno` set on failure.
bool sync_directory(const std::filesystem::path& directory);

// Durably creates `directory`, for its owner alone, and its missing parents. Does nothing if it exists.
std::error_code create_store_directory(const std::filesystem::path& directory);

// A path that means the open `file`, whatever is later mounted or moved to its name.
std::string get_descriptor_path(const FileDescriptor& file);

// Bytes that the file system of `file` can still take. 0 if it lacks inodes, or after an error.
std::uint64_t get_file_system_free_bytes(const FileDescriptor& file);

// Its size without the blocks that only root may use. 0 after an error.
std::uint64_t get_file_system_size_bytes(const FileDescriptor& file);

// An open, locked directory. RocksDB lists and deletes files by path, so it would delete those of a volume that is
// mounted or moved to its path later. The path of a descriptor always means the same directory.
class PinnedDirectory {
 public:
  // Fails if another instance, in any process, has the directory.
  static Result<PinnedDirectory> pin(const std::filesystem::path& path);

  [[nodiscard]] const std::string& get_name() const { return name_; }

  [[nodiscard]] std::uint64_t get_free_bytes() const { return get_file_system_free_bytes(file_); }

  // Valid as long as this instance.
  [[nodiscard]] const std::string& get_pinned_path() const { return pinned_path_; }

  // Replaces the pinned path in `message` with the directory's name.
  [[nodiscard]] std::string restore_name(const std::string& message) const;

 private:
  PinnedDirectory(FileDescriptor file, std::string name);

  FileDescriptor file_;
  std::string name_;
  std::string pinned_path_;
};

}  // namespace tierq
