#pragma once

#include <optional>
#include <string_view>

#include "base/codec.h"
#include "storage/store/record.h"

namespace tierq {

// Follows the tenant in the key of a collection entry.
inline constexpr char kCollectionKeyPrefix = 'g';

// The metadata of a record by which a gateway announces that it will delete other keys of the tenant. A cluster has
// such records only after its upgrade is finalized. See docs/s3-format.md.
struct CollectionEntry {
  std::int64_t garbage_bytes = 0;  // Of those keys. Nodes subtract them from the tenant's stored bytes.
  Duration timeout{};              // If the record stays unchanged this long, nodes offer it to any gateway.
  Bytes details;                   // Only gateways read them.
};

// Returns no value unless `record` is a collection entry. `key` includes the tenant.
inline std::optional<CollectionEntry> find_collection_entry(std::string_view key, const Record& record) {
  if (!record.exists || key.size() <= sizeof(TenantId) || key[sizeof(TenantId)] != kCollectionKeyPrefix)
    return std::nullopt;
  return wire::decode<CollectionEntry>(record.metadata);
}

}  // namespace tierq
