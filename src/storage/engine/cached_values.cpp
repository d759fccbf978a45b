#include "storage/engine/cached_values.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <utility>

#include "base/checksum.h"
#include "runtime/real/boot_clock.h"

namespace tierq {
namespace {

// Bounds the descriptors whatever the store's size.
constexpr std::size_t kMaxOpenSegmentCount = 128;

// A segment's last value begins before `ValueLog::kSegmentSize`. One that ends after this is read on another thread.
constexpr std::uint64_t kProbedSize = ValueLog::kSegmentSize + (16 * kMiB);

}  // namespace

// An update of the access time would wait for the file system's journal, and an uncached inode for the device.
const CachedValues::OpenSegment* CachedValues::open_segment(std::uint32_t segment) {
  if (const auto entry = segments_.find(segment); entry != segments_.end()) {
    entry->second.was_read = true;
    return &entry->second;
  }
  const int directory = log_.get_directory_descriptor();
  const std::string name = ValueLog::get_file_name(segment);
  constexpr int kFlags = O_RDONLY | O_CLOEXEC | O_NOATIME;
  const open_how how{.flags = kFlags, .resolve = RESOLVE_CACHED};
  FileDescriptor file(static_cast<int>(syscall(SYS_openat2, directory, name.c_str(), &how, sizeof(how))));
  // The kernel lacks that call, or another user owns the file.
  if (!file.is_open() && errno != EAGAIN) file = FileDescriptor(openat(directory, name.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return nullptr;
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  if (segments_.size() == kMaxOpenSegmentCount) segments_.erase(segments_.begin());
  if (!idle_timer_.is_pending()) idle_timer_.start_at(read_boot_clock() + kIdleTimeout);
  OpenSegment& opened = segments_[segment];
  if (!is_in_memory_) opened.probe = std::make_unique<PageCacheProbe>(file.get(), kProbedSize);
  opened.file = std::make_shared<const FileDescriptor>(std::move(file));
  return &opened;
}

void CachedValues::close_idle_segments() {
  absl::erase_if(segments_, [](auto& entry) { return !std::exchange(entry.second.was_read, false); });
  if (!segments_.empty()) idle_timer_.start_at(read_boot_clock() + kIdleTimeout);
}

CachedValues::File CachedValues::open_if_cached(Extent extent) {
  const OpenSegment* segment = open_segment(extent.segment);
  const bool is_cached =
      segment != nullptr && (is_in_memory_ || segment->probe->is_range_cached(extent.offset, extent.size));
  return is_cached ? segment->file : nullptr;
}

std::optional<SharedView> CachedValues::find_file_range(Extent extent) {
  File file = open_if_cached(extent);
  if (!file) return std::nullopt;
  const FileRange range{file->get(), extent.offset, extent.size};
  return SharedView{.owner = std::move(file), .file = range};
}

bool CachedValues::read_value(Extent extent, Bytes& value) {
  const File file = open_if_cached(extent);
  if (!file) return false;
  value.resize(extent.size);
  const iovec buffer{value.data(), value.size()};
  // tmpfs refuses RWF_NOWAIT.
  const ssize_t byte_count = preadv2(file->get(), &buffer, 1, extent.offset, is_in_memory_ ? 0 : RWF_NOWAIT);
  return std::cmp_equal(byte_count, extent.size) && compute_crc32c(value) == extent.checksum;
}

}  // namespace tierq
