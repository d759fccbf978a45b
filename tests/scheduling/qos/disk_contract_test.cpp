#include <gtest/gtest.h>
#include <tierq/qos/disk_scheduler.h>

#include <algorithm>
#include <chrono>
#include <vector>

// Statements of the library's headers.
namespace tierq::qos {
namespace {

using namespace std::chrono_literals;

class DiskContractTest : public testing::Test {
 protected:
  // Returns null after 1 ms if no request may run.
  Request* serve_request() {
    Request* request = scheduler_.dequeue(now_);
    now_ += request == nullptr ? 1ms : request->cost;
    if (request != nullptr) scheduler_.complete(*request, request->cost, now_);
    return request;
  }

  // Returns the time until `request` has been served.
  Duration measure_latency(Request& request) {
    const TimePoint start_time = now_;
    scheduler_.enqueue(request, now_);
    while (serve_request() != &request) continue;
    return now_ - start_time;
  }

  DiskScheduler scheduler_{{}};
  TimePoint now_;
};

TEST_F(DiskContractTest, CeilingOfATierAppliesToRequestsWithAnExpiry) {
  scheduler_.set_class_ceiling(IoClass::kBronze, 0.1);
  std::vector<Request> requests(32);
  const auto enqueue_request = [&](Request& request) {
    request = {
        .io_class = IoClass::kBronze, .cost = 500us, .feedback = {.tenant = 1, .deadline = 10s}, .expiry = now_ + 30s};
    scheduler_.enqueue(request, now_);
  };
  std::ranges::for_each(requests, enqueue_request);
  Cost service{};
  while (now_ < TimePoint(60s)) {
    if (Request* request = serve_request()) {
      service += request->cost;
      enqueue_request(*request);
    }
  }
  EXPECT_LT(service / 1ms, 6600);
}

TEST_F(DiskContractTest, BacklogEstimateIncludesOtherBackgroundClasses) {
  Request request{.io_class = IoClass::kScrub, .cost = 2ms};
  Request earlier_request = request;
  measure_latency(earlier_request);
  std::vector<Request> repairs(60, {.io_class = IoClass::kRepair, .cost = 2ms});
  for (Request& repair : repairs) scheduler_.enqueue(repair, now_);
  const Cost estimate = scheduler_.estimate_backlog(IoClass::kScrub);
  const Cost earlier_cost = measure_latency(request) - request.cost;
  EXPECT_LE(earlier_cost / 1ms, estimate / 1ms);
}

TEST_F(DiskContractTest, BacklogEstimateOfATierIncludesBackgroundWorkWithinItsRate) {
  for (const double rate : {0.0, 0.3, 0.9}) {
    for (const Duration limit_delay : {0ms, 5ms}) {
      scheduler_.set_class_rate(IoClass::kRebalance, rate);
      now_ += 10s;
      const Feedback spare_feedback{.tenant = 1, .deadline = 10s};
      std::vector<Request> requests(20, {.io_class = IoClass::kGold, .cost = 2ms, .feedback = spare_feedback});
      requests.resize(220, {.io_class = IoClass::kRebalance, .cost = 2ms, .feedback = {.limit_delay = limit_delay}});
      for (Request& request : requests) scheduler_.enqueue(request, now_);
      const Cost estimate = scheduler_.estimate_backlog(IoClass::kGold);
      Request request{.io_class = IoClass::kGold, .cost = 2ms, .feedback = spare_feedback};
      const Cost earlier_cost = measure_latency(request) - request.cost;
      EXPECT_LE(earlier_cost / 1ms, estimate / 1ms) << "rate " << rate << ", limit_delay " << limit_delay / 1ms;
      if (rate == 0) EXPECT_LE(estimate / 1ms, 2 * earlier_cost / 1ms);
      while (serve_request() != nullptr) continue;
    }
  }
}

TEST_F(DiskContractTest, RequestIsNotServedBeforeItsLimitTag) {
  Request request{.io_class = IoClass::kGold, .cost = 500us, .feedback = {.deadline = 0s, .limit_delay = 30s}};
  EXPECT_GE(measure_latency(request) / 1s, 30);
  request = {.io_class = IoClass::kRebalance, .cost = 500us, .feedback = {.deadline = 0s, .limit_delay = 1s}};
  EXPECT_GE(measure_latency(request) / 1s, 1);
}

// The earlier request's deadline has passed, so its tag no longer shows that the tenant is above its reservation.
TEST_F(DiskContractTest, LostFeedbackInheritsNoExpiredSpareTag) {
  Request request{.io_class = IoClass::kGold, .cost = 1ms, .feedback = {.tenant = 1, .deadline = 1s}};
  measure_latency(request);
  now_ += 5s;
  request = {.io_class = IoClass::kGold, .cost = 1ms, .feedback = {.tenant = 1}};
  measure_latency(request);
  EXPECT_TRUE(request.receipt.is_reserved);
}

}  // namespace
}  // namespace tierq::qos
