#pragma once

#include <cstddef>

namespace tierq {

// Starts to load `size` bytes at `address` into the CPU's cache. `address` need not be valid.
inline void prefetch_bytes(const void* address, std::size_t size) {
  constexpr std::size_t kLineSize = 64;
  for (std::size_t offset = 0; offset < size; offset += kLineSize)
    __builtin_prefetch(static_cast<const char*>(address) + offset);
}

}  // namespace tierq
