#include <gtest/gtest.h>

#include <deque>
#include <optional>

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

TEST(BrokerTest, ADelayAddsFewCalls) {
  ShareCluster cluster({.gateway_count = kGatewayCount}, make_tenants(/*has_limits=*/true));
  cluster.run_for(2s);
  const double calls_per_second = measure_period(cluster, 2s).calls_per_second;
  cluster.get_simulator().get_network().set_config({.latency = 400ms, .jitter = 100ms});
  cluster.run_for(2s);
  EXPECT_LT(measure_period(cluster, 4s).calls_per_second, 1.25 * calls_per_second);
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
  EXPECT_LT(count_calls(3 * 8192), 1.25 * count_calls(1));
}

}  // namespace
}  // namespace tierq::test
