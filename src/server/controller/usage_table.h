#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "control/client/monitoring_messages.h"

namespace tierq {

// The gateways' recent usage reports during one leader's term.
class UsageTable {
 public:
  // The report interval grows with the pairs of a gateway and an active tenant, so that no more than this many arrive.
  static constexpr double kMaxEntriesPerSecond = 200'000;

  explicit UsageTable(const DiskProfile& profile) : profile_(profile) {}

  void store_report(std::uint64_t process_id, UsageReport report, TimePoint now);

  // Forgets the gateways whose next report is overdue.
  void expire_gateways(TimePoint now);

  [[nodiscard]] Duration get_report_interval() const;
  [[nodiscard]] Duration get_window() const;

  [[nodiscard]] ClusterTraffic summarize_traffic() const;

  // Has entries for the active tenants only. Takes time in proportion to the stored entries.
  [[nodiscard]] absl::flat_hash_map<TenantId, TenantActivity> summarize_tenants() const;

  [[nodiscard]] TenantTotals get_totals(TenantId tenant) const;

 private:
  struct GatewayReports {
    std::deque<UsageReport> reports;  // The fewest that cover the window. Never empty.
    Duration duration{};              // Their sum, which is positive.
    TimePoint expiry;
  };

  DiskProfile profile_;
  std::map<std::uint64_t, GatewayReports> gateways_;
  std::size_t entry_count_ = 0;  // In the last report of each gateway.
  absl::flat_hash_map<TenantId, TenantTotals> totals_;
};

}  // namespace tierq
