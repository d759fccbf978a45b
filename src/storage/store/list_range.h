#pragma once

#include <string_view>

#include "base/types.h"

namespace tierq {

// The keys of a listing. With a `delimiter`, the first key of each *common prefix* stands for all that have it.
struct ListRange {
  Bytes begin;
  Bytes end;  // Exclusive.
  Bytes delimiter;
  std::uint32_t delimiter_offset = 0;  // The search for `delimiter` starts here, and ends at the first NUL.

  // For this long on its own clock, each listing node's votes for keys of the range revoke the writer's bucket leases.
  Duration revocation_duration{};

  // Yields `key` up to and including its first delimiter, or an empty view if it has none.
  [[nodiscard]] std::string_view find_common_prefix(std::string_view key) const {
    if (delimiter.empty()) return {};
    const std::size_t position = key.substr(0, key.find('\0', delimiter_offset)).find(delimiter, delimiter_offset);
    return position == std::string_view::npos ? std::string_view() : key.substr(0, position + delimiter.size());
  }
};

}  // namespace tierq
