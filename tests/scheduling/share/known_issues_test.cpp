// Open bugs of the limit share claims. A fix removes the test's EXPECT_NONFATAL_FAILURE, and the looser bound after it,
// which fails if the bug gets much worse.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "scheduling/share/share_cluster.h"

namespace tierq::test {
namespace {

class KnownIssueLimit : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seed, KnownIssueLimit, testing::Range<std::uint64_t>(1, 4), testing::PrintToStringParamName());

// The restarted members find no recovery quorum of seven, so earlier leases and the burst that they allow must pass.
TEST_P(KnownIssueLimit, ALimitedTenantIsServedSoonAfterARestartWithSixStores) {
  ShareCluster cluster({.seed = GetParam()}, {{.policy = {.reservation = 1000, .limit = 2000}, .load = 100}});
  cluster.run_for(5s);
  const std::size_t host_count = cluster.get_gateway_host(4);
  for (std::size_t host = 0; host < host_count; ++host) cluster.crash_host(host, CrashKind::kPowerLoss);
  for (std::size_t host = 3; host < host_count; ++host) cluster.restart_host(host);
  cluster.run_for(20s);
  const TenantHistory& history = cluster.get_tenants()[0].history;
  const auto first_completion = TenantHistory::find_first(history.completions, 5001ms);
  ASSERT_NE(first_completion, history.completions.end());
  const double outage_seconds = to_seconds(first_completion->time - 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(outage_seconds, 2), "outage_seconds");
  EXPECT_LT(outage_seconds, 4);
}

}  // namespace
}  // namespace tierq::test
