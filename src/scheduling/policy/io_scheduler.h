#pragma once

#include <cstdint>

#include "base/types.h"
#include "tierq/qos/request.h"

namespace tierq {

// Orders the I/O of one disk, which serves one request at a time. The disk bounds the queue length, cuts long
// background I/O into slices that it enqueues one after another, and drops expired requests.
class IoScheduler {
 public:
  virtual ~IoScheduler() = default;

  // Whether a tenant's request would be served soon enough. If not, it is refused as busy.
  [[nodiscard]] virtual bool has_space(const qos::Feedback& /*feedback*/) const { return true; }

  // The part of the disk's time that repair takes ahead of unreserved traffic.
  virtual void set_repair_share(double /*share*/) {}

  // The most that a background class takes of the disk's time, in (0, 1].
  virtual void set_class_ceiling(IoClass /*io_class*/, double /*ceiling*/) {}

  virtual void enqueue(qos::Request& request, TimePoint now) = 0;

  // Removes a queued request without serving it.
  virtual void cancel(qos::Request& request) = 0;

  // Called when the disk is idle. Returns the request to serve, with its receipt set, or null if none may start.
  virtual qos::Request* dequeue(TimePoint now) = 0;

  // Reports the disk time that the request last dequeued really took: zero if the disk dropped it, and more than its
  // cost on a slow disk. Called before the next `dequeue`.
  virtual void complete(const qos::Request& request, Duration service_time, TimePoint now) = 0;

  // After `dequeue` returned null: when to call it again, or `kNever` if only an `enqueue` can change its result.
  [[nodiscard]] virtual TimePoint get_wakeup_time() const = 0;

  // The total cost of the queued requests that would be served before a new request of `io_class`.
  [[nodiscard]] virtual Cost estimate_backlog(IoClass io_class, TimePoint now) const = 0;

  // The same for a request with `qos::Feedback::has_priority`.
  [[nodiscard]] virtual Cost estimate_priority_backlog(TimePoint now) const {
    return estimate_backlog(IoClass::kGold, now);
  }

  // The modeled bytes of one slice of background I/O. `lead_time` is the time from a tenant's lookup to its I/O, or
  // zero if such I/O is queued. `is_io_expected` is false if none is announced either.
  [[nodiscard]] virtual std::uint64_t get_slice_size(Duration lead_time, bool is_io_expected) const = 0;
};

}  // namespace tierq
