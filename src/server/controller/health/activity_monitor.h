#pragma once

#include "server/controller/health/growth_meter.h"
#include "server/controller/health/health_monitor.h"
#include "server/controller/health/shortage_detector.h"
#include "server/controller/tenants/service_recorder.h"
#include "server/controller/tenants/usage_table.h"

namespace tierq {

// Describes what the tenants and disks are doing during one leader's term. No decision depends on it. Its expensive
// results are cached, so that any number of viewers cost about as much as one.
class ActivityMonitor {
 public:
  ActivityMonitor(const ControlState& state, const MapManager& maps, const HealthMonitor& health, Runtime& runtime);

  control::ReportSchedule store_report(control::ReportUsage request);
  void store_rollout(RolloutProgress progress);
  std::vector<ServiceBatch> take_service_batches() { return recorder_.take_batches(); }

  // False until the nodes and gateways have had the time to report one whole period to this leader.
  [[nodiscard]] bool is_activity_measured() const;

  // Call at least every 100 ms.
  void take_sample(TimePoint now);

  // Both leave the status's `leader_address` and `ignored_settings` empty.
  [[nodiscard]] ClusterStatus make_status() const;
  Overview make_overview(const OverviewQuery& query, TimePoint now);
  control::GetTenantOverview::Reply make_tenant_overview(const Tenant& tenant, TimePoint now);

 private:
  struct NodeSample {
    DiskActivity counters;
    DiskFractions disk_fractions{};
  };

  void advance_recorder();

  // Returns the sample of the cluster, without its traffic.
  HistorySample sample_nodes();
  void update_summaries(TimePoint now, bool needs_tenants);
  [[nodiscard]] const TenantActivity& get_activity(TenantId tenant) const;
  [[nodiscard]] TenantOverview describe_tenant(const Tenant& tenant, const std::optional<StorageUsage>& total) const;
  void describe_tenants(const OverviewQuery& query, Overview& overview) const;
  void describe_nodes(Overview& overview) const;
  void describe_disks(NodeOverview& node) const;
  void describe_rollout(ClusterStatus& status) const;
  void describe_growth(ClusterStatus& status) const;

  const ControlState& state_;
  const ClusterMap& map_;
  const ReportTable& reports_;
  const HealthMonitor& health_;
  Runtime& runtime_;
  UsageTable usage_;
  ShortageDetector shortages_;
  ServiceRecorder recorder_;
  std::uint64_t sample_count_ = 0;
  std::vector<NodeSample> nodes_;  // By id.
  std::deque<std::pair<TimePoint, HistorySample>> history_;
  std::uint64_t earlier_repaired_bytes_ = 0;  // When the backlog was last empty.
  GrowthMeter growth_;
  std::optional<RolloutProgress> rollout_;
  TimePoint rollout_time_;  // Of its last report.

  ClusterStatus status_;
  TimePoint status_expiry_ = TimePoint::min();
  ClusterTraffic traffic_;
  absl::flat_hash_map<TenantId, TenantActivity> tenants_;
  TimePoint usage_expiry_ = TimePoint::min();
  TimePoint tenants_expiry_ = TimePoint::min();
};

}  // namespace tierq
