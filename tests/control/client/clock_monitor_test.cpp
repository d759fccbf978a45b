#include "control/client/clock_monitor.h"

#include <gtest/gtest.h>

namespace tierq {
namespace {

using enum ClockComparison;

TEST(ClockMonitorTest, ReportsTheFirstReplyOfAProcessAndAStallButNoDelay) {
  ClockMonitor monitor;
  EXPECT_EQ(monitor.compare_clocks(3, 1, 100s, TimePoint(1s)), kFirstSample);
  EXPECT_EQ(monitor.compare_clocks(3, 1, 101s, TimePoint(3s)), kConsistent) << "the reply took 1 s";
  EXPECT_EQ(monitor.compare_clocks(3, 1, 103s, TimePoint(4s)), kConsistent);
  EXPECT_EQ(monitor.compare_clocks(3, 1, 104s + 20ms, TimePoint(5s)), kStalled);
  EXPECT_EQ(monitor.compare_clocks(3, 1, 105s + 20ms, TimePoint(6s)), kConsistent);
  EXPECT_EQ(monitor.compare_clocks(3, 2, 1s, TimePoint(7s)), kFirstSample) << "the node has restarted";
}

TEST(ClockMonitorTest, ShortStallsAddUp) {
  ClockMonitor monitor;
  EXPECT_EQ(monitor.compare_clocks(0, 1, 0ms, TimePoint(0ms)), kFirstSample);
  EXPECT_EQ(monitor.compare_clocks(0, 1, 16ms, TimePoint(10ms)), kConsistent);
  EXPECT_EQ(monitor.compare_clocks(0, 1, 32ms, TimePoint(20ms)), kStalled);
}

TEST(ClockMonitorTest, DriftNeitherCountsAsAStallNorHidesOne) {
  for (const Duration drift_per_second : {Duration(-100us), Duration(100us)}) {
    ClockMonitor monitor;
    Duration node_time{};
    TimePoint now;
    for (; now < TimePoint(1h); now += 1s, node_time += 1s + drift_per_second)
      ASSERT_EQ(monitor.compare_clocks(0, 1, node_time, now), now == TimePoint() ? kFirstSample : kConsistent);
    EXPECT_EQ(monitor.compare_clocks(0, 1, node_time + 20ms, now), kStalled);
  }
}

}  // namespace
}  // namespace tierq
