#pragma once

#include <absl/container/btree_map.h>

#include "base/result.h"
#include "scheduling/share/messages.h"

namespace tierq::share {

// The token pools and demand totals of the tenants that gateways report to this node. Soft state: any node can start
// owning any tenant at any time, which at worst grants the depth of its pools once more.
class PoolOwner {
 public:
  // Fails, without any effect, if a value in `report` is out of range.
  Result<ReportDemand::Reply> process_report(const ReportDemand& report, TimePoint now);

  // Call about every `kReportInterval`. Takes time linear in the number of active (tenant, gateway) pairs.
  void expire_entries(TimePoint now);

 private:
  struct GatewayEntry {
    std::uint64_t sequence = 0;
    TimePoint report_time;
    std::int64_t demand = 0;
    std::int64_t arrival_rate = 0;
    std::array<std::optional<std::uint64_t>, kPoolCount> granted_nanoseconds;
    std::array<std::uint64_t, kPoolCount> discarded_nanoseconds{};  // By each pool, at `report_time`.
    std::optional<std::uint64_t> spare_nanoseconds;
  };

  struct TenantEntry {
    absl::btree_map<GatewayId, GatewayEntry> gateways;
    PeerSummary total;
    TimePoint token_rate_time;               // To which `total.token_rate` is decayed.
    TimePoint paid_time = TimePoint::min();  // When the rates of both pools will have covered all grants.
    qos::Rate paid_rate;                     // The sum of those rates.
    std::array<qos::TokenPool, kPoolCount> pools;
    qos::ServiceLedger ledger;
    qos::SpareLedger spare_ledger;
  };

  TenantGrant process_demand(const ReportDemand& report, const TenantDemand& demand, TimePoint now);
  static void defer_spare_tokens(TenantEntry& tenant, Cost amount, TimePoint now);
  static void record_tokens(TenantEntry& tenant, Cost amount, TimePoint now);

  absl::btree_map<TenantId, TenantEntry> tenants_;
};

}  // namespace tierq::share
