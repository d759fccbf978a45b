#include "bench/check/record_builder.h"
#include "control/placement/price.h"

namespace tierq::check {
namespace {

using history::Action;
using history::Attempt;
using history::Outcome;
using history::Role;

// The burst allowance is 1,000 units, so a window allows 11,000.
constexpr TenantPolicy kPolicy{.limit = 1000};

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

// The gateways and the checker share this function, so no run can detect a change of the published allowance.
TEST(LimitTest, AllowanceIsThePublishedOne) {
  const double stripe_units = 9 * (500 + (262'144 / 200.0)) / (500 + (4096 / 200.0));
  EXPECT_NEAR(get_burst_units({.reservation = 500, .limit = 1000, .burst = 2s}, {}), 2000, 0.01);
  EXPECT_NEAR(get_burst_units({.limit = 1}, {}), stripe_units, 0.01);
  EXPECT_NEAR(get_burst_units({.reservation = 1, .limit = 1}, {}), 4 * stripe_units, 0.01);
  EXPECT_NEAR(get_burst_units({.reservation = 1, .limit = 3}, {}), (4 * stripe_units) - 20, 0.01);
  EXPECT_NEAR(get_burst_units({.reservation = 1, .limit = 20}, {}), stripe_units, 0.01);
}

TEST(LimitTest, IsNotExercisedBelowLimit) {
  RecordBuilder builder;
  builder.add_load(builder.add_tenant(kPolicy), 100, {0s, 40s});
  EXPECT_THAT(builder.run_checker(check_limit), is_not_exercised());
}

}  // namespace
}  // namespace tierq::check
