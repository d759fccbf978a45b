#pragma once

namespace tierq {

// Backs later allocations with 2 MiB pages, where the kernel allows it. For a process with a large, randomly accessed
// heap: it saves TLB misses and costs tens of MiB.
void enable_huge_pages();

// Keeps freed memory for a second before it returns to the kernel, instead of 25 ms. For a process whose large buffers
// come and go in bursts: each page that has returned costs a fault and its zeroing (journal/1682).
void retain_freed_memory();

}  // namespace tierq
