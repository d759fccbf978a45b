#pragma once

#include "tierq/qos/tags.h"

namespace tierq::qos {

// Sums over one client's receipts. They only grow, so a lost report loses none.
struct ReceiptTotals {
  double count = 0;
  double drain_count = 0;   // Of the I/Os that left no tenant's I/O in the queue.
  double queue_length = 0;  // Each term is bounded, so that a few hot disks throttle nobody.
  double cost = 0;          // In nanoseconds, as are the next two.
  double service_time = 0;
  double lateness = 0;             // Of the later of the two event loops that handled the I/O.
  double shared_cost = 0;          // Of the writes that needed no I/O, because a concurrent one replaced them.
  double reconstruction_cost = 0;  // What reserved reads of ranges have taken beyond their prices.

  void add_receipt(Cost io_cost, const Receipt& receipt, Duration client_lateness);
};

// Estimates the disks' speed and the window from receipts. The window is the cost in flight at which the disks' queues
// are just long enough to keep them busy. Its error costs utilization or the latency of spare work, never a
// reservation or a weight.
class LoadMeter {
 public:
  explicit LoadMeter(Cost unit_cost) : unit_cost_(to_double(unit_cost)), io_cost_(unit_cost_) {}

  // The receipts from `previous` to `current` arrived while `in_flight` was admitted to `disk_count` disks. Returns the
  // weight in [0, 1) that they get in the moving averages.
  double record_receipts(const ReceiptTotals& previous, const ReceiptTotals& current, double in_flight,
                         double disk_count, TimePoint now);

  // Cost over service time. For busy disks that is their mean speed, however uneven they are.
  [[nodiscard]] double get_relative_speed() const { return relative_speed_; }

  // The recent rate of `ReceiptTotals::reconstruction_cost`, in disks.
  [[nodiscard]] double get_reconstruction_load() const { return reconstruction_load_; }

  [[nodiscard]] double get_mean_queue_length() const { return queue_length_; }

  // In nanoseconds of cost.
  [[nodiscard]] double get_mean_in_flight() const { return in_flight_; }
  [[nodiscard]] double get_mean_io_cost() const { return io_cost_; }
  [[nodiscard]] double get_window(double disk_count) const;

 private:
  double unit_cost_;
  double io_cost_;
  double shared_cost_ = 0;  // Per I/O.
  double reconstruction_load_ = 0;
  double in_flight_ = 0;
  double queue_length_ = 0;
  double drain_fraction_ = 0;
  double lateness_ = 0;
  double interval_ = 0;  // Between two receipts, in nanoseconds.
  TimePoint receipt_time_;
  double relative_speed_ = 1;
};

}  // namespace tierq::qos
