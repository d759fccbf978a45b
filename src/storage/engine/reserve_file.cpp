#include "storage/engine/reserve_file.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace tierq {
namespace {

// The free space, in sizes of the reserve, from which it is allocated. The rest is the default `min_free_space`.
constexpr std::uint64_t kMinFreeRatio = 6;

constexpr int kCallCountPerAttempt = 60;

}  // namespace

ReserveFile::ReserveFile(const PinnedDirectory& directory, std::uint64_t size)
    : directory_(directory), path_(directory.get_pinned_path() + "/RESERVE"), size_(size) {}

void ReserveFile::free_if_resized() {
  struct stat info{};
  is_allocated_ = stat(path_.c_str(), &info) == 0;
  if (is_allocated_ && std::cmp_not_equal(info.st_size, size_)) free_space();
}

void ReserveFile::free_space() {
  unlink(path_.c_str());
  is_allocated_ = false;
}

// A quota may not show in the free bytes. Allocating twice the size first proves that some of it will remain.
void ReserveFile::update_allocation() {
  if (size_ == 0) return;
  const std::uint64_t free_bytes = directory_.get_free_bytes();
  if (is_allocated_ && free_bytes < size_ / 2) free_space();
  if (is_allocated_ || free_bytes < kMinFreeRatio * size_ || skipped_call_count_-- > 0) return;
  const FileDescriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  const auto size = static_cast<off_t>(size_);
  is_allocated_ = file.is_open() && fallocate(file.get(), 0, 0, 2 * size) == 0 && ftruncate(file.get(), size) == 0;
  skipped_call_count_ = is_allocated_ ? 0 : kCallCountPerAttempt;
  if (!is_allocated_) free_space();
}

}  // namespace tierq
