#include "base/allocator/allocator.h"

#ifdef TIERQ_USE_MIMALLOC
#include <mimalloc.h>
#include <sys/mman.h>

#include <memory>
#endif

namespace tierq {

#ifdef TIERQ_USE_MIMALLOC
namespace {

// mimalloc gives each thread whole segments of this size and alignment.
constexpr std::size_t kSegmentSize = std::size_t{32} << 20U;

void add_huge_page_arena(std::size_t segment_count) {
  const std::size_t size = segment_count * kSegmentSize;
  std::size_t space = size + kSegmentSize;
  void* start = mmap(nullptr, space, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return;
  std::align(kSegmentSize, size, start, space);
  madvise(start, size, MADV_HUGEPAGE);
  mi_manage_os_memory(start, size, /*is_committed=*/true, /*is_large=*/true, /*is_zero=*/true, /*numa_node=*/-1);
}

}  // namespace
#endif

void reserve_huge_pages_for_main_thread() {
#ifdef TIERQ_USE_MIMALLOC
  add_huge_page_arena(1);
#endif
}

void reserve_huge_pages_for_new_threads([[maybe_unused]] std::size_t thread_count) {
#ifdef TIERQ_USE_MIMALLOC
  if (thread_count == 0) return;
  add_huge_page_arena(thread_count);
  // Otherwise the first segment of a later thread never comes from such an arena.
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
