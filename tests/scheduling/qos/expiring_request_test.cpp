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

// Two clients of a tenant that reserves 100 units/s, and has used up the burst of its limit of 110.
class ExpiringQueue : public testing::Test {
 protected:
  struct Client {
    explicit Client(ClientId id) : client(id, kUnitCost, window) {}

    ClientWindow window{kUnitCost};
    SequencerClient client;
    std::deque<Operation> operations;
    int released_count = 0;
  };

  ExpiringQueue() {
    for (const ClientId id : {1, 2}) {
      Client& entry = clients_.emplace_back(id);
      entry.window.cluster = {.disk_count = 10, .client_count = 2, .reservations = {0, 0.1, 0}};
      entry.client.set_tenant(1, {.reservation = {100'000'000}, .limit = {110'000'000}, .burst = 55 * kUnitCost}, 1,
                              now_);
    }
    for (Client& entry : clients_) add_requests(entry, 100, 1min);
    while (clients_[0].released_count + clients_[1].released_count < 200) run_for(1ms);
    for (Client& entry : clients_) entry.released_count = 0;
  }

  void add_requests(Client& entry, int count, Duration timeout) {
    for (int index = 0; index < count; ++index) {
      entry.client.enqueue(
          entry.operations.emplace_back(Operation{.tenant = 1, .price = kUnitCost, .expiry = now_ + timeout}), now_);
    }
  }

  // A request completes at its release, and is refused 100 ms before its expiry.
  void run_for(Duration duration) {
    using enum SequencerClient::Outcome;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      for (Client& entry : clients_) {
        SequencerReport report = entry.client.make_report(now_);
        report.timeout = 1s;
        entry.client.accept_reply(sequencer_.process_report(report, now_).value_or(SequencerReply{}), now_);
        while (entry.client.dequeue(now_) != nullptr) continue;
        for (Operation& operation : entry.operations) {
          const bool is_released = operation.state == Operation::State::kActive;
          entry.released_count += is_released ? 1 : 0;
          if (is_released || now_ >= operation.expiry - 100ms)
            entry.client.finish_operation(operation, is_released ? kCompleted : kUnused, now_);
        }
      }
    }
  }

  TimePoint now_{1s};
  Sequencer sequencer_{kUnitCost, 1s};
  std::deque<Client> clients_;
};

TEST_F(ExpiringQueue, TheClientWhoseRequestsExpireFirstGoesFirst) {
  add_requests(clients_[0], 60, 700ms);
  add_requests(clients_[1], 60, 1300ms);
  run_for(2s);
  EXPECT_EQ(clients_[0].released_count, 60);
  EXPECT_EQ(clients_[1].released_count, 60);
}

// The expiry of a write precedes its client's timeout by the time for its commit and its reply.
TEST_F(ExpiringQueue, TheEndOfABurstOverdrawsTheRate) {
  add_requests(clients_[0], 90, 800ms);
  run_for(2s);
  EXPECT_EQ(clients_[0].released_count, 90);
}

TEST_F(ExpiringQueue, ALastingOverloadGainsLittleOverTheRate) {
  for (int step = 0; step < 200; ++step) {
    add_requests(clients_[0], 7, 500ms);
    run_for(50ms);
  }
  EXPECT_GE(clients_[0].released_count, 1050);
  EXPECT_LE(clients_[0].released_count, 1150);
}

TEST_F(ExpiringQueue, AClientWithTimeToSpareKeepsItsTurns) {
  add_requests(clients_[0], 90, 1200ms);
  add_requests(clients_[1], 10, 1min);
  run_for(250ms);
  EXPECT_EQ(clients_[1].released_count, 10);
}

}  // namespace
}  // namespace tierq::qos
