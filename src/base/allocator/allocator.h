#pragma once

#include <cstddef>

namespace tierq {

// Serves the first 32 MiB of the main thread's heap from 2 MiB pages, where the kernel allows it. A process that wakes
// for a few messages otherwise misses the TLB for nearly every object. The rest grows in small pages, because a virtual
// machine can take 5 ms for the fault of a huge one (journal/2381-huge-pages-for-the-heap.md). Call it before the
// process's first allocation.
void reserve_huge_pages_for_main_thread();

// The same for the next `thread_count` threads that allocate for the first time.
void reserve_huge_pages_for_new_threads(std::size_t thread_count);

// Backs all later allocations with 2 MiB pages, where the kernel allows it. For a process with a large, randomly
// accessed heap: it saves TLB misses and costs tens of MiB.
void enable_huge_pages();

// Keeps freed memory for a second before it returns to the kernel, instead of 25 ms. For a process whose large buffers
// come and go in bursts: each page that has returned costs a fault and its zeroing (journal/1682).
void retain_freed_memory();

}  // namespace tierq
