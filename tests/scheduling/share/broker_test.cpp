#include <gtest/gtest.h>

#include <cstdint>
#include <deque>
#include <optional>

#include "scheduling/share/rate_limit/rate_limit_client.h"
#include "scheduling/share/share_cluster.h"

namespace tierq::test {
namespace {

constexpr std::size_t kGatewayCount = 32;

// 1,000 requests per second of 60 Zipf tenants, which each use every gateway and about half of their limits.
std::deque<TestTenant> make_tenants(bool has_limits) {
  std::deque<TestTenant> tenants;
  for (int rank = 1; rank <= 60; ++rank) {
    const double load = 855.0 / rank;
    tenants.push_back(
        {.policy = {.reservation = 1.1 * load, .limit = has_limits ? std::optional(2 * load) : std::nullopt},
         .load = load / kGatewayCount,
         .large_fraction = 0.3,
         .large_units = 11,
         .service_time = 20ms});
  }
  return tenants;
}

struct Measurement {
  double calls_per_second = 0;
  double completed_fraction = 0;
  double waited_fraction = 0;
};

Measurement measure_period(ShareCluster& cluster, Duration duration) {
  const auto count_calls = [&] {
    double count = 0;
    for (std::size_t host = 0; host < cluster.get_gateway_host(kGatewayCount); ++host)
      count += static_cast<double>(cluster.get_maps(host).get_client().get_call_count());
    return count;
  };
  cluster.take_histories();
  const double earlier_call_count = count_calls();
  cluster.run_for(duration);
  std::size_t arrival_count = 0;
  std::size_t completion_count = 0;
  std::size_t wait_count = 0;
  for (const TenantHistory& history : cluster.take_histories()) {
    arrival_count += history.arrivals.size();
    completion_count += history.completions.size();
    wait_count += history.waits.size();
  }
  return {.calls_per_second = (count_calls() - earlier_call_count) / to_seconds(duration),
          .completed_fraction = static_cast<double>(completion_count) / static_cast<double>(arrival_count),
          .waited_fraction = static_cast<double>(wait_count) / static_cast<double>(arrival_count)};
}

TEST(BrokerTest, LimitsAddAboutOneCallPerRequestAndFewRequestsWait) {
  ShareCluster reference({.gateway_count = kGatewayCount}, make_tenants(/*has_limits=*/false));
  ShareCluster cluster({.gateway_count = kGatewayCount}, make_tenants(/*has_limits=*/true));
  reference.run_for(2s);
  cluster.run_for(2s);
  const Measurement measurement = measure_period(cluster, 4s);
  EXPECT_LT(measurement.calls_per_second - measure_period(reference, 4s).calls_per_second, 1500);
  EXPECT_LT(measurement.waited_fraction, 0.05);
}

// The small tenants' headroom often does not fit, although their requests do.
TEST(BrokerTest, TheIoHidesARoundTripToTheBroker) {
  std::deque<TestTenant> tenants = make_tenants(/*has_limits=*/true);
  for (TestTenant& tenant : tenants) tenant.service_time = 120ms;
  ShareCluster cluster({.gateway_count = kGatewayCount}, tenants);
  cluster.get_simulator().get_network().set_config({.latency = 10ms});
  cluster.run_for(2s);
  EXPECT_LT(measure_period(cluster, 4s).waited_fraction, 0.05);
}

TEST(BrokerTest, ADelayAddsFewCalls) {
  ShareCluster cluster({.gateway_count = kGatewayCount}, make_tenants(/*has_limits=*/true));
  cluster.run_for(2s);
  const double calls_per_second = measure_period(cluster, 2s).calls_per_second;
  cluster.get_simulator().get_network().set_config({.latency = 400ms, .jitter = 100ms});
  cluster.run_for(2s);
  EXPECT_LT(measure_period(cluster, 4s).calls_per_second, 1.25 * calls_per_second);
}

std::uint64_t count_node_calls(ShareCluster& cluster) {
  std::uint64_t count = 0;
  for (std::size_t node = 0; node < cluster.get_gateway_host(0); ++node)
    count += cluster.get_maps(node).get_client().get_call_count();
  return count;
}

// The renewals alone take about 40 calls per second.
TEST(BrokerTest, ASteadyLoadRarelyChangesAClaim) {
  ShareCluster cluster({.gateway_count = kGatewayCount}, make_tenants(/*has_limits=*/true));
  cluster.run_for(3s);
  const std::uint64_t earlier_count = count_node_calls(cluster);
  cluster.run_for(3s);
  EXPECT_LT(count_node_calls(cluster) - earlier_count, 3 * 200);
}

TEST(BrokerTest, AGatewayWhoseOwnLinkStallsStartsNoOtherBroker) {
  ShareCluster cluster({.gateway_count = kGatewayCount}, make_tenants(/*has_limits=*/true));
  cluster.run_for(2s);
  SimProcess& gateway = cluster.get_process(cluster.get_gateway_host(0));
  gateway.set_link_fault({.round_trip = 300ms});
  cluster.run_for(1s);
  gateway.set_link_fault({});
  cluster.run_for(1s);
  for (std::size_t node = 0; node < kGroupSize; ++node)
    EXPECT_EQ(cluster.get_maps(node).get_client().get_call_count() > 0, node == share::kMajority) << "node " << node;
}

TEST(BrokerTest, GatewaysLeaveASlowBroker) {
  ShareCluster cluster({.gateway_count = kGatewayCount}, make_tenants(/*has_limits=*/true));
  cluster.run_for(2s);
  cluster.get_process(share::kMajority).set_link_fault({.round_trip = 150ms});
  cluster.run_for(4s);
  EXPECT_LT(measure_period(cluster, 3s).waited_fraction, 0.2);
}

TEST(BrokerTest, ATenantOnAllBrokersIsServedAtLongRoundTrips) {
  ShareCluster cluster({.gateway_count = 12}, {{.policy = {.reservation = 200, .limit = 200}, .load = 8}});
  cluster.get_simulator().get_network().set_config({.latency = 50ms});
  cluster.run_for(8s);
  const TenantHistory& history = cluster.get_tenants()[0].history;
  EXPECT_GT(history.sum_completions(0s, 8s), 0.8 * history.sum_arrivals());
}

// The first request runs for 8 s, and its price almost fills the shortest interval of the limit.
TEST(BrokerTest, LongRequestsDoNotKeepTheTokensThatOtherGatewaysNeed) {
  TestTenant tenant{.policy = {.limit = 200}, .load = 150};
  tenant.is_on = [](std::size_t gateway, Duration time) { return time >= 2s && gateway == 1; };
  ShareCluster cluster({.gateway_count = 12}, {tenant});
  cluster.run_for(1s);
  share::RateLimitClient client(1, cluster.get_maps(cluster.get_gateway_host(0)));
  client.set_tenant(1, tenant.policy);
  cluster.run_for(500ms);
  share::RateLimitClient::PendingRequest request;
  client.add_pending_request(1, 360 * cluster.get_map().disk_profile.get_unit_cost(), request);
  cluster.run_for(8s);
  const TenantHistory& history = cluster.get_tenants()[0].history;
  EXPECT_GT(history.sum_completions(0s, cluster.now()), 0.95 * history.sum_arrivals());
}

TEST(BrokerTest, ALargeClusterServesItsTenantsAtRoundTripsNearASecond) {
  ShareCluster cluster(
      {.node_count = kGroupSize, .gateway_count = kGatewayCount, .group_count = 2 * share::kGroupCountPerClaimGroup},
      make_tenants(/*has_limits=*/true));
  cluster.run_for(2s);
  cluster.get_simulator().get_network().set_config({.latency = 400ms, .jitter = 100ms});
  cluster.run_for(10s);
  EXPECT_GT(measure_period(cluster, 4s).completed_fraction, 0.9);
}

// A renewal takes nine calls, and every other one is skipped.
TEST(BrokerTest, ManyGatewaysRenewTheirLeasesLessOften) {
  constexpr std::size_t kLargeGatewayCount = 70;
  ShareCluster cluster({.gateway_count = kLargeGatewayCount}, {{.policy = {.limit = 100}, .load = 1e-6}});
  cluster.run_for(2s);
  const rpc::Client& client = cluster.get_maps(cluster.get_gateway_host(0)).get_client();
  const std::uint64_t earlier_count = client.get_call_count();
  cluster.run_for(4s);
  EXPECT_LT(client.get_call_count() - earlier_count, 4 * 3 * kGroupSize);
}

TEST(BrokerTest, AGatewayRenewsOneLeaseWhateverTheGroupCount) {
  const auto count_calls = [](std::size_t group_count) {
    ShareCluster cluster({.node_count = kGroupSize, .gateway_count = kGatewayCount, .group_count = group_count}, {});
    cluster.run_for(100ms);
    for (std::size_t gateway = 0; gateway < kGatewayCount; ++gateway) {
      for (TenantId tenant = 1; tenant <= 20; ++tenant)
        cluster.get_admission(gateway).set_tenant(tenant, {.limit = 100});
    }
    cluster.run_for(3s);
    return measure_period(cluster, 2s).calls_per_second;
  };
  EXPECT_LT(count_calls(3 * share::kGroupCountPerClaimGroup), 1.25 * count_calls(1));
}

}  // namespace
}  // namespace tierq::test
