#pragma once

#include <vector>

#include "bench/run/testbed.h"

namespace tierq::bench {

// Which CPUs each process of a real run may use. As far as the CPUs suffice, a process gets one to itself, as it would
// on a machine of its own: first the gateways and clients, whose preemption delays the most requests, then the nodes.
class CpuPlan {
 public:
  // With an empty `cpus`, nothing is pinned.
  CpuPlan(const scenario::Scenario& scenario, std::vector<int> cpus);

  // Returns no CPU if the process may use all of them.
  [[nodiscard]] std::vector<int> select_cpus(ProcessId process) const;

  // Moves the flushes and compactions of a running node to the shared CPUs. On the node's own CPU, each of their time
  // slices would stall its event loop for milliseconds (journal/017-process-stalls.md).
  void move_background_threads(int node_pid) const;

  [[nodiscard]] bool are_clients_pinned() const { return !client_cpus_.empty(); }

 private:
  std::vector<int> shared_cpus_;
  std::vector<int> gateway_cpus_;
  std::vector<int> client_cpus_;
  std::vector<int> node_cpus_;
  std::vector<int> control_cpus_;
};

}  // namespace tierq::bench
