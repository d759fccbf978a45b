#include "bench/run/footprint.h"

#include <fmt/format.h>

#include "bench/scenario/workload.h"

namespace tierq::bench {
namespace {

// Overwritten versions, write-ahead logs and compaction need room beyond the preloaded bytes. Cold data is only
// copied, by repair and rebalancing.
constexpr double kTenantAmplification = 3;
constexpr double kColdAmplification = 1.25;
constexpr double kBaseSize = kGiB;

// Measured (journal/282-limits-of-a-benchmark.md). Every node holds the map of all disks.
constexpr double kMapBytesPerDisk = 1500;
constexpr double kProcessBytes = 20 * kMiB;
constexpr double kBytesPerRequest = 2.5 * sizeof(history::Attempt);
constexpr double kBytesPerOpenRequest = 2 * kKiB;
constexpr double kMaxOpenRequestsPerClient = 500'000;

// Measured (journal/2421-huvela-in-the-simulator.md).
constexpr double kBytesPerGatewayTenant = 2800;
constexpr double kSimulatedBytesPerKey = 6000;  // The indexes and caches of its nine nodes.
constexpr double kSimulatedBytesPerWrite = 3000;
constexpr Duration kOverwrittenShardLifetime = 1min;

struct MemoryPart {
  double size = 0;
  std::string description;
};

MemoryPart estimate_requests(const scenario::Scenario& scenario) {
  const double count = estimate_request_rate(scenario) * to_seconds(scenario.duration);
  double load = 0;
  for (const scenario::TenantGroup& group : scenario.groups) load += group.load;
  const double unserved_count = load > scenario.get_capacity() ? count * (1 - (scenario.get_capacity() / load)) : 0;
  const double open_count = std::min(unserved_count, kMaxOpenRequestsPerClient * scenario.client_count);
  return {(count * kBytesPerRequest) + (open_count * kBytesPerOpenRequest),
          fmt::format("{:.0f} requests; lower the tenants' load or the duration", count)};
}

MemoryPart estimate_gateway_tenants(const scenario::Scenario& scenario) {
  double tenant_count = 0;
  for (const scenario::TenantGroup& group : scenario.groups) tenant_count += group.count;
  return {scenario.gateway_count * tenant_count * kBytesPerGatewayTenant,
          fmt::format("{:.0f} tenants at each of {} gateway threads; lower either number", tenant_count,
                      scenario.gateway_count)};
}

// What the simulated nodes hold beyond the preloaded bytes.
MemoryPart estimate_simulated_nodes(const scenario::Scenario& scenario) {
  double key_count = 0;
  for (const scenario::TenantPlan& tenant : plan_tenants(scenario)) key_count += tenant.get_key_count();
  double write_rate = 0;
  double free_capacity = scenario.get_capacity();
  for (const scenario::TenantGroup& group : scenario.groups) {
    const double load = group.saturate ? free_capacity : std::min(group.load, free_capacity);
    free_capacity -= load;
    write_rate += load * (1 - group.read_fraction - group.list_fraction) / get_mean_price(scenario, group);
  }
  const double write_count = write_rate * to_seconds(std::min(scenario.duration, kOverwrittenShardLifetime));
  return {(key_count * kSimulatedBytesPerKey) + (write_count * kSimulatedBytesPerWrite),
          fmt::format("{:.0f} keys and {:.0f} writes; lower the tenants' keys or load", key_count, write_count)};
}

}  // namespace

Status check_memory(const scenario::Scenario& scenario, Deployment deployment, std::uint64_t memory_size) {
  const double disk_count = static_cast<double>(scenario.node_count) * scenario.disks_per_node;
  const double process_count = scenario.node_count + scenario.gateway_count + scenario.client_count;
  double data_size = 0;
  if (deployment != Deployment::kProcessesOnDisk) {
    data_size = static_cast<double>(scenario::estimate_stored_bytes(plan_tenants(scenario))) * kColdAmplification;
  }
  const std::array<MemoryPart, 5> parts{{
      {process_count * ((disk_count * kMapBytesPerDisk) + (deployment == Deployment::kSimulator ? 0 : kProcessBytes)),
       fmt::format("{:.0f} processes and {:.0f} disks; lower cluster.nodes or cluster.disks_per_node", process_count,
                   disk_count)},
      estimate_requests(scenario),
      estimate_gateway_tenants(scenario),
      deployment == Deployment::kSimulator ? estimate_simulated_nodes(scenario) : MemoryPart{},
      {data_size, "stored data; raise data.size_scale or data.cold_size_scale"},
  }};
  double total = 0;
  for (const MemoryPart& part : parts) total += part.size;
  if (total <= static_cast<double>(memory_size)) return absl::OkStatus();
  const MemoryPart& largest = *std::ranges::max_element(parts, {}, &MemoryPart::size);
  return absl::OutOfRangeError(
      fmt::format("the scenario needs about {:.1f} GB of memory, but this machine has {:.1f} GB: {:.1f} GB are for {}",
                  total / 1e9, static_cast<double>(memory_size) / 1e9, largest.size / 1e9, largest.description));
}

std::uint64_t estimate_directory_size(const scenario::Scenario& scenario) {
  double size = kBaseSize;
  for (const scenario::TenantPlan& tenant : plan_tenants(scenario)) {
    const bool is_cold = tenant.group_index == scenario.groups.size();
    size += static_cast<double>(scenario::estimate_stored_bytes({&tenant, 1})) *
            (is_cold ? kColdAmplification : kTenantAmplification);
  }
  return static_cast<std::uint64_t>(std::min(size, 0x1p63));
}

}  // namespace tierq::bench
