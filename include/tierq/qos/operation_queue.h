#pragma once

#include <optional>
#include <utility>

#include "tierq/qos/client_timeout_estimator.h"
#include "tierq/qos/client_window.h"

namespace tierq::qos {

// The operations of one tenant or traffic class that wait at one client, and the order of their release.
//
// Continuations and starts of transfers are served in order of arrival, and other operations get a fifth of the service
// beside them. Two rules keep an overload from wasting that service:
//
//   1. A continuation precedes every start of a transfer whose client leaves later than its own.
//   2. Once a client has cancelled a queued operation, or a continuation has expired, the queue is *overloaded*. It
//      then starts the requests that have used little of their timeouts.
class OperationQueue {
 public:
  // Null if the queue is empty.
  [[nodiscard]] Operation* get_first() const;

  // `limit` is the tenant's, or zero.
  void insert_operation(Operation& operation, Rate limit, TimePoint now);

  // For a released operation that has to wait again. It precedes the others of its kind.
  void requeue_operation(Operation& operation);

  void erase_operation(Operation& operation);

  // Returns the operation to release next, which stays queued. One that expires by `min_expiry` could not finish.
  // Requires a queue that is not empty.
  Operation& select_operation(bool is_limited, TimePoint min_expiry, TimePoint now);

  // The earliest expiry among the next operations to release, and that of the last one. Yields no value if none expires
  // after `min_expiry`, or if the queue does not release its operations in order of arrival.
  std::optional<std::pair<TimePoint, TimePoint>> find_expiry_range(TimePoint min_expiry, TimePoint now);

  // Reports that `operation` ends while it is queued: its client has cancelled it, or else it has expired.
  void record_failure(const Operation& operation, bool is_cancelled, TimePoint now);

 private:
  // First operations of requests.
  struct ArrivalList {
    LinkedList<Operation> operations;
    Operation* last_late = nullptr;  // Up to it, operations have too little time left.
  };

  ArrivalList& get_arrival_list(const Operation& operation);
  [[nodiscard]] bool is_overloaded(TimePoint now) const { return now < overload_end_; }
  [[nodiscard]] TimePoint estimate_client_deadline(const Operation& operation, TimePoint now) const;
  [[nodiscard]] bool is_late(const Operation& operation, TimePoint min_expiry, TimePoint now) const;
  Operation& select_arrival(ArrivalList& list, bool is_limited, TimePoint min_expiry, TimePoint now);
  Operation& select_transfer(TimePoint min_expiry, TimePoint now);
  Operation* select_overtaking(bool is_limited, TimePoint min_expiry, TimePoint now);
  Operation& apply_exact_price_credit(Operation& default_operation, TimePoint min_expiry, TimePoint now);
  [[nodiscard]] TimePoint find_continuation_deadline(TimePoint now) const;
  [[nodiscard]] bool delays_continuation(const Operation& operation, TimePoint deadline, TimePoint now) const;

  LinkedList<Operation> continuations_;
  ArrivalList transfer_starts_;
  ArrivalList others_;
  Cost overtaking_debt_{};     // What transfers get before another operation overtakes them.
  Cost exact_price_credit_{};  // What operations with an exact price get before the next one with an estimate.
  TimePoint overload_end_ = TimePoint::min();
  ClientTimeoutEstimator timeouts_;  // Of the latest overload.
};

}  // namespace tierq::qos
