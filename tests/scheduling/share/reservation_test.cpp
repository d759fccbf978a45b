#include <gtest/gtest.h>

#include "scheduling/share/share_cluster.h"

// The disks have no queues here, so only sequencers, limit share claims and their failures can delay a request. The
// tests with congested disks are in tests/scheduling/scenarios/sequencer_fault_test.cpp.
namespace tierq::test {
namespace {

constexpr Duration kFaultTime = 12s;
constexpr Duration kEndTime = 32s;

// Tenants of three sizes, each backlogged and just below its reservation, with even and with moving load. Half of them
// have a limit equal to the reservation.
std::deque<TestTenant> make_tenants(std::size_t gateway_count) {
  std::deque<TestTenant> tenants;
  for (const double reservation : {3.0, 100.0, 1000.0}) {
    for (const double limit_factor : {1.0, 2.0}) {
      for (const double load_factor : {0.9, 3.0}) {
        const TestTenant tenant{.policy = {.reservation = reservation, .limit = reservation * limit_factor},
                                .load = reservation * load_factor,
                                .large_fraction = reservation > 100 ? 0.3 : 0};
        tenants.push_back(tenant);
        tenants.back().load /= static_cast<double>(gateway_count);
        tenants.push_back(tenant);
        tenants.back().is_on = [gateway_count](std::size_t gateway, Duration time) {
          return static_cast<std::size_t>(time / 1700ms) % gateway_count == gateway;
        };
        if (load_factor > 1 && reservation > 100) tenants.back().timeout = 200ms;
      }
    }
  }
  return tenants;
}

void expect_reservations(ShareCluster& cluster) {
  for (const TestTenant& tenant : cluster.get_tenants()) {
    const TenantHistory& history = tenant.history;
    const double reservation = tenant.policy.reservation;
    SCOPED_TRACE(testing::Message() << "reservation " << reservation << ", limit " << *tenant.policy.limit << ", load "
                                    << tenant.load);
    EXPECT_LE(history.get_max_window(), get_window_bound(tenant.policy));
    EXPECT_LE(history.get_max_lateness(reservation, 0s, kEndTime - 1s), 100ms);
    if (history.sum_arrivals() > 2 * reservation * to_seconds(kEndTime)) {
      EXPECT_GE(history.get_min_window(2s, kEndTime), 10 * reservation);
    }
  }
}

class ReservationTest : public testing::Test {
 protected:
  ReservationTest() { cluster.run_for(kFaultTime); }

  void finish_run() {
    cluster.run_for(kEndTime - cluster.now());
    expect_reservations(cluster);
  }

