#pragma once

#include <optional>

#include "server/s3/tenant_store.h"

// The collection entry of an upload. It takes the upload's garbage off the quota, and lets any gateway finish its
// collection. Before the cluster's upgrade is finalized, no entry exists and writes do nothing.
namespace tierq::s3 {

// Which keys of an upload are garbage. An upload passes through these in order, and may skip some.
enum class UploadPhase : std::uint8_t {
  kUnknown,
  kOpen,          // Replaced attempts, which stay because a completion may have listed them.
  kCurrent,       // Those that the object's manifest lacks.
  kUnreferenced,  // All.
  kMaxValue = kUnreferenced,
};

struct CollectionState {
  ObjectName object;
  Duration delay{};  // For reads in progress: from the time at which `phase` was first seen until the deletion.
  UploadPhase phase = UploadPhase::kUnknown;
};

struct StoredCollection {
  [[nodiscard]] bool exists() const { return version != Version{}; }

  UniqueId upload_id;
  CollectionState state;
  std::int64_t garbage_bytes = 0;
  Version version;
};

Bytes make_collection_key(UniqueId upload_id);

// Whether an operation has failed because its group is unavailable.
inline bool is_outage(const Status& status) { return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status); }

// Returns no value unless `key` is that of an upload's collection entry.
std::optional<UniqueId> parse_collection_key(std::string_view key);

// All of these are free of charge. With `flag_key`, this reads that dirty flag instead of the entry.
Task<Result<StoredCollection>> load_collection(const TenantStore& store, UniqueId upload_id,
                                               std::optional<Bytes> flag_key = {});

// Gives the entry `state`, and creates it if necessary. Gives up soon, because a request waits for it.
Task<Status> store_collection_intent(const TenantStore& store, UniqueId upload_id, CollectionState state);

// These fail with kAlreadyExists unless the entry still has `collection.version`. The first updates that. The nodes
// offer the entry to other gateways a few seconds after `next_step_delay`.
Task<Status> replace_collection(const TenantStore& store, StoredCollection& collection, Duration next_step_delay);
Task<Status> remove_collection(const TenantStore& store, const StoredCollection& collection);

}  // namespace tierq::s3
