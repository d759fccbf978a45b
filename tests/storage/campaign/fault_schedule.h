#pragma once

#include <functional>
#include <optional>
#include <set>

#include "bench/sim_cluster/sim_cluster.h"
#include "storage/campaign/durability_checker.h"
#include "storage/protocol/test_messages.h"

namespace tierq::campaign {

// Applies random faults. Any number of processes may be dead, paused or cut off, but between two calls of
// `end_all_faults` at most two nodes lose data.
class FaultSchedule {
 public:
  struct GatewayHandlers {
    std::function<void(std::size_t)> on_stop;   // Runs when a gateway is killed or paused.
    std::function<void(std::size_t)> on_start;  // Runs after a gateway restarts.
  };

  // `checker` is told of every loss.
  FaultSchedule(SimCluster& cluster, const SimClusterConfig& config, DurabilityChecker& checker, std::uint64_t seed,
                GatewayHandlers handlers);

  void apply_random_fault();

  // Makes most later losses of data hit one volume of a node, and finalizes a pending upgrade at a random time.
  void enable_volume_faults() { has_volume_faults_ = true; }

  // Blocking. Restarts the controllers with twice the `groups_per_disk`, and applies faults around the moments at which
  // the split becomes pending and happens.
  void split_groups();

  // Kills, pauses or isolates a node that has no fault yet.
  void stop_random_node();

  // Pauses or isolates a node that has no fault yet, so it returns without a restart.
  void silence_random_node();

  // These also choose a node that has no fault yet. Its real reads, its syncs or both take `latency`, or never end.
  void delay_random_device(Duration latency);
  void hang_random_device();

  // Hangs the simulated device of one disk. Its node's index goes on.
  void hang_random_disk();

  // Blocks one or both directions between such a node and one, some or all other processes.
  void cut_random_links();

  // Restart a node on its own disk, or on an empty one. The random one has no fault yet.
  void restart_node(NodeId node, RestartDisk disk) { restart_process(cluster_.get_node_process(node), disk); }
  void restart_random_node(RestartDisk disk);

  // Kills a running node and erases its disks for good.
  void destroy_random_node();

  // Restarts one gateway, or all.
  void restart_gateways();

  // Blocking. Pauses a gateway, or cuts it off from most nodes. A little later it goes on, or crashes and restarts.
  void interrupt_gateway();

  // Keeps all gateways from the controllers, and so from new maps.
  void cut_off_gateways_from_controllers();

  // Kills the leading controller, or all controllers with the consensus store.
  void kill_controllers();

  // Starts a node, unless two have been added already.
  void add_node();

  // Requests the drain of a node that has no fault yet.
  void drain_random_node() { drain_node(draw_running_node()); }

  // Blocking. Fills the disks of a few nodes, and later drains, stops and removes another as far as the controller
  // allows. Two further nodes then lose their disks.
  void retire_node_beside_full_ones();

  // Flips a bit in some frames, until `end_all_faults` or another fault replaces the network's settings.
  void corrupt_frames();

  // Blocking. Afterwards every process runs and every disk works, except on nodes that are lost for good.
  Status end_all_faults();

  [[nodiscard]] std::size_t count_surviving_nodes() const { return cluster_.get_node_count() - lost_nodes_.size(); }
  [[nodiscard]] std::size_t count_undrained_nodes() const { return count_surviving_nodes() - drained_nodes_.size(); }

 private:
  SimProcess& draw_process();
  NodeId draw_node();
  NodeId draw_running_node();
  void destroy_node(NodeId node);
  void record_loss(const SimProcess& process);
  [[nodiscard]] bool has_spare_node() const;
  std::optional<std::size_t> find_gateway(const SimProcess& process);
  void kill_process(SimProcess& process, CrashKind kind);
  void pause_process(SimProcess& process);
  std::vector<SimProcess*> list_processes();
  void restart_process(SimProcess& process, RestartDisk disk = RestartDisk::kSame);
  void apply_process_fault();
  void apply_network_fault();
  void apply_data_loss();
  void apply_volume_loss(DiskId disk);
  void replace_refused_volumes();
  void apply_infrastructure_event();
  void apply_storage_fault();
  void fill_disk(NodeId node);
  void delay_device(NodeId node, Duration latency);
  void drain_node(NodeId node);
  void retire_node(NodeId node);
  void undo_random_faults();
  void inject_fault(NodeId node, InjectFault fault);
  void log_fault(std::string_view fault, std::string_view target);

  SimCluster& cluster_;
  const SimClusterConfig& config_;
  DurabilityChecker& checker_;
  Random random_;
  GatewayHandlers handlers_;
  std::set<NodeId> damaged_nodes_;
  std::set<NodeId> lost_nodes_;
  std::set<NodeId> drained_nodes_;
  std::set<NodeId> unsyncable_nodes_;
  std::set<NodeId> impaired_nodes_;  // With a delayed device or cut links.
  std::set<NodeId> snapshot_nodes_;
  std::set<DiskId> failed_disks_;
  std::set<DiskId> slow_disks_;
  std::size_t added_node_count_ = 0;
  std::uint32_t groups_per_disk_ = config_.controller.groups_per_disk;
  bool has_volume_faults_ = false;
};

}  // namespace tierq::campaign
