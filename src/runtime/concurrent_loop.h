#pragma once

#include <algorithm>

#include "base/result.h"
#include "runtime/signal.h"

namespace tierq {

// Awaits `run_item(index)`, a `Task<Status>`, for every index below `item_count`, at most `max_concurrency` at a time.
// Starts no further item after a failure, and yields the first one.
template <typename RunItem>
Task<Status> run_concurrently(Runtime& runtime, std::size_t item_count, std::size_t max_concurrency, RunItem run_item) {
  struct Loop {
    Task<> run_worker() {
      while (next_index < item_count && status.ok()) status.Update(co_await run_item(next_index++));
      if (--worker_count == 0) finished.notify();
    }

    RunItem& run_item;
    std::size_t item_count;
    std::size_t worker_count;
    Signal finished;
    std::size_t next_index = 0;
    Status status;
  } loop{run_item, item_count, std::min(item_count, max_concurrency), Signal(runtime)};

  TaskScope workers;
  for (std::size_t count = loop.worker_count; count > 0; --count) workers.spawn(loop.run_worker());
  if (loop.worker_count > 0) co_await loop.finished.wait();
  co_return loop.status;
}

}  // namespace tierq
