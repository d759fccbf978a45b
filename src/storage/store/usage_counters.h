#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "control/metering/storage_usage.h"
#include "runtime/storage.h"
#include "storage/store/record_digest.h"

namespace tierq {

struct MembershipIntervalSummary {
  StorageUsage usage;
  std::int64_t record_count = 0;  // Includes tombstones.
  RecordDigests digests;

  friend bool operator==(const MembershipIntervalSummary&, const MembershipIntervalSummary&) = default;
};

// What `record` adds to `StorageUsage::byte_count`. `key` includes the tenant.
std::int64_t get_quota_bytes(std::string_view key, const Record& record);

// The id of the counter for the usage ledger that `record` adds to, and the amount. That is the tenant and its
// `get_quota_bytes`, except for a dirty flag.
std::pair<TenantId, std::int64_t> get_ledger_count(std::string_view key, const Record& record);

// `StorageUsage::byte_count` of one membership interval, by tenant. `tenants` also has the counters of dirty flags.
struct MembershipIntervalBytes {
  void add_bytes(TenantId tenant, std::int64_t change);

  absl::flat_hash_map<TenantId, std::int64_t> tenants;  // Without zeros.
  std::int64_t byte_count = 0;
  std::uint64_t checksum = 0;  // Of `tenants`.
};

// Sums of a node's records by membership interval, by tenant, and by both. They are stored in the batch that changes
// the records, so a start reads no record.
class UsageCounters {
 public:
  // False if an earlier release has stored the counters, or if they were invalidated.
  static bool has_current_format(Storage& storage);

  // False if `load_counters` is certain to fail.
  static bool has_counters(Storage& storage, std::uint8_t split_count);

  // Returns false if `storage` has no valid counters for the groups after `split_count` splits.
  bool load_counters(Storage& storage, std::uint8_t split_count = 0);

  // Adds `record` to the sums, or removes it if `factor` is -1.
  void count_record(MembershipInterval membership_interval, std::string_view key, const Record& record,
                    std::int64_t factor);

  // Removes `previous` and adds `record`. If their sizes are equal, the tenant's counters are not written again.
  void replace_record(MembershipInterval membership_interval, std::string_view key, const Record& previous,
                      const Record& record);

  // For loaded counters without the current format: adds back what version 0.7.0 has wrongly subtracted for `record`.
  void uncount_false_credit(MembershipInterval membership_interval, std::string_view key, const Record& record);

  // Takes the summary and the bytes of `membership_interval` from `source`. The caller invalidates the stored counters.
  void copy_membership_interval_counters(MembershipInterval membership_interval, const UsageCounters& source);

  // Writes the counters that have changed since the last call.
  void stage_changes(WriteBatch& batch);

  // Replaces all stored counters, and marks them as valid.
  void stage_all(WriteBatch& batch, std::uint8_t split_count = 0);

  // For counters that only `stage_all` will store.
  void discard_changes();

  // Makes the next start count the records again.
  static void stage_invalidation(WriteBatch& batch);

  [[nodiscard]] MembershipIntervalSummary get_membership_interval_summary(MembershipInterval membership_interval) const;
  [[nodiscard]] StorageUsage get_membership_interval_usage(MembershipInterval membership_interval) const {
    return get_membership_interval_summary(membership_interval).usage;
  }
  [[nodiscard]] std::vector<TenantStorageUsage> list_tenant_usage() const;

  // The reference is invalid after a change.
  [[nodiscard]] const MembershipIntervalBytes& get_membership_interval_bytes(
      MembershipInterval membership_interval) const;

 private:
  void add_usage(MembershipInterval membership_interval, std::string_view key, const StorageUsage& usage,
                 std::pair<TenantId, std::int64_t> ledger_count, std::int64_t factor);

  // No counter is zero, except while it is listed as changed.
  absl::flat_hash_map<MembershipInterval, MembershipIntervalSummary> membership_intervals_;
  absl::btree_map<TenantId, StorageUsage> tenants_;
  absl::flat_hash_map<MembershipInterval, MembershipIntervalBytes> membership_interval_bytes_;
  std::vector<std::pair<MembershipInterval, TenantId>> changed_bytes_;
  std::vector<MembershipInterval> changed_membership_intervals_;
  std::vector<TenantId> changed_tenants_;
};

}  // namespace tierq
