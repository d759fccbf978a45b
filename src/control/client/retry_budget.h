#pragma once

#include <algorithm>

#include "base/types.h"

namespace tierq {

// Limits what a process sends because nodes are merely late to a fraction of its lookups and shard I/Os: hedges,
// widened lookups and repeated attempts. When everything is late, more messages would only deepen the overload.
// Replacing a node that has failed or is silent costs nothing.
class RetryBudget {
 public:
  void record_operation() { credit_ = std::min(credit_ + 1, kMaxCredit); }

  bool try_spend() {
    if (credit_ < kOperationCountPerRetry) return false;
    credit_ -= kOperationCountPerRetry;
    return true;
  }

  // The timeout of the attempt after one that has used up `timeout`. A frame may have been lost, so the attempt is
  // made in any case; without credit, attempts become rarer.
  Duration get_next_timeout(Duration timeout) { return try_spend() ? timeout : 2 * timeout; }

  // `duration` is the time to a lookup's first reply, or a lower bound of it.
  void record_round_trip(Duration duration) {
    link_delay_ = duration < kMinLinkDelay ? Duration{} : std::min(duration, kMaxLinkDelay);
  }

  // Extends `timeout` if even the fastest member of the last lookup was so slow that no attempt might end within it.
  [[nodiscard]] Duration extend_timeout(Duration timeout) const { return std::max(timeout, 3 * link_delay_); }

 private:
  static constexpr Duration kMinLinkDelay = 200ms;  // A lookup and its write-back take two round trips.
  static constexpr Duration kMaxLinkDelay = 2s;     // A connection that is silent for longer is replaced.
  static constexpr int kOperationCountPerRetry = 50;
  static constexpr int kMaxCredit = 400 * kOperationCountPerRetry;

  int credit_ = kMaxCredit;
  Duration link_delay_{};
};

}  // namespace tierq
