#pragma once

#include "base/types.h"

namespace tierq {

// One large buffer that the connections of a thread take in turn for output that the kernel usually takes at once. It
// stays in the CPU's cache, which a new allocation is not, and an idle connection holds none.
class SpareBuffer {
 public:
  // Prepares `buffer` for `size` more bytes. A small output gets no large buffer, which a stalled peer would keep.
  void lend_to(Bytes& buffer, std::size_t size) {
    if (size >= kMinSize && buffer.empty() && buffer.capacity() < spare_.capacity()) buffer.swap(spare_);
  }

  // Leaves `buffer` empty and without memory.
  void take_from(Bytes& buffer) {
    buffer.clear();
    if (buffer.capacity() > spare_.capacity() && buffer.capacity() <= kMaxCapacity) buffer.swap(spare_);
    Bytes().swap(buffer);
  }

 private:
  static constexpr std::size_t kMinSize = 32 * kKiB;
  static constexpr std::size_t kMaxCapacity = 512 * kKiB;

  Bytes spare_;
};

}  // namespace tierq
