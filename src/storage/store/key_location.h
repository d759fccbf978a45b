#pragma once

#include <string_view>

#include "base/checksum.h"
#include "base/random.h"
#include "control/placement/cluster_map.h"

namespace tierq {

// Where a key's records and shards belong. The hash is part of the storage format.
class KeyLocation {
 public:
  KeyLocation(std::string_view key, std::size_t group_count)
      : hash_(mix_bits(compute_crc32c(key))),
        group_(select_group(hash_, group_count)),
        group_count_(static_cast<std::uint32_t>(group_count)) {}

  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }
  [[nodiscard]] GroupId get_group() const { return group_; }

  // The group in `map`, whose groups may have split since the construction.
  [[nodiscard]] GroupId get_group(const ClusterMap& map) const {
    return map.groups.size() == group_count_ ? group_ : select_group(hash_, map.groups.size());
  }

  static GroupId select_group(std::uint64_t hash, std::size_t group_count) {
    return static_cast<GroupId>(static_cast<std::uint32_t>(hash) % group_count);
  }

  // Shards rotate over the slots by key, so that parity and small objects spread evenly inside a group.
  [[nodiscard]] std::size_t get_slot(std::size_t shard_index) const {
    return (shard_index + get_rotation()) % kGroupSize;
  }
  [[nodiscard]] std::uint8_t get_shard_index(std::size_t slot) const {
    return static_cast<std::uint8_t>((slot + kGroupSize - get_rotation()) % kGroupSize);
  }

  // The member that `shard_index` belongs to.
  [[nodiscard]] DiskId get_member(const ClusterMap& map, std::size_t shard_index) const {
    return map.groups[get_group(map)].disks[get_slot(shard_index)];
  }

 private:
  [[nodiscard]] std::size_t get_rotation() const { return (hash_ >> 32U) % kGroupSize; }

  std::uint64_t hash_;
  GroupId group_;
  std::uint32_t group_count_;
};

}  // namespace tierq
