#pragma once

#include "tierq/qos/linked_list.h"
#include "tierq/qos/request.h"

namespace tierq::qos {

// The queued requests of one background class. Requests with priority get four of five turns. Among equals, the next
// one has the highest
//
//   weight * (1 + time since the I/O arrived / its remaining cost)
//
// So an I/O that has started tends to finish before the next starts, a short I/O passes a long one, and none starves.
class BackgroundQueue {
 public:
  void push(Request& request);

  // Requires `request` to be queued.
  void erase(Request& request);

  [[nodiscard]] bool empty() const { return requests_.get_first() == nullptr; }

  // The cost of the queued requests, with their later slices.
  [[nodiscard]] Cost get_backlog() const { return backlog_; }

  // The cost of the slice that has been queued longest. Requires a queued request.
  [[nodiscard]] Cost get_slice_cost() const { return requests_.get_first()->cost; }

  // Requires a queued request. The time is linear in their number.
  [[nodiscard]] Request& select_request(TimePoint now) const;

 private:
  LinkedList<Request> requests_;
  std::size_t size_ = 0;
  std::size_t priority_count_ = 0;
  int priority_run_length_ = 0;  // Of the requests that have left while one without priority waited.
  Cost backlog_{};
};

}  // namespace tierq::qos
