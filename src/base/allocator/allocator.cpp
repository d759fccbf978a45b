#include "base/allocator/allocator.h"

#ifdef TIERQ_USE_MIMALLOC
#include <mimalloc.h>
#endif

namespace tierq {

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
