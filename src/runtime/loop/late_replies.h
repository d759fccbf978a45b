#pragma once

#include <functional>
#include <queue>
#include <vector>

#include "base/types.h"

namespace tierq {

// The times of the pending replies that batching must not delay: those whose latency is in the top 1 / `kRarity`. So
// the tail does not pay for the batch interval, and the extra passes are few. See journal/451-batching-and-the-tail.md.
class LateReplies {
 public:
  static constexpr int kRarity = 16;

  void add_reply(TimePoint time, Duration latency) {
    // The steps up and down cancel where one latency in `kRarity` exceeds the threshold.
    const Duration step = (threshold_ / kStepDivisor) + 1ns;
    if (latency <= threshold_) {
      threshold_ -= step;
      return;
    }
    threshold_ += (kRarity - 1) * step;
    times_.push(time);
  }

  // Forgets the replies up to `time`. Returns the time of the next one, or `kNever`.
  TimePoint find_next_reply(TimePoint time) {
    while (!times_.empty() && times_.top() <= time) times_.pop();
    return times_.empty() ? kNever : times_.top();
  }

 private:
  static constexpr int kStepDivisor = 1024;

  Duration threshold_ = 1ms;
  std::priority_queue<TimePoint, std::vector<TimePoint>, std::greater<>> times_;
};

}  // namespace tierq
