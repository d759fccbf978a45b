#pragma once

#include "storage/store/shard_catalog.h"

namespace tierq {

// What a start has found in a disk's volume and in the index.
struct LogState {
  Status failure;                        // Unless OK, the disk has failed, and the other fields are incomplete.
  std::optional<Superblock> superblock;  // No value for an unused volume.
  std::optional<std::uint64_t> release_mark;
  bool has_empty_disk_marker = false;
  VolumeBinding binding;

  // For each segment file, the size that its entries need, or its actual size if that is less.
  absl::btree_map<std::uint32_t, std::uint32_t> segment_sizes;

  std::uint32_t last_segment = 0;  // The highest number that the volume or the index has.
  std::vector<LogAddress> erased_extents;
  bool may_recover = false;  // The `failure` is a hang of the device, after which the disk should rejoin.
};

}  // namespace tierq
