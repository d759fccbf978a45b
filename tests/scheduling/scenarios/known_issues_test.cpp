// Open bugs of the scheduler, each with a scenario in known_issues/. A fix removes the test's EXPECT_NONFATAL_FAILURE,
// and the looser bound after it, which fails if the bug gets much worse.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string>

#include "bench/check/promises.h"
#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

class KnownIssueScenario : public testing::TestWithParam<int> {
 protected:
  void run_scenario(const std::string& name) { record_ = run_scenario_file("known_issues/" + name, GetParam()); }

  [[nodiscard]] check::Verdict check_promise(decltype(check::check_reservation) check) const {
    check::Verdict verdict = check(check::RunView(record_));
    EXPECT_NE(verdict.status, check::PromiseStatus::kNotExercised) << verdict.message;
    return verdict;
  }

  [[nodiscard]] std::size_t count_short_tenants() const {
    return check_promise(check::check_reservation).broken_tenants.size();
  }

  history::RunRecord record_;
};

INSTANTIATE_TEST_SUITE_P(Seed, KnownIssueScenario, testing::Range(1, 4), testing::PrintToStringParamName());

TEST_P(KnownIssueScenario, ALimitEqualToTheReservationLeavesItWhole) {
  run_scenario("equal-limit.toml");
  const double margin = check_promise(check::check_reservation).margin.value();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(margin, 0), "margin");
  EXPECT_GT(margin, -0.3);
}

TEST_P(KnownIssueScenario, WritesGoOnWhileTheRecordOfTheirBucketIsUnavailable) {
  run_scenario("bucket-group.toml");
  const std::size_t short_count = count_short_tenants();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(short_count, 0), "short_count");
  EXPECT_LT(short_count, 30);
}

TEST_P(KnownIssueScenario, AReservedTenantKeepsItsLatencyBesideUploadsOnScarceCpuTime) {
  run_scenario("scarce-cpu.toml");
  const double margin = check_promise(check::check_isolation).margin.value();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(margin, 0), "margin");
  EXPECT_GT(margin, -15);
}

TEST_P(KnownIssueScenario, RebalancingStopsWhileTheStatusNamesItAsShed) {
  record_ = run_scenario_file("reservations/expansion.toml", GetParam());
  const history::Interval interval{.begin = record_.duration - 5s, .end = record_.duration};
  for (const history::StatusSample& sample : record_.samples.status) {
    if (interval.contains(sample.time)) ASSERT_EQ(std::ranges::count(sample.shedding, "rebalance"), 1);
  }
  const double disk_share =
      check::get_disk_share(check::compute_disk_usage(check::RunView(record_)), {IoClass::kRebalance}, interval);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(disk_share, 0), "disk_share");
  EXPECT_LT(disk_share, 0.25);
}

TEST_P(KnownIssueScenario, AWriteThatTheLimitDelaysGetsNoError) {
  record_ =
      run_scenario_file("overload/limited-read.toml", GetParam(), {{"read_fraction = 1.0", "read_fraction = 0.0"}});
  const auto error_count =
      std::ranges::count(record_.clients.attempts, history::Outcome::kError, &history::Attempt::outcome);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_count, 0), "error_count");
  EXPECT_LT(error_count, 200);
}

// Expects that one of the first three seeds breaks the promise, by no more than `min_margin`.
void expect_broken(const std::string& name, decltype(check::check_reservation) check, double min_margin) {
  double margin = 0;
  for (int seed = 1; seed <= 3 && margin >= 0; ++seed) {
    const history::RunRecord record = run_scenario_file("known_issues/" + name, seed);
    margin = check(check::RunView(record)).margin.value_or(0);
    testing::Test::RecordProperty("margin_of_seed_" + std::to_string(seed), std::to_string(margin));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(margin, 0), "margin");
  EXPECT_GE(margin, min_margin);
}

TEST(KnownIssueMargin, ReservationsHoldWhileTwoNodesAreCutOffInOneDirection) {
  expect_broken("one-way-partition.toml", check::check_reservation, -0.3);
}

TEST(KnownIssueMargin, AReservationHoldsWhenDemandExpiresAndStops) {
  expect_broken("expired-demand.toml", check::check_reservation, -0.5);
}

TEST(KnownIssueMargin, AReservationHoldsWhenARequestTakesMuchOfItsTimeout) {
  expect_broken("long-request.toml", check::check_reservation, -1);
}

TEST(KnownIssueMargin, AReservationHoldsBehindASlowLink) {
  expect_broken("slow-link.toml", check::check_reservation, -0.2);
}

TEST(KnownIssueMargin, ReservationsHoldWhenSaturatingLoadStartsAtOnce) {
  expect_broken("sudden-start.toml", check::check_reservation, -1);
}

TEST(KnownIssueMargin, TinyTenantsKeepTheirReservationsOnVerySlowDisks) {
  expect_broken("tiny-tenants-on-slow-disks.toml", check::check_reservation, -1);
}

TEST(KnownIssueMargin, ASmallSpareShareFollowsItsWeight) {
  expect_broken("small-spare-share.toml", check::check_weight, -6);
}

TEST(KnownIssueMargin, AReservedTenantKeepsItsLatencyAfterAGatewaysPause) {
  expect_broken("gateway-pause-backlog.toml", check::check_isolation, -80);
}

TEST(KnownIssueMargin, RepairKeepsItsFloorBesideVerySlowDisks) {
  expect_broken("slow-repair-disk.toml", check::check_repair_floor, -0.8);
}

TEST(SaturatedCluster, AWriteThatWaitsUntilItsDeadlineGetsNoError) {
  const history::RunRecord record = run_scenario_file("known_issues/write-at-its-deadline.toml", 40629);
  const check::Verdict verdict = check::check_saved(check::RunView(record));
  EXPECT_EQ(verdict.status, check::PromiseStatus::kHeld) << verdict.message;
}

TEST(KnownIssueMargin, GoodputReturnsAfterAPauseInWhichADiskFailed) {
  expect_broken("pause-and-disk-failure.toml", check::check_overload, -0.5);
}

}  // namespace
}  // namespace tierq
