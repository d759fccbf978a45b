#include "storage/engine/cached_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <utility>

#include "runtime/real/boot_clock.h"

namespace tierq {
namespace {

// The last value of a segment begins before 256 MiB. One that ends after this is read on another thread.
constexpr std::uint64_t kProbedSize = 272 * kMiB;

// XFS takes the inode's lock even for a cached read, which then waits behind a write that waits for the device.
bool are_reads_locking(const FileDescriptor& file) {
  struct statfs info{};
  return fstatfs(file.get(), &info) == 0 && info.f_type == XFS_SUPER_MAGIC;
}

std::optional<SharedView> try_copy_range(const FileDescriptor& file, std::uint32_t offset, std::uint32_t size) {
  Bytes bytes(size, '\0');
  const iovec buffer{bytes.data(), size};
  if (std::cmp_not_equal(preadv2(file.get(), &buffer, 1, offset, RWF_NOWAIT), size)) return std::nullopt;
  return SharedView::take_bytes(std::move(bytes));
}

}  // namespace

CachedFiles::OpenFile::OpenFile(FileDescriptor file, std::weak_ptr<MappingReleaser> releaser)
    : descriptor(std::move(file)),
      probe(std::make_unique<PageCacheProbe>(descriptor.get(), kProbedSize)),
      release_mapping(std::move(releaser)),
      has_locking_reads(are_reads_locking(descriptor)) {}

CachedFiles::OpenFile::~OpenFile() {
  descriptor = FileDescriptor();
  if (const auto release = release_mapping.lock(); release && *release) (*release)(std::move(probe));
}

CachedFiles::CachedFiles(const FileDescriptor& directory, TimerQueue& timers, std::size_t max_open_count,
                         MappingReleaser release_mapping)
    : directory_(directory),
      max_open_count_(max_open_count),
      release_mapping_(std::make_shared<MappingReleaser>(std::move(release_mapping))),
      idle_timer_(timers, [this] { close_idle_files(); }) {}

// An update of the access time would wait for the file system's journal, and an uncached inode for the device.
std::shared_ptr<const CachedFiles::OpenFile> CachedFiles::open_file(const std::string& name) {
  if (const auto entry = files_.find(name); entry != files_.end()) {
    entry->second->was_read = true;
    return entry->second;
  }
  const int directory = directory_.get();
  constexpr int kFlags = O_RDONLY | O_CLOEXEC | O_NOATIME;
  const open_how how{.flags = kFlags, .resolve = RESOLVE_CACHED};
  FileDescriptor file(static_cast<int>(syscall(SYS_openat2, directory, name.c_str(), &how, sizeof(how))));
  // The kernel lacks that call, or another user owns the file.
  if (!file.is_open() && errno != EAGAIN) file = FileDescriptor(openat(directory, name.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return nullptr;
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  if (files_.size() == max_open_count_) files_.erase(files_.begin());
  if (!idle_timer_.is_pending()) idle_timer_.start_at(read_boot_clock() + kIdleTimeout);
  return files_[name] = std::make_shared<OpenFile>(std::move(file), release_mapping_);
}

void CachedFiles::close_idle_files() {
  absl::erase_if(files_, [](auto& entry) { return !std::exchange(entry.second->was_read, false); });
  if (!files_.empty()) idle_timer_.start_at(read_boot_clock() + kIdleTimeout);
}

std::optional<SharedView> CachedFiles::find_file_range(const std::string& name, std::uint32_t offset,
                                                       std::uint32_t size) {
  std::shared_ptr<const OpenFile> file = open_file(name);
  if (file == nullptr || !file->probe->is_range_cached(offset, size)) return std::nullopt;
  if (file->has_locking_reads) return try_copy_range(file->descriptor, offset, size);
  const FileRange range{file->descriptor.get(), offset, size};
  return SharedView{.owner = std::move(file), .file = range};
}

}  // namespace tierq
