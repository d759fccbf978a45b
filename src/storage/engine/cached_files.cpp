#include "storage/engine/cached_files.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

#include <utility>

#include "runtime/real/boot_clock.h"

namespace tierq {
namespace {

// The last value of a segment begins before 256 MiB. One that ends after this is read on another thread.
constexpr std::uint64_t kProbedSize = 272 * kMiB;

}  // namespace

// An update of the access time would wait for the file system's journal, and an uncached inode for the device.
const CachedFiles::OpenFile* CachedFiles::open_file(const std::string& name) {
  if (const auto entry = files_.find(name); entry != files_.end()) {
    entry->second.was_read = true;
    return &entry->second;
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
  OpenFile& opened = files_[name];
  opened.probe = std::make_unique<PageCacheProbe>(file.get(), kProbedSize);
  opened.descriptor = std::make_shared<const FileDescriptor>(std::move(file));
  return &opened;
}

void CachedFiles::close_idle_files() {
  absl::erase_if(files_, [](auto& entry) { return !std::exchange(entry.second.was_read, false); });
  if (!files_.empty()) idle_timer_.start_at(read_boot_clock() + kIdleTimeout);
}

std::optional<SharedView> CachedFiles::find_file_range(const std::string& name, std::uint32_t offset,
                                                       std::uint32_t size) {
  const OpenFile* file = open_file(name);
  if (file == nullptr || !file->probe->is_range_cached(offset, size)) return std::nullopt;
  return SharedView{.owner = file->descriptor, .file = FileRange{file->descriptor->get(), offset, size}};
}

}  // namespace tierq
