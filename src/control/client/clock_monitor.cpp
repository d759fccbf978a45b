#include "control/client/clock_monitor.h"

#include <algorithm>

namespace tierq {
namespace {

constexpr int kDriftDivisor = 5000;  // Two clocks whose rates differ by more than 200 ppm cause false reports.

}  // namespace

ClockComparison ClockMonitor::compare_clocks(NodeId node, Epoch boot_epoch, Duration node_time, TimePoint now) {
  if (node >= samples_.size()) samples_.resize(node + 1);
  std::optional<Sample>& sample = samples_[node];
  const Duration offset = node_time - now.time_since_epoch();
  const bool has_sample = sample && sample->boot_epoch == boot_epoch;
  if (has_sample) {
    const Duration max_drift = (now - sample->time) / kDriftDivisor;
    const Duration min_offset = sample->offset - max_drift;
    const Duration rise = std::max(offset - min_offset, Duration::zero());
    const Duration unreported_rise = std::max(sample->unreported_rise - (2 * max_drift), Duration::zero()) + rise;
    if (unreported_rise <= kTolerance) {
      sample = {boot_epoch, min_offset + rise, unreported_rise, now};
      return ClockComparison::kConsistent;
    }
  }
  sample = {boot_epoch, offset, Duration::zero(), now};
  return has_sample ? ClockComparison::kStalled : ClockComparison::kFirstSample;
}

}  // namespace tierq
