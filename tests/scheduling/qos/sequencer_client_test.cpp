#include "tierq/qos/sequencer_client.h"

#include <gtest/gtest.h>

#include <deque>
#include <utility>

#include "base/types.h"

namespace tierq::qos {
namespace {

constexpr Cost kUnitCost = 1ms;
constexpr Rate kTenthOfADisk{100'000'000};

// The only client of an uncongested sequencer, with one tenant.
class SequencerClientTest : public testing::Test {
 protected:
  void start_tenant(const TenantRates& rates) {
    window_.cluster = {.disk_count = 100, .reservations = {0, to_disk_count(rates.reservation), 0}};
    client_.set_tenant(1, rates, 1, now_);
    client_.accept_reply({.sequence = client_.make_report(now_).sequence, .window = 1s}, now_);
  }

  Operation& add_operation(Cost price, Duration timeout = 1h) {
    Operation& operation = operations_.emplace_back(Operation{.tenant = 1, .price = price, .expiry = now_ + timeout});
    client_.enqueue(operation, now_);
    return operation;
  }

  void finish_operation(Operation& operation) {
    client_.finish_operation(operation, SequencerClient::Outcome::kCompleted, now_);
  }

  // Yields the operation that one grant releases.
  Operation* grant_operation() {
    ++grant_count_;
    client_.accept_reply({.sequence = client_.make_report(now_).sequence,
                          .is_congested = true,
                          .window = 1s,
                          .flows = {{.tenant = 1, .granted = {.total = grant_count_}}}},
                         now_);
    return client_.dequeue(now_);
  }

