#pragma once

#include <optional>
#include <string_view>

#include "storage/store/collection_entry.h"

// A *dirty flag* is a collection entry without bytes. It says that the tenant's stored bytes may include garbage that
// no entry subtracts. Nodes count the flags of each kind like the bytes of a further tenant, so the usage ledger
// carries them through outages. See docs/developers/s3-format.md.
namespace tierq {

// Follows `kCollectionKeyPrefix` in a flag's key.
enum class DirtyFlagKind : char {
  kPending = '?',  // The garbage of an upload is about to change, or its entry lacks the change.
  kStalled = '!',  // A collector has failed for lack of a group, or has taken parts out of an entry to delete them.
};

// `client_key` excludes the tenant.
inline std::optional<DirtyFlagKind> find_dirty_flag_kind(std::string_view client_key) {
  if (client_key.size() < 2 || client_key[0] != kCollectionKeyPrefix) return std::nullopt;
  const auto kind = static_cast<DirtyFlagKind>(client_key[1]);
  return kind == DirtyFlagKind::kPending || kind == DirtyFlagKind::kStalled ? std::optional(kind) : std::nullopt;
}

// Tenants get consecutive ids, which stay far below this.
inline constexpr TenantId kFirstFlagCounterId = 1U << 31U;

// The id under which the flags of `tenant` are counted.
inline TenantId get_flag_counter_id(TenantId tenant, DirtyFlagKind kind) {
  return kFirstFlagCounterId + (2 * tenant) + (kind == DirtyFlagKind::kStalled ? 1 : 0);
}

// The inverse of `get_flag_counter_id`.
inline TenantId get_flagged_tenant(TenantId counter_id) { return (counter_id - kFirstFlagCounterId) / 2; }

}  // namespace tierq
