// The scenarios in reservations/.
#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "bench/check/promises.h"
#include "control/client/cluster_status.h"
#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

class ReservationScenario : public testing::TestWithParam<int> {
 protected:
  void run_scenario(const std::string& name) { record_ = run_scenario_file("reservations/" + name, GetParam()); }

  void expect_held(decltype(check::check_reservation) check) const {
    const check::Verdict verdict = check(check::RunView(record_));
    EXPECT_EQ(verdict.status, check::PromiseStatus::kHeld) << verdict.message;
  }

  void expect_victim_served() const {
    check::Verdict verdict = check::check_reservation(check::RunView(record_));
    EXPECT_NE(verdict.status, check::PromiseStatus::kNotExercised) << verdict.message;
    EXPECT_EQ(verdict.broken_tenants["victim-0"].margin, 0);
  }

  history::RunRecord record_;
};

INSTANTIATE_TEST_SUITE_P(Seed, ReservationScenario, testing::Range(1, 4), testing::PrintToStringParamName());

TEST_P(ReservationScenario, LostReportsLeaveAReservationWhole) {
  run_scenario("lost-reports.toml");
  expect_held(check::check_reservation);
}

// No schedule serves both tenants, because the old disks would need 150% of their time.
TEST_P(ReservationScenario, GoldKeepsItsReservationWhileNewDisksAreEmpty) {
  run_scenario("expansion.toml");
  expect_victim_served();
  const history::Interval interval{.begin = 17s, .end = record_.duration};
  for (const history::StatusSample& sample : record_.samples.status) {
    if (!interval.contains(sample.time)) continue;
    EXPECT_TRUE(sample.degraded);
    EXPECT_EQ(sample.scarce_resources, std::vector{std::string(kFilledDisks)});
    EXPECT_EQ(std::ranges::count(sample.shedding, "bronze"), 1);
  }
  const check::DiskUsage usage = check::compute_disk_usage(check::RunView(record_));
  EXPECT_GT(check::get_disk_share(usage, {IoClass::kRebalance}, interval), 0.05);
}

TEST_P(ReservationScenario, ABurstWithinTheReservationIsNotRefused) {
  run_scenario("refused-burst.toml");
  expect_held(check::check_reservation);
}

TEST_P(ReservationScenario, BurstsOfManySmallTenantsDoNotStallGold) {
  run_scenario("priority-burst.toml");
  expect_victim_served();
}

TEST_P(ReservationScenario, ARequestBeforeAWindowIsNotPaidForInsideIt) {
  run_scenario("small-limited.toml");
  expect_held(check::check_reservation);
}

TEST_P(ReservationScenario, ADiskThatFailsDuringRebalancingGetsTheRepairFloor) {
  run_scenario("disk-failure-during-rebalancing.toml");
  expect_held(check::check_repair_floor);
  expect_held(check::check_reservation);
}

TEST_P(ReservationScenario, RequestsFromAPauseOfAllNodesAreNotShedAfterIt) {
  run_scenario("pause-demotion.toml");
  expect_held(check::check_degraded);
}

TEST(LimitScenario, StripesThatFinishOutOfOrderCountAtTheirOwnPrices) {
  const history::RunRecord record = run_scenario_file("reservations/limit-with-large-writes.toml", 40639);
  EXPECT_GE(check::check_limit(check::RunView(record)).margin.value(), 0);
}

TEST_P(ReservationScenario, AGatewayThatWasPausedKeepsATenantsFirstLimit) {
  run_scenario("first-limit.toml");
  expect_held(check::check_limit);
}

// Expects that no promise breaks in a scenario that the campaign has drawn with `seed`.
void expect_all_promises(const std::string& name, int seed) {
  for (const check::Verdict& verdict : check::check_promises(run_scenario_file("reservations/" + name, seed)))
    EXPECT_NE(verdict.status, check::PromiseStatus::kBroken) << verdict.message;
}

TEST(LostFeedback, ATenantAtItsLimitKeepsItsReservationAfterwards) {
  expect_all_promises("limit-after-silence.toml", 40015);
}

TEST(LostFeedback, WeightsHoldWhileNineOfTenReportsAreLost) { expect_all_promises("heavy-report-loss.toml", 59); }

TEST(Credit, RandomArrivalsNearTheReservationDoNotQueue) {
  const history::RunRecord record = run_scenario_file("reservations/near-reservation.toml", 1);
  const check::Verdict verdict = check::check_reservation(check::RunView(record));
  EXPECT_EQ(verdict.status, check::PromiseStatus::kHeld) << verdict.message;
  int request_count = 0;
  int slow_count = 0;
  for (const history::Attempt& attempt : record.clients.attempts) {
    if (!record.tenants[attempt.tenant].name.starts_with("web")) continue;
    ++request_count;
    if (!attempt.is_success() || attempt.completed - attempt.scheduled > 30ms) ++slow_count;
  }
  EXPECT_LT(100 * slow_count, request_count);
}

}  // namespace
}  // namespace tierq
