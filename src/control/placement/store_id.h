#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "control/placement/cluster_map.h"

namespace tierq {

// Whether `store_id` is of the storage that `node` last registered with. A disk that this storage lacks counts as
// failed and keeps the id of an earlier storage, but every storage has the first disk.
inline bool has_store_id(const NodeInfo& node, std::uint64_t store_id) {
  return std::ranges::any_of(node.disks, [&](const DiskInfo& disk) {
    return disk.store_id == store_id && (!disk.failed || &disk == &node.disks.front());
  });
}

// The part of a process id that a volume's processes share until one of them has stored the map that registers it. So a
// volume recognizes its last registered process after any number of starts, and an earlier copy of it does not.
inline constexpr std::uint64_t kProcessTagMask = 0xffff'ffff'0000'0000;

inline bool has_process_tag(std::span<const std::uint64_t> process_ids, std::uint64_t process_id) {
  return std::ranges::any_of(process_ids, [&](std::uint64_t id) { return ((id ^ process_id) & kProcessTagMask) == 0; });
}

}  // namespace tierq