  TimePoint now_{1s};
  ClientWindow window_{kUnitCost};
  SequencerClient client_{1, kUnitCost, window_};
  std::deque<Operation> operations_;
  std::uint32_t grant_count_ = 0;
};

double get_deadline_seconds(const Operation& operation) { return to_seconds(operation.feedback.deadline.value_or(1h)); }

TEST_F(SequencerClientTest, AContinuationWithTooLowAnEstimateIsQueuedAsAContinuation) {
  start_tenant({.limit = kTenthOfADisk, .burst = 10 * kUnitCost});
  for (int count = 0; count < 2; ++count) {
    client_.enqueue(operations_.emplace_back(Operation{.tenant = 1, .price = kUnitCost, .is_continuation = true}),
                    now_);
  }
  for (Operation& operation : operations_) client_.correct_estimate(operation, 20 * kUnitCost, now_);
  ASSERT_EQ(operations_.back().state, Operation::State::kQueued);
  ASSERT_EQ(client_.get_flow_status(1).continuation_price, 20 * kUnitCost);
  EXPECT_EQ(grant_operation(), &operations_.back());
  EXPECT_EQ(client_.get_flow_status(1).continuation_price, Cost{});
}

TEST_F(SequencerClientTest, DeadlineIsWhenTheReservedRateWouldFinishTheWorkInFlight) {
  start_tenant({.reservation = kTenthOfADisk});
  constexpr double kSecondsPerUnit = 0.01 / (1 + kReservationMargin);
  Operation& first = add_operation(kUnitCost);
  Operation& second = add_operation(4 * kUnitCost);
  EXPECT_NEAR(get_deadline_seconds(first), kSecondsPerUnit, 1e-3);
  EXPECT_NEAR(get_deadline_seconds(second), 5 * kSecondsPerUnit, 1e-3);

  // Service that came early delays no later deadline.
  finish_operation(first);
  finish_operation(second);
  EXPECT_NEAR(get_deadline_seconds(add_operation(kUnitCost)), kSecondsPerUnit, 1e-3);
}

TEST_F(SequencerClientTest, LaterIoOfAReservedOperationKeepsTheDeadlineOfItsRelease) {
  start_tenant({.reservation = kTenthOfADisk});
  Operation& operation = add_operation(4 * kUnitCost);
  const Duration deadline = operation.feedback.deadline.value_or(0s);
  ASSERT_GT(deadline, 30ms);
  EXPECT_EQ(client_.make_feedback(operation, now_).deadline, deadline);
  EXPECT_EQ(client_.make_feedback(operation, now_ + 20ms).deadline, deadline - 20ms);
  EXPECT_EQ(client_.make_feedback(operation, now_ + deadline + 20ms).deadline, -20ms);
  EXPECT_EQ(client_.make_feedback(operation, now_ + 5s).deadline, -64 * kUnitCost);
}

TEST_F(SequencerClientTest, GrantGoesToTheOldestOperationThatHasEnoughTimeLeft) {
  start_tenant({});
  client_.accept_reply({.sequence = client_.make_report(now_).sequence, .is_congested = true}, now_);
  const Operation& late = add_operation(kUnitCost, 100us);
  const Operation& older = add_operation(kUnitCost);
  const Operation& newer = add_operation(kUnitCost);
  for (const Operation* expected : {&older, &newer, &late}) EXPECT_EQ(grant_operation(), expected);
}

TEST_F(SequencerClientTest, GrantGoesToTheNewestAndNotTheDearestIfAllOperationsAreLate) {
  start_tenant({.limit = kTenthOfADisk});
  client_.accept_reply({.sequence = client_.make_report(now_).sequence, .is_congested = true}, now_);
  add_operation(10 * kUnitCost, 100us);
  now_ += 10us;
  const Operation& newest = add_operation(kUnitCost, 100us);
  EXPECT_EQ(grant_operation(), &newest);
}

TEST_F(SequencerClientTest, FailuresOfOneStallDoNotReverseTheOrderOfTheQueue) {
  start_tenant({});
  for (int index = 0; index < 20; ++index) add_operation(kUnitCost, 1s);
  now_ += 500ms;
  for (Operation& operation : operations_) client_.finish_operation(operation, SequencerClient::Outcome::kFailed, now_);

  client_.accept_reply({.sequence = client_.make_report(now_).sequence, .is_congested = true}, now_);
  const Operation& late = add_operation(kUnitCost, 50ms);
  const Operation& older = add_operation(kUnitCost, 1s);
  const Operation& newer = add_operation(kUnitCost, 2s);
  for (const Operation* expected : {&older, &newer, &late}) EXPECT_EQ(grant_operation(), expected);
}

TEST_F(SequencerClientTest, TheDeadlineOfAShedOperationMovesUpWhenItsTierFitsAgain) {
  start_tenant({.reservation = kTenthOfADisk});
  window_.cluster.reservations[0] = 90;
  client_.make_report(now_);
  Operation& operation = add_operation(kUnitCost);
  client_.make_feedback(operation, now_);
  EXPECT_EQ(operation.feedback.deadline, kPromiseWindow);

  window_.cluster.disk_count = 200;
  client_.make_report(now_);
  client_.make_feedback(operation, now_);
  EXPECT_LT(get_deadline_seconds(operation), 0.03);
  EXPECT_FALSE(operation.feedback.is_degraded);
}

// The weights have a tolerance of two requests.
TEST(FairQueue, TheBalanceOfASmallTenantVariesByLessThanTwoRequests) {
  FairQueue queue(kUnitCost);
  FairQueue::Account account{.rates = {.reservation = kTenthOfADisk}, .largest_price = 200ms, .is_backlogged = true};
  queue.update_account(account, TimePoint(1min));
  const double max_balance = std::exchange(account.balance, 0);
  queue.charge_service(account, account.largest_price, {});
  EXPECT_LT(max_balance - account.balance, 2 * to_double(account.largest_price));
}

TEST(FairQueue, BurstMayUseHalfOfWhatTheLimitExceedsTheReservationBy) {
  const FairQueue::Account tight{.rates = {.reservation = kTenthOfADisk, .limit = kTenthOfADisk}};
  EXPECT_FALSE(FairQueue::can_burst(tight, kUnitCost));
  const FairQueue::Account loose{.rates = {.reservation = kTenthOfADisk, .limit = {200'000'000}}};
  EXPECT_TRUE(FairQueue::can_burst(loose, 499ms));
  EXPECT_FALSE(FairQueue::can_burst(loose, 501ms));
}

TEST(Latency, AdaptsWithinSecondsFromTenSamplesPerSecond) {
  Latency latency{.mean = 500us};
  for (TimePoint now(1h); now < TimePoint(1h + 3s); now += 100ms) latency.add_sample(200ms, now);
  EXPECT_GT(latency.get_bound(), 200ms);
}

TEST(ClientWindow, StallDoesNotRaiseTheLatency) {
  ClientWindow window(kUnitCost);
  FlowLoad load;
  std::deque<Operation> operations(1000, {.price = kUnitCost, .flow_load = &load});
  for (Operation& operation : operations) window.start_operation(operation, TimePoint(1s));
  for (Operation& operation : operations) window.finish_operation(operation, true, TimePoint(6s));
  EXPECT_EQ(window.get_latency().mean, kUnitCost);
}

}  // namespace
}  // namespace tierq::qos
