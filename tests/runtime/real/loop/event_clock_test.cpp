#include "runtime/loop/event_clock.h"

#include <gtest/gtest.h>

namespace tierq {
namespace {

// Returns a time after `start`, without a reading by any `EventClock`.
TimePoint wait_for_later_time(TimePoint start) {
  TimePoint time = read_boot_clock();
  while (time <= start) time = read_boot_clock();
  return time;
}

TEST(EventClockTest, RepeatsTheLastReadingWithinAnEvent) {
  EventClock clock;
  const EventClock::Scope scope(clock);
  const TimePoint first_time = clock.get_recent_time();
  const TimePoint later_time = wait_for_later_time(first_time);
  EXPECT_EQ(clock.get_recent_time(), first_time);
  const TimePoint exact_time = clock.read_time();
  EXPECT_GE(exact_time, later_time);
  EXPECT_EQ(clock.get_recent_time(), exact_time);
}

TEST(EventClockTest, ReadsTheClockBetweenEventsAndAgainInTheNextOne) {
  EventClock clock;
  TimePoint time;
  {
    const EventClock::Scope scope(clock);
    time = wait_for_later_time(clock.get_recent_time());
  }
  EXPECT_GE(clock.get_recent_time(), time);
  time = wait_for_later_time(clock.get_recent_time());
  const EventClock::Scope scope(clock);
  EXPECT_GE(clock.get_recent_time(), time);
}

}  // namespace
}  // namespace tierq
