#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

#include "control/client/monitoring_messages.h"
#include "control/client/tenant_table.h"
#include "server/controller/tenants/policy_history.h"

namespace tierq {

// The service of all tenants within one minute.
struct ServiceBatch {
  Duration begin{};
  std::vector<TimeRange> covered_ranges;
  std::vector<TimeRange> lost_ranges;  // As in `ServiceHistory`. They may lie in earlier minutes.
  std::map<TenantId, TenantService> tenants;
};

// Checks the tenants' service against their policies during one leader's term. Time is divided into steps, and all
// gateways end their reporting periods with a step, so their reports add up to the cluster's service in that step.
class ServiceRecorder {
 public:
  ServiceRecorder(const TenantTable& tenants, const ClusterMap& map, TimePoint now)
      : tenants_(tenants),
        map_(map),
        policies_(tenants, now),
        step_end_(now),
        next_step_end_(now + control::kMinReportInterval) {}

  // Call before `store_report`, and at least every 100 ms. `wall_time` counts from the Unix epoch. A new step lasts for
  // `report_interval`.
  void advance_time(TimePoint now, Duration wall_time, Duration report_interval);

  void store_report(const control::ReportUsage& request, Duration wall_time);
  [[nodiscard]] control::ReportSchedule get_schedule(TimePoint now) const;

  // Returns what has been recorded since the last call.
  std::vector<ServiceBatch> take_batches() { return std::exchange(batches_, {}); }

 private:
  struct TenantReports {
    TenantService service;
    Duration backlog_time{};  // The longest at one gateway.
  };

  // In I/O units.
  struct TenantStep {
    double service = 0;
    double demand = 0;
    bool is_backlogged = false;
  };

  struct Step {
    TimePoint end;
    Duration length{};
    absl::flat_hash_map<TenantId, TenantStep> tenants;  // The active ones.
  };

  void close_step(TimeRange range);
  [[nodiscard]] bool is_step_complete() const;
  void judge_window(TenantId tenant, TimeRange range, double page_units, TenantService& service) const;

  const TenantTable& tenants_;
  const ClusterMap& map_;
  PolicyHistory policies_;

  // The reports that arrive until `next_step_end_` describe the step that ended at `step_end_`.
  Duration step_length_{};
  TimePoint step_end_;
  TimePoint next_step_end_;
  absl::btree_map<TenantId, TenantReports> reports_;
  std::map<std::uint64_t, Duration> reported_times_;  // By gateway. Includes the gateways of the previous step.
  std::vector<TimeRange> lost_ranges_;

  Duration clock_offset_{};  // The wall time minus the monotonic time.
  std::deque<Step> window_;  // The latest consecutive complete steps, no more than cover a window.
  std::vector<ServiceBatch> batches_;
};

}  // namespace tierq
