#include "runtime/real/value_log.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>

#include "base/checksum.h"
#include "runtime/real/directories.h"

namespace tierq {
namespace {

// Values share no file system block, because a hole frees only whole blocks.
constexpr std::uint64_t kBlockSize = 4 * kKiB;

// A segment takes no more values once it has this size.
constexpr std::uint64_t kSegmentSize = 256 * kMiB;

std::uint64_t get_padded_size(Extent extent) { return divide_rounding_up(extent.size, kBlockSize) * kBlockSize; }

}  // namespace

std::filesystem::path ValueLog::get_path(std::uint32_t segment) const {
  return directory_ / fmt::format("{:06}.values", segment);
}

FileDescriptor ValueLog::open_segment(std::uint32_t segment, int flags) const {
  return FileDescriptor(open(get_path(segment).c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

rocksdb::Status ValueLog::make_errno_status(std::uint32_t segment) const {
  const int error = errno;
  const std::string cause = std::generic_category().message(error);
  const std::string path = get_path(segment);
  if (error == ENOENT) return rocksdb::Status::Corruption(path, cause);
  return error == ENOSPC ? rocksdb::Status::NoSpace(path, cause) : rocksdb::Status::IOError(path, cause);
}

rocksdb::Status ValueLog::remove_if_empty(std::uint32_t segment, const FileDescriptor& file) const {
  const bool is_empty = lseek(file.get(), 0, SEEK_DATA) < 0 && errno == ENXIO;
  return is_empty && unlink(get_path(segment).c_str()) != 0 ? make_errno_status(segment) : rocksdb::Status::OK();
}

// Their numbers may have gaps: RocksDB recovers an earlier state from a damaged log, and empty segments were removed
// since.
rocksdb::Status ValueLog::remove_later_segments() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::uint32_t segment = 0;
    std::from_chars(name.data(), name.data() + name.size(), segment);
    if (segment <= segment_ || name != get_path(segment).filename()) continue;
    if (unlink(entry->path().c_str()) != 0) return make_errno_status(segment);
  }
  return error ? rocksdb::Status::IOError(directory_.string(), error.message()) : rocksdb::Status::OK();
}

rocksdb::Status ValueLog::recover_segments(Extent last) {
  segment_ = last.segment;
  if (rocksdb::Status status = remove_later_segments(); !status.ok()) return status;

  const FileDescriptor file = open_segment(segment_, O_RDWR);
  if (!file.is_open()) return errno == ENOENT ? rocksdb::Status::OK() : make_errno_status(segment_);
  if (ftruncate(file.get(), static_cast<off_t>(last.offset + get_padded_size(last))) != 0 || fsync(file.get()) != 0) {
    return make_errno_status(segment_);
  }
  return remove_if_empty(segment_, file);
}

rocksdb::Status ValueLog::start_segment() {
  if (file_.is_open()) {
    rocksdb::Status status = sync_values();
    if (status.ok()) status = remove_if_empty(segment_, file_);
    if (!status.ok()) return status;
  }
  next_offset_ = 0;
  file_ = open_segment(++segment_, O_RDWR | O_CREAT | O_TRUNC);
  if (!file_.is_open()) return make_errno_status(segment_);
  return sync_directory(directory_) ? rocksdb::Status::OK() : make_errno_status(segment_);
}

rocksdb::Status ValueLog::append_value(std::string_view value, std::uint32_t checksum, Extent& extent) {
  if (!file_.is_open() || next_offset_ >= kSegmentSize) {
    if (rocksdb::Status status = start_segment(); !status.ok()) return status;
  }
  extent = {.segment = segment_,
            .offset = static_cast<std::uint32_t>(next_offset_),
            .size = static_cast<std::uint32_t>(value.size()),
            .checksum = checksum};
  next_offset_ += get_padded_size(extent);
  for (off_t offset = extent.offset; !value.empty();) {
    const ssize_t byte_count = pwrite(file_.get(), value.data(), value.size(), offset);
    if (byte_count < 0) return make_errno_status(segment_);
    value.remove_prefix(byte_count);
    offset += byte_count;
  }
  return rocksdb::Status::OK();
}

rocksdb::Status ValueLog::sync_values() {
  return fdatasync(file_.get()) == 0 ? rocksdb::Status::OK() : make_errno_status(segment_);
}

rocksdb::Status ValueLog::read_value(Extent extent, Bytes& value) const {
  const FileDescriptor file = open_segment(extent.segment, O_RDONLY);
  if (!file.is_open()) return make_errno_status(extent.segment);
  value.resize(extent.size);
  const ssize_t byte_count = pread(file.get(), value.data(), value.size(), extent.offset);
  if (byte_count < 0) return make_errno_status(extent.segment);
  if (std::cmp_equal(byte_count, extent.size) && compute_crc32c(value) == extent.checksum) return rocksdb::Status::OK();
  return rocksdb::Status::Corruption(
      get_path(extent.segment).string(),
      fmt::format("the value of {} bytes at offset {} is truncated or has a wrong checksum", extent.size,
                  extent.offset));
}

rocksdb::Status ValueLog::release_value(Extent extent) {
  const FileDescriptor file = open_segment(extent.segment, O_RDWR);
  if (!file.is_open()) return errno == ENOENT ? rocksdb::Status::OK() : make_errno_status(extent.segment);
  if (fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, extent.offset,
                static_cast<off_t>(get_padded_size(extent))) != 0) {
    return make_errno_status(extent.segment);
  }
  return file_.is_open() && extent.segment == segment_ ? rocksdb::Status::OK() : remove_if_empty(extent.segment, file);
}

rocksdb::Status ValueLog::sync_releases(std::uint32_t segment) {
  const FileDescriptor file = open_segment(segment, O_RDWR);
  const bool is_synced = file.is_open() ? fsync(file.get()) == 0 : errno == ENOENT && sync_directory(directory_);
  return is_synced ? rocksdb::Status::OK() : make_errno_status(segment);
}

}  // namespace tierq
