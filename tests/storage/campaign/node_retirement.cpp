// The part of the fault schedule in which an operator retires a node while others are full.

#include "storage/campaign/fault_schedule.h"

namespace tierq::campaign {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kWaitTimeout = 5s;

// Blocking. Polls `tierq node list` until `condition` holds for `node`, or for `kWaitTimeout`.
void wait_for_node(SimCluster& cluster, NodeId node, bool (*condition)(const NodeStatus&)) {
  Simulator& simulator = cluster.get_simulator();
  for (const TimePoint deadline = simulator.now() + kWaitTimeout; simulator.now() < deadline;) {
    const auto nodes = simulator.run_task(cluster.get_admin().list_nodes()).value_or(std::vector<NodeStatus>());
    const auto status = std::ranges::find(nodes, node, &NodeStatus::id);
    if (status != nodes.end() && condition(*status)) return;
    simulator.run_for(kPollInterval);
  }
}

}  // namespace

// The operator does not wait long for the drain, and relies on the refusal of the removal.
void FaultSchedule::retire_node(NodeId node) {
  Simulator& simulator = cluster_.get_simulator();
  SimProcess& process = cluster_.get_node_process(node);
  log_fault("drain", process.get_name());
  drained_nodes_.insert(node);
  simulator.run_task(cluster_.get_admin().change_node(node, NodeAction::kDrain)).IgnoreError();
  wait_for_node(cluster_, node, [](const NodeStatus& status) { return status.slot_count == 0; });
  kill_process(process, CrashKind::kKill);
  wait_for_node(cluster_, node, [](const NodeStatus& status) { return !status.info.up; });
  if (!simulator.run_task(cluster_.get_admin().change_node(node, NodeAction::kRemove)).ok()) {
    restart_process(process);
    return;
  }
  log_fault("remove", process.get_name());
  cluster_.get_node_disk(node).wipe_contents();
  drained_nodes_.erase(node);
  lost_nodes_.insert(node);
}

void FaultSchedule::retire_node_beside_full_ones() {
  for (std::uint64_t count = 2 + random_.draw_below(3); count > 0; --count) fill_disk(draw_node());
  cluster_.get_simulator().run_for(random_.draw_duration(300ms, 3s));
  if (!drained_nodes_.empty() && !lost_nodes_.contains(*drained_nodes_.begin())) {
    retire_node(*drained_nodes_.begin());
  } else if (has_spare_node()) {
    retire_node(draw_node());
  }
  for (int count = 0; count < 2; ++count) restart_process(cluster_.get_node_process(draw_node()), RestartDisk::kEmpty);
}

}  // namespace tierq::campaign
