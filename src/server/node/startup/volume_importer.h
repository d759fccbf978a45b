#pragma once

#include <set>

#include "base/task.h"
#include "control/client/cluster_access.h"
#include "runtime/runtime.h"
#include "runtime/storage.h"

namespace tierq {

struct ImportOptions {
  // The operator states that no later state of the volume exists. It then stands for its slot in each group that has no
  // quorum, and its unconfirmed records are imported too, unless they are known to be of interrupted writes.
  bool is_latest = false;

  // The operator states that these ids name the same tenants on the volume and in the cluster.
  std::set<TenantId> tenant_ids;

  // The records of these ids are left out. A group is restored only once each of its ambiguous ids is in either set.
  std::set<TenantId> skipped_tenant_ids;

  Duration timeout = 10s;  // For the controllers, and for each request to the nodes.
};

struct ImportResult {
  std::uint64_t record_count = 0;  // Added to the cluster.
  std::uint64_t shard_count = 0;
  std::uint64_t restored_group_count = 0;  // In which the volume now stands for its slot.

  // Left out, also by a repetition.
  std::uint64_t unconfirmed_record_count = 0;
  std::uint64_t old_key_count = 0;        // The cluster has no record of them, and may have purged their tombstones.
  std::uint64_t abandoned_key_count = 0;  // Those of them whose group has been abandoned since their write.
  std::uint64_t superseded_group_count =
      0;                               // Without a quorum, but another volume, or a later state, has held the slot.
  std::uint64_t unreadable_count = 0;  // Shards, and ranges of records or shards.
  bool is_foreign = false;             // The volume is of another history of the cluster, so it supplied only shards.
  std::set<TenantId> ambiguous_tenant_ids;  // They may name other tenants on the volume, so their records were skipped.

  // A repetition may add more.
  std::uint64_t unavailable_group_count = 0;
  std::uint64_t failed_count = 0;  // Records and shards.
  Status first_error;

  [[nodiscard]] bool is_complete() const { return unavailable_group_count == 0 && failed_count == 0; }
};

// Adds to the running cluster what `volume`, the storage of a stopped node, has and the cluster lacks: confirmed
// records that outrank the cluster's, and the shards of current records. Replaces nothing newer, stores no key in
// `volume`, and can be repeated. Fails if `volume` is not of this cluster.
Task<Result<ImportResult>> import_volume(Runtime& runtime, ClusterAccess access, Storage& volume,
                                         ImportOptions options = {});

}  // namespace tierq
