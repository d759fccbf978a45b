#include "bench/check/record_builder.h"

namespace tierq::check {
namespace {

using history::NodeSample;

// Two saturating tenants with the weights 1 and 3. The first has a reservation of 100.
RecordBuilder build_record(double first_rate, double second_rate, double busy_fraction = 0.96) {
  RecordBuilder builder;
  builder.add_saturating_tenant({.reservation = 100, .weight = 1}, first_rate);
  builder.add_saturating_tenant({.weight = 3}, second_rate);
  builder.sample_nodes([&](NodeId, NodeSample& sample) { sample.service_time[0] = from_seconds(0.2 * busy_fraction); });
  return builder;
}

TEST(WeightTest, SpareServiceMustBeWithinTenPercent) {
  EXPECT_THAT(build_record(103 + 109, 291).run_checker(check_weight), is_held());
  EXPECT_THAT(build_record(103 + 111, 289).run_checker(check_weight), is_broken("tenant-0"));
  EXPECT_THAT(build_record(103 + 89, 311).run_checker(check_weight), is_broken("tenant-0"));
}

TEST(WeightTest, TinyShareMayBeOffByTwoRequests) {
  RecordBuilder builder = build_record(203, 300);
  builder.add_saturating_tenant({.weight = 0.001}, 4.0 / 30);
  EXPECT_THAT(builder.run_checker(check_weight), is_held());
}

TEST(WeightTest, DisksMustBeBusy) {
  EXPECT_THAT(build_record(203, 300, 0.94).run_checker(check_weight), is_broken("94.0% busy"));
}

TEST(WeightTest, AddedNodesMustBeBusyOnlyOnceNothingIsRebalanced) {
  const auto check_idle_node = [](double busy_fraction, Duration rebalance_time, Duration start = {}) {
    RecordBuilder builder = build_record(203, 300, busy_fraction);
    builder.record.node_count = RecordBuilder::kNodeCount - 1;
    builder.add_fault(history::Action::kAddNodes, history::Role::kNode, {RecordBuilder::kNodeCount - 1}, {0s, 0s});
    for (NodeSample& sample : builder.record.samples.nodes.back()) {
      sample.service_time = {};
      sample.service_time[static_cast<std::size_t>(IoClass::kRebalance)] = sample.time >= start ? rebalance_time : 0ms;
    }
    return builder.run_checker(check_weight);
  };
  EXPECT_THAT(check_idle_node(0.96, 1ms), is_held());
  EXPECT_THAT(check_idle_node(0.94, 1ms), is_broken("94.0% busy"));
  EXPECT_THAT(check_idle_node(0.96, 0ms), is_broken("88.0% busy"));
  EXPECT_THAT(check_idle_node(0.96, 1ms, 35s), is_broken("88.0% busy"));
}

TEST(WeightTest, OneTenantCanBreakThePromiseButNotExerciseIt) {
  const auto check_one_tenant = [](double busy_fraction) {
    RecordBuilder builder = build_record(203, 300, busy_fraction);
    builder.record.tenants[1].saturated.clear();
    return builder.run_checker(check_weight);
  };
  EXPECT_THAT(check_one_tenant(0.96), is_not_exercised());
  EXPECT_THAT(check_one_tenant(0.94), is_broken("94.0% busy"));
}

TEST(WeightTest, IgnoresTenantAtItsLimit) {
  RecordBuilder builder = build_record(203, 300);
  builder.add_saturating_tenant({.weight = 10, .limit = 50}, 50);
  EXPECT_THAT(builder.run_checker(check_weight), is_held());
}

TEST(WeightTest, IgnoresTenantThatIsAtItsLimitInPartOfThePeriod) {
  const auto check_early_rate = [](double extra_rate) {
    RecordBuilder builder = build_record(203, 300);
    builder.add_load(builder.add_saturating_tenant({.weight = 3, .limit = 1000}, 300), extra_rate, {0s, 10s});
    return builder.run_checker(check_weight);
  };
  EXPECT_THAT(check_early_rate(700), is_held());
  EXPECT_THAT(check_early_rate(600), is_broken("spare units"));
}

TEST(WeightTest, IsNotExercisedOnSkewedKeysOrShortRun) {
  RecordBuilder builder = build_record(500, 100);
  builder.record.duration = 29s;
  EXPECT_THAT(builder.run_checker(check_weight), is_not_exercised());
  builder.record.duration = 40s;
  for (history::Attempt& attempt : builder.record.clients.attempts) attempt.key %= 10;
  EXPECT_THAT(builder.run_checker(check_weight), is_not_exercised());
}

TEST(WeightTest, MarginIsTheDeclaredOneUpToItsBound) {
  RecordBuilder builder = build_record(103 + 109, 291);
  builder.record.reservation_margin.fraction = 0;
  EXPECT_THAT(builder.run_checker(check_weight), is_broken("tenant-0"));

  // With a largest request of 20 units, one request in each window is 2 units per second.
  const auto check_with_margin = [](double excess_rate, ReservationMargin margin) {
    RecordBuilder other = build_record(103 + 109 + excess_rate, 291);
    other.add_request(0, 50s, 1ms, 20);
    other.record.reservation_margin = margin;
    return other.run_checker(check_weight);
  };
  EXPECT_THAT(check_with_margin(2, {.fraction = 0.03}), is_broken("tenant-0"));
  EXPECT_THAT(check_with_margin(2, {.fraction = 0.03, .request_count = 1}), is_held());
  EXPECT_THAT(check_with_margin(4, {.fraction = 0.05, .request_count = 2}), is_broken("tenant-0"));
}

// The only period is from 0 to 30 s. The cap is 100 ms of the reservation, which is 10 units.
TEST(WeightTest, AllowsTheRecordedChangeOfWorkInFlightUpToItsCap) {
  const auto check_with_work = [](int excess_units, float first_units, float last_units) {
    RecordBuilder builder = build_record(103 + 110, 290);
    builder.record.duration = 30s;
    for (int index = 0; index < excess_units; ++index) builder.add_request(0, 1s, 1ms);
    builder.record.samples.tenants[0].resize(301);
    builder.record.samples.tenants[0].front().queued_seconds = first_units / 1000;
    builder.record.samples.tenants[0].back().queued_seconds = last_units / 1000;
    return builder.run_checker(check_weight);
  };
  EXPECT_THAT(check_with_work(10, 9, 0), is_held());
  EXPECT_LT(check_with_work(10, 9, 0).uncorrected_margin, 0);
  EXPECT_THAT(check_with_work(10, 9, 9), is_broken("tenant-0"));
  EXPECT_THAT(check_with_work(20, 500, 0), is_broken("tenant-0"));
}

TEST(WeightTest, FewExcusedRequestsLeaveATenantInTheCheck) {
  const auto check_with_lost_gateway = [](std::uint32_t period) {
    RecordBuilder builder = build_record(103 + 130, 270);
    for (history::Attempt& attempt : builder.record.clients.attempts) {
      if (attempt.tenant == 0 && attempt.request % period == 0) attempt.gateway = 1;
    }
    builder.add_fault(history::Action::kPartition, history::Role::kGateway, {1}, {0s, 40s});
    return builder.run_checker(check_weight);
  };
  EXPECT_THAT(check_with_lost_gateway(20), is_broken("tenant-0"));
  EXPECT_THAT(check_with_lost_gateway(2), is_not_exercised());
}

TEST(WeightTest, BusyCoresExcuseIdleDisksButNoShares) {
  const auto check_with_cpu = [](double first_rate, Duration cpu_time) {
    RecordBuilder builder = build_record(first_rate, 300, 0.5);
    builder.record.cpu_time = {.nodes = cpu_time, .core_count = 2};
    return builder.run_checker(check_weight);
  };
  EXPECT_THAT(check_with_cpu(203, 77s), is_held());
  EXPECT_THAT(check_with_cpu(203, 75s), is_broken("50.0% busy"));
  EXPECT_THAT(check_with_cpu(250, 77s), is_broken("tenant-0"));
}

}  // namespace
}  // namespace tierq::check
