#pragma once

namespace tierq {

// Serves the first 512 MiB of the heap from 2 MiB pages, where the kernel allows it. A process that wakes for a few
// messages otherwise misses the TLB for nearly every object (journal/2381-huge-pages-for-the-heap.md). These pages
// never return to the kernel, so their faults and their waste are bounded. Call it before the process's first
// allocation.
void reserve_huge_page_arena();

// By default, only the main thread gets its first 32 MiB from that arena, because each thread would occupy that much.
void share_arena_with_new_threads();

// Backs all later allocations with 2 MiB pages, where the kernel allows it. For a process with a large, randomly
// accessed heap: it saves TLB misses and costs tens of MiB.
void enable_huge_pages();

// Keeps freed memory for a second before it returns to the kernel, instead of 25 ms. For a process whose large buffers
// come and go in bursts: each page that has returned costs a fault and its zeroing (journal/1682).
void retain_freed_memory();

}  // namespace tierq
