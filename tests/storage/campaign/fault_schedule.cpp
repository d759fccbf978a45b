#include "storage/campaign/fault_schedule.h"

#include "net/rpc/call.h"

#include "storage/store/log/log_format.h"

namespace tierq::campaign {

namespace {

// The request may fail, or be applied late.
Task<> request_finalization(AdminClient& admin) { (co_await admin.finalize_upgrade()).IgnoreError(); }

Task<> request_drain(AdminClient& admin, NodeId node) {
  (co_await admin.change_node(node, NodeAction::kDrain)).IgnoreError();
}

}  // namespace

FaultSchedule::FaultSchedule(SimCluster& cluster, const SimClusterConfig& config, DurabilityChecker& checker,
                             std::uint64_t seed, GatewayHandlers handlers)
    : cluster_(cluster), config_(config), checker_(checker), random_(seed), handlers_(std::move(handlers)) {
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
    cluster.save_disk_snapshot(node);
    snapshot_nodes_.insert(node);
  }
}

void FaultSchedule::apply_random_fault() {
  if (has_volume_faults_ && random_.draw_bool(0.1))
    cluster_.get_simulator().get_supervisor().spawn(request_finalization(cluster_.get_admin()));
  const double choice = random_.draw_fraction();
  if (choice < 0.28) {
    apply_process_fault();
  } else if (choice < 0.46) {
    apply_network_fault();
  } else if (choice < 0.58) {
    apply_data_loss();
  } else if (choice < 0.70) {
    apply_infrastructure_event();
  } else if (choice < 0.74) {
    apply_storage_fault();
  } else {
    undo_random_faults();
  }
}

void FaultSchedule::split_groups() {
  log_fault("split", "all groups");
  cluster_.set_groups_per_disk(groups_per_disk_ *= 2);
  for (std::size_t index = 0; index < cluster_.get_controller_count(); ++index)
    restart_process(cluster_.get_controller_process(index));
  const auto find_split = [&]() -> std::optional<SplitState> {
    const std::optional<std::size_t> leader = cluster_.find_leader();
    return leader ? std::optional(cluster_.get_controller(*leader).get_map().split) : std::nullopt;
  };
  Simulator& simulator = cluster_.get_simulator();
  // The faults hit processes with either map, some of them before they have stored the new one.
  const auto apply_faults = [&](std::size_t count) {
    for (; count > 0; --count) {
      simulator.run_for(random_.draw_duration(0ms, random_.draw_bool(0.7) ? 2ms : 30ms));
      apply_random_fault();
    }
  };
  if (!simulator.run_until([&] { return find_split().value_or(SplitState()).is_pending; }, 5s)) return;
  const std::uint8_t split_count = find_split().value_or(SplitState()).count;
  apply_faults(random_.draw_below(2));
  if (simulator.run_until([&] { return find_split().value_or(SplitState()).count > split_count; }, 5s))
    apply_faults(1 + random_.draw_below(5));
}

std::vector<SimProcess*> FaultSchedule::list_processes() {
  std::vector<SimProcess*> processes;
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
    if (!lost_nodes_.contains(node)) processes.push_back(&cluster_.get_node_process(node));
  }
  for (std::size_t index = 0; index < cluster_.get_gateway_count(); ++index)
    processes.push_back(&cluster_.get_gateway_process(index));
  for (std::size_t index = 0; index < cluster_.get_controller_count(); ++index)
    processes.push_back(&cluster_.get_controller_process(index));
  return processes;
}

SimProcess& FaultSchedule::draw_process() {
  const std::optional<std::size_t> leader = cluster_.find_leader();
  if (leader && random_.draw_bool(0.1)) return cluster_.get_controller_process(*leader);
  const std::vector<SimProcess*> processes = list_processes();
  return *processes[random_.draw_below(processes.size())];
}

NodeId FaultSchedule::draw_node() {
  while (true) {
    const auto node = static_cast<NodeId>(random_.draw_below(cluster_.get_node_count()));
    if (!lost_nodes_.contains(node)) return node;
  }
}

bool FaultSchedule::has_spare_node() const { return count_undrained_nodes() > kGroupSize; }

std::optional<std::size_t> FaultSchedule::find_gateway(const SimProcess& process) {
  for (std::size_t index = 0; index < cluster_.get_gateway_count(); ++index) {
    if (&process == &cluster_.get_gateway_process(index)) return index;
  }
  return std::nullopt;
}

// An injected disk failure ends with the process.
void FaultSchedule::record_loss(const SimProcess& process) {
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
    if (&process != &cluster_.get_node_process(node)) continue;
    checker_.record_loss(node);
    for (DiskId disk{node, 0}; disk.index < config_.node.disk_count; ++disk.index)
      checker_.set_disk_failed(disk, false);
  }
}

