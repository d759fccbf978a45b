#include "bench/check/record_builder.h"

namespace tierq::check {
namespace {

using history::Attempt;
using history::Outcome;

// Tenant 0 sends 200 requests per second of 1 ms, and tenant 1 starts at 10 s. The longest I/O takes 3 ms, so the bound
// is 15 ms. `edit` changes every `period`th request of tenant 0 from 20 s to 30 s.
RecordBuilder build_record(std::uint32_t period, const std::function<void(Attempt&)>& edit) {
  RecordBuilder builder;
  builder.add_load(builder.add_tenant({.reservation = 260}), 200, {0s, 40s}, [&](Attempt& attempt) {
    if (Interval{20s, 30s}.contains(attempt.sent) && attempt.request % period == 0) edit(attempt);
  });
  builder.add_load(builder.add_tenant(), 10, {10s, 40s});
  builder.sample_nodes([](NodeId, history::NodeSample& sample) { sample.longest_io = 3ms; });
  return builder;
}

RecordBuilder build_slow_record(std::uint32_t period, Duration latency) {
  return build_record(period, [&](Attempt& attempt) { attempt.completed = attempt.sent + latency; });
}

TEST(IsolationTest, BoundIsTwiceTheBaselinePlusTenMillisecondsPlusTheLongestIo) {
  EXPECT_THAT(build_slow_record(50, 15ms).run_checker(check_isolation), is_held());
  EXPECT_THAT(build_slow_record(50, 15'100us).run_checker(check_isolation), is_broken("allows 15.0 ms"));
}

TEST(IsolationTest, OneRequestInAHundredMayBeSlow) {
  EXPECT_THAT(build_slow_record(100, 1s).run_checker(check_isolation), is_held());
  EXPECT_THAT(build_slow_record(95, 1s).run_checker(check_isolation), is_broken("tenant-0"));
}

TEST(IsolationTest, RefusedRequestIsInfinitelySlow) {
  const RecordBuilder builder = build_record(50, [](Attempt& attempt) { attempt.outcome = Outcome::kBusy; });
  EXPECT_THAT(builder.run_checker(check_isolation), is_broken("p99 of inf"));
}

TEST(IsolationTest, FailsOnOneRefusedConnection) {
  const RecordBuilder builder = build_record(5000, [](Attempt& attempt) { attempt.outcome = Outcome::kDisconnected; });
  EXPECT_THAT(builder.run_checker(check_isolation), is_broken("could not connect"));
}

TEST(IsolationTest, JudgesOnlyWindowsWithoutAFault) {
  RecordBuilder builder = build_slow_record(50, 1s);
  history::Fault& fault = builder.add_fault(history::Action::kPause, history::Role::kNode, {0}, {20s, 30s});
  EXPECT_THAT(builder.run_checker(check_isolation), is_held());
  fault.interval.end = 21s;
  EXPECT_THAT(builder.run_checker(check_isolation), is_broken("tenant-0"));
}

// A server at the reserved rate gains 60 requests per second, so it works off each second of an outage in 3.3 s.
TEST(IsolationTest, JudgesNoWindowInWhichTheBacklogOfItsOwnClientLasts) {
  const auto check_pause = [](history::Role role, Interval interval, bool is_abandoned = false) {
    RecordBuilder builder = build_slow_record(50, 1s);
    for (Attempt& attempt : builder.record.clients.attempts) {
      if (!is_abandoned && interval.contains(attempt.sent)) attempt.completed = interval.end + 1ms;
    }
    builder.add_fault(history::Action::kPause, role, {0}, interval);
    return builder.run_checker(check_isolation);
  };
  EXPECT_THAT(check_pause(history::Role::kClient, {20s, 22s}), is_held());
  EXPECT_THAT(check_pause(history::Role::kClient, {20s, 21s}), is_broken("tenant-0"));
  EXPECT_THAT(check_pause(history::Role::kClient, {20s, 22s}, /*is_abandoned=*/true), is_broken("tenant-0"));
  EXPECT_THAT(check_pause(history::Role::kGateway, {20s, 22s}), is_broken("tenant-0"));
}

TEST(IsolationTest, IsNotExercisedWithoutABaselineOrAboveEightyPercent) {
  RecordBuilder early = build_slow_record(50, 1s);
  early.add_request(1, 4900ms, 1ms);
  EXPECT_THAT(early.run_checker(check_isolation), is_not_exercised());
  RecordBuilder heavy = build_slow_record(50, 1s);
  heavy.add_request(0, 35s, 1ms, 9);
  EXPECT_THAT(heavy.run_checker(check_isolation), is_not_exercised());
}

}  // namespace
}  // namespace tierq::check
