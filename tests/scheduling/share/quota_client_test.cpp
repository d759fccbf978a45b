#include "scheduling/share/quota_client.h"

#include <gtest/gtest.h>

#include "runtime/signal.h"
#include "scheduling/share/share_cluster.h"

namespace tierq::test {
namespace {

// Four gateways that no sequencer paces, so the claims alone bound the tenant.
class QuotaClientTest : public testing::Test {
 protected:
  static constexpr TenantId kTenant = 1;
  static constexpr std::size_t kGatewayCount = 4;
  static constexpr int kRequestUnits = 10;

  QuotaClientTest() {
    cluster.run_for(100ms);  // The gateways receive the map.
    for (std::size_t gateway = 0; gateway < kGatewayCount; ++gateway) {
      clients.emplace_back(gateway + 1, cluster.get_maps(cluster.get_gateway_host(gateway)));
    }
    set_policy({.limit = 1000});
  }

  SimProcess& get_gateway(std::size_t gateway) { return cluster.get_process(cluster.get_gateway_host(gateway)); }

  void set_policy(const TenantPolicy& policy) {
    for (share::QuotaClient& client : clients) client.set_tenant(kTenant, policy);
  }

  // Each gateway asks for the whole limit several times over. A client sees a reply between `min_delay` and `max_delay`
  // after its charge.
  void start_load(Duration min_delay, Duration max_delay) {
    for (std::size_t index = 0; index < 100 * kGatewayCount; ++index) {
      tasks.spawn(send_requests(index % kGatewayCount, min_delay, max_delay));
    }
  }

  Task<> send_requests(std::size_t gateway, Duration min_delay, Duration max_delay) {
    SimProcess& process = get_gateway(gateway);
    const Cost price = kRequestUnits * cluster.get_map().disk_profile.get_unit_cost();
    for (;;) {
      co_await sleep_for(process, process.get_random().draw_duration(0ms, 800ms));
      if (!clients[gateway].try_charge_quota(kTenant, price, 0)) {
        co_await clients[gateway].wait_for_quota(kTenant, price, kNever);
      }
      co_await sleep_for(process, process.get_random().draw_duration(min_delay, max_delay));
      history.completions.push_back({cluster.now(), kRequestUnits});
    }
  }

  ShareCluster cluster{{.gateway_count = kGatewayCount}, {}};
  std::deque<share::QuotaClient> clients;
  TenantHistory history;
  TaskScope tasks;
};

TEST_F(QuotaClientTest, ARaisedLimitAppliesOnlyToThePartOfAWindowAfterTheChange) {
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

// The first pause makes many replies due in one pass of the event loop, and the second delays them after their charge.
TEST_F(QuotaClientTest, KeepsTheLimitWhenAGatewayStallsBeforeItSendsItsReplies) {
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

// Completions that leave the window together are replaced together, so no amount of unused quota covers their delays.
TEST_F(QuotaClientTest, KeepsTheLimitAtClientsThatSeeRepliesWithVaryingDelay) {
  start_load(1us, 200ms);
  cluster.run_for(25s);
  EXPECT_LE(history.get_max_window(), 11'000);
  EXPECT_GE(history.get_max_window(), 10'900);
}

// Each gateway's waiting replies cost half of the quota. The window's completions are from its first second.
TEST_F(QuotaClientTest, LostGatewaysHoldNoQuotaForTheRepliesThatWaited) {
  set_policy({.limit = 200});
  start_load(1us, 2us);
  cluster.run_for(15s);
  for (std::size_t gateway = 1; gateway < kGatewayCount; ++gateway) get_gateway(gateway).pause();
  cluster.run_for(10s);
  EXPECT_GE(history.sum_completions(15s, 25s), 2000);
}

}  // namespace
}  // namespace tierq::test
