#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"

namespace tierq {

// What some version records describe, in modeled bytes.
struct StorageUsage {
  std::int64_t object_count = 0;  // Excludes buckets, uploads and parts.
  std::int64_t byte_count = 0;    // Includes parts.
  std::int64_t shard_bytes = 0;   // Of all copies and parity shards.

  void add_usage(const StorageUsage& other, std::int64_t factor = 1) {
    object_count += factor * other.object_count;
    byte_count += factor * other.byte_count;
    shard_bytes += factor * other.shard_bytes;
  }

  friend bool operator==(const StorageUsage&, const StorageUsage&) = default;
};

struct TenantStorageUsage {
  TenantId tenant = 0;
  StorageUsage usage;
};

// Of one node.
struct StorageReport {
  std::uint64_t free_bytes = 0;  // Of its file system.
  std::uint32_t synced_group_count = 0;
  StorageUsage synced_usage;                // Of the records of those groups.
  std::vector<TenantStorageUsage> tenants;  // Of all its records, also of groups that it is joining or has left.
};

}  // namespace tierq
