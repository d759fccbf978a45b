#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "control/client/monitoring_messages.h"

namespace tierq {

// The gateways' recent usage reports during one leader's term.
class UsageTable {
 public:
  explicit UsageTable(const DiskProfile& profile) : profile_(profile) {}

  void store_report(std::uint64_t process_id, UsageReport report, TimePoint now);

  // Forgets the gateways whose next report is overdue.
  void expire_gateways(TimePoint now);

  [[nodiscard]] std::size_t get_gateway_count() const { return expiry_times_.size(); }

  // Grows with the pairs of a gateway and an active tenant.
  [[nodiscard]] Duration get_report_interval() const { return control::get_report_interval(entry_count_); }
  [[nodiscard]] Duration get_window() const;

  [[nodiscard]] ClusterTraffic summarize_traffic() const;

  // Has entries for the active tenants only. Takes time in proportion to the stored entries.
  [[nodiscard]] absl::flat_hash_map<TenantId, TenantActivity> summarize_tenants() const;

  [[nodiscard]] TenantTotals get_totals(TenantId tenant) const;

 private:
  struct GatewayReports {
    std::deque<UsageReport> reports;  // The fewest that cover the window. Never empty.
    Duration duration{};              // Their sum, which is positive.
  };

  void add_to_window(std::uint64_t process_id, UsageReport report);

  DiskProfile profile_;
  std::map<std::uint64_t, GatewayReports> gateways_;
  std::map<std::uint64_t, TimePoint> expiry_times_;  // Also of the gateways whose reports were too short for rates.
  std::size_t entry_count_ = 0;                      // In the last report of each gateway.
  absl::flat_hash_map<TenantId, TenantTotals> totals_;
};

}  // namespace tierq
