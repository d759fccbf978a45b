#include <gmock/gmock.h>

#include <cstdlib>

#include "scheduling/share/rate_limit/broker_placement.h"
#include "scheduling/share/share_cluster.h"

namespace tierq::test {
namespace {

TestTenant make_saturating_tenant(double limit, std::size_t gateway_count) {
  return {.policy = {.limit = limit},

          .load = 3 * limit / static_cast<double>(gateway_count),
          .large_fraction = 0.3};
}

void expect_limits(ShareCluster& cluster) {
  for (const TestTenant& tenant : cluster.get_tenants()) {
    EXPECT_LE(tenant.history.get_max_window(), get_window_bound(tenant.policy)) << "limit " << *tenant.policy.limit;
  }
}

TEST(LimitTest, ASaturatingTenantGetsItsLimit) {
  ShareCluster cluster({.gateway_count = 16}, {make_saturating_tenant(2000, 16)});
  cluster.run_for(25s);
  expect_limits(cluster);
  EXPECT_GE(cluster.get_tenants()[0].history.get_min_window(0s, 25s), 0.99 * 20'000);
}

TEST(LimitTest, RequestsBelowTheLimitRarelyWait) {
  ShareCluster cluster({}, {{.policy = {.limit = 2000}, .load = 280, .large_fraction = 0.3}});
  cluster.run_for(30s);
  const TenantHistory& history = cluster.get_tenants()[0].history;
  EXPECT_LT(history.waits.size(), history.arrivals.size() / 100);
}

TEST(LimitTest, APauseOfEveryProcessReleasesNoExtraBurst) {
  TestTenant tenant = make_saturating_tenant(1000, 4);
  tenant.service_time = 500ms;
  ShareCluster cluster({}, {tenant});
  cluster.run_for(12s);
  for (std::size_t host = 0; host < cluster.get_gateway_host(4); ++host) cluster.get_process(host).pause();
  cluster.run_for(5s);
  for (std::size_t host = 0; host < cluster.get_gateway_host(4); ++host) cluster.get_process(host).resume();
  cluster.run_for(15s);
  expect_limits(cluster);
  EXPECT_GE(cluster.get_tenants()[0].history.sum_completions(17s, 19s), 0.9 * 2000);
}

// The queues stay far below their bounds, and the timeout is 10 s.
TEST(LimitTest, RequestsThatLackLimitShareAfterAPauseOfTheNodesWaitForIt) {
  ShareCluster cluster({}, {{.policy = {.limit = 40}, .load = 11}});
  cluster.run_for(12s);
  for (std::size_t node = 0; node < cluster.get_gateway_host(0); ++node) cluster.get_process(node).pause();
  cluster.run_for(5s);
  for (std::size_t node = 0; node < cluster.get_gateway_host(0); ++node) cluster.get_process(node).resume();
  cluster.run_for(20s);
  expect_limits(cluster);
  EXPECT_THAT(cluster.get_tenants()[0].history.refusal_waits, testing::Each(testing::Gt(9s)));
}

class MissedPolicyTest : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seed, MissedPolicyTest, testing::Range<std::uint64_t>(1, 4),
                         testing::PrintToStringParamName());

TEST_P(MissedPolicyTest, AGatewayThatMissedAPolicyChangeWaitsForItUpToTwoSeconds) {
  for (const bool receives_change : {false, true}) {
    TestTenant tenant = make_saturating_tenant(1000, 1);
    tenant.is_on = [](std::size_t gateway, Duration) { return gateway == 0; };
    ShareCluster cluster({.gateway_count = 2, .seed = GetParam()}, {tenant});
    cluster.run_for(1s);
    cluster.get_process(cluster.get_gateway_host(0)).pause();
    cluster.get_admission(1).set_policy_version(2);
    cluster.run_for(3s);
    cluster.get_process(cluster.get_gateway_host(0)).resume();
    cluster.run_for(1s);
    if (receives_change) cluster.get_admission(0).set_policy_version(2);
    cluster.run_for(2s);
    const TenantHistory& history = cluster.get_tenants()[0].history;
    EXPECT_EQ(history.sum_completions(4s, 5s), 0);
    EXPECT_EQ(history.sum_completions(5s, 5900ms) > 0, receives_change);
    EXPECT_GT(history.sum_completions(6s, 7s), 800);
    cluster.run_for(9s);
    expect_limits(cluster);
  }
}

// Only one of the five members that answer the gateway has stored the change, and there is no other gateway.
TEST_P(MissedPolicyTest, AGatewayThatMissedAnAcknowledgedLowerLimitWaitsForIt) {
  const TenantPolicy lowered_policy{.limit = 300};
  ShareCluster cluster({.gateway_count = 1, .seed = GetParam()}, {make_saturating_tenant(1000, 1)});
  cluster.run_for(1s);
  cluster.get_process(cluster.get_gateway_host(0)).pause();
  cluster.store_tenants({.version = 2, .changed = {{.id = 1, .policy = lowered_policy}}}, share::kMajority - 1);
  cluster.run_for(3s);
  cluster.get_process(cluster.get_gateway_host(0)).resume();
  cluster.run_for(12s);
  cluster.store_tenants({.version = 3});
  cluster.set_policy(0, lowered_policy);
  cluster.get_admission(0).set_policy_version(2);
  cluster.run_for(12s);
  const TenantHistory& history = cluster.get_tenants()[0].history;
  EXPECT_LE(history.get_max_window(4s), get_window_bound(lowered_policy));
  EXPECT_GE(history.sum_completions(16s, 26s), 2900);
}

TEST(LimitTest, ACutOffGatewayStopsWhenItsLeaseExpires) {
  ShareCluster cluster({.gateway_count = 1}, {make_saturating_tenant(1000, 1)});
  cluster.run_for(12s);
  cluster.get_process(cluster.get_gateway_host(0)).set_isolation(Isolation::kTwoWay);
  cluster.run_for(10s);
  const TenantHistory& history = cluster.get_tenants()[0].history;
  EXPECT_GT(history.sum_completions(12s, 13s), 900);
  EXPECT_EQ(history.sum_completions(12s + share::kLeaseDuration, 22s), 0);
}

// Each gateway paces itself at the whole limit, so only the limit share claims stand between the tenant and four times
// that.
TEST(LimitTest, HoldsWhenEachGatewayHasItsOwnSequencer) {
  ShareCluster cluster({}, {make_saturating_tenant(1000, 4)});
  for (std::size_t gateway = 1; gateway < 4; ++gateway) {
    for (std::size_t node = 0; node < gateway; ++node) {
      cluster.get_simulator().get_network().add_partition({&cluster.get_process(cluster.get_gateway_host(gateway))},
                                                          {&cluster.get_process(node)});
    }
  }
  cluster.run_for(30s);
  expect_limits(cluster);
  // The sequencers' buckets together hold half of the burst allowance of 1,000 units.
  EXPECT_NEAR(cluster.get_tenants()[0].history.get_max_window(), 10'500, 50);
  EXPECT_GE(cluster.get_tenants()[0].history.get_min_window(0s, 30s), 0.99 * 10'000);
}

// Cuts the power of the first `host_count` hosts, and restarts the first `empty_count` of them without their storage.
void restart_hosts(ShareCluster& cluster, std::size_t host_count, std::size_t empty_count) {
  for (std::size_t host = 0; host < host_count; ++host) cluster.crash_host(host, CrashKind::kPowerLoss);
  for (std::size_t host = 0; host < empty_count; ++host) cluster.get_disk(host).wipe_contents();
  for (std::size_t host = 0; host < host_count; ++host) cluster.restart_host(host);
}

TEST(LimitTest, ServiceResumesSoonAfterEveryProcessRestartsAndTwoNodesLoseTheirStorage) {
  const TestTenant light{.policy = {.limit = 2000}, .load = 250};
  ShareCluster cluster({}, {make_saturating_tenant(1000, 4), light});
  cluster.run_for(15s);
  restart_hosts(cluster, cluster.get_gateway_host(4), 2);
  cluster.run_for(25s);
  expect_limits(cluster);
  EXPECT_GE(cluster.get_tenants()[0].history.sum_completions(17500ms, 27500ms), 9900);
  EXPECT_LE(cluster.get_tenants()[1].history.get_max_lateness(2000, 15s, 39s), 300ms);
}

TEST(LimitTest, GatewaysKeepTheirClaimsWhenEveryNodeRestarts) {
  ShareCluster cluster({}, {make_saturating_tenant(1000, 4)});
  cluster.run_for(15s);
  restart_hosts(cluster, cluster.get_gateway_host(0), 0);
  cluster.run_for(15s);
  expect_limits(cluster);
  EXPECT_GE(cluster.get_tenants()[0].history.get_min_window(10s, 30s), 9800);
}

TEST(LimitTest, HoldsWhenEveryProcessRestartsAndNoStorageIsLeft) {
  ShareCluster cluster({}, {make_saturating_tenant(1000, 4)});
  cluster.run_for(5s);
  restart_hosts(cluster, cluster.get_gateway_host(4), cluster.get_gateway_host(0));
  cluster.run_for(25s);
  expect_limits(cluster);
  EXPECT_GE(cluster.get_tenants()[0].history.sum_completions(8s, 18s), 9900);
  EXPECT_GE(cluster.get_tenants()[0].history.sum_completions(18s, 28s), 9900);
}

class LimitFormatTest : public testing::TestWithParam<std::uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Version, LimitFormatTest, testing::Values(kPreviousFormatVersion, kCurrentFormatVersion));

// The two members that hold no earlier claim do not make a recovery quorum with the four that never got one.
TEST_P(LimitFormatTest, HoldsWhenTheMembersThatStoredAClaimAreRolledBackOrRestartLate) {
  TestTenant tenant = make_saturating_tenant(1000, 4);
  tenant.policy.burst = 100s;
  tenant.load = 10'000;
  ShareCluster cluster({.format_version = GetParam()}, {tenant});
  for (std::size_t node = share::kMajority; node < kGroupSize; ++node) cluster.get_process(node).pause();
  const SimDisk old_disk = (cluster.run_for(1ms), cluster.get_disk(0));
  cluster.run_for(4s);
  for (std::size_t host = 0; host < cluster.get_gateway_host(4); ++host) cluster.crash_host(host);
  for (const std::size_t node : {0, 1}) cluster.get_disk(node) = old_disk;
  for (std::size_t host = 0; host < cluster.get_gateway_host(4); ++host) {
    if (host < 2 || host >= share::kMajority) cluster.restart_host(host);
  }
  cluster.run_for(3s);
  // After the finalization, the tenant resumes at its limit, without a burst, once the earlier leases have ended.
  const double max_units = GetParam() == kPreviousFormatVersion ? 0 : 1000 * to_seconds(3s - share::kHoldDuration);
  EXPECT_LE(cluster.get_tenants()[0].history.sum_completions(4100ms, 7s), max_units);
  cluster.restart_host(2);
  cluster.run_for(12s);
  expect_limits(cluster);
  EXPECT_GT(cluster.get_tenants()[0].history.sum_completions(7s, 19s), 0);
}

TEST(LimitTest, FirstRequestsWaitOnlyAFewRoundTrips) {
  std::deque<TestTenant> tenants;
  for (const double limit : {30.0, 300.0, 30'000.0}) {
    tenants.push_back({.policy = {.reservation = limit / 2, .limit = limit}, .load = limit / 64});
  }
  ShareCluster cluster({.gateway_count = 8}, tenants);
  cluster.run_for(3s);
  for (const TestTenant& tenant : cluster.get_tenants()) {
    EXPECT_LE(std::ranges::max(tenant.history.waits), 10ms) << "limit " << *tenant.policy.limit;
  }
}

// Starts one random fault, or ends some.
void apply_random_fault(ShareCluster& cluster, std::size_t host_count, Random& random) {
  SimNetwork& network = cluster.get_simulator().get_network();
  const std::size_t host = random.draw_below(host_count);
  SimProcess& process = cluster.get_process(host);
  if (process.is_crashed()) {
    cluster.restart_host(host);
    return;
  }
  switch (random.draw_below(8)) {
    case 0:
      cluster.crash_host(host, random.draw_bool(0.5) ? CrashKind::kKill : CrashKind::kPowerLoss);
      if (random.draw_bool(0.7)) cluster.restart_host(host);
      break;
    case 1:
      process.pause();
      break;
    case 2:
      process.set_isolation(random.draw_bool(0.5) ? Isolation::kTwoWay : Isolation::kOutgoing);
      break;
    case 3:
      for (std::size_t node = random.draw_below(5); node > 0; --node) {
        network.block_direction(cluster.get_process(host_count - 1 - random.draw_below(2)),
                                cluster.get_process(node - 1));
      }
      break;
    case 4:
      cluster.set_drop_probability(random.draw_bool(0.5) ? 0 : random.draw_fraction());
      network.set_config({.loss_probability = random.draw_fraction() / 10,
                          .reorder_probability = random.draw_fraction() / 10,
                          .reorder_delay = random.draw_duration(1ms, 3s)});
      break;
    case 5:
      if (host < cluster.get_gateway_host(0) &&
          std::ranges::count(cluster.get_map().groups[0].disks, host, &DiskId::node) == 0) {
        cluster.replace_member(random.draw_below(kGroupSize), static_cast<NodeId>(host));
      }
      break;
    case 6:
      if (random.draw_bool(0.1)) {
        for (std::size_t index = 0; index < host_count; ++index) {
          if (cluster.get_process(index).is_crashed()) cluster.restart_host(index);
        }
        restart_hosts(cluster, random.draw_below(host_count + 1), random.draw_below(3));
      }
      [[fallthrough]];
    default:
      network.heal_partitions();
      for (std::size_t index = 0; index < host_count; ++index) cluster.get_process(index).resume();
  }
}

std::uint64_t get_seed_count() {
  const char* count = std::getenv("TIERQ_SHARE_SEEDS");
  return count == nullptr ? 17 : std::strtoull(count, nullptr, 10);
}

class LimitCampaignTest : public testing::TestWithParam<std::uint64_t> {};

void run_campaign(std::uint64_t seed, std::size_t min_gateway_count, bool has_long_leases = false) {
  Random random(seed);
  const std::size_t gateway_count = min_gateway_count + random.draw_below(7);
  std::deque<TestTenant> tenants;
  for (const double limit : {4.0, 60.0, 1000.0}) {
    tenants.push_back(make_saturating_tenant(limit, gateway_count));
    tenants.back().policy.burst = random.draw_duration(200ms, 2s);
    tenants.back().service_time = random.draw_duration(1ms, 100ms);
  }
  // With brokers, a tenant without a reservation has one, and this one has all members.
  if (min_gateway_count > share::kMaxClaimingGatewayCount) tenants[1].policy.reservation = *tenants[1].policy.limit;
  ShareClusterConfig config{.gateway_count = gateway_count, .seed = seed};
  if (has_long_leases) {
    config.node_count = kGroupSize;
    config.group_count = 2 * share::kGroupCountPerClaimGroup;
  }
  ShareCluster cluster(config, tenants);
  const std::size_t host_count = cluster.get_gateway_host(gateway_count);
  while (cluster.now() < 40s) {
    cluster.run_for(random.draw_duration(1ms, 600ms));
    if (has_long_leases && random.draw_bool(0.1)) {
      const Duration latency = random.draw_duration(1ms, 600ms);
      cluster.get_simulator().get_network().set_config({.latency = latency, .jitter = latency / 2});
      cluster.run_for(random.draw_duration(1s, 6s));
    }
    apply_random_fault(cluster, host_count, random);
  }

  cluster.get_simulator().get_network().heal_partitions();
  cluster.get_simulator().get_network().set_config({});
  cluster.set_drop_probability(0);
  for (std::size_t host = 0; host < host_count; ++host) {
    cluster.get_process(host).resume();
    if (cluster.get_process(host).is_crashed()) cluster.restart_host(host);
  }
  cluster.run_for(3s);
  cluster.send_map_to_all();
  cluster.run_for(25s);
  expect_limits(cluster);
  EXPECT_GE(cluster.get_tenants()[2].history.sum_completions(cluster.now() - 10s, cluster.now()), 9000);
}

TEST_P(LimitCampaignTest, HoldsThroughRandomFaultsAndRecovers) { run_campaign(GetParam(), 2); }
TEST_P(LimitCampaignTest, HoldsWithBrokers) { run_campaign(GetParam(), share::kMaxClaimingGatewayCount + 1); }
TEST_P(LimitCampaignTest, HoldsWithLongLeases) {
  run_campaign(GetParam(), share::kMaxClaimingGatewayCount + 1, /*has_long_leases=*/true);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LimitCampaignTest, testing::Range<std::uint64_t>(0, get_seed_count()));

}  // namespace
}  // namespace tierq::test
