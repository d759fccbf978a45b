#include "bench/scenario/workload.h"

#include <gtest/gtest.h>

namespace tierq::scenario {
namespace {

TEST(Workload, DividesRatesAndKeysByTheTenantSkew) {
  const TenantGroup group{.name = "web",
                          .count = 3,
                          .tenant_skew = 1,
                          .policy = {.reservation = 110, .weight = 2, .limit = 220},
                          .sizes = {{4 * kKiB, 0.5}, {64 * kMiB, 0.5}},
                          .key_count = 1100};
  const std::vector<TenantPlan> tenants = plan_tenants({.size_scale = 1'000'000, .groups = {group}});
  ASSERT_EQ(tenants.size(), 3);
  EXPECT_EQ(tenants[1].name, "web-1");
  const TenantPolicy policy = tenants[1].derive_policy(group.policy);
  EXPECT_DOUBLE_EQ(policy.reservation, 30);
  EXPECT_DOUBLE_EQ(*policy.limit, 60);
  EXPECT_EQ(policy.weight, 2);
  EXPECT_EQ(tenants[1].key_ranges[0].first_key, 600);
  EXPECT_EQ(tenants[1].key_ranges[0].key_count, 150);
  for (const KeyRange& range : tenants[2].key_ranges) {
    EXPECT_TRUE(range.layout.is_valid());
    EXPECT_EQ(range.layout.size, kMinStripePayloadSize * range.layout.get_stripe_count());
  }
}

TEST(Workload, ColdDataFillsEachNodeWithFewRealBytes) {
  for (const std::uint32_t node_count : {9, 18, 1000}) {
    for (const std::uint64_t byte_count : {10 * kMiB, 20 * kGiB, 64 * kKiB * kGiB}) {
      const auto tenants = plan_tenants({.node_count = node_count, .cold_bytes_per_node = byte_count});
      const KeyRange& range = tenants.back().key_ranges.at(0);
      ASSERT_TRUE(range.layout.is_valid());
      const auto shard_size = static_cast<double>(range.layout.get_modeled_shard_size(0));
      if (byte_count > 20 * kGiB) {  // Only a sample is stored.
        EXPECT_EQ(range.layout.modeled_size, kStripeSize);
        EXPECT_EQ(range.key_count, Scenario{}.max_cold_object_count);
      } else {
        EXPECT_NEAR(shard_size * kGroupSize * range.key_count / node_count / byte_count, 1, 0.001);
      }
      EXPECT_LT(estimate_stored_bytes(tenants), kGiB);
    }
  }
}

TEST(Workload, MaxColdObjectCountBoundsTheObjects) {
  const auto tenants =
      plan_tenants({.node_count = 600, .cold_bytes_per_node = 600 * kGiB, .max_cold_object_count = 800'000});
  EXPECT_EQ(tenants.back().key_ranges.at(0).key_count, 800'000);
}

}  // namespace
}  // namespace tierq::scenario
