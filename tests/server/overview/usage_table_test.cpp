#include "server/controller/tenants/usage_table.h"

#include <gtest/gtest.h>

#include "server/controller/tenants/throttle_cause.h"

namespace tierq {
namespace {

TEST(UsageTableTest, ReportIntervalBoundsTheRateOfEntries) {
  UsageTable table({});
  UsageReport report{.duration = 3s};
  for (TenantId tenant = 1; tenant <= 30'000; ++tenant) report.tenants.push_back({tenant, /*completed_count=*/3});
  for (std::uint64_t gateway = 0; gateway < 20; ++gateway) table.store_report({.process_id = gateway}, report, {});
  EXPECT_EQ(table.get_report_interval(), 3s);
  EXPECT_DOUBLE_EQ(table.summarize_tenants().at(30'000).operation_rate, 20);

  // The next report is due after 3 s. It may be sent 1 s late, and take 1 s to arrive.
  table.expire_gateways(TimePoint(5s));
  EXPECT_FALSE(table.summarize_tenants().empty());
  table.expire_gateways(TimePoint(5001ms));
  EXPECT_EQ(table.get_report_interval(), 1s);
  EXPECT_TRUE(table.summarize_tenants().empty());
  EXPECT_EQ(table.get_totals(30'000).completed_count, 60);
}

TEST(UsageTableTest, ThreadsOfOneProcessAreOneGateway) {
  UsageTable table({});
  const UsageReport report{.duration = 3s, .tenants = {{.tenant = 1, .completed_count = 3}}};
  for (std::uint64_t thread = 0; thread < 6; ++thread) table.store_report({thread % 2, thread}, report, {});
  EXPECT_EQ(table.get_gateway_count(), 2);
  EXPECT_EQ(table.summarize_tenants().at(1).gateway_count, 2);
  EXPECT_DOUBLE_EQ(table.summarize_tenants().at(1).operation_rate, 6);
}

TEST(ThrottleCauseTest, ShortfallNeedsDemandThroughoutTheWindowAndATierThatIsNotShed) {
  const TenantPolicy policy{.tier = Tier::kSilver, .reservation = 1000};
  const TenantActivity starved{.service_rate = 500, .backlog_fraction = 1};
  EXPECT_EQ(find_throttle_cause(policy, starved, 3s, {}), ThrottleCause::kBelowReservation);
  EXPECT_EQ(find_throttle_cause(policy, starved, 3s, {.shedding = {"unreserved", "bronze"}}),
            ThrottleCause::kBelowReservation);
  EXPECT_EQ(find_throttle_cause(policy, starved, 3s, {.shedding = {"silver"}}), ThrottleCause::kShed);
  EXPECT_EQ(find_throttle_cause(policy, {.service_rate = 500, .backlog_fraction = 0.4}, 3s, {}),
            ThrottleCause::kSpareCapacity);
  EXPECT_EQ(find_throttle_cause({.reservation = 2}, {.backlog_fraction = 1}, 3s, {}), ThrottleCause::kSpareCapacity);
}

TEST(ThrottleCauseTest, NamesTheScarcestResourceUnlessTheLimitExplainsTheWait) {
  const TenantPolicy policy{.limit = 100};
  EXPECT_EQ(find_throttle_cause(policy, {.shortage_fractions = {0.05, 0, 0}}, 3s, {}), ThrottleCause::kNone);
  EXPECT_EQ(find_throttle_cause(policy, {.shortage_fractions = {0.9, 0.2, 0}}, 3s, {}), ThrottleCause::kCpu);
  EXPECT_EQ(find_throttle_cause(policy, {.shortage_fractions = {0.2, 0.9, 0}}, 3s, {}), ThrottleCause::kMemory);
  TenantActivity activity{.busy_rate = 10, .shortage_fractions = {0, 0, 1}};
  EXPECT_EQ(find_throttle_cause(policy, activity, 3s, {}), ThrottleCause::kConnections);
  activity.backlog_fraction = activity.limit_fraction = 1;
  EXPECT_EQ(find_throttle_cause(policy, activity, 3s, {}), ThrottleCause::kLimit);
}

}  // namespace
}  // namespace tierq
