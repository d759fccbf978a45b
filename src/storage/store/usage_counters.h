#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "control/metering/storage_usage.h"
#include "runtime/storage.h"
#include "storage/store/record.h"

namespace tierq {

// Sums of a node's records by tenure and by tenant. They are stored in the batch that changes the records, so a start
// reads no record.
class UsageCounters {
 public:
  // Returns false if `storage` has no valid counters.
  bool load_counters(Storage& storage);

  // Adds `record` to the sums, or removes it if `factor` is -1.
  void count_record(Tenure tenure, std::string_view key, const Record& record, std::int64_t factor);

  // Writes the counters that have changed since the last call.
  void stage_changes(WriteBatch& batch);

  // Replaces all stored counters, and marks them as valid.
  void stage_all(WriteBatch& batch);

  [[nodiscard]] StorageUsage get_tenure_usage(Tenure tenure) const;
  [[nodiscard]] std::vector<TenantStorageUsage> list_tenant_usage() const;

 private:
  // No counter is zero, except while it is listed as changed.
  absl::flat_hash_map<Tenure, StorageUsage> tenures_;
  absl::btree_map<TenantId, StorageUsage> tenants_;
  std::vector<Tenure> changed_tenures_;
  std::vector<TenantId> changed_tenants_;
};

}  // namespace tierq
