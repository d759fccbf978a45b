#include "runtime/loop/batch_interval.h"

#include <gtest/gtest.h>

namespace tierq {
namespace {

void record_wakeups(BatchInterval& interval, Duration delay) {
  for (int count = 0; count < 200; ++count) interval.record_wakeup(delay);
}

TEST(BatchIntervalTest, IsZeroUnlessEnabled) {
  BatchInterval interval;
  interval.set_io_time(60ms);
  record_wakeups(interval, 1ms);
  EXPECT_EQ(interval.get_interval(), 0s);
}

TEST(BatchIntervalTest, SlowDisksLengthenItOnlyWhileCpuTimeIsScarce) {
  BatchInterval interval;
  interval.set_minimum(250us);
  interval.set_io_time(20ms);
  record_wakeups(interval, 10us);
  EXPECT_EQ(interval.get_interval(), 250us);
  record_wakeups(interval, 1ms);
  EXPECT_EQ(interval.get_interval(), 10ms);
}

// Each pass takes 1 ms and a quarter of the interval.
TEST(BatchIntervalTest, LeavesABusyLoopHalfIdleIfTheDisksAreSlowEnough) {
  for (const auto& [io_time, expected] : {std::pair<Duration, Duration>(20ms, 4ms), {500us, 250us}}) {
    BatchInterval interval;
    interval.set_minimum({});
    interval.set_io_time(io_time);
    for (int count = 0; count < 500; ++count) interval.record_pass(1ms + (interval.get_interval() / 4));
    EXPECT_NEAR(to_seconds(interval.get_interval()), to_seconds(expected), 1e-5);
  }
}

TEST(BatchIntervalTest, FollowsContentionAndForgetsAPause) {
  BatchInterval interval;
  interval.set_minimum(250us);
  interval.record_wakeup(5s);
  EXPECT_LT(interval.get_interval(), 500us);
  record_wakeups(interval, 5s);
  EXPECT_EQ(interval.get_interval(), 2ms);
  record_wakeups(interval, 20us);
  EXPECT_EQ(interval.get_interval(), 250us);
}

}  // namespace
}  // namespace tierq
