#pragma once

#include <deque>

#include "runtime/runtime.h"

namespace tierq {

// Holds the lookups of spare requests while a node lacks CPU time. Each pass of the event loop handles all other
// messages first, and then these for a bounded time. Every request begins with a lookup, so this bounds all spare work,
// and reserved work waits for one short pass only. The gateways' `StartWindow`s keep the queue short.
class LookupQueue {
 public:
  static constexpr Duration kPassBudget = 500us;

  // A pass runs this many in any case, so that its fixed cost stays small on a slow CPU.
  static constexpr std::size_t kMinPassCount = 16;

  // Beyond this, the oldest lookup runs at once.
  static constexpr std::size_t kMaxQueuedCount = 512;

  explicit LookupQueue(Runtime& runtime) : runtime_(runtime), timer_(runtime.get_timers(), [this] { run_pass(); }) {}

  // `lookup` is called with the time that it has waited.
  void add_lookup(absl::AnyInvocable<void(Duration)> lookup);

 private:
  struct Entry {
    absl::AnyInvocable<void(Duration)> lookup;
    TimePoint enqueue_time;
  };

  void run_pass();
  void run_oldest_lookup(TimePoint now);

  Runtime& runtime_;
  std::deque<Entry> lookups_;
  Timer timer_;
};

}  // namespace tierq
