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

 private:
  static constexpr int kOperationCountPerRetry = 50;
  static constexpr int kMaxCredit = 400 * kOperationCountPerRetry;

  int credit_ = kMaxCredit;
};

}  // namespace tierq
