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

TEST(BackgroundQueue, PrefersTheLargerWeightWithoutStarvingTheSmaller) {
  const Request heavy{.cost = 2ms, .feedback = {.weight = std::numeric_limits<float>::infinity()}};
  EXPECT_TRUE(is_second_selected({.cost = 2ms, .earlier_wait = 10ms}, heavy));
  EXPECT_FALSE(is_second_selected({.cost = 2ms, .earlier_wait = 50ms}, heavy));
}

}  // namespace
}  // namespace tierq::qos
