#include "bench/check/record_builder.h"

namespace tierq::check {
namespace {

using history::Action;
using history::Attempt;
using history::Operation;
using history::Outcome;
using history::Role;

// One acknowledged put of value 2 to key 0, and its read-back.
RecordBuilder build_record(history::ValueId read_back_value, Outcome read_back_outcome = Outcome::kOk) {
  RecordBuilder builder;
  Attempt& put = builder.add_request(builder.add_tenant(), 1s, 1ms);
  put.operation = Operation::kPut;
  put.value_id = 2;
  builder.record.clients.read_back = {
      {.sent = 41s, .completed = 42s, .value_id = read_back_value, .outcome = read_back_outcome}};
  return builder;
}

TEST(SavedTest, HoldsIfReadBackReturnsLastWrite) { EXPECT_THAT(build_record(2).run_checker(check_saved), is_held()); }

TEST(SavedTest, FailsIfWriteIsLost) {
  EXPECT_THAT(build_record(1).run_checker(check_saved), is_broken("tenant tenant-0, key 0: a get returned value 1"));
}

TEST(SavedTest, FailsIfReadBackFailsWithTwoNodesDown) {
  RecordBuilder builder = build_record(0, Outcome::kError);
  builder.add_fault(Action::kKill, Role::kNode, {0, 1}, {5s, kForever});
  EXPECT_THAT(builder.run_checker(check_saved), is_broken("read-back failed"));
  builder.add_fault(Action::kKill, Role::kNode, {2}, {5s, kForever});
  EXPECT_THAT(builder.run_checker(check_saved), is_not_exercised());
}

TEST(SavedTest, IsNotExercisedWithoutReadBack) {
  RecordBuilder builder = build_record(2);
  builder.record.clients.read_back.clear();
  EXPECT_THAT(builder.run_checker(check_saved), is_not_exercised());
}

TEST(SavedTest, FailsIfReadsStopWithTwoNodesDown) {
  RecordBuilder builder = build_record(2);
  builder.add_fault(Action::kKill, Role::kNode, {0, 1}, {5s, 10s});
  builder.add_load(builder.add_tenant(), 10, {0s, 20s}, [](Attempt& attempt) {
    if (Interval{5s, 10s}.contains(attempt.sent)) attempt.outcome = Outcome::kError;
  });
  EXPECT_THAT(builder.run_checker(check_saved), is_broken("reads failed in groups with 2 of 9 members down"));

  // The stripes of a large object may lie in groups that have no member down.
  builder.add_request(0, 6s, 1ms).modeled_bytes = 4 * kMiB;
  EXPECT_THAT(builder.run_checker(check_saved), is_broken("reads failed in groups with 2 of 9 members down"));
}

// Nodes 0 and 1 are down from 5 s to 30 s, and all reads succeed but one at 6 s, which ends after `latency`.
RecordBuilder build_record_with_failure(Duration latency) {
  RecordBuilder builder = build_record(2);
  builder.add_fault(Action::kKill, Role::kNode, {0, 1}, {5s, 30s});
  builder.add_load(builder.add_tenant(), 10, {0s, 40s});
  builder.add_request(1, 6s, latency).outcome = Outcome::kError;
  return builder;
}

TEST(SavedTest, FailsIfOneRequestFailsWithTwoNodesDown) {
  RecordBuilder builder = build_record_with_failure(1ms);
  EXPECT_THAT(builder.run_checker(check_saved), is_broken("a read failed after 0.001 s with 2 of the nodes down"));
  builder.record.clients.attempts.back().operation = Operation::kList;
  EXPECT_THAT(builder.run_checker(check_saved), is_broken("a read failed"));
  builder.record.clients.attempts.back().operation = Operation::kDelete;
  EXPECT_THAT(builder.run_checker(check_saved), is_broken("a write failed"));
  builder.record.clients.attempts.back().operation = Operation::kGet;
  builder.add_fault(Action::kKill, Role::kNode, {2}, {5s, 7s});
  EXPECT_THAT(builder.run_checker(check_saved), is_held());
}

TEST(SavedTest, ObjectOfSeveralStripesMayExpireButNotFailEarlier) {
  for (const Duration latency : {1s, 10s}) {
    RecordBuilder builder = build_record_with_failure(latency);
    builder.record.clients.attempts.back().modeled_bytes = 4 * kMiB;
    EXPECT_EQ(builder.run_checker(check_saved).status, latency < 10s ? PromiseStatus::kBroken : PromiseStatus::kHeld);
  }
}

TEST(SavedTest, RequestMayExpireWithTwoNodesDownOnlyUnderCongestion) {
  RecordBuilder builder = build_record_with_failure(10s);
  builder.record.faults[0].interval.end = 17s;
  EXPECT_THAT(builder.run_checker(check_saved), is_broken("a read failed after 10.000 s"));
  builder.add_request(1, 18s, 10s).outcome = Outcome::kTimeout;
  EXPECT_THAT(builder.run_checker(check_saved), is_held());
  builder.add_request(1, 12s, 1ms).outcome = Outcome::kError;
  EXPECT_THAT(builder.run_checker(check_saved), is_broken("a read failed after 0.001 s"));
}

}  // namespace
}  // namespace tierq::check
