#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "control/client/monitoring_messages.h"

namespace tierq {

// The gateways' recent usage reports during one leader's term.
class UsageTable {
 public:
  // The threads of one gateway report separately, and are adjacent in this order.
  struct ReporterId {
    std::uint64_t process_id = 0;
    std::uint64_t thread_id = 0;

    friend auto operator<=>(const ReporterId&, const ReporterId&) = default;
  };

  explicit UsageTable(const DiskProfile& profile) : profile_(profile) {}

  void store_report(ReporterId reporter, UsageReport report, TimePoint now);

  // Forgets the gateways whose next report is overdue.
  void expire_gateways(TimePoint now);

  [[nodiscard]] std::size_t get_gateway_count() const;

  // Grows with the pairs of a gateway and an active tenant.
  [[nodiscard]] Duration get_report_interval() const { return control::get_report_interval(entry_count_); }
  [[nodiscard]] Duration get_window() const;

  [[nodiscard]] ClusterTraffic summarize_traffic() const;

  // Has entries for the active tenants only. Takes time in proportion to the stored entries.
  [[nodiscard]] absl::flat_hash_map<TenantId, TenantActivity> summarize_tenants() const;

  // The highest rate of service of each active tenant in one report period of the window, in I/O units per second.
  [[nodiscard]] absl::flat_hash_map<TenantId, double> compute_peak_rates() const;

  [[nodiscard]] TenantTotals get_totals(TenantId tenant) const;

 private:
  struct GatewayReports {
    std::deque<UsageReport> reports;  // The fewest that cover the window. Never empty.
    Duration duration{};              // Their sum, which is positive.
  };

  void add_to_window(ReporterId reporter, UsageReport report);

  DiskProfile profile_;
  std::map<ReporterId, GatewayReports> gateways_;
  std::map<ReporterId, TimePoint> expiry_times_;  // Also of the gateways whose reports were too short for rates.
  std::size_t entry_count_ = 0;                   // In the last report of each gateway.
  absl::flat_hash_map<TenantId, TenantTotals> totals_;
};

}  // namespace tierq
