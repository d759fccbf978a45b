#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/types.h"

namespace tierq {

// Bytes of an open file that were in the page cache a moment ago, so that a socket can take them without a copy. Nobody
// has verified them, and they may turn to zeros when they are erased. Their final reader must check a checksum.
struct FileRange {
  // Appends all but the first `skipped_size` bytes to `output`. Bytes that cannot be read are zeros.
  void append_to(Bytes& output, std::size_t skipped_size = 0) const;

  // Fills `output` with the bytes from `start` on. Bytes that cannot be read are zeros.
  void read_bytes(std::span<char> output, std::size_t start) const;

  int descriptor = -1;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

}  // namespace tierq
