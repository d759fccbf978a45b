#pragma once

#include <optional>
#include <string_view>

#include "base/codec.h"
#include "storage/store/record.h"

namespace tierq {

// Follows the tenant in the key of a collection entry.
inline constexpr char kCollectionKeyPrefix = 'g';

// The metadata of a record by which a gateway announces that it will delete other keys of the tenant. A cluster has
// such records only after its upgrade is finalized. See docs/developers/s3-format.md.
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

// A gateway that cannot use a collection entry puts a *credit* before the metadata of the tombstone that makes the
// garbage. Nodes subtract its bytes in the same way.
struct TombstoneCredit {
  std::uint8_t tag = kTag;
  std::int64_t garbage_bytes = 0;
  std::uint64_t garbage_id = 0;  // Only gateways read it.

  static constexpr std::uint8_t kTag = 0xfe;  // No other metadata of a tombstone starts with it.
  static constexpr std::size_t kSize = sizeof(tag) + sizeof(garbage_bytes) + sizeof(garbage_id);
};

inline std::string_view remove_credit(std::string_view metadata) {
  const bool has_credit =
      metadata.size() >= TombstoneCredit::kSize && metadata.starts_with(static_cast<char>(TombstoneCredit::kTag));
  return metadata.substr(has_credit ? TombstoneCredit::kSize : 0);
}

inline std::optional<TombstoneCredit> find_credit(const Record& record) {
  if (record.exists || remove_credit(record.metadata).size() == record.metadata.size()) return std::nullopt;
  return wire::decode<TombstoneCredit>(std::string_view(record.metadata).substr(0, TombstoneCredit::kSize));
}

}  // namespace tierq
