#pragma once

#include <optional>

#include "bench/run/runner.h"
#include "bench/sim_cluster/sim_cluster.h"
#include "runtime/sim/sim_cpu.h"

namespace tierq::bench {

struct SimRunOptions {
  RunOptions run;

  // The network during the measured time. Before and after it, the network is that of `cluster`.
  NetworkConfig measured_network;

  // The scenario overrides the seed, the process counts, the disks, `scatter_width` and `out_timeout`.
  SimClusterConfig cluster;

  // Replaces the fitted costs of the gateways, if the scenario limits their CPU time.
  std::optional<CpuCosts> gateway_cpu_costs;
};

// Returns as many threads, up to `core_count`, as the events of one window of `scenario` keep busy.
std::size_t choose_sim_thread_count(const scenario::Scenario& scenario, double core_count);

// Runs `scenario` in the simulator. The result is a function of the arguments other than the thread count. The caller
// names the policy in its metadata.
Result<history::RunRecord> run_in_simulator(const scenario::Scenario& scenario, const Policy& policy,
                                            const SimRunOptions& options = {});

}  // namespace tierq::bench
