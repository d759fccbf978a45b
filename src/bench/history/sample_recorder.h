#pragma once

#include <optional>
#include <vector>

#include "bench/history/samples.h"
#include "storage/protocol/test_messages.h"

namespace tierq::history {

// Turns the servers' cumulative statistics into compact `Samples`. `time` is when the reply arrived, and must not
// decrease for one process. Record every node and the map once at or before time zero, as the baseline.
class SampleRecorder {
 public:
  void record_node(Duration time, NodeId node, const NodeStats& stats);
  void record_gateway(Duration time, std::size_t gateway, const GatewayStats& stats);
  void record_status(StatusSample status);

  // Does nothing unless the epoch is higher than that of the previous call.
  void record_map(Duration time, const ClusterMap& map);

  [[nodiscard]] const Samples& get_samples() const { return samples_; }
  [[nodiscard]] Samples take_samples() && { return std::move(samples_); }

 private:
  Samples samples_;
  std::vector<std::optional<NodeStats>> previous_stats_;
  std::vector<std::array<DiskId, kGroupSize>> group_disks_;
  Epoch epoch_ = 0;
};

}  // namespace tierq::history
