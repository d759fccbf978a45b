#include "runtime/loop/late_replies.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tierq {
namespace {

TEST(LateRepliesTest, SelectsTheLongestSixteenthOfTheLatenciesAtAnyScale) {
  for (const Duration unit : {Duration(1us), Duration(1ms)}) {
    LateReplies replies;
    Random random(1);
    constexpr int kCount = 32'000;
    int late_count = 0;
    for (int index = -kCount; index < kCount; ++index) {
      const auto percentile = static_cast<int>(random.draw_below(100));
      const TimePoint time(Duration(kCount + index + 1));
      replies.add_reply(time, unit * percentile);
      const bool is_late = replies.find_next_reply(time - 1ns) == time;
      if (index < 0) continue;
      late_count += is_late ? 1 : 0;
      ASSERT_TRUE(!is_late || percentile > 75) << percentile;
    }
    EXPECT_NEAR(static_cast<double>(late_count) / kCount, 1.0 / LateReplies::kRarity, 0.005);
  }
}

TEST(LateRepliesTest, YieldsTheEarliestReplyThatIsStillPending) {
  LateReplies replies;
  replies.add_reply(TimePoint(2s), 1s);
  replies.add_reply(TimePoint(1s), 1s);
  EXPECT_EQ(replies.find_next_reply({}), TimePoint(1s));
  EXPECT_EQ(replies.find_next_reply(TimePoint(1s)), TimePoint(2s));
  EXPECT_EQ(replies.find_next_reply(TimePoint(2s)), kNever);
}

}  // namespace
}  // namespace tierq
