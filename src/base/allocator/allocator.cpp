#include "base/allocator/allocator.h"

#ifdef TIERQ_USE_MIMALLOC
#include <mimalloc.h>
#include <sys/mman.h>

#include <cstddef>
#include <memory>
#endif

namespace tierq {

void reserve_huge_page_arena() {
#ifdef TIERQ_USE_MIMALLOC
  constexpr std::size_t kArenaSize = std::size_t{512} << 20U;
  constexpr std::size_t kAlignment = std::size_t{64} << 20U;  // A multiple of mimalloc's segment size.
  std::size_t size = kArenaSize + kAlignment;
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return;
  std::align(kAlignment, kArenaSize, start, size);
  madvise(start, kArenaSize, MADV_HUGEPAGE);
  mi_manage_os_memory(start, kArenaSize, /*is_committed=*/true, /*is_large=*/true, /*is_zero=*/true, /*numa_node=*/-1);
#endif
}

void share_arena_with_new_threads() {
#ifdef TIERQ_USE_MIMALLOC
  mi_option_set(mi_option_eager_commit_delay, 0);
#endif
}

void enable_huge_pages() {
#ifdef TIERQ_USE_MIMALLOC
  mi_option_enable(mi_option_large_os_pages);
  // Returning part of a huge page to the kernel would split it.
  mi_option_disable(mi_option_allow_decommit);
#endif
}

void retain_freed_memory() {
#ifdef TIERQ_USE_MIMALLOC
  constexpr int kDelayMs = 1000;
  mi_option_set(mi_option_decommit_delay, kDelayMs);
#endif
}

}  // namespace tierq
