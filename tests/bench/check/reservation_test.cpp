#include "base/random.h"
#include "bench/check/record_builder.h"

namespace tierq::check {
namespace {

using history::Action;
using history::Attempt;
using history::Outcome;
using history::Role;

// A tenant at half of its reservation, whose requests wait out `stall`.
RecordBuilder build_stalled_record(Interval stall) {
  RecordBuilder builder;
  builder.add_load(builder.add_tenant({.reservation = 200}), 100, {0s, 40s}, [&](Attempt& attempt) {
    if (stall.contains(attempt.sent)) attempt.completed = stall.end;
  });
  return builder;
}

// Open-loop demand at twice the reservation of 100. The system serves every `period`th request and refuses the others.
Verdict check_refusals(std::uint32_t period) {
  RecordBuilder builder;
  builder.add_load(builder.add_tenant({.reservation = 100}), 200, {0s, 40s}, [&](Attempt& attempt) {
    if (attempt.request % period != 0) attempt.outcome = Outcome::kBusy;
  });
  return builder.run_checker(check_reservation);
}

TEST(ReservationTest, BackloggedTenantHasNoTolerance) {
  RecordBuilder exact;
  exact.add_saturating_tenant({.reservation = 100}, 100);
  EXPECT_THAT(exact.run_checker(check_reservation), is_held());
  exact.record.clients.attempts[2000].outcome = Outcome::kBusy;
  const Verdict verdict = exact.run_checker(check_reservation);
  EXPECT_THAT(verdict, is_broken("tenant-0 (backlogged) completed 999.0 units and was owed 1000.0"));
  EXPECT_TRUE(verdict.worst_window->contains(20s));
}

TEST(ReservationTest, BusyRepliesCountAsUnserved) {
  EXPECT_THAT(check_refusals(2), is_held());
  EXPECT_THAT(check_refusals(3), is_broken("(backlogged)"));
}

// Three times the reservation of 100 for 2 s, with a timeout of 1 s. The system serves 100 units/s for `service_time`.
Verdict check_burst_with_timeout(Duration service_time, std::uint32_t max_attempt_count = 1) {
  RecordBuilder builder;
  builder.record.tenants[builder.add_tenant({.reservation = 100})].timeout = 1s;
  builder.record.tenants[0].max_attempt_count = max_attempt_count;
  Duration finish_time = 20s;
  builder.add_load(0, 300, {20s, 22s}, [&](Attempt& attempt) {
    if (finish_time + 10ms > std::min(attempt.sent + 950ms, 20s + service_time)) {
      attempt.outcome = Outcome::kBusy;
    } else {
      attempt.completed = finish_time += 10ms;
    }
  });
  return builder.run_checker(check_reservation);
}

TEST(ReservationTest, BurstIsOwedUntilItsLastRequestTimesOut) {
  EXPECT_THAT(check_burst_with_timeout(2950ms), is_held());
  EXPECT_THAT(check_burst_with_timeout(2800ms), is_broken("(not backlogged)"));
  EXPECT_THAT(check_burst_with_timeout(2950ms, 2), is_broken("(not backlogged)"));
}

TEST(ReservationTest, TenantIsOwedServiceIfARequestTakesLongerThanItsTimeout) {
  RecordBuilder builder;
  builder.record.tenants[builder.add_tenant({.reservation = 2})].timeout = 1s;
  for (Duration time{}; time < 40s; time += 8s) builder.add_request(0, time, 1ms, 10).outcome = Outcome::kBusy;
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("completed 0.0 units"));
}

TEST(ReservationTest, ShortTimeoutDoesNotLowerTheReservationOfABackloggedTenant) {
  RecordBuilder builder;
  builder.record.tenants[builder.add_tenant({.reservation = 100})].timeout = 500ms;
  builder.add_load(0, 200, {0s, 40s}, [](Attempt& attempt) {
    if (attempt.request % 2 != 0 || attempt.request == 4000) attempt.outcome = Outcome::kBusy;
  });
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("(backlogged) completed 999.0"));
}

// The ideal server is never idle, and answers each request that it serves within the timeout.
TEST(ReservationTest, LatencyAllowanceDoesNotEndABacklog) {
  RecordBuilder builder;
  builder.record.tenants[builder.add_tenant({.reservation = 100})].timeout = 100ms;
  builder.add_load(0, 200, {0s, 40s}, [](Attempt& attempt) { attempt.outcome = Outcome::kBusy; });
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("(backlogged) completed 0.0"));
}

