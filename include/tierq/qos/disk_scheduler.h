#pragma once

#include <array>
#include <optional>

#include "tierq/qos/background_queue.h"
#include "tierq/qos/class_tree.h"
#include "tierq/qos/deadline_queue.h"
#include "tierq/qos/request.h"

namespace tierq::qos {

struct DiskSchedulerConfig {
  Cost unit_cost = std::chrono::microseconds(500);   // A small I/O. It scales the scheduler's time constants.
  Cost longest_cost = std::chrono::milliseconds(2);  // The longest I/O, normally one slice of background work.
  std::size_t capacity = 64;                         // Nothing allocates while at most this many requests are queued.
  ClassTreeConfig tree;
};

// Orders the requests of one disk that serves one request at a time. In order of precedence: repair when its floor is
// at risk, reserved and due requests by deadline, background classes within their rates, spare requests by age and then
// by weight, and background work in the gaps. Times never decrease.
class DiskScheduler {
 public:
  explicit DiskScheduler(const DiskSchedulerConfig& config);

  // Whether a tenant's request would be served soon enough. If not, its client should use another disk.
  [[nodiscard]] bool has_space(const Feedback& feedback) const {
    return foreground_.has_space(feedback, tree_.get_relative_speed());
  }

  // The part of the disk's time that a class takes before others may borrow.
  void set_class_rate(IoClass io_class, double rate) { tree_.set_class_rate(io_class, rate); }

  // The most that a class takes of the disk's time, in (0, 1]. It never lowers repair's floor or a reservation.
  void set_class_ceiling(IoClass io_class, double ceiling) { tree_.set_class_ceiling(io_class, ceiling); }

  void enqueue(Request& request, TimePoint now);

  // Removes a queued request without serving it.
  void cancel(Request& request);

  // Call when the disk is idle. Returns the request to serve, with its receipt set, or null if none may start.
  [[nodiscard]] Request* dequeue(TimePoint now);

  // Reports the disk time that the request last dequeued took. Call before the next `dequeue`.
  void complete(const Request& request, Duration service_time, TimePoint now);

  // After `dequeue` returned null: when to call it again, or `kNever` if only an `enqueue` can change its result.
  [[nodiscard]] TimePoint get_wakeup_time() const;

  // An upper estimate of the queued cost that would be served before a new request of `io_class`.
  [[nodiscard]] Cost estimate_backlog(IoClass io_class) const;

  // The part of that cost that a reserved request usually waits for. It suits the choice among several disks.
  [[nodiscard]] Cost estimate_reserved_backlog() const;

  // The same for a request with `Feedback::has_priority`.
  [[nodiscard]] Cost estimate_priority_backlog() const { return foreground_.get_priority_backlog(); }

 private:
  BackgroundQueue& get_background_queue(IoClass io_class);
  [[nodiscard]] ClassTree::ClassSet get_waiting_classes() const;
  [[nodiscard]] bool is_repair_forced() const;
  [[nodiscard]] bool must_repair_overtake(const Request& request) const;
  [[nodiscard]] Request* select_request(TimePoint now) const;
  [[nodiscard]] Request* apply_ceiling(Request* request) const;
  [[nodiscard]] TimePoint get_background_wakeup_time() const;
  void advance_tree(TimePoint now);

  ClassTree tree_;
  DeadlineQueue foreground_;
  std::array<BackgroundQueue, kIoClassCount - kTierCount> background_;  // Repair first.
  TagHeap<Request, &Request::timer_index> limited_background_;          // By limit tag, until it has passed.
  Cost queued_foreground_cost_{};  // These two include the requests that wait for their limit tags.
  Cost queued_background_cost_{};
  bool is_serving_repair_ = false;
  bool was_repair_last_ = false;      // A spare request yields one turn only, so that reserved ones lose little.
  bool has_deferred_repair_ = false;  // A request has passed the forced slice of repair that is due.

  // While repair's slices are forced in a row: its backlog before the first one, less the cost of those slices.
  std::optional<Cost> forced_backlog_;
};

}  // namespace tierq::qos
