#pragma once

#include <array>
#include <span>
#include <string_view>

#include "base/types.h"

namespace tierq::s3 {

// MD5 (RFC 1321). Each step depends on the previous one, so a single hash leaves most of a core idle. Unlike OpenSSL's,
// this one can compute several hashes in the lanes of a vector.
class Md5 {
 public:
  static constexpr std::size_t kLaneCount = 16;

  struct Update {
    Md5* hash;
    std::string_view data;
  };

  // Has the effect of `update` for each element, and consumes its `data`. The hashes are distinct.
  static void apply_updates(std::span<Update> updates);

  void update(std::string_view data);

  // Call once.
  Bytes finish();

 private:
  static constexpr std::size_t kBlockSize = 64;

  std::array<std::uint32_t, 4> state_{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476};
  std::array<char, kBlockSize> partial_block_{};
  std::uint64_t byte_count_ = 0;
};

}  // namespace tierq::s3
