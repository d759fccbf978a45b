#pragma once

#include <algorithm>

#include "base/random.h"
#include "base/types.h"

namespace tierq::rpc {

// Decides when a process replaces a connection whose pings go unanswered. TCP's exponential retransmission backoff
// would otherwise prolong a partition after it heals. On a congested link, however, each replacement discards a
// handshake and adds to the queue. So only a few connections at a time are replaced early, to probe the network.
class KeepalivePolicy {
 public:
  static constexpr Duration kMinTimeout = 1500ms;

  // No connection is replaced after a shorter silence.
  [[nodiscard]] Duration get_timeout(TimePoint now) const { return now < timeout_expiry_ ? timeout_ : kMinTimeout; }

  // The silence after which a connection is replaced without the budget, if `timeout_count` consecutive ones have been.
  static Duration draw_backoff(int timeout_count, Random& random) {
    const Duration backoff = kMinTimeout * (2 << std::min(timeout_count, kMaxDoublingCount));
    return random.draw_duration(backoff, 3 * backoff / 2);
  }

  // Returns false if the budget has no room for a replacement at `now`.
  bool try_spend(TimePoint now) {
    if (now < recovery_end_) return true;
    const TimePoint spent_time = std::max(spent_time_, now - (kMaxBurstCount * kSpendingInterval)) + kSpendingInterval;
    if (spent_time > now) return false;
    spent_time_ = spent_time;
    return true;
  }

  // Call when input ends a `silence`.
  void record_silence(Duration silence, TimePoint now) {
    if (silence < kMinTimeout || 2 * silence < get_timeout(now)) return;
    timeout_ = std::min(2 * silence, kMaxTimeout);
    timeout_expiry_ = now + kMaxTimeout;
  }

  // Call when the replacement of a silent connection gets its first input after `delay`. If that is short, a partition
  // has healed, and the other silent connections may be waiting only for their next retransmission.
  void record_recovery(Duration delay, TimePoint now) {
    if (delay < kMaxRecoveryDelay) recovery_end_ = now + kRecoveryDuration;
  }

 private:
  static constexpr Duration kMaxTimeout = 12s;
  static constexpr int kMaxDoublingCount = 2;

  // The budget suffices for the two peers that a group can spare.
  static constexpr Duration kSpendingInterval = kMinTimeout / 2;
  static constexpr int kMaxBurstCount = 4;

  static constexpr Duration kMaxRecoveryDelay = 200ms;
  static constexpr Duration kRecoveryDuration = 500ms;

  Duration timeout_{};
  TimePoint timeout_expiry_ = TimePoint::min();
  TimePoint spent_time_ = TimePoint::min();  // The budget is empty at this time.
  TimePoint recovery_end_ = TimePoint::min();
};

}  // namespace tierq::rpc
