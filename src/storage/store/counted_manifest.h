#pragma once

#include <string_view>

#include "base/codec.h"

namespace tierq {

// Precedes the metadata of a manifest that counts its object's size against the quota. The upload's collection entry
// subtracts the same bytes from the parts, so whatever replaces the manifest frees them in its own commit.
struct CountedManifest {
  std::uint8_t tag = kTag;
  std::int64_t byte_count = 0;

  static constexpr std::uint8_t kTag = 0xfd;
  static constexpr std::size_t kSize = sizeof(tag) + sizeof(byte_count);
};

inline std::int64_t get_counted_bytes(std::string_view metadata) {
  if (!metadata.starts_with(static_cast<char>(CountedManifest::kTag))) return 0;
  return wire::decode<CountedManifest>(metadata.substr(0, CountedManifest::kSize))
      .value_or(CountedManifest())
      .byte_count;
}

}  // namespace tierq
