#pragma once

namespace tierq {

// Backs later allocations with 2 MiB pages, where the kernel allows it. For a process with a large, randomly accessed
// heap: it saves TLB misses and costs tens of MiB.
void enable_huge_pages();

}  // namespace tierq
