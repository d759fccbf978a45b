#include "cli/testbed/cpu_plan.h"

#include "cli/cluster/cpu_affinity.h"

namespace tierq::bench {
namespace {

// For the controllers, etcd, the runner and RocksDB's background threads.
constexpr std::size_t kMinSharedCount = 3;

// Behind this many nodes per CPU, the controllers and etcd would miss their timeouts, so they get CPUs of their own
// (journal/086-node-loss-at-600-nodes.md).
constexpr std::size_t kCrowdedNodesPerCpu = 8;
constexpr std::size_t kControlCpuCount = 2;

std::vector<int> take_cpus(std::vector<int>& cpus, std::size_t count) {
  std::vector<int> taken(cpus.end() - static_cast<std::ptrdiff_t>(count), cpus.end());
  cpus.resize(cpus.size() - count);
  return taken;
}

std::size_t count_final_nodes(const scenario::Scenario& scenario) {
  std::size_t count = scenario.node_count;
  for (const scenario::Event& event : scenario.events) {
    if (event.action == scenario::Action::kAddNodes) count += std::size_t{event.count.value_or(0)} * event.repeat_count;
  }
  return count;
}

}  // namespace

CpuPlan::CpuPlan(const scenario::Scenario& scenario, std::vector<int> cpus) {
  // The nodes need more CPU time than the gateways and clients together.
  if (4 * cpus.size() < std::size_t{9} * (scenario.gateway_count + scenario.client_count)) return;
  gateway_cpus_ = take_cpus(cpus, scenario.gateway_count);
  client_cpus_ = take_cpus(cpus, scenario.client_count);
  const std::size_t node_count = count_final_nodes(scenario);
  if (cpus.size() >= node_count + kMinSharedCount) {
    node_cpus_ = take_cpus(cpus, node_count);
  } else if (node_count >= kCrowdedNodesPerCpu * cpus.size() && cpus.size() >= 4 * kControlCpuCount) {
    control_cpus_ = take_cpus(cpus, kControlCpuCount);
  }
  shared_cpus_ = std::move(cpus);
}

std::vector<int> CpuPlan::select_cpus(ProcessId process) const {
  const auto select_from = [&](const std::vector<int>& cpus) {
    return process.index < cpus.size() ? std::vector{cpus[process.index]} : shared_cpus_;
  };
  switch (process.role) {
    case Role::kNode:
      return select_from(node_cpus_);
    case Role::kGateway:
      return select_from(gateway_cpus_);
    case Role::kClient:
      return select_from(client_cpus_);
    default:
      return control_cpus_.empty() ? shared_cpus_ : control_cpus_;
  }
}

void CpuPlan::move_background_threads(int node_pid) const {
  if (!node_cpus_.empty()) move_threads(node_pid, "rocksdb:", shared_cpus_);
}

}  // namespace tierq::bench
