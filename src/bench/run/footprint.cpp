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

}  // namespace

Status check_memory(const scenario::Scenario& scenario, Deployment deployment, std::uint64_t memory_size) {
  const double disk_count = static_cast<double>(scenario.node_count) * scenario.disks_per_node;
  const double process_count = scenario.node_count + scenario.gateway_count + scenario.client_count;
  double data_size = 0;
  if (deployment != Deployment::kProcessesOnDisk) {
    data_size = static_cast<double>(scenario::estimate_stored_bytes(plan_tenants(scenario))) * kColdAmplification;
  }
  const std::array<MemoryPart, 3> parts{{
      {process_count * ((disk_count * kMapBytesPerDisk) + (deployment == Deployment::kSimulator ? 0 : kProcessBytes)),
       fmt::format("{:.0f} processes and {:.0f} disks; lower cluster.nodes or cluster.disks_per_node", process_count,
                   disk_count)},
      estimate_requests(scenario),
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
