#pragma once

#include <rocksdb/status.h>
#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"
#include "runtime/loop/file_descriptor.h"
#include "storage/engine/segment_table.h"

namespace tierq {

// Append-only segment files of values. A value is written once and never moved: its space returns to the file system as
// a hole. The const methods may run on any thread, and the other methods on one thread at a time.
class ValueLog {
 public:
  // A segment takes no more values once it has this size.
  static constexpr std::uint64_t kSegmentSize = 256 * kMiB;

  // `segments` outlives this object. A segment that has a summary there is never removed.
  ValueLog(std::filesystem::path directory, const SegmentTable& segments)
      : directory_(std::move(directory)), segments_(segments) {}

  // Call first. The log then finds its files whatever happens to the directory's path.
  rocksdb::Status open_directory();

  // Discards all values after `last`, the last one that is known to be durable. Call before the first append.
  rocksdb::Status recover_segments(Extent last);

  // The value is durable after the next `sync_values`.
  rocksdb::Status append_value(std::string_view value, std::uint32_t checksum, Extent& extent);
  rocksdb::Status sync_values();

  // Fails with Corruption if the value is missing or its checksum does not match.
  rocksdb::Status read_value(Extent extent, Bytes& value) const;

  // Whether every segment that has a summary exists and is long enough.
  [[nodiscard]] bool has_all_segments() const;

  // The same for a bounded number of segments, in turn. An error that may pass does not count.
  bool check_next_segments();

  // Whether the value lies within its file and was not freed. Reads it only if it overlaps a hole.
  [[nodiscard]] bool has_value(Extent extent) const;

  // The release mark is a commit number that covers the erasure of every freed value. It is kept outside the database,
  // so a lower number there proves a rollback to a state in which a freed value may have a key.
  [[nodiscard]] std::optional<std::uint64_t> load_release_mark() const;
  [[nodiscard]] rocksdb::Status save_release_mark(std::uint64_t commit_number) const;

  // Frees the value's blocks, and its file once that is empty. Repeating it is harmless: no extent is ever reused.
  rocksdb::Status release_value(Extent extent);

  // Until this succeeds, a power loss may undo the releases in `segment`.
  rocksdb::Status sync_releases(std::uint32_t segment);

  [[nodiscard]] const FileDescriptor& get_directory_file() const { return directory_file_; }
  static std::string get_file_name(std::uint32_t segment);

 private:
  [[nodiscard]] FileDescriptor open_file(const std::string& name, int flags) const;
  [[nodiscard]] rocksdb::Status make_errno_status(std::string_view name) const;
  [[nodiscard]] bool can_append() const;

  // 0 for a missing file, and no value after any other error.
  [[nodiscard]] std::optional<std::uint64_t> get_file_size(std::uint32_t segment) const;
  [[nodiscard]] FileDescriptor open_segment(std::uint32_t segment, int flags) const;
  [[nodiscard]] rocksdb::Status make_errno_status(std::uint32_t segment) const;
  [[nodiscard]] rocksdb::Status remove_if_empty(std::uint32_t segment, const FileDescriptor& file) const;
  rocksdb::Status remove_later_segments();
  rocksdb::Status start_segment();

  std::filesystem::path directory_;
  const SegmentTable& segments_;
  FileDescriptor directory_file_;
  std::uint32_t segment_ = 0;  // Of `file_`, if that is open.
  FileDescriptor file_;
  ino_t inode_ = 0;  // Of `file_`.
  std::uint64_t next_offset_ = 0;
  std::uint32_t next_checked_segment_ = 0;
};

}  // namespace tierq
