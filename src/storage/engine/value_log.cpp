#include "storage/engine/value_log.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>

#include "base/checksum.h"
#include "base/codec.h"

namespace tierq {
namespace {

// Values share no file system block, because a hole frees only whole blocks.
constexpr std::uint64_t kBlockSize = 4 * kKiB;

constexpr const char* kReleaseMarkName = "RELEASED";

Bytes encode_release_mark(std::uint64_t commit_number) {
  const Bytes encoded = wire::encode(commit_number);
  return encoded + wire::encode(compute_crc32c(encoded));
}

std::uint64_t get_padded_size(Extent extent) { return divide_rounding_up(extent.size, kBlockSize) * kBlockSize; }

}  // namespace

std::string ValueLog::get_file_name(std::uint32_t segment) { return fmt::format("{:06}.values", segment); }

rocksdb::Status ValueLog::open_directory() {
  directory_file_ = FileDescriptor(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return directory_file_.is_open() ? rocksdb::Status::OK() : make_errno_status(".");
}

FileDescriptor ValueLog::open_file(const std::string& name, int flags) const {
  return FileDescriptor(openat(directory_file_.get(), name.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

FileDescriptor ValueLog::open_segment(std::uint32_t segment, int flags) const {
  return open_file(get_file_name(segment), flags);
}

rocksdb::Status ValueLog::make_errno_status(std::string_view name) const {
  const int error = errno;
  const std::string cause = std::generic_category().message(error);
  const std::string path = directory_ / name;
  if (error == ENOENT) return rocksdb::Status::Corruption(path, cause);
  return error == ENOSPC || error == EDQUOT ? rocksdb::Status::NoSpace(path, cause)
                                            : rocksdb::Status::IOError(path, cause);
}

rocksdb::Status ValueLog::make_errno_status(std::uint32_t segment) const {
  return make_errno_status(get_file_name(segment));
}

// The absence of data blocks proves nothing by itself, because a copy or a file system may store zeros as holes.
rocksdb::Status ValueLog::remove_if_empty(std::uint32_t segment, const FileDescriptor& file) const {
  const bool is_empty =
      !segments_.get_summaries().contains(segment) && lseek(file.get(), 0, SEEK_DATA) < 0 && errno == ENXIO;
  return is_empty && unlinkat(directory_file_.get(), get_file_name(segment).c_str(), 0) != 0 && errno != ENOENT
             ? make_errno_status(segment)
             : rocksdb::Status::OK();
}

// Their numbers may have gaps: RocksDB recovers an earlier state from a damaged log, and empty segments were removed
// since.
rocksdb::Status ValueLog::remove_later_segments() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::uint32_t segment = 0;
    std::from_chars(name.data(), name.data() + name.size(), segment);
    if (segment <= segment_ || name != get_file_name(segment)) continue;
    if (unlink(entry->path().c_str()) != 0) return make_errno_status(segment);
  }
  return error ? rocksdb::Status::IOError(directory_.string(), error.message()) : rocksdb::Status::OK();
}

rocksdb::Status ValueLog::recover_segments(Extent last) {
  segment_ = last.segment;
  if (rocksdb::Status status = remove_later_segments(); !status.ok()) return status;

  const FileDescriptor file = open_segment(segment_, O_RDWR);
  if (!file.is_open()) return errno == ENOENT ? rocksdb::Status::OK() : make_errno_status(segment_);
  // A file that is too short must stay so.
  const off_t size = std::min(lseek(file.get(), 0, SEEK_END), static_cast<off_t>(last.offset + get_padded_size(last)));
  if (size < 0 || ftruncate(file.get(), size) != 0 || fsync(file.get()) != 0) return make_errno_status(segment_);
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
  struct stat info{};
  if (!file_.is_open() || fstat(file_.get(), &info) != 0) return make_errno_status(segment_);
  inode_ = info.st_ino;
  return fsync(directory_file_.get()) == 0 ? rocksdb::Status::OK() : make_errno_status(segment_);
}

// Readers open a segment by its name, so they would not find a value in a file that was deleted, renamed or replaced.
// An append to a truncated file would hide the truncation from `has_all_segments`.
bool ValueLog::can_append() const {
  struct stat info{};
  return file_.is_open() && next_offset_ < kSegmentSize &&
         fstatat(directory_file_.get(), get_file_name(segment_).c_str(), &info, 0) == 0 && info.st_ino == inode_ &&
         std::cmp_greater(info.st_size + static_cast<off_t>(kBlockSize), next_offset_);
}

rocksdb::Status ValueLog::append_value(std::string_view value, std::uint32_t checksum, Extent& extent) {
  if (!can_append()) {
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
  // Readahead marks a page, and a later read of that page, which may run on the event loop, submits more I/O.
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  value.resize(extent.size);
  const ssize_t byte_count = pread(file.get(), value.data(), value.size(), extent.offset);
  if (byte_count < 0) return make_errno_status(extent.segment);
  if (std::cmp_equal(byte_count, extent.size) && compute_crc32c(value) == extent.checksum) return rocksdb::Status::OK();
  return rocksdb::Status::Corruption(
      (directory_ / get_file_name(extent.segment)).string(),
      fmt::format("the value of {} bytes at offset {} is truncated or has a wrong checksum", extent.size,
                  extent.offset));
}

std::optional<std::uint64_t> ValueLog::get_file_size(std::uint32_t segment) const {
  struct stat info{};
  if (fstatat(directory_file_.get(), get_file_name(segment).c_str(), &info, 0) == 0) return info.st_size;
  return errno == ENOENT ? std::optional<std::uint64_t>(0) : std::nullopt;
}

bool ValueLog::has_all_segments() const {
  return std::ranges::all_of(segments_.get_summaries(), [&](const auto& entry) {
    return get_file_size(entry.first).value_or(0) >= entry.second.min_file_size;
  });
}

bool ValueLog::check_next_segments() {
  constexpr int kMaxCheckedCount = 256;
  const auto& summaries = segments_.get_summaries();
  auto entry = summaries.lower_bound(next_checked_segment_);
  for (int count = 0; count < kMaxCheckedCount && entry != summaries.end(); ++count, ++entry) {
    const std::optional<std::uint64_t> size = get_file_size(entry->first);
    if (size && *size < entry->second.min_file_size) return false;
  }
  next_checked_segment_ = entry == summaries.end() ? 0 : entry->first;
  return true;
}

// The end of a file counts as a hole.
bool ValueLog::has_value(Extent extent) const {
  const FileDescriptor file = open_segment(extent.segment, O_RDONLY);
  if (!file.is_open()) return false;
  Bytes value;
  return lseek(file.get(), extent.offset, SEEK_HOLE) >= off_t{extent.offset} + extent.size ||
         read_value(extent, value).ok();
}

std::optional<std::uint64_t> ValueLog::load_release_mark() const {
  const FileDescriptor file = open_file(kReleaseMarkName, O_RDONLY);
  Bytes encoded = encode_release_mark(0);
  if (!file.is_open() || pread(file.get(), encoded.data(), encoded.size(), 0) != std::ssize(encoded))
    return std::nullopt;
  const std::uint64_t number = wire::decode<std::uint64_t>(encoded.substr(0, sizeof(std::uint64_t))).value_or(0);
  return encoded == encode_release_mark(number) ? std::optional(number) : std::nullopt;
}

// A mark that a power loss tears or removes makes the next start check every extent, so it is written in place.
rocksdb::Status ValueLog::save_release_mark(std::uint64_t commit_number) const {
  const FileDescriptor file = open_file(kReleaseMarkName, O_WRONLY | O_CREAT);
  const Bytes encoded = encode_release_mark(commit_number);
  const bool is_saved = file.is_open() &&
                        pwrite(file.get(), encoded.data(), encoded.size(), 0) == std::ssize(encoded) &&
                        fdatasync(file.get()) == 0;
  return is_saved ? rocksdb::Status::OK() : make_errno_status(kReleaseMarkName);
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
  const bool is_synced = file.is_open() ? fsync(file.get()) == 0 : errno == ENOENT && fsync(directory_file_.get()) == 0;
  return is_synced ? rocksdb::Status::OK() : make_errno_status(segment);
}

}  // namespace tierq
