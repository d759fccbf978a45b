#pragma once

#include "control/client/cluster_status.h"
#include "server/controller/health/report_table.h"
#include "server/controller/log/control_state.h"
#include "server/controller/tenants/usage_table.h"

namespace tierq {

// Finds the tiers whose reservations go unserved for lack of CPU time, for a slow network, because disks are still
// empty or differ in speed, or because ranges are decoded. That takes both a cause, such as a delay that matters beside
// the latency allowance, and a tenant that gets less than it is owed.
class ShortageDetector {
 public:
  ShortageDetector(const ControlState& state, const ReportTable& reports) : state_(state), reports_(reports) {}

  void record_report(const UsageReport& report, TimePoint now);

  // Call about once a second. `capacity` is that of the disks, in I/O units per second, of which the
  // placement of the slots can deliver `deliverable_fraction`.
  void take_sample(const UsageTable& usage, double capacity, double deliverable_fraction, TimePoint now);

  // Adds to what `status` says of the disks.
  void describe_shortages(ClusterStatus& status, TimePoint now) const;

 private:
  struct Shortage {
    std::string_view resource;
    TimePoint cause_expiry = TimePoint::min();
    std::array<TimePoint, qos::kTierCount> tier_expiries{TimePoint::min(), TimePoint::min(),
                                                         TimePoint::min()};  // From bronze up.

    void record_tiers(std::size_t tier_count, TimePoint now);
  };

  [[nodiscard]] Duration get_round_trip_bound() const;
  [[nodiscard]] bool are_nodes_late() const;
  void sample_reconstruction(double capacity, TimePoint now);
  [[nodiscard]] std::size_t count_unserved_tiers(const UsageTable& usage, double capacity, TimePoint now);

  const ControlState& state_;
  const ReportTable& reports_;
  double filled_fraction_ = 1;  // In `filled_epoch_`.
  Epoch filled_epoch_ = 0;
  Shortage cpu_{kCpuTime};
  Shortage filled_disks_{kFilledDisks};
  Shortage busiest_disks_{kBusiestDisks};
  Shortage network_{kNetwork};
  Shortage reconstruction_{kReconstruction};
  Cost reconstruction_cost_{};  // Since `sample_time_`.
  TimePoint sample_time_;

  // For each active tenant, the last sample in whose window it reached its reserved rate.
  absl::flat_hash_map<TenantId, TimePoint> full_rate_times_;

  // For each active tenant, the I/O units that it got above its reserved rate while a cause was present.
  absl::flat_hash_map<TenantId, double> surpluses_;
  std::size_t unfilled_tier_count_ = 0;         // The tiers that the last sample found unserved for lack of disks.
  TimePoint outage_expiry_ = TimePoint::min();  // Until then, the usage includes a time in which a group had no quorum.
  bool were_nodes_late_ = false;                // At the previous sample.
};

}  // namespace tierq
