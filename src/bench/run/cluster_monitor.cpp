#include "bench/run/cluster_monitor.h"

#include "net/rpc/call.h"

namespace tierq::bench {
namespace {

constexpr Duration kCallTimeout = 1s;

}  // namespace

ClusterMonitor::ClusterMonitor(MapClient& maps, AdminClient& admin, const std::vector<std::string>& gateway_addresses,
                               TimePoint origin)
    : maps_(maps), admin_(admin), runtime_(maps.get_client().get_runtime()), origin_(origin) {
  tasks_.spawn(sample_map());
  tasks_.spawn(sample_status());
  for (std::size_t index = 0; index < gateway_addresses.size(); ++index) {
    tasks_.spawn(sample_gateway(index, &maps.get_client().get_peer(gateway_addresses[index])));
  }
}

std::uint64_t ClusterMonitor::sum_node_stats(absl::FunctionRef<std::uint64_t(const NodeStats&)> get_value) const {
  std::uint64_t sum = 0;
  for (std::size_t node = 0; node < node_stats_.size(); ++node) {
    if (maps_.get_map().nodes[node].up) sum += get_value(node_stats_[node]);
  }
  return sum;
}

history::Samples ClusterMonitor::take_samples() && {
  tasks_.cancel_all();
  return std::move(recorder_).take_samples();
}

// All processes are sampled at the same instants, so that their queue lengths can be added.
Task<> ClusterMonitor::wait_for_next_sample() {
  const Duration elapsed = runtime_.now() - origin_;
  const Duration phase = ((elapsed % kSampleInterval) + kSampleInterval) % kSampleInterval;
  return sleep_until(runtime_, origin_ + elapsed - phase + kSampleInterval);
}

Task<> ClusterMonitor::sample_map() {
  for (;; co_await wait_for_next_sample()) {
    recorder_.record_map(runtime_.now() - origin_, maps_.get_map());
    while (node_stats_.size() < maps_.get_map().nodes.size()) {
      node_stats_.emplace_back();
      tasks_.spawn(sample_node(node_stats_.size() - 1));
    }
  }
}

Task<> ClusterMonitor::sample_status() {
  for (;; co_await wait_for_next_sample()) {
    Result<ClusterStatus> status = co_await admin_.get_status();
    if (!status.ok()) continue;
    status_ = std::move(*status);
    std::vector<DiskId> slow_disks;
    slow_disks.reserve(status_.slow_disks.size());
    for (const SlowDisk& disk : status_.slow_disks) slow_disks.push_back(disk.disk);
    recorder_.record_status({.time = runtime_.now() - origin_,
                             .degraded = status_.is_degraded,
                             .shedding = status_.shedding,
                             .capacity_units = status_.capacity,
                             .is_repair_late = status_.is_repair_late,
                             .slow_disks = std::move(slow_disks),
                             .scarce_resources = status_.scarce_resources});
  }
}

Task<> ClusterMonitor::sample_node(NodeId node) {
  for (;; co_await wait_for_next_sample()) {
    if (maps_.get_map().nodes[node].address.empty()) continue;
    Result<NodeStats> stats =
        co_await rpc::call(maps_.get_node_peer(node), GetNodeStats{}, runtime_.now() + kCallTimeout);
    if (!stats.ok()) continue;
    recorder_.record_node(runtime_.now() - origin_, node, *stats);
    node_stats_[node] = std::move(*stats);
  }
}

Task<> ClusterMonitor::sample_gateway(std::size_t index, rpc::Peer* peer) {
  for (;; co_await wait_for_next_sample()) {
    const Result<GatewayStats> stats = co_await rpc::call(*peer, GetGatewayStats{}, runtime_.now() + kCallTimeout);
    if (stats.ok()) recorder_.record_gateway(runtime_.now() - origin_, index, *stats);
  }
}

}  // namespace tierq::bench
