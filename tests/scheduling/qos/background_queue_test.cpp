#include "tierq/qos/background_queue.h"

#include <gtest/gtest.h>

#include "base/types.h"

namespace tierq::qos {
namespace {

// Whether `second` is served before `first`, which was queued before it.
bool is_second_selected(Request first, Request second) {
  BackgroundQueue queue;
  queue.push(first);
  queue.push(second);
  return &queue.select_request(TimePoint(1ms)) == &second;
}

TEST(BackgroundQueue, ServesEqualRequestsInOrderOfArrival) {
  EXPECT_FALSE(is_second_selected({.cost = 2ms}, {.cost = 2ms}));
}

TEST(BackgroundQueue, FinishesAStartedIoBeforeTheNext) {
  EXPECT_TRUE(is_second_selected({.cost = 2ms, .later_cost = 20ms}, {.cost = 2ms, .later_cost = 18ms}));
}

TEST(BackgroundQueue, ServesARequestWithPriorityBeforeAnyWeight) {
  EXPECT_TRUE(is_second_selected({.cost = 2ms, .feedback = {.weight = 1e9}},
                                 {.cost = 2ms, .feedback = {.has_priority = true}}));
}

TEST(BackgroundQueue, AStreamOfRequestsWithPriorityStarvesNoOther) {
  Request read{.cost = 2ms};
  Request write{.cost = 2ms, .feedback = {.has_priority = true}};
  BackgroundQueue queue;
  queue.push(read);
  queue.push(write);
  int read_count = 0;
  for (int turn = 0; turn < 100; ++turn) {
    Request& request = queue.select_request(TimePoint(1ms));
    read_count += &request == &read ? 1 : 0;
    queue.erase(request);
    queue.push(request);
  }
  EXPECT_EQ(read_count, 20);
}

TEST(BackgroundQueue, PrefersTheLargerWeightWithoutStarvingTheSmaller) {
  const Request heavy{.cost = 2ms, .feedback = {.weight = std::numeric_limits<float>::infinity()}};
  EXPECT_TRUE(is_second_selected({.cost = 2ms, .earlier_wait = 10ms}, heavy));
  EXPECT_FALSE(is_second_selected({.cost = 2ms, .earlier_wait = 50ms}, heavy));
}

}  // namespace
}  // namespace tierq::qos
