#include <gtest/gtest-spi.h>

#include "bench/check/record_builder.h"
#include "control/placement/price.h"

namespace tierq::check {
namespace {

using history::Action;
using history::Attempt;
using history::Outcome;
using history::Role;

// The burst allowance is 1,000 units, so a window allows 11,000.
const TenantPolicy kPolicy{.limit = 1000};

TEST(LimitTest, AllowsExactlyOneBurst) {
  RecordBuilder builder;
  builder.add_saturating_tenant(kPolicy, 1000);
  builder.add_request(0, 20s, 1ms, 1000);
  EXPECT_THAT(builder.run_checker(check_limit), is_held());
  builder.add_request(0, 29s, 1ms, 1);
  EXPECT_THAT(builder.run_checker(check_limit), is_broken("tenant-0 completed 11001.0 units and was allowed 11000.0"));
}

TEST(LimitTest, CountsCompletionsAfterTheMeasuredRun) {
  RecordBuilder builder;
  builder.add_request(builder.add_tenant(kPolicy), 39s, 5s, 12'000);
  EXPECT_THAT(builder.run_checker(check_limit), is_broken("tenant-0"));
}

TEST(LimitTest, BusyRepliesAreFree) {
  RecordBuilder builder;
  builder.add_request(builder.add_tenant(kPolicy), 1s, 1ms, 20'000).outcome = Outcome::kBusy;
  EXPECT_THAT(builder.run_checker(check_limit), is_held());
}

TEST(LimitTest, AllowanceIsAtLeastOneStripe) {
  RecordBuilder builder;
  builder.add_request(builder.add_tenant({.limit = 1}), 1s, 1ms, 302);
  EXPECT_THAT(builder.run_checker(check_limit), is_held());
  builder.add_request(0, 2s, 1ms, 1);
  EXPECT_THAT(builder.run_checker(check_limit), is_broken("allowed 302.5"));
}

TEST(LimitTest, LateRepliesAreExcusedOnlyByPauseOfClient) {
  RecordBuilder builder;
  builder.add_load(builder.add_tenant(kPolicy), 1050, {0s, 40s}, [](Attempt& attempt) {
    if (Interval{18s, 25s}.contains(attempt.sent)) attempt.completed = 25s;
  });
  history::Fault& pause = builder.add_fault(Action::kPause, Role::kGateway, {0}, {20s, 25s});
  EXPECT_THAT(builder.run_checker(check_limit), is_broken("tenant-0"));
  pause.role = Role::kClient;
  EXPECT_THAT(builder.run_checker(check_limit), is_held());
}

TEST(LimitTest, RepliesLongAfterAPauseOfTheClientCountWhenTheyArrive) {
  const auto check_replies_at = [](Duration time) {
    RecordBuilder builder;
    builder.add_load(builder.add_tenant(kPolicy), 1050, {0s, 40s}, [&](Attempt& attempt) {
      if (Interval{5s, 10s}.contains(attempt.sent)) attempt.completed = time;
    });
    builder.add_fault(Action::kPause, Role::kClient, {0}, {15s, 20s});
    return builder.run_checker(check_limit);
  };
  EXPECT_THAT(check_replies_at(21s), is_held());
  EXPECT_THAT(check_replies_at(23s), is_broken("tenant-0"));
}

TEST(LimitTest, FollowsPolicyChange) {
  RecordBuilder builder;
  builder.add_saturating_tenant({}, 1000);
  builder.record.tenants[0].policies.push_back({.from = 20s, .policy = kPolicy});
  EXPECT_THAT(builder.run_checker(check_limit), is_held());
  builder.record.tenants[0].policies.push_back({.from = 29s, .policy = {.limit = 500}});
  EXPECT_THAT(builder.run_checker(check_limit), is_broken("allowed 5500.0"));
}

TEST(LimitTest, LowerLimitAppliesAfterOneSecondAndHigherLimitAtOnce) {
  const auto check_switch_at = [](Duration switch_time, double first_limit, double second_limit) {
    RecordBuilder builder;
    const std::uint32_t tenant = builder.add_tenant({.limit = first_limit, .burst = 0s});
    builder.record.tenants[tenant].saturated = {{0s, 40s}};
    builder.record.tenants[tenant].policies.push_back({.from = 20s, .policy = {.limit = second_limit, .burst = 0s}});
    builder.add_load(tenant, first_limit, {0s, switch_time});
    builder.add_load(tenant, second_limit, {switch_time, 40s});
    return builder.run_checker(check_limit);
  };
  EXPECT_THAT(check_switch_at(21s, 4000, 100), is_held());
  EXPECT_THAT(check_switch_at(21'100ms, 4000, 100), is_broken("tenant-0"));
  EXPECT_THAT(check_switch_at(20s, 100, 4000), is_held());
  EXPECT_THAT(check_switch_at(19'900ms, 100, 4000), is_broken("tenant-0"));
}

// One of the tolerances that docs/promises.md lists.
TEST(KnownIssueChecker, ALoweredLimitAppliesFromItsAcknowledgment) {
  RecordBuilder builder;
  const std::uint32_t tenant = builder.add_tenant({.limit = 4000, .burst = 0s});
  builder.record.tenants[tenant].saturated = {{0s, 40s}};
  builder.record.tenants[tenant].policies.push_back({.from = 20s, .policy = {.limit = 100, .burst = 0s}});
  builder.add_load(tenant, 4000, {0s, 21s});
  builder.add_load(tenant, 100, {21s, 40s});
  const Verdict verdict = builder.run_checker(check_limit);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict.status, PromiseStatus::kBroken), "verdict.status");
}

TEST(LimitTest, HigherLimitAppliesFromTheSendingOfItsCommand) {
  const auto check_switch_at = [](Duration switch_time) {
    RecordBuilder builder;
    const std::uint32_t tenant = builder.add_tenant({.limit = 100, .burst = 0s});
    builder.record.tenants[tenant].saturated = {{0s, 40s}};
    builder.record.tenants[tenant].policies.push_back(
        {.from = 20s, .policy = {.limit = 4000, .burst = 0s}, .command_latency = 500ms});
    builder.add_load(tenant, 100, {0s, switch_time});
    builder.add_load(tenant, 4000, {switch_time, 40s});
    return builder.run_checker(check_limit);
  };
  EXPECT_THAT(check_switch_at(19'500ms), is_held());
  EXPECT_THAT(check_switch_at(19'400ms), is_broken("tenant-0"));
}

TEST(LimitTest, AllowanceDoesNotGrowWhenTheLimitEqualsTheReservation) {
  RecordBuilder builder;
  builder.add_request(builder.add_tenant({.reservation = 1, .limit = 1}), 1s, 1ms, 303);
  EXPECT_THAT(builder.run_checker(check_limit), is_broken("allowed 302.5"));
}

TEST(LimitTest, AllowanceCoversTheDearestPageOfAListing) {
  RecordBuilder builder;
  builder.add_request(builder.add_tenant({.limit = 1}), 1s, 1ms, 500).operation = history::Operation::kList;
  EXPECT_THAT(builder.run_checker(check_limit), is_held());
  builder.add_request(0, 2s, 1ms, 11);
  EXPECT_THAT(builder.run_checker(check_limit), is_broken("allowed 510.0"));
}

// The clients record the prices that the product's function gives, so no run can detect a change of it.
TEST(PriceTest, ProductChargesThePublishedPrices) {
  for (const DiskProfile profile : {DiskProfile{}, DiskProfile{.io_time = 8ms, .bytes_per_second = 30'000'000}}) {
    for (const std::uint64_t size : {6 * kKiB, 64 * kKiB, 66 * kKiB, 600 * kKiB, kPricedStripeSize}) {
      const bool is_small = size <= 64 * kKiB;
      const double io_units =
          get_io_seconds(profile, static_cast<double>(size) / (is_small ? 1 : 6)) / get_unit_seconds(profile);
      const Layout layout = Layout::for_size(size);
      EXPECT_EQ(layout.get_stripe_count(), 1);
      EXPECT_NEAR(to_io_units(profile, get_read_price(profile, layout, 0)), (is_small ? 1 : 6) * io_units, 1e-3);
      EXPECT_NEAR(to_io_units(profile, get_write_price(profile, layout, 0)), (is_small ? 4 : 9) * io_units, 1e-3);
    }
    EXPECT_EQ(Layout::for_size(kPricedStripeSize + 1).get_stripe_count(), 2);
    EXPECT_EQ(to_io_units(profile, get_metadata_price(profile)), 1);
  }
}

// One upload of 2,000 units in two stripes is sent at 20 s and answered at 35 s. A window allows 1,100 units.
TEST(LimitTest, ReportedStripeTimesCannotHideWork) {
  const auto check_stripes = [](const std::vector<std::pair<Duration, float>>& stripes) {
    RecordBuilder builder;
    const std::uint32_t tenant = builder.add_tenant({.limit = 100});
    builder.record.tenants[tenant].saturated = {{.end = 40s}};
    builder.add_request(tenant, 20s, 15s, 2000);
    for (const auto& [time, price_units] : stripes) {
      builder.record.clients.stripes.push_back({.sent = 20s, .completed = time, .price_units = price_units});
    }
    return builder.run_checker(check_limit);
  };
  EXPECT_THAT(check_stripes({{21s, 1000}, {34s, 1000}}), is_held());
  EXPECT_THAT(check_stripes({{34s, 1000}}), is_broken("completed 2000.0"));
  EXPECT_THAT(check_stripes({{5s, 1000}, {21s, 1000}}), is_broken("completed 2000.0"));
}

// The client resumes at 20 s, receives a stripe of 1,000 units and retries its request at once. The retry completes
// 1,000 more, and a window allows fewer than 1,300.
TEST(LimitTest, AStripeCountsOnlyInWindowsInWhichItsPausedClientSentItsAttempt) {
  const auto check_retry_completed_at = [](Duration time) {
    RecordBuilder builder;
    const std::uint32_t tenant = builder.add_tenant({.limit = 100});
    builder.record.tenants[tenant].saturated = {{.end = 40s}};
    builder.add_fault(Action::kPause, Role::kClient, {0}, {17s, 20s});
    Attempt& first = builder.add_request(tenant, 16s, 4s, 1000);
    first.outcome = history::Outcome::kTimeout;
    Attempt& retry = builder.add_request(tenant, 20s, time - 20s, 1000);
    retry.scheduled = 16s;
    retry.request = 0;
    builder.record.clients.stripes = {{.sent = 16s, .completed = 20s, .price_units = 1000},
                                      {.sent = 20s, .completed = time, .price_units = 1000}};
    return builder.run_checker(check_limit);
  };
  EXPECT_THAT(check_retry_completed_at(29s), is_held());
  EXPECT_THAT(check_retry_completed_at(25s), is_broken("completed 2000.0"));
}

TEST(LimitTest, IsNotExercisedBelowLimit) {
  RecordBuilder builder;
  builder.add_load(builder.add_tenant(kPolicy), 100, {0s, 40s});
  EXPECT_THAT(builder.run_checker(check_limit), is_not_exercised());
}

}  // namespace
}  // namespace tierq::check