  ShareCluster cluster{{}, make_tenants(4)};
};

TEST_F(ReservationTest, HoldsWithoutFaults) { finish_run(); }

// The first two members of the group vote on claims. The last two are the sequencer and its successor.
class ReservationPairTest : public ReservationTest, public testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(FirstNode, ReservationPairTest, testing::Values(0, kGroupSize - 2),
                         testing::PrintToStringParamName());

TEST_P(ReservationPairTest, HoldsWhenTwoMembersDie) {
  cluster.crash_host(GetParam(), CrashKind::kPowerLoss);
  cluster.crash_host(GetParam() + 1);
  finish_run();
}

TEST_P(ReservationPairTest, HoldsWhenTwoMembersPause) {
  for (const std::size_t node : {GetParam(), GetParam() + 1}) cluster.get_process(node).pause();
  cluster.run_for(5s);
  for (const std::size_t node : {GetParam(), GetParam() + 1}) cluster.get_process(node).resume();
  finish_run();
}

TEST_F(ReservationTest, HoldsWhileEveryMemberRestartsInTurn) {
  for (std::size_t node = 0; node < 10; node += 2) {
    for (const std::size_t host : {node, node + 1}) cluster.crash_host(host);
    cluster.run_for(700ms);
    for (const std::size_t host : {node, node + 1}) cluster.restart_host(host);
    cluster.run_for(700ms);
  }
  finish_run();
}

TEST_F(ReservationTest, HoldsWhileMembersAreReplaced) {
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    cluster.replace_member(slot, static_cast<NodeId>((slot + kGroupSize) % 12));
    cluster.run_for(500ms);
  }
  finish_run();
}

TEST_F(ReservationTest, HoldsOnALossyNetwork) {
  cluster.get_simulator().get_network().set_config({.loss_probability = 0.05, .reorder_probability = 0.05});
  finish_run();
}

// The first two members are the first broker and its successor. The last one is also the sequencer.
class BrokerReservationTest : public testing::TestWithParam<std::tuple<std::size_t, bool>> {};
INSTANTIATE_TEST_SUITE_P(FirstNodeAndPause, BrokerReservationTest,
                         testing::Values(std::tuple(share::kMajority, false), std::tuple(share::kMajority, true),
                                         std::tuple(kGroupSize - 2, false)));

TEST_P(BrokerReservationTest, HoldsWhenTwoBrokersFail) {
  const auto [first_node, is_pause] = GetParam();
  constexpr std::size_t kGatewayCount = 12;
  ShareCluster cluster({.gateway_count = kGatewayCount}, make_tenants(kGatewayCount));
  cluster.run_for(kFaultTime);
  for (const std::size_t node : {first_node, first_node + 1})
    is_pause ? cluster.get_process(node).pause() : cluster.crash_host(node, CrashKind::kPowerLoss);
  cluster.run_for(5s);
  for (const std::size_t node : {first_node, first_node + 1})
    is_pause ? cluster.get_process(node).resume() : cluster.restart_host(node);
  cluster.run_for(kEndTime - cluster.now());
  expect_reservations(cluster);
}

TEST(ReservationScaleTest, HoldsForATinyTenantOn64Gateways) {
  std::deque<TestTenant> tenants;
  for (const double load : {2.7, 30.0})
    tenants.push_back({.policy = {.reservation = 3, .limit = 3}, .load = load / 64});
  ShareCluster cluster({.gateway_count = 64}, tenants);
  cluster.run_for(kEndTime);
  expect_reservations(cluster);
}

// The allowance is 100 ms of the rate, and the disks' latency varies by more than that.
TEST(ReservationScaleTest, HoldsUnderAnEqualLimitWhileLatencyVaries) {
  for (const std::size_t gateway_count : {1, 4, 16}) {
    ShareCluster cluster({.gateway_count = gateway_count},
                         {{.policy = {.reservation = 1000, .limit = 1000, .burst = 100ms},
                           .load = 2000.0 / static_cast<double>(gateway_count),
                           .large_fraction = 0.3,
                           .service_time = 50ms,
                           .max_service_jitter = 200ms,
                           .timeout = 3s}});
    cluster.run_for(45s);
    const TestTenant& tenant = cluster.get_tenants()[0];
    EXPECT_GE(tenant.history.get_min_window(1s, cluster.now()), 10'000) << gateway_count << " gateways";
    EXPECT_LE(tenant.history.get_max_window(), get_window_bound(tenant.policy));
  }
}

TEST(ReservationFaultTest, AFloodOnASaturatedLinkLeavesQueueSpaceForReservedRequests) {
  ShareCluster cluster(
      {.gateway_count = 1},
      {{.policy = {.reservation = 100}, .load = 50, .service_time = 100ms},
       {.load = 20'000, .is_on = [](std::size_t, Duration time) { return time > 3s; }, .service_time = 100ms}});
  cluster.run_for(2s);
  cluster.get_admission(0).record_lookup(1ms);
  while (cluster.get_admission(0).get_reply_delay() == Duration{}) {
    cluster.get_admission(0).record_lookup(300ms);
    cluster.run_for(20ms);
  }
  cluster.run_for(6s - cluster.now());
  const TenantHistory& history = cluster.get_tenants()[0].history;
  EXPECT_GT(cluster.get_admission(0).get_queued_count(), 500);
  EXPECT_LE(history.arrivals.size() - history.completions.size(), 15);  // Those in flight.
}

TEST(ReservationFaultTest, IsNotLostWhileShareUpdatesAreDropped) {
  for (const double probability : {0.5, 1.0}) {
    ShareCluster cluster({}, {{.policy = {.reservation = 500}, .load = 400},
                              {.policy = {.reservation = 500, .limit = 1000}, .load = 400}});
    cluster.run_for(kFaultTime);
    cluster.set_drop_probability(probability);
    cluster.run_for(12s);
    cluster.set_drop_probability(0);
    cluster.run_for(12s);
    for (const TestTenant& tenant : cluster.get_tenants()) {
      EXPECT_GE(tenant.history.get_min_window(1s, cluster.now()), 5000) << probability;
    }
  }
}

TEST(ReservationFaultTest, HoldsWhenAGatewayRestartsWhileShareUpdatesAreDropped) {
  ShareCluster cluster({}, {{.policy = {.reservation = 500}, .load = 1000, .timeout = 200ms},
                            {.policy = {.reservation = 500, .limit = 500}, .load = 1000, .timeout = 200ms}});
  cluster.run_for(kFaultTime);
  cluster.set_drop_probability(1);
  cluster.crash_host(cluster.get_gateway_host(0));
  cluster.restart_host(cluster.get_gateway_host(0));
  cluster.run_for(15s);
  for (const TestTenant& tenant : cluster.get_tenants()) {
    EXPECT_GE(tenant.history.get_min_window(kFaultTime + 3s, cluster.now()), 5000);
  }
}

TEST(ReservationFaultTest, DelaysNoRequestWhenShareUpdatesReturn) {
  ShareCluster cluster({}, {{.policy = {.reservation = 1000}, .load = 230}});
  cluster.run_for(3s);
  cluster.set_drop_probability(1);
  cluster.run_for(5s);
  cluster.set_drop_probability(0);
  cluster.run_for(4s);
  EXPECT_LE(cluster.get_tenants()[0].history.get_max_lateness(1000, 0s, cluster.now() - 1s), 50ms);
}

TEST(ReservationFaultTest, FollowsLoadThatMovesWhileShareUpdatesAreDropped) {
  const auto is_on = [](std::size_t gateway, Duration time) {
    return gateway == static_cast<std::size_t>(time / 4s) % 2;
  };
  ShareCluster cluster({}, {{.policy = {.reservation = 500}, .load = 1000, .is_on = is_on, .timeout = 200ms}});
  cluster.run_for(7s);
  cluster.set_drop_probability(1);
  cluster.run_for(9s);
  for (const Duration begin : {10s, 14s}) {
    EXPECT_GE(cluster.get_tenants()[0].history.sum_completions(begin, begin + 2s), 750);
  }
}

// The dead gateway's last writes wait in the socket of the paused member.
TEST(ReservationFaultTest, HoldsWhenAMemberResumesAfterAGatewayDied) {
  ShareCluster cluster({.gateway_count = 2},
                       {{.policy = {.reservation = 500, .limit = 500}, .load = 800, .timeout = 200ms}});
  cluster.run_for(kFaultTime);
  cluster.get_process(1).pause();
  cluster.run_for(300ms);
  cluster.crash_host(cluster.get_gateway_host(0));
  cluster.run_for(7s);
  cluster.restart_host(cluster.get_gateway_host(0));
  cluster.get_process(1).resume();
  cluster.run_for(100ms);
  cluster.get_process(cluster.get_gateway_host(1)).pause();
  cluster.run_for(4s);
  EXPECT_GE(cluster.get_tenants()[0].history.sum_completions(cluster.now() - 4s, cluster.now()), 500);
}

TEST(ReservationFaultTest, HoldsWhenAnotherGatewayPauses) {
  ShareCluster cluster({}, {{.policy = {.reservation = 500, .limit = 1000}, .load = 400}});
  cluster.run_for(kFaultTime);
  cluster.get_process(cluster.get_gateway_host(0)).pause();
  cluster.run_for(5s);
  cluster.get_process(cluster.get_gateway_host(0)).resume();
  cluster.run_for(12s);
  EXPECT_GE(cluster.get_tenants()[0].history.get_min_window(1s, cluster.now()), 5000);
}

TEST(ReservationFaultTest, ResumesWithinThreeSecondsAfterTheGatewayWithTheWholeLimitDies) {
  const auto is_on = [](std::size_t gateway, Duration time) { return gateway == (time < kFaultTime ? 0 : 1); };
  ShareCluster cluster({}, {{.policy = {.reservation = 500, .limit = 500}, .load = 1000, .is_on = is_on}});
  cluster.run_for(kFaultTime);
  cluster.crash_host(cluster.get_gateway_host(0), CrashKind::kPowerLoss);
  cluster.run_for(20s);
  const TestTenant& tenant = cluster.get_tenants()[0];
  EXPECT_GE(tenant.history.sum_completions(kFaultTime, kFaultTime + 10s), 7 * 500);
  EXPECT_LE(tenant.history.get_max_lateness(500, kFaultTime, cluster.now()), 3s);
  EXPECT_LE(tenant.history.get_max_window(), get_window_bound(tenant.policy));
}

TEST(ReservationPolicyTest, FollowsLiveChanges) {
  ShareCluster cluster({}, {{.policy = {.reservation = 1000, .limit = 1000}, .load = 600, .timeout = 200ms}});
  cluster.run_for(kFaultTime);
  for (const TenantPolicy& policy :
       {TenantPolicy{.reservation = 100, .limit = 100}, TenantPolicy{.reservation = 700},
        TenantPolicy{.reservation = 20, .limit = 40}, TenantPolicy{.reservation = 900, .limit = 1000}}) {
    const Duration change_time = cluster.now();
    cluster.set_policy(0, policy);
    cluster.run_for(13s);
    const TenantHistory& history = cluster.get_tenants()[0].history;
    EXPECT_GE(history.get_min_window(change_time, cluster.now()), 10 * policy.reservation) << policy.reservation;
    if (policy.limit) EXPECT_LE(history.get_max_window(change_time), get_window_bound(policy));
  }
}

// A limit of 1 unit/s makes requests queue.
class AdmissionQueueTest : public testing::Test {
 protected:
  AdmissionQueueTest() {
    cluster.run_for(2s);
    for (const TenantId tenant : {kFirst, kSecond}) get_admission().set_tenant(tenant, {.limit = 1});
  }

  Admission& get_admission() { return cluster.get_admission(0); }

  Task<> send_request(TenantId tenant) {
    const TimePoint deadline = cluster.get_process(cluster.get_gateway_host(0)).now() + 1min;
    const auto ticket = co_await get_admission().admit_request({.tenant = tenant, .price = 20ms, .deadline = deadline});
    statuses.push_back(ticket.status());
    if (ticket.ok()) (co_await (*ticket)->confirm_completion(deadline)).IgnoreError();
  }

  void fill_queue(TenantId tenant) {
    for (int count = 0; count < 10'000 && get_admission().check_queue_space(tenant, 0).ok(); ++count) {
      tasks.spawn(send_request(tenant));
    }
  }

  static constexpr TenantId kFirst = 1;
  static constexpr TenantId kSecond = 2;
  ShareCluster cluster{{}, {}};
  std::vector<Status> statuses;
  TaskScope tasks;
};

TEST_F(AdmissionQueueTest, AReplyThatTheLimitFailsIsRefunded) {
  get_admission().set_tenant(kFirst, {.reservation = 10, .limit = 10});
  const auto get_deadline = [&] { return cluster.get_process(cluster.get_gateway_host(0)).now() + 2s; };
  const auto admit_request = [&] {
    return cluster.get_simulator().run_task(
        get_admission().admit_request({.tenant = kFirst, .price = 1ms, .deadline = get_deadline()}));
  };
  std::unique_ptr<Ticket> ticket = admit_request().value();
  ticket->correct_price(1s, /*has_more_stripes=*/false);  // The limit takes minutes to pay for it.
  // A gateway has no limit share before its first claim.
  const TimePoint now = cluster.get_process(cluster.get_gateway_host(0)).now();
  EXPECT_FALSE(cluster.get_simulator().run_task(ticket->confirm_completion(now)).ok());
  ticket.reset();
  cluster.run_for(100ms);
  EXPECT_EQ(admit_request().status(), absl::OkStatus());
}

TEST_F(AdmissionQueueTest, RefusesTheLongestQueueFirst) {
  fill_queue(kFirst);
  EXPECT_FALSE(get_admission().check_queue_space(kFirst, 0).ok());
  EXPECT_LT(get_admission().get_queued_count(), 1024);
  for (int count = 0; count < 10; ++count) tasks.spawn(send_request(kSecond));
  EXPECT_TRUE(get_admission().check_queue_space(kSecond, 0).ok());
}

TEST_F(AdmissionQueueTest, RemovingATenantAnswersItsQueuedRequests) {
  fill_queue(kFirst);
  const std::size_t queued_count = get_admission().get_queued_count();
  ASSERT_GT(queued_count, 0);
  get_admission().remove_tenant(kFirst);
  cluster.run_for(1ms);
  EXPECT_GE(std::ranges::count_if(statuses, absl::IsPermissionDenied), queued_count);
  EXPECT_EQ(get_admission().get_queued_count(), 0);
}

}  // namespace
}  // namespace tierq::test
