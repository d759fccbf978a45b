#include "tierq/qos/background_queue.h"

#include <algorithm>

namespace tierq::qos {
namespace {

// A weight counts as at least the largest queued weight divided by this, which bounds the ratio of the waits.
constexpr double kMaxWeightRatio = 16;

// After this many requests with priority in a row, another one gets a turn.
constexpr int kMaxPriorityRunLength = 4;

// Accepts any value, because feedback arrives over the network.
double get_weight(const Request& request) {
  return request.feedback.weight > 0 ? std::min(request.feedback.weight, 1e30F) : 1;
}

}  // namespace

void BackgroundQueue::push(Request& request) {
  requests_.push_back(request);
  ++size_;
  if (request.feedback.has_priority) ++priority_count_;
  backlog_ += request.cost + request.later_cost;
}

void BackgroundQueue::erase(Request& request) {
  requests_.erase(request);
  --size_;
  if (request.feedback.has_priority) --priority_count_;
  priority_run_length_ = request.feedback.has_priority && size_ > priority_count_ ? priority_run_length_ + 1 : 0;
  backlog_ -= request.cost + request.later_cost;
}

Request& BackgroundQueue::select_request(TimePoint now) const {
  Request& first = *requests_.get_first();
  double min_weight = 0;
  for (const Request* request = &first; request != nullptr; request = request->next)
    min_weight = std::max(min_weight, get_weight(*request) / kMaxWeightRatio);

  const bool needs_priority = priority_count_ > 0 && priority_run_length_ < kMaxPriorityRunLength;
  Request* best = &first;
  double best_priority = 0;
  for (Request* request = &first; request != nullptr; request = request->next) {
    if (request->feedback.has_priority != needs_priority) continue;
    const auto age = static_cast<double>((now - request->arrival_time + request->earlier_wait).count());
    const auto remaining_cost = static_cast<double>(std::max(request->cost + request->later_cost, Cost(1)).count());
    const double priority = std::max(get_weight(*request), min_weight) * (1 + (age / remaining_cost));
    if (priority > best_priority) {
      best = request;
      best_priority = priority;
    }
  }
  return *best;
}

}  // namespace tierq::qos
