#include "bench/check/record_builder.h"

namespace tierq::check {
namespace {

using history::Action;
using history::Attempt;
using history::NodeSample;
using history::Outcome;
using history::Role;

// Node 0 is paused from 10 s to 15 s, and one request in five is refused from then until `recovery_time`.
RecordBuilder build_record(Duration recovery_time = 17s) {
  RecordBuilder builder;
  builder.add_fault(Action::kPause, Role::kNode, {0}, {10s, 15s});
  builder.add_load(builder.add_tenant(), 100, {0s, 40s}, [&](Attempt& attempt) {
    if (Interval{10s, recovery_time}.contains(attempt.sent) && attempt.request % 5 == 0)
      attempt.outcome = Outcome::kBusy;
  });
  builder.sample_nodes([](NodeId, NodeSample& sample) { sample.queued_count = 500; });
  return builder;
}

TEST(OverloadTest, GoodputMustReturnWithinTwoSeconds) {
  EXPECT_THAT(build_record(17s).run_checker(check_overload), is_held());
  EXPECT_THAT(build_record(18s).run_checker(check_overload), is_broken("goodput was 80.0%"));
}

// Tenants use `tenant_share` of the disks' time until the resume, when repair starts. Goodput stays at 80%.
Verdict check_with_repair(double tenant_share, double repair_share) {
  RecordBuilder builder = build_record(18s);
  builder.sample_nodes([&](NodeId, NodeSample& sample) {
    if (sample.time > 15s) {
      RecordBuilder::set_repair_share(sample, repair_share, repair_share);
    } else {
      sample.service_time[static_cast<std::size_t>(IoClass::kSilver)] = from_seconds(0.2 * tenant_share);
    }
  });
  return builder.run_checker(check_overload);
}

TEST(OverloadTest, GoodputNeedNotIncludeTheFloorOfNewRepair) {
  EXPECT_THAT(check_with_repair(1, 0.15), is_held());
  EXPECT_THAT(check_with_repair(1, 0.1), is_broken("goodput was 88.9%"));
}

TEST(OverloadTest, RepairAboveItsFloorOrInIdleTimeExcusesNoGoodput) {
  EXPECT_THAT(check_with_repair(0.9, 0.9), is_broken("goodput was 84.7%"));
  EXPECT_THAT(check_with_repair(0.5, 0.5), is_broken("goodput was 80.0%"));
}

TEST(OverloadTest, LostCapacityExcusesGoodputOnlyIfTenantsUsedIt) {
  const auto check_with_lost_nodes = [](double tenant_share) {
    RecordBuilder builder = build_record(18s);
    builder.add_fault(Action::kKill, Role::kNode, {10, 11}, {12s, kForever});
    builder.sample_nodes([&](NodeId, NodeSample& sample) {
      sample.service_time[static_cast<std::size_t>(IoClass::kSilver)] = from_seconds(0.2 * tenant_share);
    });
    return builder.run_checker(check_overload);
  };
  EXPECT_THAT(check_with_lost_nodes(1), is_held());
  EXPECT_THAT(check_with_lost_nodes(0.5), is_broken("goodput was 80.0%"));
}

TEST(OverloadTest, IsNotExercisedByAPauseWithoutAResume) {
  RecordBuilder builder = build_record();
  builder.record.faults[0].interval.end = kForever;
  EXPECT_THAT(builder.run_checker(check_overload), is_not_exercised());
}

TEST(OverloadTest, ShortPauseCanBreakThePromiseButNotExerciseIt) {
  const auto check_short_pause = [](Duration recovery_time) {
    RecordBuilder builder = build_record(recovery_time);
    builder.record.faults[0].interval.end = 11s;
    return builder.run_checker(check_overload);
  };
  EXPECT_THAT(check_short_pause(13s), is_not_exercised());
  EXPECT_THAT(check_short_pause(14s), is_broken("goodput was 80.0%"));
}

TEST(OverloadTest, GoodputNeedNotExceedDemand) {
  RecordBuilder builder = build_record();
  builder.add_load(builder.add_tenant(), 500, {0s, 12s});
  EXPECT_THAT(builder.run_checker(check_overload), is_held());
}

TEST(OverloadTest, GoodputNeedNotExceedALoweredLimit) {
  RecordBuilder builder = build_record(18s);
  builder.record.tenants[0].policies.push_back({.from = 12s, .policy = {.limit = 95}});
  EXPECT_THAT(builder.run_checker(check_overload), is_broken("goodput was 84.2%"));
  builder.record.tenants[0].policies.back().policy.limit = 80;
  EXPECT_THAT(builder.run_checker(check_overload), is_held());
}

TEST(OverloadTest, NodeMustStayBelowOneThousand) {
  RecordBuilder builder = build_record();
  builder.record.samples.nodes[3][120].max_queued_count = 999;
  EXPECT_THAT(builder.run_checker(check_overload), is_held());
  builder.record.samples.nodes[3][120].max_queued_count = 1000;
  EXPECT_THAT(builder.run_checker(check_overload), is_broken("node 3 held 1000"));
}

TEST(OverloadTest, ClusterBoundCountsPausedNodesAndGrowsWithNodeCount) {
  RecordBuilder builder = build_record();
  builder.record.samples.gateways = {{{.time = 12s, .queued_count = 4000}, {.time = 13s}}};
  EXPECT_THAT(builder.run_checker(check_overload), is_broken("the cluster held 10000"));
  builder.record.node_count = 120;
  EXPECT_THAT(builder.run_checker(check_overload), is_held());
}

TEST(OverloadTest, FailsOnDiskTimeForExpiredRequestEvenWithoutPause) {
  RecordBuilder builder = build_record();
  builder.record.faults.clear();
  EXPECT_THAT(builder.run_checker(check_overload), is_not_exercised());
  builder.record.samples.nodes[3][120].expired_time = 1ms;
  EXPECT_THAT(builder.run_checker(check_overload), is_broken("expired"));
}

TEST(OverloadTest, FailsOnReadForClientThatHasGoneForASecond) {
  const auto check_read_at = [](Duration time) {
    RecordBuilder builder = build_record();
    builder.add_fault(Action::kKill, Role::kClient, {0}, {25s, 30s});
    builder.record.samples.tenants[0].resize(400);
    builder.record.samples.tenants[0][get_tick_index(time)].has_active_read = true;
    return builder.run_checker(check_overload);
  };
  EXPECT_THAT(check_read_at(25'900ms), is_held());
  EXPECT_THAT(check_read_at(26'100ms), is_broken("1.1 s after its client had gone"));
  EXPECT_THAT(check_read_at(30s), is_held());
}

TEST(OverloadTest, QueueBoundsApplyWithoutPause) {
  RecordBuilder builder = build_record();
  builder.record.faults.clear();
  builder.record.samples.nodes[3][120].max_queued_count = 1000;
  EXPECT_THAT(builder.run_checker(check_overload), is_broken("node 3 held 1000"));
  builder.record.samples.nodes[3][120].max_queued_count = 0;
  builder.record.samples.gateways = {{{.time = 20s, .queued_count = 4000}, {.time = 21s}}};
  EXPECT_THAT(builder.run_checker(check_overload), is_broken("the cluster held 10000"));
}

}  // namespace
}  // namespace tierq::check
