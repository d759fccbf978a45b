// The scenarios in overload/.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "bench/check/promises.h"
#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

double find_max_queued_count(const history::RunRecord& record) {
  const check::DiskUsage usage = check::compute_disk_usage(check::RunView(record));
  double count = 0;
  for (std::size_t tick = 0; tick < usage.tick_count; ++tick)
    count = std::max(count, usage.queued_count.get_value(tick));
  return count;
}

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

TEST_P(OverloadScenario, SavedReservationsObeyTheQueueBound) {
  EXPECT_LT(find_max_queued_count(run_scenario("saved-reservations.toml")), 10'000);
}

TEST_P(OverloadScenario, ThousandsOfTenantsObeyTheQueueBound) {
  EXPECT_LT(find_max_queued_count(run_scenario("many-tenants.toml")), 10'000);
}

TEST_P(OverloadScenario, ShedWritesAreRefusedAsBusyAndNeverApply) {
  history::RunRecord record = run_scenario("shed-write.toml");
  const auto count_expired = [&](history::Outcome outcome) {
    return std::ranges::count_if(record.clients.attempts, [&](const history::Attempt& attempt) {
      return attempt.is_write() && attempt.outcome == outcome && attempt.completed - attempt.sent > 9700ms;
    });
  };
  EXPECT_GT(count_expired(history::Outcome::kBusy), 0);
  EXPECT_EQ(count_expired(history::Outcome::kError), 0);
  record.faults.clear();  // The checker then judges only the history.
  const check::Verdict verdict = check::check_saved(check::RunView(record));
  EXPECT_EQ(verdict.status, check::PromiseStatus::kHeld) << verdict.message;
}

TEST_P(OverloadScenario, AShedS3WriteGetsSlowDownAndNeverApplies) {
  history::RunRecord record = run_scenario("shed-write.toml", {{"native", "s3"}});
  EXPECT_EQ(std::ranges::count(record.clients.attempts, history::Outcome::kError, &history::Attempt::outcome), 0);
  record.faults.clear();  // The checker then judges only the history.
  const check::Verdict verdict = check::check_saved(check::RunView(record));
  EXPECT_EQ(verdict.status, check::PromiseStatus::kHeld) << verdict.message;
}

TEST_P(OverloadScenario, ASaturatingWriterGetsNoErrorWhileOneNodeIsPaused) {
  const history::RunRecord record = run_scenario("restored-write.toml");
  EXPECT_EQ(std::ranges::count(record.clients.attempts, history::Outcome::kError, &history::Attempt::outcome), 0);
}

TEST_P(OverloadScenario, ReadsThatTheLimitDelaysUntilTheirDeadlinesAreRefusedAsBusy) {
  const history::RunRecord record = run_scenario("limited-read.toml");
  EXPECT_EQ(std::ranges::count(record.clients.attempts, history::Outcome::kError, &history::Attempt::outcome), 0);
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

TEST_P(OverloadScenario, ThousandsOfReservedTenantsObeyTheQueueBound) {
  const double queued_count =
      find_max_queued_count(run_scenario("many-tenants.toml", {{"load =", "reservation = \"50%\"\nload ="}}));
  EXPECT_LT(queued_count, 10'000);
}

// Any change of messages shifts which seeds break the promise.
TEST(KnownIssueSaturatedCpu, TheStatusIsSteadyAndTrue) {
  int broken_count = 0;
  for (int seed = 1; seed <= 3; ++seed) {
    const history::RunRecord record =
        run_scenario_file("overload/s3-flood.toml", seed, {{"load = 900", "load = 1100"}});
    const check::Verdict verdict = check::check_degraded(check::RunView(record));
    if (verdict.status != check::PromiseStatus::kBroken) continue;
    ++broken_count;
    EXPECT_THAT(verdict.message, testing::HasSubstr("lack of cpu_time"));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken_count, 0), "broken_count");
}

TEST_P(KnownIssueOverloadScenario, TheScrubStopsWhileTheStatusNamesItAsShed) {
  const history::RunRecord record =
      run_scenario("s3-flood.toml", {{"load = 900", "load = 1500"},
                                     {"reservation = 300", "reservation = 1500"},
                                     {"16s", "9s"},
                                     {"size_scale = 4 }", R"(size_scale = 4096, cold_per_node = "2GB" }
events = [{ at = "1s", action = "scrub", count = "all" }])"}});
  const history::Interval interval{.begin = 7s, .end = 9s};
  for (const history::StatusSample& sample : record.samples.status) {
    if (interval.contains(sample.time)) ASSERT_EQ(std::ranges::count(sample.shedding, "scrub"), 1);
  }
  const double scrub_share =
      check::get_disk_share(check::compute_disk_usage(check::RunView(record)), {IoClass::kScrub}, interval);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(scrub_share, 0), "scrub_share");
  EXPECT_LT(scrub_share, 0.5);
}

TEST_P(KnownIssueOverloadScenario, AReservedTenantRegainsItsLatencyAfterAPauseOfItsGateway) {
  const history::RunRecord record = run_scenario("backlog-after-pause.toml");
  const check::Verdict verdict = check::check_isolation(check::RunView(record));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict.status, check::PromiseStatus::kHeld) << verdict.message, "had a p99");
}

}  // namespace
}  // namespace tierq
