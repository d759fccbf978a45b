#include <gtest/gtest.h>

#include "bench/sim_cluster/sim_cluster.h"
#include "scheduling/registry/policies.h"
#include "support/heap_size.h"

namespace tierq {
namespace {

// Includes the gateway's fixed memory.
std::size_t measure_bytes_per_tenant(const TenantPolicy& tenant_policy) {
  constexpr std::size_t kTenantCount = 3000;
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  SimCluster cluster({.node_count = kGroupSize}, *policy);
  EXPECT_TRUE(cluster.start().ok());
  std::vector<TenantChange> changes;
  changes.reserve(kTenantCount);
  for (std::size_t index = 0; index < kTenantCount; ++index)
    changes.push_back(TenantChange::for_policy(TenantAction::kDefine, std::to_string(index), tenant_policy));
  EXPECT_TRUE(cluster.add_tenants(std::move(changes)).ok());
  const std::size_t heap_bytes = get_heap_bytes();
  cluster.kill_process(cluster.get_gateway_process(0));
  return (heap_bytes - get_heap_bytes()) / kTenantCount;
}

// The bounds are those of "Sizing" in docs/operators/overload.md.
TEST(TenantMemoryTest, AnIdleTenantTakesLittleOfAGatewayThread) {
  EXPECT_LT(measure_bytes_per_tenant({.limit = 200}), 2 * kKiB);
  EXPECT_LT(measure_bytes_per_tenant({.limit = 200, .classes = {{"a"}, {"b"}, {"c"}, {"d"}}}), (2 * kKiB) + (4 * 300));
}

}  // namespace
}  // namespace tierq
