#include "scheduling/share/rate_limit/rate_limit_client.h"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "runtime/signal.h"
#include "scheduling/share/share_cluster.h"

namespace tierq::test {
namespace {

// Four gateways that no sequencer paces, so the claims alone bound the tenant.
class RateLimitClientTest : public testing::Test {
 protected:
  static constexpr TenantId kTenant = 1;
  static constexpr std::size_t kGatewayCount = 4;
  static constexpr int kRequestUnits = 10;

  // With `has_brokers`, idle gateways raise the count until all use brokers.
  explicit RateLimitClientTest(std::uint32_t format_version = kCurrentFormatVersion, bool has_brokers = false)
      : uses_brokers(has_brokers), cluster({.gateway_count = kGatewayCount, .format_version = format_version}, {}) {
    cluster.store_tenants({.version = 1, .changed = {{.id = kTenant, .policy = {.limit = 1000}}}});
    cluster.run_for(100ms);  // The gateways receive the map.
    start_clients({.limit = 1000}, 1);
    if (uses_brokers) cluster.run_for(2 * share::kRenewalInterval);
  }

  void start_clients(const TenantPolicy& policy, std::uint64_t policy_version) {
    const std::size_t client_count = uses_brokers ? share::kMaxClaimingGatewayCount + 1 : kGatewayCount;
    for (std::size_t index = 0; index < client_count; ++index) {
      clients.emplace_back(++last_gateway_id, cluster.get_maps(cluster.get_gateway_host(index % kGatewayCount)));
      clients.back().set_policy_version(policy_version);
    }
    set_policy(policy);
  }

  // Also ends the load.
  void stop_clients() {
    tasks = std::make_unique<TaskScope>();
    clients.clear();
  }

  void restart_nodes() {
    for (std::size_t node = 0; node < kGroupSize; ++node) cluster.crash_host(node);
    for (std::size_t node = 0; node < kGroupSize; ++node) cluster.restart_host(node);
    cluster.send_map_to_all();
  }

  // The claims are on the first five members. Three of those return without them, and the other two stay down.
  void roll_back_three_members() {
    for (std::size_t node = share::kMajority; node < kGroupSize; ++node) cluster.get_process(node).pause();
    const SimDisk old_disk = cluster.get_disk(0);
    start_load(1us, 2us);
    cluster.run_for(3s);
    stop_clients();
    for (std::size_t node = 0; node < kGroupSize; ++node) cluster.crash_host(node);
    for (const std::size_t node : {0, 1, 2}) cluster.get_disk(node) = old_disk;
    for (const std::size_t node : {0, 1, 2, 5, 6, 7, 8}) cluster.restart_host(node);
    cluster.send_map_to_all();
    start_clients({.limit = 1000}, 1);
    start_load(1us, 2us);
  }

  SimProcess& get_gateway(std::size_t gateway) { return cluster.get_process(cluster.get_gateway_host(gateway)); }

  void set_policy(const TenantPolicy& policy) {
    const TenantTable& table = cluster.get_tenant_table(0);
    if (uses_brokers && table.find_by_id(kTenant)->policy != policy) {
      cluster.store_tenants({.version = table.get_version() + 1, .changed = {{.id = kTenant, .policy = policy}}});
      for (share::RateLimitClient& client : clients) client.set_policy_version(table.get_version());
    }
    for (share::RateLimitClient& client : clients) client.set_tenant(kTenant, policy);
  }

  // Each gateway asks for the whole limit several times over. A client sees a reply between `min_delay` and `max_delay`
  // after its charge.
  void start_load(Duration min_delay, Duration max_delay) {
    for (std::size_t index = 0; index < 100 * kGatewayCount; ++index) {
      tasks->spawn(send_requests(index % kGatewayCount, min_delay, max_delay));
    }
  }

  Task<> send_requests(std::size_t gateway, Duration min_delay, Duration max_delay) {
    return send_requests(gateway, min_delay, max_delay, kTenant, history);
  }

