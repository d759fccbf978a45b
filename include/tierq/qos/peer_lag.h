#pragma once

#include "tierq/qos/request.h"

namespace tierq::qos {

// Moves `mean` towards `sample` as a first-order filter does in `fraction` of its time constant.
constexpr void smooth_value(double& mean, double sample, double fraction) {
  mean += (sample - mean) * fraction / (1 + fraction);
}

// Estimates how far one client's virtual time of a tier is behind the other clients', from the samples that the disks
// pass on. Clients that correct their windows by it shed the tier's tenants in proportion.
class PeerLag {
 public:
  explicit PeerLag(Cost unit_cost) : unit_cost_(unit_cost) {}

  // `virtual_time` is the tier's after this admission, and `total_weight` is that of the tenants that competed for it.
  void record_admission(Cost price, VirtualTime virtual_time, double total_weight);
  void record_latency(Duration latency);
  void record_peer_time(VirtualTime peer_time);

  // Ends an interval of length `elapsed`, which counts as `step` I/O times.
  void update_lag(Duration elapsed, double step, bool is_congested, TimePoint now);
  void reset_lag() { lag_ = 0; }

  // In horizons, from -1 to 1. Positive if this client is behind.
  [[nodiscard]] double get_lag() const { return lag_; }

  // The virtual time on the scale that congested clients share.
  [[nodiscard]] VirtualTime get_shared_time() const { return virtual_time_ + offset_; }

 private:
  struct Samples {
    double count = 0;
    double lag_sum = 0;
    double offset_sum = 0;
  };

  [[nodiscard]] double get_horizon() const;

  Cost unit_cost_;
  Samples samples_;
  TimePoint lag_time_;
  double mean_latency_ = 0;
  double lag_ = 0;

  VirtualTime virtual_time_ = 0;
  VirtualTime updated_virtual_time_ = 0;  // The value at the last `update_lag`.
  VirtualTime offset_ = 0;                // From this client's virtual time to the shared one.
  double virtual_rate_ = 0;               // Per nanosecond.
  double virtual_step_ = 0;               // The mean advance per operation, which limits the resolution.
};

}  // namespace tierq::qos
