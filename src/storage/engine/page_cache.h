#pragma once

#include <cstdint>

namespace tierq {

// Tells which pages of a file are in the page cache, through a mapping that is never accessed. Thread-safe.
class PageCacheProbe {
 public:
  // Covers the first `size` bytes of the file, which may be shorter and grow.
  PageCacheProbe(int descriptor, std::uint64_t size);
  PageCacheProbe(const PageCacheProbe&) = delete;
  PageCacheProbe& operator=(const PageCacheProbe&) = delete;
  ~PageCacheProbe();

  // Whether a read of the range is known neither to submit I/O nor to wait for any. RWF_NOWAIT does not ensure that: it
  // starts readahead, which waits while the device's queue is full.
  [[nodiscard]] bool is_range_cached(std::uint64_t offset, std::uint64_t size) const;

 private:
  void* mapping_;
  std::uint64_t size_;  // 0 if the file cannot be mapped.
};

}  // namespace tierq
