#pragma once

#include <vector>

#include "bench/check/run_view.h"

namespace tierq::check {

// What a tenant is owed in one window.
struct Obligation {
  double units = 0;
  bool backlogged = false;
};

// Runs a first-come, first-served server at `rate` on the items that are not excused, and returns the obligation in
// each of the first `window_count` windows. No item is owed before it is `allowance` old, which must be positive.
//
// The server never holds more work than the real system has left unserved. Without that rule, work that was served
// early from spare capacity would be owed a second time. Nor can it serve a client that has timed out, so it stops
// working on an item at its deadline. In a window in which it then becomes idle, only the work that it does until
// `allowance` before each deadline is owed, because the real system may be that much later.
std::vector<Obligation> compute_obligations(const std::vector<WorkItem>& items, const StepRate& rate,
                                            std::size_t window_count, Duration allowance);

}  // namespace tierq::check
