#include "server/controller/query_queue.h"

#include <algorithm>

namespace tierq {
namespace {

constexpr int kTimeShareDivisor = 10;

// Queries that take this long in all run without a pause.
constexpr Duration kMaxBurstDuration = 2ms;

// A longer query has probably spanned a pause of the process.
constexpr Duration kMaxQueryDuration = 100ms;

}  // namespace

void QueryQueue::add_query(Query query) {
  queries_.push_back(std::move(query));
  if (queries_.size() == 1) run_queries();
}

Status QueryQueue::try_add_query(Query query) {
  if (queries_.size() >= kMaxQueryCount) return absl::UnavailableError("the controller's queue of queries is full");
  add_query(std::move(query));
  return absl::OkStatus();
}

void QueryQueue::run_queries() {
  while (!queries_.empty()) {
    const TimePoint now = runtime_.now();
    if (now < start_time_) {
      timer_.start_at(start_time_);
      return;
    }
    queries_.front()();
    queries_.pop_front();
    const Duration duration = runtime_.now() - now;
    start_time_ = std::max(start_time_, now - (kTimeShareDivisor * kMaxBurstDuration)) + duration +
                  ((kTimeShareDivisor - 1) * std::min(duration, kMaxQueryDuration));
  }
}

}  // namespace tierq
