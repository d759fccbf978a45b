// The scenarios in overload/.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "bench/check/promises.h"
#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

class OverloadScenario : public testing::TestWithParam<int> {
 protected:
  static history::RunRecord run_scenario(const std::string& name, const Replacements& replacements = {}) {
    return run_scenario_file("overload/" + name, GetParam(), replacements);
  }
};

INSTANTIATE_TEST_SUITE_P(Seed, OverloadScenario, testing::Range(1, 4), testing::PrintToStringParamName());

TEST_P(OverloadScenario, GoodputReturnsAfterAPauseAlthoughClientsRetryAtOnce) {
  const history::RunRecord record = run_scenario("retry-storm.toml");
  for (const auto check : {check::check_overload, check::check_answered}) {
    const check::Verdict verdict = check(check::RunView(record));
    EXPECT_EQ(verdict.status, check::PromiseStatus::kHeld) << verdict.message;
  }
  // The promise judges one second. Goodput must not fall again while the gateway works off the backlog.
  const auto count_successes = [&](Duration begin) {
    return std::ranges::count_if(record.clients.attempts, [&](const history::Attempt& attempt) {
      return attempt.is_success() && attempt.completed >= begin && attempt.completed < begin + 2s;
    });
  };
  for (const Duration begin : {12s, 14s}) EXPECT_GT(10 * count_successes(begin), 9 * count_successes(2s));
}

TEST_P(OverloadScenario, ShedReadsAreRefusedAsBusy) {
  const history::RunRecord record = run_scenario("shed-read.toml");
  EXPECT_EQ(std::ranges::count(record.clients.attempts, history::Outcome::kError, &history::Attempt::outcome), 0);
}

TEST_P(OverloadScenario, EveryRequestOfAnS3FloodIsAnswered) {
  const history::RunRecord record = run_scenario("s3-flood.toml");
  EXPECT_EQ(std::ranges::count(record.clients.attempts, history::Outcome::kTimeout, &history::Attempt::outcome), 0);
}

TEST_P(OverloadScenario, ALastingS3FloodKeepsAnswersAndReservations) {
  const history::RunRecord record = run_scenario("s3-flood.toml", {{"16s", "40s"}});
  for (const auto check : {check::check_reservation, check::check_answered}) {
    const check::Verdict verdict = check(check::RunView(record));
    EXPECT_EQ(verdict.status, check::PromiseStatus::kHeld) << verdict.message;
  }
}

TEST_P(OverloadScenario, RequestsThatAreReadLongAfterAPauseAreAnsweredInTime) {
  const history::RunRecord record = run_scenario("read-after-pause.toml");
  const check::Verdict verdict = check::check_answered(check::RunView(record));
  EXPECT_EQ(verdict.status, check::PromiseStatus::kHeld) << verdict.message;
}

using KnownIssueOverloadScenario = OverloadScenario;
INSTANTIATE_TEST_SUITE_P(Seed, KnownIssueOverloadScenario, testing::Range(1, 4), testing::PrintToStringParamName());

// Refusing every request would take more CPU time than the gateway has.
TEST_P(KnownIssueOverloadScenario, EveryRequestOfALargerS3FloodIsAnswered) {
  const history::RunRecord record = run_scenario("s3-flood.toml", {{"load = 900", "load = 1300"}});
  const auto unanswered_count =
      std::ranges::count(record.clients.attempts, history::Outcome::kTimeout, &history::Attempt::outcome);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unanswered_count, 0), "unanswered_count");
  EXPECT_LT(unanswered_count, record.clients.attempts.size() / 3);
}

}  // namespace
}  // namespace tierq
