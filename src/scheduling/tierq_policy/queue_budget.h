#pragma once

#include "base/types.h"

namespace tierq {

// One gateway's part of the cluster's bound on queued requests. The admission windows aim at a queue length per disk,
// which on nodes with many disks exceeds that bound when the backlog of a stall arrives. So after a time without any
// completed I/O, this also caps the I/Os in flight. The cap is temporary, because a hot key or a slow disk could fill
// it.
class QueueBudget {
 public:
  explicit QueueBudget(Cost unit_cost) : unit_cost_(unit_cost) {}

  void set_cluster_size(std::size_t node_count, std::size_t gateway_count);

  // How many requests this gateway may queue for admission, however low its throughput is.
  [[nodiscard]] std::size_t get_min_queue_bound() const;

  // Whether the gateway should queue only half as much, because the disks hold or are about to hold most of the budget.
  [[nodiscard]] bool needs_short_queue(TimePoint now) const;

  void start_request(Cost price) { io_count_ += estimate_io_count(price); }
  void finish_request(Cost price) { io_count_ -= estimate_io_count(price); }
  void record_receipt(TimePoint now);

  // A request that reaches admission long after `start_time` reveals a stall of only some of the nodes.
  void record_arrival(TimePoint start_time, TimePoint now);

  // `queued_count` requests wait for admission. While this is false, at least one request is in flight.
  [[nodiscard]] bool allows_admission(std::size_t queued_count, TimePoint now) const;

 private:
  [[nodiscard]] std::size_t get_remainder(std::size_t count) const;
  [[nodiscard]] std::size_t estimate_io_count(Cost price) const;
  [[nodiscard]] bool is_stalled(TimePoint now) const { return is_overdue(receipt_time_, now); }
  [[nodiscard]] bool is_overdue(TimePoint time, TimePoint now) const;

  Cost unit_cost_;
  std::size_t budget_ = 0;
  std::size_t io_count_ = 0;
  TimePoint receipt_time_ = kNever;  // Of the latest receipt.
  TimePoint recovery_end_ = TimePoint::min();
};

}  // namespace tierq
