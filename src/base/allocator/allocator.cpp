#include "base/allocator/allocator.h"

#ifdef TIERQ_USE_MIMALLOC
#include <mimalloc.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>

#endif

namespace tierq {

void enable_huge_pages() {
#ifdef TIERQ_USE_MIMALLOC
  mi_option_enable(mi_option_large_os_pages);
  // Returning part of a huge page to the kernel would split it.
  mi_option_disable(mi_option_allow_decommit);
#endif
}

void enable_huge_pages_for_thread() {
#ifdef TIERQ_USE_MIMALLOC
  if (getenv("X_SMALL")) return;
  // mimalloc 2.0 serves a thread from aligned segments of this size. The advice is harmless for any other mapping.
  constexpr std::size_t kSegmentSize = std::size_t{32} << 20U;
  constexpr std::size_t kHugePageSize = std::size_t{2} << 20U;
  constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE of Linux 6.1, which Debian 12's headers lack.

  // Otherwise a later thread maps its first segment in steps that are smaller than a huge page.
  mi_option_set(mi_option_eager_commit_delay, 0);
  char* const block = static_cast<char*>(mi_malloc(1));
  char* const segment = block - (reinterpret_cast<std::uintptr_t>(block) % kSegmentSize);
  madvise(segment, kSegmentSize, MADV_HUGEPAGE);
  madvise(segment, kHugePageSize, kCollapseAdvice);  // It already has small pages.
  mi_free(block);
#endif
}

}  // namespace tierq
