#pragma once

#include <algorithm>
#include <cstddef>

namespace tierq {

// Objects that different threads write are aligned to it.
inline constexpr std::size_t kCacheLineSize = 64;

// Starts loading up to the first six cache lines of `data`. The range need not be readable.
inline void prefetch_bytes(const void* data, std::size_t size) {
  for (std::size_t offset = 0; offset < std::min(size, 6 * kCacheLineSize); offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(data) + offset);
  }
}

}  // namespace tierq
