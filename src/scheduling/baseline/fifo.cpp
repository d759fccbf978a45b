#include "scheduling/baseline/fifo.h"

namespace tierq::baseline {

FifoScheduler::FifoScheduler(std::uint64_t slice_size, std::optional<double> background_share)
    : slice_size_(slice_size), is_throttled_(background_share), throttled_(background_share.value_or(1)) {}

void FifoScheduler::append_request(qos::Request& request) {
  requests_.push_back(&request);
  backlog_ += request.cost;
}

void FifoScheduler::release_background(TimePoint now) {
  while (throttled_.get_tag() <= now) append_request(throttled_.pop_first());
}

void FifoScheduler::enqueue(qos::Request& request, TimePoint now) {
  release_background(now);
  request.arrival_time = now;
  if (is_throttled_ && qos::is_background(request.io_class)) {
    throttled_.push(request, now);
  } else {
    append_request(request);
  }
}

void FifoScheduler::cancel(qos::Request& request) {
  if (throttled_.erase(request)) return;
  std::erase(requests_, &request);
  backlog_ -= request.cost;
}

qos::Request* FifoScheduler::dequeue(TimePoint now) {
  release_background(now);
  if (requests_.empty()) return nullptr;
  qos::Request* request = requests_.front();
  requests_.pop_front();
  backlog_ -= request->cost;
  request->receipt = {};
  return request;
}

}  // namespace tierq::baseline
