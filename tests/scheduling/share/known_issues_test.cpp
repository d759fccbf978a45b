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

// Each lost broker's claim blocks a ninth of the limit until its lease has ended, and all nine are lost in one window.
TEST(KnownIssueBroker, AReservationAtItsLimitHoldsWhileEveryMemberRestartsInTurn) {
  ShareCluster cluster({.gateway_count = 12}, {{.policy = {.reservation = 100, .limit = 100}, .load = 25}});
  cluster.run_for(12s);
  for (std::size_t node = 0; node < 10; node += 2) {
    for (const std::size_t host : {node, node + 1}) cluster.crash_host(host);
    cluster.run_for(700ms);
    for (const std::size_t host : {node, node + 1}) cluster.restart_host(host);
    cluster.run_for(700ms);
  }
  cluster.run_for(10s);
  const double window_units = cluster.get_tenants()[0].history.get_min_window(2s, cluster.now());
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(window_units, 1000), "window_units");
  EXPECT_GE(window_units, 850);
}

// With one claim group, a lease lasts `kLeaseDuration`, which is less than the round trips to renew it and pass it on.
TEST(KnownIssueBroker, ASmallClusterServesALimitedTenantAtRoundTripsNearASecond) {
  ShareCluster cluster({.gateway_count = 12}, {{.policy = {.limit = 200}, .load = 8}});
  cluster.run_for(2s);
  cluster.get_simulator().get_network().set_config({.latency = 400ms, .jitter = 100ms});
  cluster.run_for(10s);
  cluster.get_simulator().get_network().set_config({});
  cluster.run_for(6s);
  const TenantHistory& history = cluster.get_tenants()[0].history;
  const double delayed_units = history.sum_completions(8s, 12s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(delayed_units, 300), "delayed_units");
  EXPECT_GE(history.sum_completions(14s, 18s), 300);
}

}  // namespace
}  // namespace tierq::test
