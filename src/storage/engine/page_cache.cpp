#include "storage/engine/page_cache.h"

#include <absl/container/inlined_vector.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/types.h"

namespace tierq {

PageCacheProbe::PageCacheProbe(int descriptor, std::uint64_t size)
    : mapping_(mmap(nullptr, size, PROT_NONE, MAP_SHARED, descriptor, 0)), size_(mapping_ == MAP_FAILED ? 0 : size) {}

PageCacheProbe::~PageCacheProbe() {
  if (size_ > 0) munmap(mapping_, size_);
}

// mincore(2) counts only pages that are up to date, whereas cachestat(2) includes those that are still being read.
bool PageCacheProbe::is_range_cached(std::uint64_t offset, std::uint64_t size) const {
  if (size_ == 0 || offset + size > size_) return false;
  const auto page_size = static_cast<std::uint64_t>(getpagesize());
  const std::uint64_t begin = offset - (offset % page_size);
  const std::uint64_t length = offset + size - begin;
  absl::InlinedVector<unsigned char, 64> pages(divide_rounding_up(length, page_size));
  return mincore(static_cast<char*>(mapping_) + begin, length, pages.data()) == 0 &&
         std::ranges::all_of(pages, [](unsigned char page) { return (page & 1U) != 0; });
}

}  // namespace tierq
