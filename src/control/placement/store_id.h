#pragma once

#include <algorithm>
#include <cstdint>

#include "control/placement/cluster_map.h"

// The id of a store that was declared empty is the id of the store that it replaces, shifted left, with random low
// bits. So the map shows which stores preceded a disk's current one, and no other store counts as one of them.
namespace tierq {

inline constexpr unsigned kStoreIdRandomBitCount = 20;

// After this many replacements, 24 bits of a store's id remain to recognize it.
inline constexpr unsigned kMaxStoreGenerationCount = 2;

inline std::uint64_t make_successor_store_id(std::uint64_t predecessor_id, std::uint64_t random_bits) {
  return (predecessor_id << kStoreIdRandomBitCount) | (random_bits & ((1U << kStoreIdRandomBitCount) - 1));
}

// Whether `store_id` follows from `earlier_id` by at most `kMaxStoreGenerationCount` replacements.
inline bool is_successor_store_id(std::uint64_t store_id, std::uint64_t earlier_id) {
  for (unsigned generation = 1; generation <= kMaxStoreGenerationCount; ++generation) {
    const unsigned shift = generation * kStoreIdRandomBitCount;
    if ((store_id >> shift) << shift == earlier_id << shift) return true;
  }
  return false;
}

// Whether `store_id` is of the storage that `node` last registered with. A disk that this storage lacks counts as
// failed and keeps the id of an earlier storage, but every storage has the first disk.
inline bool has_store_id(const NodeInfo& node, std::uint64_t store_id) {
  return std::ranges::any_of(node.disks, [&](const DiskInfo& disk) {
    return disk.store_id == store_id && (!disk.failed || &disk == &node.disks.front());
  });
}

}  // namespace tierq
