#pragma once

#include <algorithm>

#include "base/task.h"
#include "runtime/signal.h"

namespace tierq {

// Delays the retry of a refused operation whose request can no longer fail as busy, such as a later stripe of a
// transfer. Yields false only if `deadline` is imminent. A `retry_delay` that passes `deadline` is no reason to give
// up: a disk quotes the time to drain its queue, but has room much sooner.
inline Task<bool> wait_after_refusal(Runtime& runtime, Duration retry_delay, TimePoint deadline) {
  constexpr Duration kMinDelay = 10ms;
  const Duration remaining_time = deadline - runtime.now();
  if (remaining_time <= kMinDelay) co_return false;
  co_await sleep_for(runtime, std::max(kMinDelay, std::min(retry_delay, remaining_time / 2)));
  co_return true;
}

}  // namespace tierq
