#include "bench/check/record_builder.h"

namespace tierq::check {
namespace {

using history::Action;
using history::Outcome;
using history::Role;

RecordBuilder build_record(Outcome outcome, Duration latency) {
  RecordBuilder builder;
  builder.add_request(builder.add_tenant(), 0s, 1ms);
  builder.add_request(0, 5s, latency).outcome = outcome;
  return builder;
}

TEST(AnsweredTest, AcceptsEveryKindOfReply) {
  for (const Outcome outcome : {Outcome::kOk, Outcome::kNotFound, Outcome::kBusy, Outcome::kError}) {
    const Verdict verdict = build_record(outcome, 9s).run_checker(check_answered);
    EXPECT_THAT(verdict, is_held());
    EXPECT_NEAR(*verdict.margin, 0.1, 1e-9);
  }
}

TEST(AnsweredTest, FailsOnMissingLateOrIncompleteReply) {
  EXPECT_THAT(build_record(Outcome::kTimeout, 10s).run_checker(check_answered), is_broken("no reply"));
  EXPECT_THAT(build_record(Outcome::kOk, 11s).run_checker(check_answered), is_broken("no reply"));
  EXPECT_THAT(build_record(Outcome::kBusyWithoutDelay, 1ms).run_checker(check_answered), is_broken("retry delay"));
  EXPECT_THAT(build_record(Outcome::kDisconnected, 1ms).run_checker(check_answered), is_broken("connection"));
}

TEST(AnsweredTest, ExcusesOnlyOutageOfOwnGateway) {
  RecordBuilder builder = build_record(Outcome::kTimeout, 10s);
  builder.add_fault(Action::kPause, Role::kNode, {0, 1, 2, 3}, {4s, 20s});
  builder.add_fault(Action::kPause, Role::kGateway, {1}, {4s, 20s});
  EXPECT_THAT(builder.run_checker(check_answered), is_broken("gateway 0"));
  builder.add_fault(Action::kPause, Role::kGateway, {0}, {4s, 20s});
  EXPECT_THAT(builder.run_checker(check_answered), is_held());
  EXPECT_EQ(builder.run_checker(check_answered).excused_fraction, 0.5);
}

TEST(AnsweredTest, IsNotExercisedWithoutRequests) {
  EXPECT_THAT(RecordBuilder().run_checker(check_answered), is_not_exercised());
}

TEST(AnsweredTest, PauseThatEndedLongBeforeTheDeadlineIsNoExcuse) {
  RecordBuilder builder = build_record(Outcome::kTimeout, 10s);
  history::Fault& fault = builder.add_fault(Action::kPause, Role::kGateway, {0}, {6s, 7s});
  EXPECT_THAT(builder.run_checker(check_answered), is_broken("no reply"));
  fault.action = Action::kPartition;
  EXPECT_THAT(builder.run_checker(check_answered), is_held());
}

}  // namespace
}  // namespace tierq::check
