#pragma once

#include <string_view>
#include <utility>
#include <vector>

namespace tierq {

// The buffers of small packets that one thread has delivered, for the next ones that it sends. They are still in its
// cache, and the allocator would return each to the thread that sent it.
class PayloadPool {
 public:
  std::vector<char> copy_payload(std::string_view bytes) {
    if (!kIsEnabled || bytes.size() > kBufferSize) return {bytes.begin(), bytes.end()};
    std::vector<char> buffer;
    if (buffers_.empty()) {
      buffer.reserve(kBufferSize);
    } else {
      buffer = std::move(buffers_.back());
      buffers_.pop_back();
    }
    buffer.assign(bytes.begin(), bytes.end());
    return buffer;
  }

  void release_payload(std::vector<char> payload) {
    if (kIsEnabled && payload.capacity() == kBufferSize && buffers_.size() < kMaxBufferCount)
      buffers_.push_back(std::move(payload));
  }

 private:
  // Reuse would hide from AddressSanitizer a read past the end of a frame, or after its delivery.
  static constexpr bool kIsEnabled = !__has_feature(address_sanitizer);
  static constexpr std::size_t kBufferSize = 256;
  static constexpr std::size_t kMaxBufferCount = 1024;

  std::vector<std::vector<char>> buffers_;
};

}  // namespace tierq
