#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/client/monitoring_messages.h"

namespace tierq {

// What the nodes store, from their reports during one leader's term. Every record is on nine nodes. The sums are exact
// while all nine report it, and are otherwise scaled up from the groups' members that do.
class StorageTable {
 public:
  explicit StorageTable(const ClusterMap& map) : map_(map) {}

  void store_report(NodeId node, StorageReport report);

  // Forgets the reports of the nodes that are not up.
  void remove_stale_reports();

  [[nodiscard]] control::ReportSchedule get_schedule() const;

  // These return no value if `node` has not reported.
  [[nodiscard]] std::optional<std::uint64_t> get_used_bytes(NodeId node) const;
  [[nodiscard]] std::optional<std::uint64_t> get_free_bytes(NodeId node) const;

  // Returns no value unless most slots have a member that has reported.
  [[nodiscard]] std::optional<StorageUsage> estimate_cluster_usage() const;

  // The tenant's part of that `total`.
  [[nodiscard]] StorageUsage estimate_tenant_usage(TenantId tenant, const StorageUsage& total) const;

  [[nodiscard]] std::uint64_t get_free_bytes() const { return free_bytes_; }

 private:
  void count_report(const StorageReport& report, std::int64_t factor);

  const ClusterMap& map_;
  std::vector<std::optional<StorageReport>> reports_;  // By node.
  Epoch counted_epoch_ = 0;
  std::size_t node_count_ = 0;  // In `counted_epoch_`.

  // Sums over `reports_`.
  std::int64_t free_bytes_ = 0;
  std::int64_t synced_slot_count_ = 0;
  std::int64_t entry_count_ = 0;
  StorageUsage synced_usage_;
  StorageUsage all_tenants_;
  absl::flat_hash_map<TenantId, StorageUsage> tenants_;
};

}  // namespace tierq
