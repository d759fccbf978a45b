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

}  // namespace
}  // namespace tierq
