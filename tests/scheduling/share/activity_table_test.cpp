#include "scheduling/share/activity_table.h"

#include <gtest/gtest.h>

namespace tierq::share {
namespace {

using Counts = std::vector<std::uint32_t>;

std::optional<Counts> exchange_list(ActivityTable& table, GatewayId gateway, std::vector<TenantId> tenants,
                                    std::uint32_t gateway_count, TimePoint now) {
  WriteClaims::Reply reply{.gateway_count = gateway_count};
  table.exchange_list({.header = {.gateway = gateway}, .active_tenants = std::move(tenants)}, reply, now);
  return reply.active_gateway_counts;
}

TEST(ActivityTable, SumsTheLatestDemands) {
  ActivityTable table;
  const auto exchange_demands = [&](GatewayId gateway, std::vector<std::uint16_t> demands) {
    WriteClaims::Reply reply{.gateway_count = 1};
    table.exchange_list(
        {.header = {.gateway = gateway}, .active_tenants = {{7, 8}}, .active_demands = std::move(demands)}, reply, {});
    return reply.active_demand_totals;
  };
  EXPECT_EQ(exchange_demands(1, {10, 20}), (Counts{10, 20}));
  EXPECT_EQ(exchange_demands(2, {}), (Counts{10 + qos::kFullDemand, 20 + qos::kFullDemand}));
  EXPECT_EQ(exchange_demands(2, {1, 2}), (Counts{11, 22}));
}

TEST(ActivityTable, CountsOnlyWhileEveryLeasedGatewayHasACurrentList) {
  ActivityTable table;
  TimePoint now;
  EXPECT_EQ(exchange_list(table, 1, {7, 8}, 2, now), std::nullopt);
  EXPECT_EQ(exchange_list(table, 2, {8, 9}, 2, now), (Counts{2, 1}));
  EXPECT_EQ(exchange_list(table, 2, {8, 9}, 2, now), (Counts{2, 1}));
  EXPECT_EQ(exchange_list(table, 2, {7}, 2, now), (Counts{2}));
  EXPECT_EQ(exchange_list(table, 1, {7, 8}, 2, now), (Counts{2, 1}));

  // Gateway 2 sends no more lists, and then loses its lease.
  now += 3 * kRenewalInterval;
  EXPECT_EQ(exchange_list(table, 1, {7, 8}, 2, now), std::nullopt);
  EXPECT_EQ(exchange_list(table, 1, {7, 8}, 1, now), (Counts{1, 1}));
}

}  // namespace
}  // namespace tierq::share
