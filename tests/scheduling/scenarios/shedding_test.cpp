// The scenarios in degraded/.
#include <gtest/gtest.h>

#include <string>

#include "bench/check/promises.h"
#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

void expect_degraded_held(const std::string& name, int seed) {
  const history::RunRecord record = run_scenario_file("degraded/" + name, seed);
  const check::Verdict verdict = check::check_degraded(check::RunView(record));
  EXPECT_NE(verdict.status, check::PromiseStatus::kBroken) << verdict.message;
  EXPECT_FALSE(check::RunView(record).get_overcommitted_intervals().empty());
}

TEST(SheddingScenario, WritesWithoutAQuorumLeaveTheReservationToTheOthers) {
  expect_degraded_held("writes-without-quorum.toml", 125);
}

TEST(SheddingScenario, ATierWithMixedPricesIsShedInProportion) { expect_degraded_held("mixed-prices.toml", 53); }

TEST(SheddingScenario, AnOutageIsNotAttributedToEmptyDisks) {
  expect_degraded_held("outage-beside-empty-disks.toml", 143);
}

}  // namespace
}  // namespace tierq