void FaultSchedule::kill_process(SimProcess& process, CrashKind kind) {
  log_fault("kill", process.get_name());
  if (!process.is_crashed()) record_loss(process);
  cluster_.kill_process(process, kind);
  if (const auto gateway = find_gateway(process)) handlers_.on_stop(*gateway);
}

void FaultSchedule::pause_process(SimProcess& process) {
  log_fault("pause", process.get_name());
  cluster_.pause_process(process);
  if (const auto gateway = find_gateway(process)) handlers_.on_stop(*gateway);
}

NodeId FaultSchedule::draw_running_node() {
  while (true) {
    const NodeId node = draw_node();
    if (impaired_nodes_.contains(node)) continue;
    const SimProcess& process = cluster_.get_node_process(node);
    if (!process.is_crashed() && !process.is_paused() && process.get_isolation() == Isolation::kNone) return node;
  }
}

void FaultSchedule::destroy_node(NodeId node) {
  log_fault("lose for good", cluster_.get_node_process(node).get_name());
  kill_process(cluster_.get_node_process(node), CrashKind::kPowerLoss);
  cluster_.get_node_disk(node).wipe_contents();
  lost_nodes_.insert(node);
}

void FaultSchedule::destroy_random_node() { destroy_node(draw_running_node()); }

void FaultSchedule::restart_random_node(RestartDisk disk) { restart_node(draw_running_node(), disk); }

void FaultSchedule::silence_random_node() {
  SimProcess& process = cluster_.get_node_process(draw_running_node());
  if (random_.draw_bool(0.5)) {
    pause_process(process);
  } else {
    log_fault("isolate", process.get_name());
    cluster_.isolate_process(process);
  }
}

void FaultSchedule::stop_random_node() {
  SimProcess* process = &cluster_.get_node_process(draw_running_node());
  const double choice = random_.draw_fraction();
  if (choice < 0.6) {
    kill_process(*process, choice < 0.3 ? CrashKind::kKill : CrashKind::kPowerLoss);
  } else if (choice < 0.8) {
    pause_process(*process);
  } else {
    log_fault("isolate", process->get_name());
    cluster_.isolate_process(*process, choice < 0.9 ? Isolation::kTwoWay : Isolation::kOutgoing);
  }
}

void FaultSchedule::kill_controllers() {
  const std::optional<std::size_t> only_index = random_.draw_bool(0.5) ? cluster_.find_leader() : std::nullopt;
  for (std::size_t index = 0; index < cluster_.get_controller_count(); ++index) {
    if (index == only_index.value_or(index))
      kill_process(cluster_.get_controller_process(index), CrashKind::kPowerLoss);
  }
}

void FaultSchedule::add_node() {
  if (added_node_count_++ >= 2) return;
  log_fault("add", "node");
  check_invariant(cluster_.add_node().ok(), "a new node did not start");
}

void FaultSchedule::restart_process(SimProcess& process, RestartDisk disk) {
  log_fault(std::array{"restart", "restart empty", "restart stale"}[static_cast<std::size_t>(disk)],
            process.get_name());
  if (!process.is_crashed()) record_loss(process);
  check_invariant(cluster_.restart_process(process, disk).ok(), "a process did not restart");
  if (const auto gateway = find_gateway(process)) {
    handlers_.on_stop(*gateway);
    handlers_.on_start(*gateway);
  }
}

void FaultSchedule::apply_process_fault() {
  SimProcess& process = draw_process();
  switch (random_.draw_below(5)) {
    case 0:
    case 1:
      kill_process(process, random_.draw_bool(0.5) ? CrashKind::kKill : CrashKind::kPowerLoss);
      break;
    case 2:
      pause_process(process);
      break;
    case 3:
      restart_process(process);
      break;
    default:
      process.set_wall_clock_skew(random_.draw_duration(-1h, 1h));
  }
}

void FaultSchedule::apply_network_fault() {
  SimNetwork& network = cluster_.get_simulator().get_network();
  std::vector<SimProcess*> processes = list_processes();
  random_.shuffle(processes);
  switch (random_.draw_below(4)) {
    case 0:
      log_fault("isolate", processes[0]->get_name());
      cluster_.isolate_process(*processes[0], random_.draw_bool(0.5) ? Isolation::kTwoWay : Isolation::kOutgoing);
      break;
    case 1: {
      log_fault("partition", "two sides");
      const auto middle = processes.begin() + 1 + static_cast<std::ptrdiff_t>(random_.draw_below(processes.size() / 2));
      network.add_partition({processes.begin(), middle}, {middle, processes.end()});
      break;
    }
    case 2:
      log_fault("block links of", processes[0]->get_name());
      for (std::size_t index = 1; index < processes.size() / 2; ++index)
        network.block_direction(*processes[0], *processes[index]);
      break;
    default:
      log_fault("lose and reorder", "frames");
      network.set_config({.loss_probability = 0.02 * random_.draw_fraction(),
                          .reorder_probability = 0.3 * random_.draw_fraction(),
                          .reorder_delay = random_.draw_duration(1ms, 100ms),
                          .reset_probability = 0.002 * random_.draw_fraction()});
  }
}

