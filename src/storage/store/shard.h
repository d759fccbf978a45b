#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/checksum.h"
#include "base/shared_view.h"
#include "control/placement/cluster_map.h"

namespace tierq {

// The CRC32C of each of a stripe's nine shards, computed by the gateway that took the bytes. Every shard carries all
// of them, so one that is decoded from others is checked against the writer's value. A copy of a small object, and a
// shard of a stripe from storage format 1, carries only its own.
using ShardChecksums = absl::InlinedVector<std::uint32_t, kGroupSize>;

// Returns no value if `checksums` is malformed.
inline std::optional<std::uint32_t> find_shard_checksum(const ShardChecksums& checksums, std::size_t shard_index) {
  if (checksums.size() == 1) return checksums.front();
  if (checksums.size() == kGroupSize && shard_index < kGroupSize) return checksums[shard_index];
  return std::nullopt;
}

inline bool verify_shard(std::string_view data, std::size_t shard_index, const ShardChecksums& checksums) {
  return compute_crc32c(data) == find_shard_checksum(checksums, shard_index);
}

// A shard on its way from storage to a connection.
struct ShardView {
  ShardChecksums checksums;
  SharedView data;
};

struct Shard {
  ShardChecksums checksums;
  Bytes data;
};

}  // namespace tierq
