#pragma once

#include <deque>

#include "bench/history/sample_recorder.h"
#include "bench/run/testbed.h"
#include "control/client/admin_client.h"
#include "control/client/map_client.h"

namespace tierq::bench {

using history::kSampleInterval;

// Samples the statistics of every node and gateway, the status and the cluster map, until it is destroyed.
class ClusterMonitor {
 public:
  // Sample times count from `origin`. The references outlive the monitor.
  ClusterMonitor(MapClient& maps, AdminClient& admin, const std::vector<std::string>& gateway_addresses,
                 TimePoint origin);

  // The latest reply.
  [[nodiscard]] const ClusterStatus& get_status() const { return status_; }

  // Sums `get_value(NodeStats)` over the nodes that are up.
  [[nodiscard]] std::uint64_t sum_node_stats(absl::FunctionRef<std::uint64_t(const NodeStats&)> get_value) const;

  [[nodiscard]] history::Samples take_samples() &&;

 private:
  Task<> sample_map();
  Task<> sample_status();
  Task<> sample_node(NodeId node);
  Task<> sample_gateway(std::size_t index, rpc::Peer* peer);
  Task<> wait_for_next_sample();

  MapClient& maps_;
  AdminClient& admin_;
  Runtime& runtime_;
  TimePoint origin_;
  history::SampleRecorder recorder_;
  ClusterStatus status_;
  std::deque<NodeStats> node_stats_;  // The latest replies. That of a node that stopped answering remains.
  TaskScope tasks_;
};

}  // namespace tierq::bench
