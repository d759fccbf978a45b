#pragma once

#include <map>
#include <vector>

#include "bench/run/testbed.h"

namespace tierq::bench {

// One occurrence of an event, with its targets.
struct ActiveFault {
  const scenario::Event* event = nullptr;
  std::vector<std::uint16_t> targets;  // For kCorrupt, a node appears once for each of its shards.
  std::vector<DiskId> disks;
  std::size_t number = 0;  // Counts the faults that began earlier.
};

// Draws the targets of a scenario's events, and combines the faults that overlap. Apart from the controllers, targets
// depend on the scenario and its seed alone.
class FaultState {
 public:
  using FaultKey = std::pair<std::uint32_t, std::uint32_t>;  // Event index and repetition.

  // `scenario` outlives this object.
  explicit FaultState(const scenario::Scenario& scenario) : scenario_(scenario), node_count_(scenario.node_count) {}

  // Prefers targets that are alive and do not have this kind of fault already. `leader` is the first choice among the
  // controllers.
  ActiveFault begin_fault(const scenario::Step& step, std::optional<std::uint16_t> leader);

  // Requires an active fault.
  ActiveFault end_fault(FaultKey key);

  // Only faults that can be undone are active.
  [[nodiscard]] const std::map<FaultKey, ActiveFault>& get_active_faults() const { return active_; }

  [[nodiscard]] bool is_dead(ProcessId process) const;
  [[nodiscard]] ProcessFaults get_process_faults(ProcessId process) const;
  [[nodiscard]] bool is_reachable(ProcessId process) const;
  [[nodiscard]] double get_slowdown(DiskId disk) const;
  [[nodiscard]] bool is_failed(DiskId disk) const;
  [[nodiscard]] double get_drop_probability(NodeId node) const;
  [[nodiscard]] std::uint32_t get_node_count() const { return node_count_; }

 private:
  [[nodiscard]] std::vector<const scenario::Event*> find_events(scenario::Action action, ProcessId process) const;
  [[nodiscard]] std::vector<const scenario::Event*> find_events(scenario::Action action, DiskId disk) const;
  [[nodiscard]] std::vector<std::uint16_t> draw_processes(const scenario::Event& event, Random& random,
                                                          std::optional<std::uint16_t> leader) const;
  [[nodiscard]] std::vector<DiskId> draw_disks(const scenario::Event& event, Random& random) const;
  [[nodiscard]] std::vector<std::uint16_t> draw_corrupt_nodes(const scenario::Event& event, Random& random) const;

  const scenario::Scenario& scenario_;
  std::uint32_t node_count_;
  std::size_t fault_count_ = 0;
  std::map<FaultKey, ActiveFault> active_;
  std::map<std::uint32_t, ActiveFault> first_occurrences_;  // By event index, for `same_targets`.
};

// The nodes of the initial cluster that some event restarts on a stale disk.
std::vector<NodeId> list_stale_nodes(const scenario::Scenario& scenario);

// Those that some event kills, in order.
std::vector<NodeId> list_killed_nodes(const scenario::Scenario& scenario);

}  // namespace tierq::bench
