#pragma once

#include <functional>
#include <set>

#include "bench/run/client_pool.h"
#include "bench/run/node_commands.h"

namespace tierq::bench {

// Applies a scenario's events, other than `set_tenants`, and records them all.
class FaultInjector {
 public:
  // Recorded times count from `origin`. The references outlive the injector.
  FaultInjector(const scenario::Scenario& scenario, Testbed& testbed, MapClient& maps, ClientPool& clients,
                TimePoint origin);

  // Calls must not overlap. `leader` is the index of the leading controller.
  Task<Status> apply_step(scenario::Step step, std::optional<std::uint16_t> leader);

  // Undoes the active faults whose event satisfies `predicate`.
  Task<Status> undo_faults(std::function<bool(const scenario::Event&)> predicate);

  // Starts a scrub on the nodes that had shards corrupted. Returns false if there are none.
  bool scrub_corrupted_nodes();

  [[nodiscard]] const Status& get_status() const { return commands_.get_status(); }
  [[nodiscard]] const std::vector<history::Fault>& get_record() const { return record_; }

 private:
  // What the testbed has been told.
  struct AppliedState {
    bool dead = false;
    ProcessFaults faults;
    scenario::DiskState disk_state = scenario::DiskState::kSame;  // For the next restart.
  };

  Task<Status> undo_fault(FaultState::FaultKey key);
  Task<Status> propagate_fault(const ActiveFault& fault);
  Task<Status> update_process(ProcessId process);
  void apply_slowdown(DiskId disk);
  void restore_node_faults(NodeId node);

  const scenario::Scenario& scenario_;
  Testbed& testbed_;
  ClientPool& clients_;
  TimePoint origin_;
  FaultState state_;
  NodeCommands commands_;
  std::map<ProcessId, AppliedState> applied_;
  std::set<NodeId> corrupted_nodes_;
  std::vector<history::Fault> record_;
};

}  // namespace tierq::bench
