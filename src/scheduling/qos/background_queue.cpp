#include "tierq/qos/background_queue.h"

#include <algorithm>

namespace tierq::qos {
namespace {

// A weight counts as at least the largest queued weight divided by this, which bounds the ratio of the waits.
constexpr double kMaxWeightRatio = 16;

// Accepts any value, because feedback arrives over the network.
double get_weight(const Request& request) {
  return request.feedback.weight > 0 ? std::min(request.feedback.weight, 1e30F) : 1;
}

}  // namespace

void BackgroundQueue::push(Request& request) {
  requests_.push_back(request);
  if (request.feedback.has_priority) ++priority_count_;
  backlog_ += request.cost + request.later_cost;
}

void BackgroundQueue::erase(Request& request) {
  requests_.erase(request);
  if (request.feedback.has_priority) --priority_count_;
  backlog_ -= request.cost + request.later_cost;
}

Request& BackgroundQueue::select_request(TimePoint now) const {
  Request& first = *requests_.get_first();
  double min_weight = 0;
  for (const Request* request = &first; request != nullptr; request = request->next)
    min_weight = std::max(min_weight, get_weight(*request) / kMaxWeightRatio);

  Request* best = &first;
  double best_priority = 0;
  for (Request* request = &first; request != nullptr; request = request->next) {
    if (request->feedback.has_priority != (priority_count_ > 0)) continue;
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
