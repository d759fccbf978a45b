#include "bench/run/fault_injector.h"

namespace tierq::bench {

using scenario::Action;

FaultInjector::FaultInjector(const scenario::Scenario& scenario, Testbed& testbed, MapClient& maps, ClientPool& clients,
                             TimePoint origin)
    : scenario_(scenario),
      testbed_(testbed),
      clients_(clients),
      origin_(origin),
      state_(scenario),
      commands_(maps, state_) {}

Task<Status> FaultInjector::apply_step(scenario::Step step, std::optional<std::uint16_t> leader) {
  if (step.undo) co_return co_await undo_fault({step.event_index, step.repetition});
  const ActiveFault fault = state_.begin_fault(step, leader);
  const scenario::Event& event = *fault.event;
  record_.push_back({.action = event.action,
                     .role = event.role,
                     .targets = fault.targets,
                     .disks = fault.disks,
                     .factor = event.action == Action::kSlowDisk ? event.factor : 1,
                     .interval = {.begin = testbed_.get_runtime().now() - origin_, .end = history::kForever}});
  if (event.action == Action::kKill && event.disk_state != scenario::DiskState::kSame) {
    for (const std::uint16_t index : fault.targets) applied_[{event.role, index}].disk_state = event.disk_state;
  }
  co_return co_await propagate_fault(fault);
}

Task<Status> FaultInjector::undo_fault(FaultState::FaultKey key) {
  const ActiveFault fault = state_.end_fault(key);
  const Status status = co_await propagate_fault(fault);
  // The interval includes this instant, in which a simulated process may have run before the undo.
  record_[fault.number].interval.end = testbed_.get_runtime().now() - origin_ + 1ns;
  co_return status;
}

Task<Status> FaultInjector::undo_faults(std::function<bool(const scenario::Event&)> predicate) {
  std::vector<FaultState::FaultKey> keys;
  for (const auto& [key, fault] : state_.get_active_faults()) {
    if (predicate(*fault.event)) keys.push_back(key);
  }
  Status status;
  for (const FaultState::FaultKey& key : keys) status.Update(co_await undo_fault(key));
  co_return status;
}

// Brings the targets of a fault that has just begun or ended in line with `state_`.
Task<Status> FaultInjector::propagate_fault(const ActiveFault& fault) {
  const scenario::Event& event = *fault.event;
  Status status;
  switch (event.action) {
    case Action::kKill:
    case Action::kPause:
    case Action::kPartition:
    case Action::kClockSkew:
    case Action::kSlowNetwork:
      for (const std::uint16_t index : fault.targets) status.Update(co_await update_process({event.role, index}));
      break;
    case Action::kSlowDisk:
      for (const DiskId disk : fault.disks) apply_slowdown(disk);
      break;
    case Action::kFailDisk:
      for (const DiskId disk : fault.disks) {
        commands_.send_command(disk.node,
                               {state_.is_failed(disk) ? FaultKind::kFailDisk : FaultKind::kReplaceDisk, disk.index});
      }
      break;
    case Action::kCorrupt:
      for (const NodeId node : std::set(fault.targets.begin(), fault.targets.end())) {
        const auto shard_count = static_cast<double>(std::ranges::equal_range(fault.targets, node).size());
        commands_.send_command(node, {.kind = FaultKind::kCorruptShards, .amount = shard_count});
        corrupted_nodes_.insert(node);
      }
      break;
    case Action::kDropFeedback:
      for (NodeId node = 0; node < static_cast<NodeId>(state_.get_node_count()); ++node) {
        if (event.role == Role::kNode && !std::ranges::binary_search(fault.targets, node)) continue;
        commands_.send_command(node, {.kind = FaultKind::kDropFeedback, .amount = state_.get_drop_probability(node)});
      }
      break;
    case Action::kAddNodes:
      status = testbed_.add_nodes(fault.targets.size());
      break;
    case Action::kScrub:
      for (const NodeId node : fault.targets) commands_.send_command(node, {.kind = FaultKind::kSweep});
      break;
    case Action::kSetTenants:
      break;
  }
  co_return status;
}

Task<Status> FaultInjector::update_process(ProcessId process) {
  AppliedState& applied = applied_[process];
  Status status;
  if (state_.is_dead(process)) {
    if (applied.dead) co_return status;
    if (process.role == Role::kClient) {
      status.Update(testbed_.change_faults(process, applied.faults, {}));
      status.Update(co_await clients_.detach_client(process.index));
    }
    status.Update(testbed_.kill_process(process));
    applied.dead = true;
    applied.faults = {};
    co_return status;
  }
  if (std::exchange(applied.dead, false)) {
    scenario::DiskState disk_state = std::exchange(applied.disk_state, scenario::DiskState::kSame);
    if (process.role == Role::kGateway || process.role == Role::kClient) {
      disk_state = scenario::DiskState::kSame;
    } else if (disk_state == scenario::DiskState::kStale && process.index >= scenario_.node_count) {
      disk_state = scenario::DiskState::kEmpty;  // The node did not exist at the start of the run.
    }
    status.Update(testbed_.restart_process(process, disk_state));
    if (process.role == Role::kClient) clients_.attach_client(process.index);
    if (process.role == Role::kNode) restore_node_faults(process.index);
  }
  const ProcessFaults faults = state_.get_process_faults(process);
  if (status.ok() && faults != applied.faults) {
    status = testbed_.change_faults(process, std::exchange(applied.faults, faults), faults);
  }
  co_return status;
}

void FaultInjector::apply_slowdown(DiskId disk) {
  const double factor = state_.get_slowdown(disk);
  if (!testbed_.set_device_slowdown(disk, factor))
    commands_.send_command(disk.node, {FaultKind::kSlowDisk, disk.index, factor});
}

// A node keeps injected faults in memory, but a restart does not repair a disk.
void FaultInjector::restore_node_faults(NodeId node) {
  for (std::uint8_t index = 0; index < scenario_.disks_per_node; ++index) {
    if (state_.get_slowdown({node, index}) != 1) apply_slowdown({node, index});
    if (state_.is_failed({node, index})) commands_.send_command(node, {FaultKind::kFailDisk, index});
  }
  const double probability = state_.get_drop_probability(node);
  if (probability > 0) commands_.send_command(node, {.kind = FaultKind::kDropFeedback, .amount = probability});
}

bool FaultInjector::scrub_corrupted_nodes() {
  for (const NodeId node : corrupted_nodes_) commands_.send_command(node, {.kind = FaultKind::kSweep});
  return !corrupted_nodes_.empty();
}

}  // namespace tierq::bench
