#include "scheduling/tierq_policy/link_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace tierq {
namespace {

constexpr Duration kMaxDelay = 100ms;
constexpr Cost kDemand = 4000ms;

class LinkWindowTest : public testing::Test {
 protected:
  // Keeps as much of `kDemand` in flight as the window allows. A lookup ends every millisecond.
  void run_load(Duration duration, const std::function<Duration(Cost)>& get_lookup_duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (in_flight_ = {}; in_flight_ < kDemand && window_.has_room(in_flight_);) in_flight_ += 10ms;
      min_in_flight_ = std::min(min_in_flight_, in_flight_);
      window_.record_lookup(get_lookup_duration(in_flight_), in_flight_, now_);
    }
  }

  void run_load(Duration duration, Duration lookup_duration) {
    run_load(duration, [lookup_duration](Cost) { return lookup_duration; });
  }

  LinkWindow window_{kMaxDelay, 32ms};
  TimePoint now_{1h};
  Cost in_flight_{};
  Cost min_in_flight_ = kDemand;
};

TEST_F(LinkWindowTest, KeepsAQueueShortAndTheLinkBusyAndEndsWithIt) {
  run_load(1s, 1ms);
  const auto queue = [](Cost in_flight) { return 1ms + (std::max(in_flight - 200ms, Cost{}) / 2); };
  run_load(10s, queue);
  for (int step = 0; step < 100; ++step) {
    run_load(100ms, queue);
    ASSERT_LT(queue(in_flight_), 2 * kMaxDelay);
    ASSERT_GE(in_flight_, 200ms);
  }
  EXPECT_GE(window_.get_reply_delay(), queue(in_flight_));
  run_load(1s, 1ms);
  EXPECT_FALSE(window_.is_bounded());
  EXPECT_EQ(window_.get_reply_delay(), 0s);
}

TEST_F(LinkWindowTest, DistanceBecomesTheBaseline) {
  run_load(1s, 1ms);
  run_load(3s, 400ms);
  EXPECT_FALSE(window_.is_bounded());
  EXPECT_GE(min_in_flight_, kDemand / 2);
}

TEST_F(LinkWindowTest, SlowNodesSetNoBound) {
  int count = 0;
  run_load(10s, [&](Cost) { return count++ % 8 == 0 ? 1ms : 300ms; });
  EXPECT_EQ(min_in_flight_, kDemand);
}

TEST_F(LinkWindowTest, AStallSetsNoBound) {
  run_load(1s, 1ms);
  now_ += 5s;
  for (Duration duration = 5s; duration > 0s; duration -= 1ms) window_.record_lookup(duration, kDemand, now_);
  run_load(1s, 1ms);
  EXPECT_EQ(min_in_flight_, kDemand);
}

}  // namespace
}  // namespace tierq
