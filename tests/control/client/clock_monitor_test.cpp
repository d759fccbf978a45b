#include "control/client/clock_monitor.h"

#include <gtest/gtest.h>

namespace tierq {
namespace {

TEST(ClockMonitorTest, ReportsTheFirstReplyOfAProcessAndAStallButNoDelay) {
  ClockMonitor monitor;
  EXPECT_TRUE(monitor.detect_stall(3, 1, 100s, TimePoint(1s)));
  EXPECT_FALSE(monitor.detect_stall(3, 1, 101s, TimePoint(3s))) << "the reply took 1 s";
  EXPECT_FALSE(monitor.detect_stall(3, 1, 103s, TimePoint(4s)));
  EXPECT_TRUE(monitor.detect_stall(3, 1, 104s + 20ms, TimePoint(5s)));
  EXPECT_FALSE(monitor.detect_stall(3, 1, 105s + 20ms, TimePoint(6s)));
  EXPECT_TRUE(monitor.detect_stall(3, 2, 1s, TimePoint(7s))) << "the node has restarted";
}

TEST(ClockMonitorTest, DriftNeitherCountsAsAStallNorHidesOne) {
  for (const Duration drift_per_second : {Duration(-100us), Duration(100us)}) {
    ClockMonitor monitor;
    Duration node_time{};
    TimePoint now;
    for (; now < TimePoint(1h); now += 1s, node_time += 1s + drift_per_second)
      ASSERT_EQ(monitor.detect_stall(0, 1, node_time, now), now == TimePoint());
    EXPECT_TRUE(monitor.detect_stall(0, 1, node_time + 20ms, now));
  }
}

}  // namespace
}  // namespace tierq