void FaultSchedule::apply_volume_loss(DiskId disk) {
  SimProcess& process = cluster_.get_node_process(disk.node);
  kill_process(process, CrashKind::kPowerLoss);
  SimDirectory& directory = cluster_.get_node_disk(disk.node).get_directory(disk.index);
  switch (random_.draw_below(3)) {
    case 0:
      log_fault("lose the index", process.get_name());
      cluster_.get_node_disk(disk.node).wipe_index();
      cluster_.set_disk_declared_empty(disk.node, true);
      for (std::uint8_t index = 0; index < config_.node.disk_count; ++index) {
        auto& files = cluster_.get_node_disk(disk.node).get_directory(index).files;
        if (!files.contains(kSuperblockName)) files[kEmptyDiskMarkerName];
      }
      break;
    case 1:
      log_fault("replace a volume", process.get_name());
      directory = {.files = {{kEmptyDiskMarkerName, {}}}};
      break;
    default:
      log_fault("truncate segments", process.get_name());
      for (auto& [name, file] : directory.files) {
        if (parse_segment_name(name) && random_.draw_bool(0.5)) file.resize(random_.draw_below(file.get_size() + 1));
      }
  }
  restart_process(process);
}

void FaultSchedule::apply_data_loss() {
  const NodeId node = damaged_nodes_.size() < 2
                          ? draw_node()
                          : *std::next(damaged_nodes_.begin(), static_cast<std::ptrdiff_t>(random_.draw_below(2)));
  if (lost_nodes_.contains(node)) return;
  damaged_nodes_.insert(node);
  const DiskId disk{node, static_cast<std::uint8_t>(random_.draw_below(config_.node.disk_count))};
  const double choice = random_.draw_fraction();
  if (has_volume_faults_ && random_.draw_bool(0.7)) {
    apply_volume_loss(disk);
  } else if (choice < 0.15 && has_spare_node()) {
    destroy_node(node);
  } else if (choice < 0.45 && snapshot_nodes_.contains(node)) {
    restart_process(cluster_.get_node_process(node), RestartDisk::kStale);
  } else if (choice < 0.7) {
    restart_process(cluster_.get_node_process(node), RestartDisk::kEmpty);
  } else if (choice < 0.85) {
    failed_disks_.insert(disk);
    inject_fault(node, {FaultKind::kFailDisk, disk.index});
  } else {
    inject_fault(node, {.kind = FaultKind::kCorruptShards, .amount = 20});
  }
}

void FaultSchedule::apply_infrastructure_event() {
  const NodeId node = draw_node();
  switch (random_.draw_below(5)) {
    case 0:
      log_fault("power loss", "all processes");
      for (SimProcess* process : list_processes()) kill_process(*process, CrashKind::kPowerLoss);
      for (SimProcess* process : list_processes()) {
        if (random_.draw_bool(0.9)) restart_process(*process);
      }
      break;
    case 1:
      add_node();
      break;
    case 2:
      slow_disks_.insert({node, 0});
      inject_fault(node, {FaultKind::kSlowDisk, 0, 30});
      break;
    default:
      if (unsyncable_nodes_.contains(node)) break;  // The snapshot would keep the fault.
      cluster_.save_disk_snapshot(node);
      snapshot_nodes_.insert(node);
  }
}

void FaultSchedule::hang_random_disk() {
  const DiskId disk{draw_running_node(), static_cast<std::uint8_t>(random_.draw_below(config_.node.disk_count))};
  slow_disks_.insert(disk);
  inject_fault(disk.node, {FaultKind::kSlowDisk, disk.index, 1e6});
}

void FaultSchedule::corrupt_frames() {
  log_fault("flip bits of", "frames");
  cluster_.get_simulator().get_network().set_config({.corruption_probability = 0.03 * random_.draw_fraction()});
}

void FaultSchedule::fill_disk(NodeId node) {
  log_fault("fill", cluster_.get_node_process(node).get_name());
  SimDiskConfig full_disk = config_.storage;
  full_disk.capacity_bytes = config_.node.min_free_bytes;
  cluster_.get_node_disk(node).set_config(full_disk);
}