  Task<> send_requests(std::size_t gateway, Duration min_delay, Duration max_delay, TenantId tenant,
                       TenantHistory& tenant_history) {
    SimProcess& process = get_gateway(gateway);
    const Cost price = kRequestUnits * cluster.get_map().disk_profile.get_unit_cost();
    for (;;) {
      co_await sleep_for(process, process.get_random().draw_duration(0ms, 800ms));
      if (!clients[gateway].try_charge_limit_share(tenant, price, 0)) {
        co_await clients[gateway].wait_for_limit_share(tenant, price, kNever);
      }
      co_await sleep_for(process, process.get_random().draw_duration(min_delay, max_delay));
      tenant_history.completions.push_back({cluster.now(), kRequestUnits});
    }
  }

  bool uses_brokers;
  ShareCluster cluster;
  std::deque<share::RateLimitClient> clients;
  TenantHistory history;
  share::GatewayId last_gateway_id = 0;
  std::unique_ptr<TaskScope> tasks = std::make_unique<TaskScope>();
};

TEST_F(RateLimitClientTest, ARaisedLimitAppliesOnlyToThePartOfAWindowAfterTheChange) {
  start_load(1us, 2us);
  cluster.run_for(9s);
  set_policy({.limit = 2000});
  cluster.run_for(11s);
  for (Duration end = 10s; end <= 19s; end += 100ms) {
    const double allowed = 12'000 + (1000 * to_seconds(end - 9s));
    ASSERT_LE(history.sum_completions(end - 10s, end), allowed) << to_seconds(end);
    if (end > 13s) ASSERT_GE(history.sum_completions(end - 10s, end), 0.95 * allowed) << to_seconds(end);
  }
}

// Until an upgrade is finalized, the claims bound only whole windows, so a tenant completes its unused limit share at
// once.
class UnfinalizedRateLimitClientTest : public RateLimitClientTest {
 protected:
  UnfinalizedRateLimitClientTest() : RateLimitClientTest(kPreviousFormatVersion) {}
};

TEST_F(UnfinalizedRateLimitClientTest, GatewaysThatStartAfterARaiseApplyItOnlyToTheRestOfTheWindow) {
  cluster.run_for(8900ms);
  stop_clients();
  cluster.store_tenants({.version = 2, .changed = {{.id = kTenant, .policy = {.limit = 2000}}}});
  cluster.run_for(1s);
  start_clients({.limit = 2000}, 2);
  start_load(1us, 2us);
  cluster.run_for(10s);
  for (Duration end = 10s; end <= 19s; end += 100ms) {
    const double allowed = 12'000 + (1000 * to_seconds(end - 9s));
    ASSERT_LE(history.sum_completions(end - 10s, end), allowed) << to_seconds(end);
    if (end > 13s) ASSERT_GE(history.sum_completions(end - 10s, end), 0.95 * allowed) << to_seconds(end);
  }
}

// The nodes stop `GetParam()` ms after the raise.
class RaiseRestartTest : public UnfinalizedRateLimitClientTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(CrashDelay, RaiseRestartTest, testing::Values(50, 600), testing::PrintToStringParamName());

TEST_P(RaiseRestartTest, ARaiseAppliesOnlyToTheRestOfTheWindowAfterTheNodesRestart) {
  const std::chrono::milliseconds crash_delay(GetParam());
  cluster.run_for(8900ms);
  stop_clients();
  cluster.store_tenants({.version = 2, .changed = {{.id = kTenant, .policy = {.limit = 2000}}}});
  cluster.run_for(crash_delay);
  restart_nodes();
  cluster.run_for(1s - crash_delay);
  start_clients({.limit = 2000}, 2);
  start_load(1us, 2us);
  cluster.run_for(10s);
  for (Duration end = 10s; end <= 19s; end += 100ms) {
    const double allowed = 12'000 + (1000 * to_seconds(end - 9s));
    ASSERT_LE(history.sum_completions(end - 10s, end), allowed) << to_seconds(end);
    if (end > 14s) ASSERT_GE(history.sum_completions(end - 10s, end), 0.9 * allowed) << to_seconds(end);
  }
}

TEST_F(UnfinalizedRateLimitClientTest, ARaiseThatCoversAWindowIsNotRepeatedAfterTheNodesRestart) {
  cluster.run_for(1s);
  stop_clients();
  cluster.store_tenants({.version = 2, .changed = {{.id = kTenant, .policy = {.limit = 2000}}}});
  cluster.run_for(12s);
  restart_nodes();
  cluster.run_for(400ms);
  start_clients({.limit = 2000}, 2);
  start_load(1us, 2us);
  cluster.run_for(4s);
  EXPECT_GE(history.sum_completions(13s, 18s), 21'000);
}

TEST_F(UnfinalizedRateLimitClientTest, NodesThatWereDownDuringAnOldRaiseDoNotRepeatIt) {
  cluster.run_for(1s);
  stop_clients();
  for (std::size_t node = 0; node < 4; ++node) cluster.crash_host(node);
  const TenantDelta raise{.version = 2, .changed = {{.id = kTenant, .policy = {.limit = 2000}}}};
  cluster.store_tenants(raise, 4);
  cluster.run_for(12s);
  for (std::size_t node = 0; node < 4; ++node) cluster.restart_host(node);
  cluster.store_tenants(raise);
  cluster.send_map_to_all();
  cluster.run_for(400ms);
  cluster.crash_host(kGroupSize - 1);  // Every majority now includes a restarted node.
  start_clients({.limit = 2000}, 2);
  start_load(1us, 2us);
  cluster.run_for(4s);
  EXPECT_GE(history.sum_completions(13s, 18s), 21'000);
}

// The old gateways' completions leave the window from 10.1 s on. Some of their last writes arrive seconds after their
// end.
TEST_F(RateLimitClientTest, ADelayedWriteDoesNotRenewTheLeaseOfADeadGateway) {
  start_load(1us, 2us);
  cluster.run_for(2s);
  SimNetwork& network = cluster.get_simulator().get_network();
  network.set_config({.reorder_probability = 0.2, .reorder_delay = 8s});
  cluster.run_for(500ms);
  stop_clients();
  network.set_config({});
  start_clients({.limit = 1000}, 1);
  start_load(1us, 2us);
  cluster.run_for(13s);
  EXPECT_GE(history.sum_completions(5s, 15s), 10'000);
  EXPECT_LE(history.get_max_window(), 11'000);
}

// The first pause makes many replies due in one pass of the event loop, and the second delays them after their charge.
TEST_F(RateLimitClientTest, KeepsTheLimitWhenAGatewayStallsBeforeItSendsItsReplies) {
  start_load(400us, 500us);
  cluster.run_for(10s);
  for (int count = 0; count < 2; ++count) {
    get_gateway(0).pause();
    cluster.run_for(500ms);
    get_gateway(0).resume();
    cluster.run_for(100us);
  }
  cluster.run_for(12s);
  EXPECT_LE(history.get_max_window(), 11'000);
  EXPECT_GE(history.get_max_window(), 10'900);
}

// Completions that leave the window together are replaced together, so no amount of unused limit share covers their
// delays.
TEST_F(RateLimitClientTest, KeepsTheLimitAtClientsThatSeeRepliesWithVaryingDelay) {
  start_load(1us, 200ms);
  cluster.run_for(25s);
  EXPECT_LE(history.get_max_window(), 11'000);
  EXPECT_GE(history.get_max_window(), 10'900);
}

// Each gateway's waiting replies cost half of the limit share. The window's completions are from its first second.
TEST_F(UnfinalizedRateLimitClientTest, LostGatewaysHoldNoLimitShareForTheRepliesThatWaited) {
  set_policy({.limit = 200});
  start_load(1us, 2us);
  cluster.run_for(15s);
  for (std::size_t gateway = 1; gateway < kGatewayCount; ++gateway) get_gateway(gateway).pause();
  cluster.run_for(10s);
  EXPECT_GE(history.sum_completions(15s, 25s), 2000);
}

TEST_F(RateLimitClientTest, OneGatewayGetsTheWholeLimitOnceTheLeasesOfTheOthersHaveEnded) {
  set_policy({.limit = 200});
  start_load(1us, 2us);
  cluster.run_for(15s);
  for (std::size_t gateway = 1; gateway < kGatewayCount; ++gateway) get_gateway(gateway).pause();
  cluster.run_for(12s);
  EXPECT_GE(history.sum_completions(17s, 27s), 2000);
}

TEST_F(RateLimitClientTest, GatewaysThatRestartAfterARaiseServeTheNewLimitForTheRestOfTheWindow) {
  start_load(1us, 2us);
  cluster.run_for(8900ms);
  stop_clients();
  cluster.store_tenants({.version = 2, .changed = {{.id = kTenant, .policy = {.limit = 2000}}}});
  cluster.run_for(1s);
  start_clients({.limit = 2000}, 2);
  start_load(1us, 2us);
  cluster.run_for(12s);
  for (Duration end = 10s; end <= 19s; end += 100ms)
    ASSERT_LE(history.sum_completions(end - 10s, end), 12'000 + (1000 * to_seconds(end - 9s))) << to_seconds(end);
  EXPECT_GE(history.sum_completions(12s, 22s), 20'000);
}

TEST_F(RateLimitClientTest, NoIntervalHoldsMoreThanTheLimitForOneMoreSecond) {
  start_load(1us, 2us);
  cluster.run_for(15s);
  for (Duration begin = 0s; begin < 15s; begin += 100ms) {
    for (Duration length = 100ms; length < 10s; length += 100ms)
      ASSERT_LE(history.sum_completions(begin, begin + length), (1000 * to_seconds(length + 1s)) + 1000)
          << to_seconds(begin);
  }
  EXPECT_GE(history.sum_completions(0s, 15s), 15'000);
}

// The allowance is one stripe at both limits, so it is a larger part of the lower limit share.
TEST(WindowLimitTest, TheUnusedFractionOfAWindowShrinksWithTheLimit) {
  const TimePoint start(1h);
  share::WindowLimit limit;
  limit.set_limit(20, 30, start);
  limit.set_limit(2, 30, start + 1s);
  EXPECT_DOUBLE_EQ(limit.get_units(start + 10s), 23);
  EXPECT_DOUBLE_EQ(limit.get_units(start + 11s), 50);
}

// The window from 0 s has the old limit for 1 s, and for the 1 s in which a change may spread.
TEST_F(RateLimitClientTest, ALoweredLimitAppliesToTheRestOfAWindowThatBeganWithABurst) {
  start_load(1us, 2us);
  cluster.run_for(900ms);
  set_policy({.limit = 100});
  cluster.run_for(9s);
  const double window_units = history.sum_completions(0s, 10s);
  EXPECT_LE(window_units, (2 * 1000) + (8 * 100) + 1000);
  EXPECT_LE(history.get_max_window(1001ms), get_window_bound({.limit = 100}));
}

// The limit is 1,000 until 12 s, then `first` until 14.3 s, and then `second`.
class TwoChangesTest : public RateLimitClientTest, public testing::WithParamInterface<std::pair<double, double>> {};
INSTANTIATE_TEST_SUITE_P(Limits, TwoChangesTest,
                         testing::Values(std::pair(4000, 200), std::pair(4000, 3500), std::pair(3000, 4000),
                                         std::pair(500, 200), std::pair(200, 3000)));

TEST_P(TwoChangesTest, ATenantGetsTheSecondLimitAtOnceAndPassesNoWindow) {
  const auto [first, second] = GetParam();
  const Duration offset = cluster.now();
  const std::vector<std::pair<Duration, double>> limits = {{0s, 1000}, {12s, first}, {14300ms, second}};
  for (int count = 0; count < 2; ++count) start_load(1us, 2us);
  for (const auto& [time, limit] : limits) {
    cluster.run_for(offset + time - cluster.now());
    set_policy({.limit = limit});
  }
  cluster.run_for(11s);

  // A lowered limit counts from 1 s after the change.
  const auto get_limit = [&](Duration time) {
    double current = 0;
    for (const auto& [change_time, limit] : limits)
      current = time >= change_time + (limit < current ? 1s : 0s) ? limit : current;
    return current;
  };
  for (Duration begin = 0s; begin < 15s; begin += 100ms) {
    double allowed_units = 0;
    double max_limit = 0;
    for (Duration time = begin; time < begin + 10s; time += 100ms) {
      allowed_units += get_limit(time) / 10;
      max_limit = std::max(max_limit, get_limit(time));
    }
    ASSERT_LE(history.sum_completions(offset + begin, offset + begin + 10s), allowed_units + max_limit)
        << to_seconds(begin);
  }
  for (Duration begin = offset + 14300ms; begin < offset + 23s; begin += 100ms)
    ASSERT_GE(history.sum_completions(begin, begin + 2s), second) << to_seconds(begin);
}

// The parameters are whether the clock of the paused gateway stops too, the length of the pause in seconds, and whether
// the gateways use brokers.
class FrozenGatewayLimitTest : public testing::WithParamInterface<std::tuple<bool, int, bool>>,
                               public RateLimitClientTest {
 protected:
  FrozenGatewayLimitTest() : RateLimitClientTest(kCurrentFormatVersion, std::get<2>(GetParam())) {}
};
INSTANTIATE_TEST_SUITE_P(, FrozenGatewayLimitTest,
                         testing::Combine(testing::Bool(), testing::Values(4, 8, 11, 15, 22), testing::Bool()));

TEST_P(FrozenGatewayLimitTest, TheLimitHoldsAfterTheGatewayResumes) {
  const auto [is_clock_stopped, pause_seconds, has_brokers] = GetParam();
  for (int count = 0; count < 100; ++count) tasks->spawn(send_requests(0, 1us, 2us));
  cluster.run_for(15s);
  is_clock_stopped ? get_gateway(0).freeze() : get_gateway(0).pause();
  for (int count = 0; count < 100; ++count) tasks->spawn(send_requests(1, 1us, 2us));
  cluster.run_for(pause_seconds * 1s);
  get_gateway(0).resume();
  cluster.run_for(30s);
  EXPECT_LE(history.get_max_window(), 11'000);
}

// Requests have queued in the sockets of the gateway during its pause.
TEST_P(FrozenGatewayLimitTest, TheLimitHoldsAfterAGatewayWithHeadroomResumes) {
  const auto [is_clock_stopped, pause_seconds, has_brokers] = GetParam();
  const TenantPolicy policy{.limit = 1000, .burst = 100ms};
  set_policy(policy);
  for (int count = 0; count < 12; ++count) tasks->spawn(send_requests(0, 1us, 2us));
  cluster.run_for(15s);
  is_clock_stopped ? get_gateway(0).freeze() : get_gateway(0).pause();
  for (int count = 0; count < 200; ++count) tasks->spawn(send_requests(1, 1us, 2us));
  cluster.run_for(pause_seconds * 1s);
  get_gateway(0).resume();
  for (int count = 0; count < 2000; ++count) tasks->spawn(send_requests(0, 1us, 2us));
  cluster.run_for(30s);
  EXPECT_LE(history.get_max_window(), get_window_bound(policy));
}

// Changes the limit and restarts gateways and nodes at random, under a saturating load. The parameters are the seed,
// and whether the gateways use brokers.
class RandomLimitChangeTest : public testing::WithParamInterface<std::tuple<int, bool>>, public RateLimitClientTest {
 protected:
  RandomLimitChangeTest() : RateLimitClientTest(kCurrentFormatVersion, std::get<1>(GetParam())) {}
};
INSTANTIATE_TEST_SUITE_P(Seed, RandomLimitChangeTest, testing::Combine(testing::Range(0, 20), testing::Bool()));

TEST_P(RandomLimitChangeTest, NoWindowPassesTheIntegralOfTheLimit) {
  Random random(std::get<0>(GetParam()));
  std::vector<std::pair<Duration, double>> limits = {{0s, 1000}};
  std::string events;
  const auto start_full_load = [&] {
    for (int count = 0; count < 2; ++count) start_load(1us, 2us);
  };
  start_full_load();
  for (int step = 0; step < 6; ++step) {
    cluster.run_for(random.draw_duration(1100ms, 6s));
    const std::uint64_t action = random.draw_below(5);
    if (action < 3) {
      limits.emplace_back(cluster.now(), std::array{100, 300, 1000, 2000, 4000}[random.draw_below(5)]);
      const TenantPolicy policy{.limit = limits.back().second};
      cluster.store_tenants({.version = limits.size(), .changed = {{.id = kTenant, .policy = policy}}});
      set_policy(policy);
      for (share::RateLimitClient& client : clients) client.set_policy_version(limits.size());
      events += fmt::format("{:.2f} s: limit {}; ", to_seconds(cluster.now()), limits.back().second);
      continue;
    }
    events += fmt::format("{:.2f} s: gateways{} restart; ", to_seconds(cluster.now()), action == 4 ? " and nodes" : "");
    stop_clients();
    if (action == 4) restart_nodes();
    cluster.run_for(100ms);
    start_clients({.limit = limits.back().second}, limits.size());
    start_full_load();
  }
  cluster.run_for(11s);

  // A lowered limit counts from 1 s after the change.
  const auto get_limit = [&](Duration time) {
    double current = 0;
    for (const auto& [change_time, limit] : limits)
      current = time >= change_time + (limit < current ? 1s : 0s) ? limit : current;
    return current;
  };
  double max_ratio = 0;
  Duration worst_begin{};
  for (Duration begin = 0s; begin + 10s < cluster.now(); begin += 100ms) {
    double allowed_units = 0;
    double max_limit = 0;
    for (Duration time = begin; time < begin + 10s; time += 10ms) {
      const double limit = std::max(get_limit(time), get_limit(time + 10ms));
      allowed_units += limit / 100;
      max_limit = std::max(max_limit, limit);
    }
    const double ratio = history.sum_completions(begin, begin + 10s) / (allowed_units + max_limit);
    if (ratio > max_ratio) worst_begin = begin;
    max_ratio = std::max(max_ratio, ratio);
  }
  EXPECT_LE(max_ratio, 1) << "the window from " << to_seconds(worst_begin) << " s; " << events;
}

class BrokerClientTest : public RateLimitClientTest {
 protected:
  static constexpr std::size_t kBrokerNode = share::kMajority;

  BrokerClientTest() : RateLimitClientTest(kCurrentFormatVersion, /*has_brokers=*/true) {}

  // Charges one request at gateway 0, and sends its reply at `reply_time`.
  Task<> send_deferred_reply(Duration reply_time) {
    co_await clients[0].wait_for_limit_share(kTenant, kRequestUnits * cluster.get_map().disk_profile.get_unit_cost(),
                                             kNever);
    const std::shared_ptr<void> hold = clients[0].defer_reply(kTenant);
    co_await sleep_for(get_gateway(0), reply_time - cluster.now());
    history.completions.push_back({cluster.now(), kRequestUnits});
  }
};

TEST_F(BrokerClientTest, NoIntervalHoldsMoreThanTheLimitForOneMoreSecond) {
  start_load(1us, 2us);
  cluster.run_for(15s);
  for (Duration begin = 0s; begin < 15s; begin += 100ms) {
    for (Duration length = 100ms; length < 10s; length += 100ms)
      ASSERT_LE(history.sum_completions(begin, begin + length), (1000 * to_seconds(length + 1s)) + 1000);
  }
  EXPECT_GE(history.sum_completions(0s, 16s), 15'000);
}

TEST_F(BrokerClientTest, KeepsTheLimitAtClientsThatSeeRepliesWithVaryingDelay) {
  start_load(1us, 200ms);
  cluster.run_for(25s);
  EXPECT_LE(history.get_max_window(), 11'000);
  EXPECT_GE(history.get_max_window(), 10'900);
}

// The replies outlast many leases. In the second run, they also outlast the broker that has granted their tokens.
class DeferredReplyTest : public BrokerClientTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(LosesBroker, DeferredReplyTest, testing::Bool());

TEST_P(DeferredReplyTest, CountsWhenItIsSent) {
  for (int count = 0; count < 100; ++count) tasks->spawn(send_deferred_reply(14s));
  cluster.run_for(500ms);
  if (GetParam()) cluster.crash_host(kBrokerNode);
  start_load(1us, 2us);
  cluster.run_for(25s);
  EXPECT_GE(history.sum_completions(14s - 1ms, 14s + 1ms), 100 * kRequestUnits);
  EXPECT_LE(history.get_max_window(), 11'000);
  EXPECT_GE(history.get_max_window(), 10'500);
}

TEST_F(BrokerClientTest, ABrokerThatMissedALowerLimitLeavesTheTenantToItsSuccessor) {
  const TenantPolicy lowered_policy{.limit = 300};
  start_load(1us, 2us);
  cluster.run_for(12s - cluster.now());
  cluster.store_tenants({.version = 2, .changed = {{.id = kTenant, .policy = lowered_policy}}}, kBrokerNode + 1);
  for (share::RateLimitClient& client : clients) {
    client.set_policy_version(2);
    client.set_tenant(kTenant, lowered_policy);
  }
  cluster.get_process(0).pause();  // Every majority now includes a member that has the change.
  cluster.get_process(1).pause();
  cluster.run_for(25s);
  EXPECT_LE(history.get_max_window(13s), get_window_bound(lowered_policy));
  EXPECT_GE(history.sum_completions(27s, 37s), 2900);
}

// The broker learns nothing from the other members, and its lease lasts for another second.
TEST_F(BrokerClientTest, ABrokerTakesALowerLimitFromAGateway) {
  const TenantPolicy lowered_policy{.limit = 100};
  start_load(1us, 2us);
  cluster.run_for(12s - cluster.now());
  for (std::size_t node = 0; node < kGroupSize; ++node) {
    if (node != kBrokerNode) cluster.get_process(node).pause();
  }
  for (share::RateLimitClient& client : clients) {
    client.set_policy_version(2);
    client.set_tenant(kTenant, lowered_policy);
  }
  cluster.run_for(2s);
  EXPECT_GT(history.sum_completions(12'100ms, 13'100ms), 0);
  EXPECT_LE(history.sum_completions(12'100ms, 13'100ms), (2 * 100) + 100);
}

// Only the gateways have version 4 of the tenant table, which sets the tenant's first limit. The parameter is whether
// the members' version has the tenant.
class FirstLimitBrokerTest : public BrokerClientTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr TenantId kNewTenant = 2;

  FirstLimitBrokerTest() {
    TenantDelta delta{.version = 2, .last_id = get_last_id()};
    if (GetParam()) delta.changed.push_back({.id = kNewTenant});
    cluster.store_tenants(delta);
    for (share::RateLimitClient& client : clients) client.set_policy_version(2);
    tasks->spawn(send_requests(0, 1us, 2us, kTenant, other_history));  // Renews the broker's lease.
    cluster.run_for(2s - cluster.now());
    for (share::RateLimitClient& client : clients) {
      client.set_policy_version(4);
      client.set_tenant(kNewTenant, policy);
    }
    for (std::size_t index = 0; index < 100 * kGatewayCount; ++index)
      tasks->spawn(send_requests(index % kGatewayCount, 1us, 2us, kNewTenant, history));
  }

  static TenantId get_last_id() { return GetParam() ? kNewTenant : kTenant; }

  const TenantPolicy policy{.limit = 300};
  TenantHistory other_history;
};
INSTANTIATE_TEST_SUITE_P(MembersHaveTenant, FirstLimitBrokerTest, testing::Bool());

TEST_P(FirstLimitBrokerTest, TheBrokerTakesTheLimitFromAGateway) {
  cluster.run_for(20s);
  EXPECT_GE(history.sum_completions(2s, 3s), 300);
  EXPECT_GE(history.sum_completions(12s, 22s), 2900);
  EXPECT_LE(history.get_max_window(), get_window_bound(policy));
}

TEST_P(FirstLimitBrokerTest, CompletionsCountAcrossLaterTableVersions) {
  cluster.run_for(5s);
  cluster.store_tenants({.version = 3, .last_id = get_last_id()});
  cluster.run_for(10s);
  cluster.store_tenants({.version = 4, .last_id = kNewTenant, .changed = {{.id = kNewTenant, .policy = policy}}});
  cluster.run_for(10s);
  for (Duration begin = 2s; begin <= 17s; begin += 5s)
    EXPECT_GE(history.sum_completions(begin, begin + 10s), 2900) << to_seconds(begin);
  EXPECT_LE(history.get_max_window(), get_window_bound(policy));
}

TEST_F(BrokerClientTest, ABrokerWithoutALeaseServesAFirstLimitThatOnlyGatewaysHave) {
  cluster.store_tenants({.version = 2, .changed = {{.id = kTenant}}});
  for (share::RateLimitClient& client : clients) {
    client.set_policy_version(3);
    client.set_tenant(kTenant, {.limit = 300});
  }
  cluster.run_for(2s - cluster.now());
  start_load(1us, 2us);
  cluster.run_for(15s);
  EXPECT_GE(history.sum_completions(2s, 3s), 300);
  EXPECT_LE(history.get_max_window(), get_window_bound({.limit = 300}));
}

// Six members are cut off with gateway 0, and are replaced as after `node declare-lost`.
TEST(SalvagedClaimGroupTest, TheLimitHoldsOnBothSidesOfThePartition) {
  constexpr std::size_t kOldNodeCount = 6;
  const TenantPolicy policy{.limit = 1000};
  ShareCluster cluster(
      {.node_count = kGroupSize + kOldNodeCount, .gateway_count = 2, .unleased_node_count = kOldNodeCount},
      {{.policy = policy, .load = 5000}});
  cluster.run_for(5s);
  std::vector<SimProcess*> old_side = {&cluster.get_process(cluster.get_gateway_host(0))};
  std::vector<SimProcess*> new_side = {&cluster.get_process(cluster.get_gateway_host(1))};
  for (std::size_t node = 0; node < kGroupSize + kOldNodeCount; ++node)
    (node < kOldNodeCount ? old_side : new_side).push_back(&cluster.get_process(node));
  cluster.get_simulator().get_network().add_partition(old_side, new_side);
  cluster.run_for(10s);
  for (std::size_t slot = 0; slot < kOldNodeCount; ++slot)
    cluster.replace_member(slot, static_cast<NodeId>(kGroupSize + slot));
  cluster.run_for(30s);
  EXPECT_LE(cluster.get_tenants()[0].history.get_max_window(), get_window_bound(policy));
  EXPECT_GE(cluster.get_tenants()[0].history.get_max_window(), 9500);  // The new side serves.
}

TEST_F(RateLimitClientTest, TheLimitHoldsWhenThreeMembersAreRolledBack) {
  roll_back_three_members();
  cluster.run_for(6s);
  EXPECT_GE(history.sum_completions(6s, 9s), 2900);
  cluster.run_for(10s);
  EXPECT_LE(history.get_max_window(), 11'000);
}

using KnownIssueUnfinalizedLimit = UnfinalizedRateLimitClientTest;

TEST_F(KnownIssueUnfinalizedLimit, HoldsWhenThreeMembersAreRolledBack) {
  roll_back_three_members();
  cluster.run_for(16s);
  const double window_units = history.get_max_window();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(window_units, 11'000), "window_units");
}

}  // namespace
}  // namespace tierq::test
