#include <gtest/gtest.h>

#include <deque>
#include <vector>

#include "base/types.h"
#include "tierq/qos/sequencer.h"
#include "tierq/qos/sequencer_client.h"

namespace tierq::qos {
namespace {

constexpr Cost kUnitCost = 1ms;

// One client of an idle cluster. Its tenant reserves 2.5 units/s with a limit of 3, and starts with a debt of several
// seconds.
class ExpiringRequest : public testing::Test {
 protected:
  ExpiringRequest() {
    window_.cluster = {.disk_count = 10, .reservations = {0, 0.0025, 0}};
    client_.set_tenant(1, {.reservation = {2'500'000}, .limit = {3'000'000}, .burst = 16 * kUnitCost}, 1, now_);
    for (int index = 0; index < 3; ++index) EXPECT_TRUE(run_request(11 * kUnitCost, 1min));
  }

  void exchange_report() {
    SequencerReport report = client_.make_report(now_);
    report.timeout = 1s;
    client_.accept_reply(sequencer_.process_report(report, now_).value_or(SequencerReply{}), now_);
    client_.dequeue(now_);
  }

  // Returns whether the request was released while a tenth of `timeout` was left.
  bool run_request(Cost price, Duration timeout) {
    Operation& operation = operations_.emplace_back(Operation{.tenant = 1, .price = price, .expiry = now_ + timeout});
    client_.enqueue(operation, now_);
    do {
      now_ += 5ms;
      exchange_report();
    } while (operation.state == Operation::State::kQueued && now_ < operation.expiry - (timeout / 10));
    const bool is_released = operation.state != Operation::State::kQueued;
    using enum SequencerClient::Outcome;
    client_.finish_operation(operation, is_released ? kCompleted : kUnused, now_);
    return is_released;
  }

  TimePoint now_{1s};
  Sequencer sequencer_{kUnitCost, 1s};
  ClientWindow window_{kUnitCost};
  SequencerClient client_{1, kUnitCost, window_};
  std::deque<Operation> operations_;
};

TEST_F(ExpiringRequest, IsReleasedIfTheReservationFinishesItInTime) { EXPECT_TRUE(run_request(kUnitCost, 1s)); }

TEST_F(ExpiringRequest, WaitsIfTheReservationWouldNot) { EXPECT_FALSE(run_request(11 * kUnitCost, 1s)); }

TEST_F(ExpiringRequest, ShortTimeoutsGainNothingOverTheReservation) {
  int released_count = 0;
  for (const TimePoint end = now_ + 4s; now_ < end;) released_count += run_request(kUnitCost, 500ms) ? 1 : 0;
  EXPECT_GE(released_count, 9);
  EXPECT_LE(released_count, 12);
}

// A window needs seven requests, and the reserved rate alone releases 6.3. The client backs off after each refusal.
TEST_F(ExpiringRequest, RefusalsAndTheirBackoffCountAsDemand) {
  client_.set_tenant(1, {.reservation = {2'500'000}, .limit = {2'500'000}, .burst = 16 * kUnitCost}, 2, now_);
  std::vector<TimePoint> release_times;
  int refusal_count = 0;
  for (const TimePoint end = now_ + 60s; now_ < end;) {
    if (run_request(4100us, 1s)) {
      release_times.push_back(now_);
    } else {
      ++refusal_count;
      exchange_report();
      now_ += 120ms;
    }
  }
  EXPECT_GE(refusal_count, 20);
  ASSERT_GE(release_times.size(), 30);
  for (std::size_t index = 7; index < release_times.size(); ++index) {
    EXPECT_LE(to_seconds(release_times[index] - release_times[index - 7]), 10) << "release " << index;
  }
}

}  // namespace
}  // namespace tierq::qos
