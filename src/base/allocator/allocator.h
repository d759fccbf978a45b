#pragma once

namespace tierq {

// Backs later allocations with 2 MiB pages, where the kernel allows it. For a process with a large, randomly accessed
// heap: it saves TLB misses and costs tens of MiB.
void enable_huge_pages();

// The same for only the first 32 MiB of the calling thread's heap, which costs a few MiB. A backlog grows in small pages,
// because the fault of a huge one can take milliseconds. Call it on the main thread first.
void enable_huge_pages_for_thread();

}  // namespace tierq
