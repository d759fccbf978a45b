#include <numeric>

#include "control/placement/price.h"
#include "server/overview/overview_fixture.h"

namespace tierq {
namespace {

TEST_F(OverviewTest, RatesAgreeWithTheClientsOfAllGateways) {
  start_tenant("web", {.tier = Tier::kGold, .reservation = 10'000}, 1);
  run_for(3s);
  const int start_count = read_counts["web"];
  run_for(4s);
  const double rate = (read_counts["web"] - start_count) / 4.0;
  const double price = to_io_units({}, get_read_price({}, kLayout, 0));

  const Overview overview = fetch_overview({.max_tenant_count = 10});
  const TenantOverview& tenant = overview.tenants.at(0);
  EXPECT_NEAR(tenant.activity.operation_rate, rate, 0.03 * rate);
  EXPECT_NEAR(tenant.activity.service_rate, rate * price, 0.03 * rate * price);
  EXPECT_NEAR(to_seconds(tenant.activity.mean_latency), 2 / rate, 0.03 * 2 / rate);  // Little's law.
  EXPECT_EQ(tenant.activity.gateway_count, 2);
  EXPECT_NEAR(tenant.totals.completed_count, read_counts["web"] - (0.55 * rate), 0.55 * rate);
  EXPECT_NEAR(overview.traffic.tiers[0].service_rate, rate * price, 0.03 * rate * price);
  EXPECT_NEAR(overview.disk_fractions[0], rate * price / overview.status.capacity, 0.03);
  EXPECT_GE(overview.traffic.total.read_latency.p99, tenant.activity.mean_latency);
  EXPECT_EQ(overview.traffic.total.write_latency.p99, std::nullopt);
}

TEST_F(OverviewTest, NamesTheCauseOfThrottling) {
  start_tenant("web", {.tier = Tier::kGold, .reservation = 10'000}, 1);
  start_tenant("web-capped", {.limit = 500}, 4);
  start_tenant("greedy", {.tier = Tier::kBronze, .reservation = 500, .limit = 100'000}, 64);
  run_for(6s);
  EXPECT_EQ(fetch_tenant("web").cause, ThrottleCause::kNone);
  EXPECT_EQ(fetch_tenant("web-capped").cause, ThrottleCause::kLimit);
  EXPECT_EQ(fetch_tenant("greedy").cause, ThrottleCause::kSpareCapacity);
  EXPECT_GT(fetch_tenant("greedy").activity.queued_count, 0);

  const Overview overview = fetch_overview({.max_tenant_count = 2, .order = TenantOrder::kThrottle});
  EXPECT_THAT(overview.tenants, testing::ElementsAre(testing::Field(&TenantOverview::name, "web-capped"),
                                                     testing::Field(&TenantOverview::name, "greedy")));
  EXPECT_EQ(overview.matching_tenant_count, 3);
  EXPECT_EQ(overview.throttled_tenant_count, 2);
  EXPECT_GT(std::reduce(overview.disk_fractions.begin(), overview.disk_fractions.end()), 0.9);
}

TEST_F(OverviewTest, NamesSheddingInADegradedCluster) {
  start_tenant("bulk", {.tier = Tier::kBronze, .reservation = 15'000}, 64);
  start_tenant("web", {.tier = Tier::kGold, .reservation = 15'000}, 64);
  run_for(6s);
  EXPECT_EQ(fetch_tenant("bulk").cause, ThrottleCause::kShed);
}

TEST_F(OverviewTest, FollowerShowsALostNodeAndItsRepair) {
  start_tenant("web", {}, 1);
  cluster.kill_process(cluster.get_node_process(3));
  run_for(8s);
  Controller& follower = cluster.get_controller((*cluster.find_leader() + 1) % cluster.get_controller_count());
  EXPECT_TRUE(absl::IsUnavailable(follower.get_overview({}).status()));
  const Overview overview =
      cluster.get_simulator().run_task(follower.fetch_overview({.with_nodes_and_history = true})).value();
  EXPECT_TRUE(overview.nodes.at(3).is_out);
  EXPECT_GT(overview.nodes.at(4).disk_fractions[static_cast<std::size_t>(IoClass::kSilver)], 0);
  EXPECT_TRUE(std::ranges::any_of(overview.history, [](const HistorySample& sample) {
    return sample.disk_fractions[static_cast<std::size_t>(IoClass::kRepair)] > 0;
  }));
}

TEST_F(OverviewTest, ReportsMoveToANewLeaderAndOmitADeadGateway) {
  start_tenant("web", {}, 1);
  cluster.kill_process(cluster.get_controller_process(*cluster.find_leader()));
  run_for(6s);
  EXPECT_EQ(fetch_tenant("web").activity.gateway_count, 2);
  cluster.kill_process(cluster.get_gateway_process(1));
  run_for(4s);
  EXPECT_EQ(fetch_tenant("web").activity.gateway_count, 1);
}

}  // namespace
}  // namespace tierq