void FaultSchedule::apply_storage_fault() {
  const NodeId node = draw_node();
  const std::string& name = cluster_.get_node_process(node).get_name();
  switch (random_.draw_below(3)) {
    case 0:
      fill_disk(node);
      break;
    case 1:
      log_fault("fail syncs", name);
      cluster_.get_node_disk(node).set_write_failure(true);
      unsyncable_nodes_.insert(node);
      break;
    default:
      if (has_spare_node()) drain_node(node);
  }
}

void FaultSchedule::drain_node(NodeId node) {
  log_fault("drain", cluster_.get_node_process(node).get_name());
  drained_nodes_.insert(node);
  cluster_.get_simulator().get_supervisor().spawn(request_drain(cluster_.get_admin(), node));
}

void FaultSchedule::undo_random_faults() {
  if (random_.draw_bool(0.5)) {
    log_fault("heal", "network");
    cluster_.heal_partitions();
    cluster_.get_simulator().get_network().set_config({});
  }
  for (SimProcess* process : list_processes()) {
    if (process->is_crashed() && random_.draw_bool(0.4)) restart_process(*process);
    if (process->is_paused() && random_.draw_bool(0.4)) {
      log_fault("resume", process->get_name());
      cluster_.resume_process(*process);
    }
  }
}

// The controllers refuse the snapshot of a volume that has been replaced since.
void FaultSchedule::replace_refused_volumes() {
  for (const NodeId node : damaged_nodes_) {
    if (cluster_.get_node_process(node).is_crashed()) continue;
    Node& role = cluster_.get_node(node);
    const auto is_decided = [&] { return role.get_stats().ok() || !role.get_fatal_error().ok(); };
    if (!cluster_.get_simulator().run_until(is_decided, 30s)) continue;
    if (get_message(role.get_fatal_error()).find("was replaced") != std::string::npos)
      restart_process(cluster_.get_node_process(node), RestartDisk::kEmpty);
  }
}

Status FaultSchedule::end_all_faults() {
  log_fault("end", "all faults");
  impaired_nodes_.clear();
  cluster_.heal_partitions();
  cluster_.get_simulator().get_network().set_config({});
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
    cluster_.get_node_disk(node).set_config(config_.storage);
  for (const NodeId node : std::exchange(unsyncable_nodes_, {})) {
    cluster_.get_node_disk(node).set_write_failure(false);
    kill_process(cluster_.get_node_process(node), CrashKind::kKill);
  }
  for (SimProcess* process : list_processes())
    process->is_crashed() ? restart_process(*process) : cluster_.resume_process(*process);
  replace_refused_volumes();
  if (Status status = cluster_.wait_until_serving(); !status.ok()) return status;
  for (const DiskId disk : std::exchange(slow_disks_, {}))
    inject_fault(disk.node, {FaultKind::kSlowDisk, disk.index, 1});
  for (const DiskId disk : std::exchange(failed_disks_, {}))
    inject_fault(disk.node, {FaultKind::kReplaceDisk, disk.index});
  for (const NodeId node : std::exchange(damaged_nodes_, {})) inject_fault(node, {FaultKind::kSweep});
  return absl::OkStatus();
}

void FaultSchedule::inject_fault(NodeId node, InjectFault fault) {
  if (lost_nodes_.contains(node)) return;
  log_fault(std::array{"slow disk", "fail disk", "replace disk", "corrupt", "drop feedback",
                       "sweep"}[static_cast<std::size_t>(fault.kind)],
            cluster_.get_node_process(node).get_name());
  // The supervisor's first call after a node's restart may hit the old connection.
  Simulator& simulator = cluster_.get_simulator();
  for (int attempt = 0; attempt < 3; ++attempt) {
    rpc::Peer& peer = cluster_.get_rpc_client().get_peer(cluster_.get_node_address(node));
    const bool is_loss = fault.kind == FaultKind::kFailDisk || fault.kind == FaultKind::kReplaceDisk;
    if (is_loss) checker_.record_loss(node);
    if (fault.kind == FaultKind::kReplaceDisk) checker_.set_disk_failed({node, fault.disk_index}, false);
    if (simulator.run_task(rpc::call(peer, fault, simulator.now() + 50ms)).ok()) {
      if (is_loss) checker_.record_loss(node);
      if (fault.kind == FaultKind::kFailDisk) checker_.set_disk_failed({node, fault.disk_index}, true);
      return;
    }
    simulator.run_for(60ms);
  }
}

void FaultSchedule::log_fault(std::string_view fault, std::string_view target) {
  cluster_.get_simulator().get_supervisor().get_logger().info("fault: {} {}", fault, target);
}

}  // namespace tierq::campaign
