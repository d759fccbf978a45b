#pragma once

#include "server/controller/health_monitor.h"
#include "server/controller/usage_table.h"

namespace tierq {

// Describes what the tenants and disks are doing during one leader's term. No decision depends on it. Its expensive
// results are cached, so that any number of viewers cost about as much as one.
class ActivityMonitor {
 public:
  ActivityMonitor(const ControlState& state, const MapManager& maps, const HealthMonitor& health);

  UsageTable& get_usage() { return usage_; }

  // Call at least every 100 ms.
  void take_sample(TimePoint now);

  // Leaves `status.leader_address` empty.
  Overview make_overview(const OverviewQuery& query, TimePoint now);

 private:
  struct NodeSample {
    DiskActivity counters;
    DiskFractions disk_fractions{};
  };

  // Returns the sample of the cluster, without its traffic.
  HistorySample sample_nodes();
  void describe_tenants(const OverviewQuery& query, Overview& overview) const;
  void describe_nodes(Overview& overview) const;

  const ControlState& state_;
  const ClusterMap& map_;
  const ReportTable& reports_;
  const HealthMonitor& health_;
  UsageTable usage_;
  std::vector<NodeSample> nodes_;  // By id.
  std::deque<std::pair<TimePoint, HistorySample>> history_;
  std::uint64_t earlier_repaired_bytes_ = 0;  // When the backlog was last empty.

  ClusterStatus status_;
  TimePoint status_expiry_ = TimePoint::min();
  ClusterTraffic traffic_;
  absl::flat_hash_map<TenantId, TenantActivity> tenants_;
  TimePoint usage_expiry_ = TimePoint::min();
};

}  // namespace tierq
