#include "tierq/qos/admission_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/types.h"

namespace tierq::qos {
namespace {

class AdmissionQueueTest : public testing::Test, protected TokenSource {
 protected:
  [[nodiscard]] ClientShare get_share(TenantId /*tenant*/) const override {
    return {.reservation = kReservation, .is_below_reservation = is_below_reservation_};
  }
  void suspend_credit(TenantId /*tenant*/) override { is_credit_suspended_ = true; }
  Reply try_acquire_limit(Operation& /*operation*/, TimePoint now) override {
    return {.granted = now >= limit_time_, .retry_time = limit_time_};
  }
  Reply try_acquire_reservation(const Operation& /*operation*/, TimePoint now) override {
    return {.granted = now >= reservation_time_, .retry_time = reservation_time_};
  }
  void refund_reservation(const Operation& operation) override { refund_ += operation.price; }
  void set_backlog(TenantId /*tenant*/, Cost backlog) override { backlog_ = backlog; }

  Operation& enqueue_operation(TenantId tenant, Cost price = 1ms) {
    Operation& operation = operations_.emplace_back(Operation{.tenant = tenant, .price = price});
    queue_.enqueue(operation, {});
    return operation;
  }

  static constexpr Rate kReservation{100'000'000};
  TimePoint limit_time_;
  TimePoint reservation_time_;
  bool is_below_reservation_ = false;
  bool is_credit_suspended_ = false;
  Cost refund_{};
  Cost backlog_{};
  std::deque<Operation> operations_;
  AdmissionQueue queue_{{}, *this};
};

TEST_F(AdmissionQueueTest, WaitsForLimitTokens) {
  queue_.set_tenant(1, {}, {});
  limit_time_ = TimePoint(5ms);
  const Operation& operation = enqueue_operation(1);
  EXPECT_EQ(queue_.dequeue({}), nullptr);
  EXPECT_EQ(backlog_, 1ms);
  EXPECT_EQ(queue_.get_wakeup_time(), limit_time_);
  EXPECT_EQ(queue_.dequeue(limit_time_), &operation);
  EXPECT_EQ(backlog_, 0ms);
}

TEST_F(AdmissionQueueTest, ASuspendedOperationLeavesTheWindowAndReturnsFirst) {
  queue_.set_tenant(1, {}, {});
  Operation& upload = enqueue_operation(1, 1s);
  ASSERT_EQ(queue_.dequeue({}), &upload);
  Operation& second = enqueue_operation(1, 1s);
  const Operation& third = enqueue_operation(1);
  EXPECT_EQ(queue_.dequeue({}), nullptr);

  queue_.suspend_operation(upload, {});
  EXPECT_EQ(queue_.dequeue({}), &second);
  queue_.resume_operation(upload);
  EXPECT_EQ(queue_.dequeue({}), nullptr);
  queue_.finish_operation(second, /*completed=*/true, {});
  EXPECT_EQ(queue_.dequeue({}), &upload);
  EXPECT_EQ(queue_.dequeue({}), nullptr);
  queue_.finish_operation(upload, /*completed=*/true, {});
  EXPECT_EQ(queue_.dequeue({}), &third);
}

TEST_F(AdmissionQueueTest, AWaitForTokensInTransitLeavesATenantInsideItsReservation) {
  queue_.set_tenant(1, {.reservation = kReservation}, {});
  reservation_time_ = TimePoint(1ms);
  for (const bool is_below : {false, true}) {
    is_below_reservation_ = is_below;
    const Operation& operation = enqueue_operation(1);
    ASSERT_EQ(queue_.dequeue(reservation_time_), &operation);
    EXPECT_EQ(operation.feedback.reserved_service < 0ms, is_below);
  }
}

TEST_F(AdmissionQueueTest, ABurstEndsTheCreditAndTheAdvanceOfATenant) {
  queue_.set_tenant(1, {.reservation = kReservation}, {});
  for (const bool is_burst : {false, false, true}) {
    const Operation& operation = enqueue_operation(1, 15ms);
    ASSERT_EQ(queue_.dequeue({}), &operation);
    EXPECT_EQ(operation.feedback.reserved_service == 0ms, is_burst);
    EXPECT_EQ(is_credit_suspended_, is_burst);
  }
}

TEST(ServiceSurplus, CountsOnlyServiceWellAboveTheReservation) {
  for (const auto& [interval, expected] : {std::pair{8ms, 0ms}, std::pair{2ms, 500ms}}) {
    ServiceSurplus surplus;
    for (Duration time{}; time < 10s; time += interval)
      surplus.record_service(1ms, {100'000'000}, 1ms, TimePoint(time));
    EXPECT_EQ(surplus.get_surplus(), expected);
  }
}

TEST_F(AdmissionQueueTest, RetriesWhenNotifiedOfTokens) {
  queue_.set_tenant(1, {}, {});
  limit_time_ = kNever;
  const Operation& operation = enqueue_operation(1);
  EXPECT_EQ(queue_.get_wakeup_time(), kNever);
  limit_time_ = {};
  queue_.notify_tokens(1, {});
  EXPECT_EQ(queue_.dequeue({}), &operation);
}

TEST_F(AdmissionQueueTest, ASpareOperationCarriesTheServiceThatPrecedesItsReservation) {
  queue_.set_tenant(1, {.reservation = kReservation}, {});
  reservation_time_ = TimePoint(30ms);
  for (const Cost expected : {3ms, 4ms}) {
    const Operation& operation = enqueue_operation(1);
    ASSERT_EQ(queue_.dequeue({}), &operation);
    EXPECT_FALSE(operation.feedback.reserved);
    EXPECT_EQ(operation.feedback.reserved_service, expected);
  }
}

TEST_F(AdmissionQueueTest, AFullSpareWindowDoesNotDelayAReservedOperation) {
  queue_.set_tenant(1, {}, {});
  queue_.set_tenant(2, {.reservation = kReservation}, {});
  for (int count = 0; count < 100; ++count) enqueue_operation(1, 10ms);
  while (queue_.dequeue({}) != nullptr) {
  }
  ASSERT_GT(queue_.get_queued_count(), 0);
  const Operation& operation = enqueue_operation(2);
  EXPECT_EQ(queue_.dequeue({}), &operation);
  EXPECT_TRUE(operation.feedback.reserved);
}

TEST_F(AdmissionQueueTest, RefundsTheReservationOfAWithdrawnOperation) {
  queue_.set_tenant(1, {.reservation = kReservation}, {});
  Operation& first = enqueue_operation(1, 2ms);
  const Operation& second = enqueue_operation(1);
  queue_.finish_operation(first, /*completed=*/false, {});
  EXPECT_EQ(refund_, 2ms);
  EXPECT_EQ(queue_.dequeue({}), &second);
}

TEST_F(AdmissionQueueTest, RefusesTheLongestQueueFirst) {
  queue_.set_tenant(1, {}, {});
  queue_.set_tenant(2, {}, {});
  while (queue_.has_space(1)) enqueue_operation(1);
  EXPECT_LT(queue_.get_queued_count(), 1024);
  enqueue_operation(2);
  EXPECT_TRUE(queue_.has_space(2));
}

TEST_F(AdmissionQueueTest, KeepsToALowerQueueBound) {
  queue_.set_tenant(1, {}, {});
  queue_.set_min_queue_bound(256);
  while (queue_.has_space(1)) enqueue_operation(1);
  EXPECT_GT(queue_.get_queued_count(), 128);
  EXPECT_LT(queue_.get_queued_count(), 256);
}

TEST_F(AdmissionQueueTest, QueuesABurstOfAReservedTenantBesideOtherBacklogs) {
  for (TenantId tenant = 1; tenant <= 3; ++tenant) queue_.set_tenant(tenant, {.reservation = kReservation}, {});
  while (queue_.get_queued_count() <= 1024) enqueue_operation(1);
  while (queue_.has_space(2)) enqueue_operation(2);
  EXPECT_GT(backlog_, 50ms);
  EXPECT_LE(backlog_, 100ms);
  while (queue_.get_queued_count() < 1400) enqueue_operation(1);
  while (queue_.has_space(3)) enqueue_operation(3);
  EXPECT_LT(backlog_, 10ms);
}

TEST_F(AdmissionQueueTest, RefusesWhatTheLimitWouldDelayTooLong) {
  queue_.set_tenant(1, {.limit = {10'000'000}, .burst = 10ms}, {});
  while (queue_.has_space(1)) enqueue_operation(1);
  EXPECT_EQ(backlog_, 31ms);
  EXPECT_EQ(queue_.estimate_retry_delay(1), 1s);
}

TEST_F(AdmissionQueueTest, RemovingATenantReturnsItsQueuedOperations) {
  queue_.set_tenant(1, {}, {});
  Operation& admitted = enqueue_operation(1);
  ASSERT_EQ(queue_.dequeue({}), &admitted);
  Operation& queued = enqueue_operation(1);
  EXPECT_EQ(queue_.remove_tenant(1), std::vector{&queued});
  EXPECT_EQ(queue_.dequeue({}), nullptr);
  EXPECT_EQ(queue_.get_queued_count(), 0);
  queue_.finish_operation(admitted, /*completed=*/true, {});
  EXPECT_EQ(admitted.state, Operation::State::kIdle);
}

}  // namespace
}  // namespace tierq::qos
