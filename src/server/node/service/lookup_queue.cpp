#include "server/node/service/lookup_queue.h"

#include <algorithm>
#include <utility>

namespace tierq {

void LookupQueue::add_lookup(absl::AnyInvocable<void(Duration)> lookup) {
  const TimePoint now = runtime_.now();
  lookups_.push_back({std::move(lookup), now});
  timer_.start_immediately();
  if (lookups_.size() > kMaxQueuedCount) run_oldest_lookup(now);
}

// A budget below the batch interval would make the loop sleep while lookups wait.
void LookupQueue::run_pass() {
  TimePoint now = runtime_.now();
  const TimePoint end_time = now + std::max(kPassBudget, runtime_.get_loop_meter().get_batch_interval());
  while (!lookups_.empty() && now < end_time) {
    for (std::size_t count = 0; count < kMinPassCount && !lookups_.empty(); ++count) run_oldest_lookup(now);
    now = runtime_.now();
  }
  if (!lookups_.empty()) timer_.start_at(now + 1ns);
}

void LookupQueue::run_oldest_lookup(TimePoint now) {
  Entry entry = std::move(lookups_.front());
  lookups_.pop_front();
  entry.lookup(now - entry.enqueue_time);
}

}  // namespace tierq
