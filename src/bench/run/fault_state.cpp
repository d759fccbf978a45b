#include "bench/run/fault_state.h"

#include <set>
#include <tuple>

namespace tierq::bench {
namespace {

using scenario::Action;
using scenario::Event;

// Returns `count` of the candidates, sorted: those of the lowest rank, and a random choice among equals.
template <typename Target>
std::vector<Target> draw_lowest(const std::vector<Target>& candidates, std::optional<std::uint32_t> count,
                                Random& random, auto get_rank) {
  std::vector<std::tuple<int, std::uint64_t, Target>> ranked;
  ranked.reserve(candidates.size());
  for (const Target& candidate : candidates) ranked.emplace_back(get_rank(candidate), random.draw_bits(), candidate);
  std::ranges::sort(ranked);
  ranked.resize(std::min<std::size_t>(count.value_or(ranked.size()), ranked.size()));
  std::vector<Target> targets;
  targets.reserve(ranked.size());
  for (const auto& entry : ranked) targets.push_back(std::get<2>(entry));
  std::ranges::sort(targets);
  return targets;
}

}  // namespace

ActiveFault FaultState::begin_fault(const scenario::Step& step, std::optional<std::uint16_t> leader) {
  const Event& event = scenario_.events[step.event_index];
  Random random(mix_bits(~scenario_.seed) + (std::uint64_t{step.event_index} << 32U) + step.repetition);
  ActiveFault fault{.event = &event};
  if (event.action == Action::kAddNodes) {
    while (fault.targets.size() < event.count.value_or(0)) fault.targets.push_back(node_count_++);
  } else if (event.same_targets && step.repetition > 0) {
    fault = first_occurrences_.at(step.event_index);
  } else if (event.action == Action::kSlowDisk || event.action == Action::kFailDisk) {
    fault.disks = draw_disks(event, random);
  } else if (event.action == Action::kCorrupt) {
    fault.targets = draw_corrupt_nodes(event, random);
  } else if (event.action != Action::kSetTenants) {
    fault.targets = draw_processes(event, random, leader);
  }
  fault.number = fault_count_++;
  if (step.repetition == 0) first_occurrences_[step.event_index] = fault;
  if (scenario::has_undo(event.action)) active_[{step.event_index, step.repetition}] = fault;
  return fault;
}

ActiveFault FaultState::end_fault(FaultKey key) { return std::move(active_.extract(key).mapped()); }

std::vector<std::uint16_t> FaultState::draw_processes(const Event& event, Random& random,
                                                      std::optional<std::uint16_t> leader) const {
  std::vector<std::uint16_t> candidates(event.role == Role::kNode ? node_count_
                                                                  : scenario_.get_process_count(event.role));
  const std::uint32_t thread_count = event.role == Role::kGateway ? scenario_.threads_per_gateway : 1;
  for (std::size_t index = 0; index < candidates.size(); ++index) candidates[index] = index * thread_count;
  const std::vector<std::uint16_t> first_threads =
      draw_lowest(candidates, event.count, random, [&](std::uint16_t index) {
        if (is_dead({event.role, index})) return 3;
        if (!find_events(event.action, {event.role, index}).empty()) return 2;
        return event.role == Role::kController && index == leader ? 0 : 1;
      });
  std::vector<std::uint16_t> targets;
  for (const std::uint16_t first_thread : first_threads) {
    for (std::uint32_t offset = 0; offset < thread_count; ++offset) targets.push_back(first_thread + offset);
  }
  return targets;
}

std::vector<DiskId> FaultState::draw_disks(const Event& event, Random& random) const {
  std::vector<DiskId> candidates;
  for (std::uint32_t node = 0; node < node_count_; ++node) {
    for (std::uint8_t index = 0; index < scenario_.disks_per_node; ++index) {
      candidates.push_back({static_cast<NodeId>(node), index});
    }
  }
  return draw_lowest(candidates, event.count, random, [&](DiskId disk) {
    if (is_dead({Role::kNode, disk.node}) || is_failed(disk)) return 2;
    return find_events(event.action, disk).empty() ? 0 : 1;
  });
}

std::vector<std::uint16_t> FaultState::draw_corrupt_nodes(const Event& event, Random& random) const {
  std::vector<std::uint16_t> live_nodes;
  for (std::uint32_t node = 0; node < node_count_; ++node) {
    if (!is_dead({Role::kNode, static_cast<NodeId>(node)})) live_nodes.push_back(node);
  }
  std::vector<std::uint16_t> targets(live_nodes.empty() ? 0 : event.count.value_or(0));
  for (std::uint16_t& target : targets) target = live_nodes[random.draw_below(live_nodes.size())];
  std::ranges::sort(targets);
  return targets;
}

std::vector<const Event*> FaultState::find_events(Action action, ProcessId process) const {
  std::vector<const Event*> events;
  for (const auto& [key, fault] : active_) {
    if (fault.event->action == action && fault.event->role == process.role &&
        std::ranges::binary_search(fault.targets, process.index)) {
      events.push_back(fault.event);
    }
  }
  return events;
}

std::vector<const Event*> FaultState::find_events(Action action, DiskId disk) const {
  std::vector<const Event*> events;
  for (const auto& [key, fault] : active_) {
    if (fault.event->action == action && std::ranges::binary_search(fault.disks, disk)) events.push_back(fault.event);
  }
  return events;
}

bool FaultState::is_dead(ProcessId process) const { return !find_events(Action::kKill, process).empty(); }

ProcessFaults FaultState::get_process_faults(ProcessId process) const {
  ProcessFaults faults{.paused = !find_events(Action::kPause, process).empty()};
  for (const Event* event : find_events(Action::kPartition, process)) {
    faults.reachability =
        std::max(faults.reachability, event->one_way ? Reachability::kReceiveOnly : Reachability::kNone);
  }
  for (const Event* event : find_events(Action::kClockSkew, process)) faults.clock_offset += event->offset;
  for (const Event* event : find_events(Action::kSlowNetwork, process)) {
    faults.link.round_trip += event->link_fault.round_trip;
    faults.link.loss_probability = std::max(faults.link.loss_probability, event->link_fault.loss_probability);
  }
  return faults;
}

bool FaultState::is_reachable(ProcessId process) const {
  const ProcessFaults faults = get_process_faults(process);
  return !is_dead(process) && !faults.paused && faults.reachability == Reachability::kFull;
}

double FaultState::get_slowdown(DiskId disk) const {
  double factor = 1;
  for (const Event* event : find_events(Action::kSlowDisk, disk)) factor *= event->factor;
  return factor;
}

bool FaultState::is_failed(DiskId disk) const { return !find_events(Action::kFailDisk, disk).empty(); }

double FaultState::get_drop_probability(NodeId node) const {
  double probability = 0;
  for (const auto& [key, fault] : active_) {
    // Nodes drop the feedback, and a gateway exchanges it with all of them.
    if (fault.event->action == Action::kDropFeedback &&
        (fault.event->role == Role::kGateway || std::ranges::binary_search(fault.targets, node))) {
      probability = std::max(probability, fault.event->probability);
    }
  }
  return probability;
}

namespace {

// The nodes of the initial cluster that are the target of an event for which `is_selected` holds.
std::vector<NodeId> list_target_nodes(const scenario::Scenario& scenario, auto is_selected) {
  FaultState state(scenario);
  std::set<NodeId> nodes;
  for (const scenario::Step& step : list_steps(scenario)) {
    if (step.undo) {
      state.end_fault({step.event_index, step.repetition});
      continue;
    }
    const ActiveFault fault = state.begin_fault(step, std::nullopt);
    if (fault.event->role == Role::kNode && is_selected(*fault.event)) {
      nodes.insert(fault.targets.begin(), fault.targets.end());
    }
  }
  return {nodes.begin(), nodes.lower_bound(scenario.node_count)};
}

}  // namespace

std::vector<NodeId> list_stale_nodes(const scenario::Scenario& scenario) {
  return list_target_nodes(
      scenario, [](const scenario::Event& event) { return event.disk_state == scenario::DiskState::kStale; });
}

std::vector<NodeId> list_killed_nodes(const scenario::Scenario& scenario) {
  return list_target_nodes(scenario,
                           [](const scenario::Event& event) { return event.action == scenario::Action::kKill; });
}

}  // namespace tierq::bench