// Each request is refused twice, and its client waits 5 s between the attempts.
TEST(ReservationTest, RequestIsOwedUntilItsDelayedRetryTimesOut) {
  RecordBuilder builder;
  builder.record.tenants[builder.add_tenant({.reservation = 100})].timeout = 50ms;
  builder.record.tenants[0].max_attempt_count = 2;
  builder.add_load(0, 10, {0s, 30s}, [](Attempt& attempt) { attempt.outcome = Outcome::kBusy; });
  for (Attempt retry : std::vector(builder.record.clients.attempts)) {
    retry.sent += 5s;
    retry.completed += 5s;
    builder.record.clients.attempts.push_back(retry);
  }
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("completed 0.0"));
}

TEST(ReservationTest, OpenLoopBacklogHasNoTolerance) {
  for (const double service_rate : {100.0, 99.5}) {
    RecordBuilder builder;
    builder.add_load(builder.add_tenant({.reservation = 100}), 150, {0s, 40s}, [&](Attempt& attempt) {
      attempt.completed = from_seconds((attempt.request + 0.5) / service_rate);
    });
    EXPECT_EQ(builder.run_checker(check_reservation).status,
              service_rate == 100 ? PromiseStatus::kHeld : PromiseStatus::kBroken);
  }
}

TEST(ReservationTest, LightTenantMayWaitOnly100Milliseconds) {
  EXPECT_THAT(build_stalled_record({20'010ms, 20'105ms}).run_checker(check_reservation), is_held());
  EXPECT_THAT(build_stalled_record({20s, 20'250ms}).run_checker(check_reservation), is_broken("(not backlogged)"));
}

TEST(ReservationTest, AllowanceIsTenIoTimesOnSlowDisks) {
  RecordBuilder builder = build_stalled_record({20s, 20'250ms});
  builder.record.disk_profile.io_time = 30ms;
  EXPECT_THAT(builder.run_checker(check_reservation), is_held());
}

TEST(ReservationTest, PromptServiceHoldsForAnyPoissonDemand) {
  RecordBuilder builder(60s);
  Random random(1);
  for (int index = 0; index < 60; ++index) {
    const double rate = index % 2 == 0 ? 2 : 40;
    const std::uint32_t tenant = builder.add_tenant({.reservation = 4 * rate * (0.7 + (0.01 * index))});
    for (Duration time{}; time < 60s; time += from_seconds(random.draw_exponential(1 / rate))) {
      builder.add_request(tenant, time, random.draw_duration(1ms, 99ms), random.draw_bool(0.3) ? 11 : 1);
    }
  }
  const Verdict verdict = builder.run_checker(check_reservation);
  EXPECT_THAT(verdict, is_held());
}

TEST(ReservationTest, WorkServedEarlyIsNotOwedAgain) {
  RecordBuilder builder;
  builder.add_load(builder.add_tenant({.reservation = 100}), 1000, {0s, 5s});
  builder.add_load(0, 2000, {20s, 20'500ms}, [](Attempt& attempt) { attempt.completed += 3 * (attempt.sent - 20s); });
  EXPECT_THAT(builder.run_checker(check_reservation), is_held());
}

TEST(ReservationTest, LossOfNodesOrOtherGatewayIsNoExcuse) {
  RecordBuilder builder = build_stalled_record({20s, 22s});
  builder.add_fault(Action::kPause, Role::kNode, {0, 1}, {20s, 22s});
  builder.add_fault(Action::kKill, Role::kGateway, {1}, {20s, 22s});
  builder.add_fault(Action::kKill, Role::kController, {0, 1}, {20s, 22s});
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("tenant-0"));
}

TEST(ReservationTest, OwnGatewayExcusesUntilTwoSecondsAfter) {
  RecordBuilder builder = build_stalled_record({20s, 24s});
  builder.add_fault(Action::kPause, Role::kGateway, {0}, {20s, 22s});
  EXPECT_THAT(builder.run_checker(check_reservation), is_held());
  EXPECT_NEAR(builder.run_checker(check_reservation).excused_fraction, 0.1, 0.001);
  builder.record.faults[0].interval.end = 21s;
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("tenant-0"));
}

// The tenant asks for five times its reservation through gateway 0, and gets exactly the reservation outside `stall`.
Verdict check_refused_backlog(Role role, std::vector<std::uint16_t> paused, Interval stall) {
  RecordBuilder builder;
  builder.add_load(builder.add_tenant({.reservation = 100}), 500, {0s, 40s}, [&](Attempt& attempt) {
    if (attempt.request % 5 != 0 || stall.contains(attempt.sent)) attempt.outcome = Outcome::kBusy;
  });
  builder.add_fault(Action::kPause, role, std::move(paused), {20s, 25s});
  return builder.run_checker(check_reservation);
}

TEST(ReservationTest, RefusedBacklogIsExcusedOnlyWhileNoRequestCanBeServed) {
  EXPECT_THAT(check_refused_backlog(Role::kClient, {0}, {20s, 27s}), is_held());
  EXPECT_THAT(check_refused_backlog(Role::kGateway, {0, 1}, {20s, 27s}), is_held());
  EXPECT_THAT(check_refused_backlog(Role::kClient, {0}, {20s, 27'200ms}), is_broken("(backlogged)"));
  EXPECT_THAT(check_refused_backlog(Role::kClient, {0}, {19'800ms, 27s}), is_broken("(backlogged)"));
  EXPECT_THAT(check_refused_backlog(Role::kGateway, {0}, {20s, 25s}), is_broken("(backlogged)"));
  EXPECT_THAT(check_refused_backlog(Role::kController, {0, 1, 2}, {20s, 25s}), is_broken("(backlogged)"));
}

TEST(ReservationTest, WindowThatIsMostlyExcusedOwesOnlyWholeRequests) {
  RecordBuilder builder(50s);
  const std::uint32_t tenant = builder.add_tenant({.reservation = 10});
  for (Duration time{}; time < 50s; time += 100ms) {
    const bool is_served = time % 1s == 0s && !Interval{20s, 32s}.contains(time);
    builder.add_request(tenant, time, 1ms, 10).outcome = is_served ? Outcome::kOk : Outcome::kBusy;
  }
  builder.add_fault(Action::kPause, Role::kClient, {0}, {20s, 32s});
  EXPECT_THAT(builder.run_checker(check_reservation), is_held());
}

TEST(ReservationTest, ThreeLostNodesExcuseOnlyTheirGroups) {
  RecordBuilder builder = build_stalled_record({20s, 22s});
  history::GroupChange group;
  for (NodeId node = 0; node < kGroupSize; ++node) group.disks[node].node = node;
  builder.record.samples.groups = {group};
  builder.add_fault(Action::kPause, Role::kNode, {6, 7, 8}, {20s, 22s});
  EXPECT_THAT(builder.run_checker(check_reservation), is_held());
  builder.record.faults[0].targets = {7, 8, 9};
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("tenant-0"));
}

TEST(ReservationTest, AfterASplitLostNodesExcuseOnlyTheGroupThatAKeyIsNowIn) {
  RecordBuilder builder = build_stalled_record({20s, 22s});
  history::GroupChange parent;
  history::GroupChange child{.time = 10s, .group = 1};
  for (NodeId node = 0; node < kGroupSize; ++node) {
    parent.disks[node].node = node;
    child.disks[node].node = node + 1;
  }
  builder.record.samples.groups = {parent, child};
  builder.add_fault(Action::kPause, Role::kNode, {7, 8, 9}, {20s, 22s});
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("tenant-0"));
  for (history::KeyRecord& key : builder.record.tenants[0].keys) key.hash = 1;
  EXPECT_THAT(builder.run_checker(check_reservation), is_held());
  builder.record.samples.groups[1].time = 25s;
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("tenant-0"));
}

TEST(ReservationTest, FailedDiskCountsAsALostMemberOfAnUnknownGroup) {
  RecordBuilder builder = build_stalled_record({20s, 22s});
  builder.add_fault(Action::kPause, Role::kNode, {6, 7}, {20s, 22s});
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("tenant-0"));
  builder.add_fault(Action::kFailDisk, Role::kNode, {}, {20s, 22s}).disks = {{.node = 8}};
  EXPECT_THAT(builder.run_checker(check_reservation), is_held());
}

TEST(ReservationTest, LostLeaseExcusesOnlyWhatTheLimitForces) {
  const auto check_with_limit = [](double limit, Duration slow_until) {
    RecordBuilder builder;
    const std::uint32_t tenant = builder.add_tenant({.reservation = 100, .limit = limit});
    builder.record.tenants[tenant].saturated = {{0s, 40s}};
    builder.add_load(tenant, 100, {0s, 20s});
    builder.add_load(tenant, 50, {20s, slow_until});
    builder.add_load(tenant, 100, {slow_until, 40s});
    builder.add_fault(Action::kKill, Role::kGateway, {1}, {20s, kForever});
    return builder.run_checker(check_reservation);
  };
  EXPECT_THAT(check_with_limit(100, 23s), is_held());
  EXPECT_THAT(check_with_limit(100, 24s), is_broken("tenant-0"));
  EXPECT_THAT(check_with_limit(200, 23s), is_broken("tenant-0"));
}

TEST(ReservationTest, LargeObjectCountsStripeByStripe) {
  RecordBuilder builder;
  builder.add_request(builder.add_tenant({.reservation = 10}), 0s, 40s, 400).modeled_bytes = 40 * kMiB * 3 / 2;
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("completed 0.0 units"));
  for (int stripe = 0; stripe < 40; ++stripe) {
    builder.record.clients.stripes.push_back({.completed = 500ms + (1s * stripe), .price_units = 10});
  }
  EXPECT_THAT(builder.run_checker(check_reservation), is_held());
}

TEST(ReservationTest, FollowsPolicyChange) {
  RecordBuilder builder;
  builder.add_saturating_tenant({.reservation = 100}, 100);
  builder.record.tenants[0].policies.push_back({.from = 35s, .policy = {.reservation = 120}});
  EXPECT_THAT(builder.run_checker(check_reservation), is_broken("owed 1100.0"));
}

TEST(ReservationTest, IsNotExercisedWithoutReservationOrCapacity) {
  for (const double reservation : {0.0, 0.81 * RecordBuilder::kCapacity}) {
    RecordBuilder builder;
    builder.add_saturating_tenant({.reservation = reservation}, 10);
    EXPECT_THAT(builder.run_checker(check_reservation), is_not_exercised());
  }
}

// The requests of 20 s to 21 s fail at gateway 0, which is lost, and succeed at gateway 1 at `success_time`.
Verdict check_retries(Duration success_time) {
  RecordBuilder builder;
  builder.add_load(builder.add_tenant({.reservation = 200}), 100, {20s, 21s},
                   [](Attempt& attempt) { attempt.outcome = Outcome::kDisconnected; });
  for (Attempt retry : std::vector(builder.record.clients.attempts)) {
    retry.sent = std::exchange(retry.completed, success_time);
    retry.gateway = 1;
    retry.outcome = Outcome::kOk;
    builder.record.clients.attempts.push_back(retry);
  }
  builder.add_load(0, 10, {0s, 15s});
  builder.add_fault(Action::kKill, Role::kGateway, {0}, {20s, kForever});
  return builder.run_checker(check_reservation);
}

TEST(ReservationTest, ExcuseDoesNotLastForAllRetries) {
  EXPECT_THAT(check_retries(22s), is_held());
  EXPECT_THAT(check_retries(23s), is_broken("tenant-0"));
}

// The excuse ends at 24 s. The first attempt ends at 28 s, and its retry succeeds at once.
TEST(ReservationTest, RefusalAfterTheExcuseDoesNotExtendIt) {
  const auto check_outcome = [](Outcome outcome) {
    RecordBuilder builder;
    builder.add_load(builder.add_tenant({.reservation = 200}), 100, {0s, 20s});
    builder.add_fault(Action::kPartition, Role::kGateway, {0}, {20s, 22s});
    Attempt retry = builder.add_request(0, 21s, 7s);
    builder.record.clients.attempts.back().outcome = outcome;
    retry.sent = std::exchange(retry.completed, 28'001ms);
    builder.record.clients.attempts.push_back(retry);
    return builder.run_checker(check_reservation);
  };
  EXPECT_THAT(check_outcome(Outcome::kTimeout), is_held());
  EXPECT_THAT(check_outcome(Outcome::kBusy), is_broken("tenant-0"));
}

TEST(ReservationTest, RequestThatOutlastsItsExcuseIsOwedAgain) {
  for (const auto& [role, targets] :
       {std::pair{Role::kGateway, std::vector<std::uint16_t>{0}}, {Role::kNode, {0, 1, 2}}}) {
    RecordBuilder builder;
    builder.add_load(builder.add_tenant({.reservation = 200}), 100, {0s, 20s});
    builder.add_fault(Action::kPause, role, targets, {20s, 22s});
    Attempt& attempt = builder.add_request(0, 21s, 3050ms);
    EXPECT_THAT(builder.run_checker(check_reservation), is_held());
    attempt.completed = 25s;
    EXPECT_THAT(builder.run_checker(check_reservation), is_broken("tenant-0"));
  }
}

}  // namespace
}  // namespace tierq::check
