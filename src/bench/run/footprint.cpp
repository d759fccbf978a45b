#include "bench/run/footprint.h"

#include "bench/scenario/workload.h"

namespace tierq::bench {
namespace {

// Overwritten versions, write-ahead logs and compaction need room beyond the preloaded bytes. Cold data is only
// copied, by repair and rebalancing.
constexpr double kTenantAmplification = 3;
constexpr double kColdAmplification = 1.25;
constexpr double kBaseSize = kGiB;

}  // namespace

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
