#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string_view>

#include "base/result.h"

// A node refuses a shard for lack of space with kOutOfRange. The message says whether another of its disks has space,
// because every release passes messages on. So a writer sends a full node one shard, and not one for each disk.
namespace tierq {

inline constexpr std::string_view kFullNodePrefix = "a node has less than ";

inline Status make_space_refusal(std::uint64_t min_free_bytes, bool is_node_full) {
  return absl::OutOfRangeError(fmt::format("{}{} bytes of free space",
                                           is_node_full ? kFullNodePrefix : "a disk has less than ", min_free_bytes));
}

inline bool is_full_node_refusal(const Status& status) {
  return absl::IsOutOfRange(status) && get_message(status).starts_with(kFullNodePrefix);
}

}  // namespace tierq
