#pragma once

#include <rocksdb/status.h>

#include <filesystem>
#include <string_view>

#include "base/types.h"
#include "runtime/real/file_descriptor.h"

namespace tierq {

// Where a value is in a `ValueLog`. The encoding is stored.
struct Extent {
  std::uint32_t segment = 0;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t checksum = 0;  // CRC32C

  bool operator==(const Extent&) const = default;
};

// Append-only segment files of values. A value is written once and never moved: its space returns to the file system as
// a hole. The const methods may run on any thread, and the other methods on one thread at a time.
class ValueLog {
 public:
  explicit ValueLog(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Discards all values after `last`, the last one that is known to be durable. Call before any other method.
  rocksdb::Status recover_segments(Extent last);

  // The value is durable after the next `sync_values`.
  rocksdb::Status append_value(std::string_view value, std::uint32_t checksum, Extent& extent);
  rocksdb::Status sync_values();

  // Fails with Corruption if the value is missing or its checksum does not match.
  rocksdb::Status read_value(Extent extent, Bytes& value) const;

  // Frees the value's blocks, and its file once that is empty. Repeating it is harmless: no extent is ever reused.
  rocksdb::Status release_value(Extent extent);

  // Until this succeeds, a power loss may undo the releases in `segment`.
  rocksdb::Status sync_releases(std::uint32_t segment);

  [[nodiscard]] std::filesystem::path get_path(std::uint32_t segment) const;

 private:
  [[nodiscard]] FileDescriptor open_segment(std::uint32_t segment, int flags) const;
  [[nodiscard]] rocksdb::Status make_errno_status(std::uint32_t segment) const;
  [[nodiscard]] rocksdb::Status remove_if_empty(std::uint32_t segment, const FileDescriptor& file) const;
  rocksdb::Status remove_later_segments();
  rocksdb::Status start_segment();

  std::filesystem::path directory_;
  std::uint32_t segment_ = 0;  // Of `file_`, if that is open.
  FileDescriptor file_;
  std::uint64_t next_offset_ = 0;
};

}  // namespace tierq
