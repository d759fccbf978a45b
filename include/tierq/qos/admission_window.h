#pragma once

#include "tierq/qos/peer_lag.h"

namespace tierq::qos {

// Bounds the cost that one client has in flight at one level, so that the disks' queues stay short and no disk idles.
// docs/scheduling.md gives the equations.
//
// A tier's window is the client's own, corrected by its `PeerLag`. The spare level's window is shared: its size is that
// of all clients and levels together, and a client gets a fraction of what other work leaves of it.
class AdmissionWindow {
 public:
  // The range of the target for the mean queue length. The target rises with the disks' drain fraction.
  struct QueueTarget {
    double minimum = 0;
    double maximum = 0;
    double congested_error = 0;  // The level is congested while queues are within this fraction of the target.
  };

  AdmissionWindow(Cost unit_cost, QueueTarget target, bool is_shared);

  // `cost` is the window of a client that has had no load, and the least bound on the window's growth.
  void set_initial_size(Cost cost);

  // When the next operation may start, which may be in the past. `kNever` means after an operation has finished.
  // `fraction` is this client's part of a shared window.
  [[nodiscard]] TimePoint get_admission_time(double fraction = 1) const;

  // When one operation has to start, whatever the size, for the client to get another sample of the queues.
  [[nodiscard]] TimePoint get_probe_time() const;

  void start_operation(Cost price, TimePoint now);
  void finish_operation(Cost price, Duration latency, TimePoint now);

  // Counts an operation as in flight again that `finish_operation` took out.
  void resume_operation(Cost price) { in_flight_ += price; }

  // Undoes `start_operation` for an operation that never reached the disks.
  void cancel_operation(Cost price) { in_flight_ -= price; }

  // Takes a sample from a receipt of any level. `queue_length` counts this level and the higher ones.
  void record_queue_length(double queue_length, double drain_fraction, TimePoint now);

  // Adopts the size of a shared window. `peer_in_flight` is the cost of the other clients that divide it.
  void set_shared_size(Cost size, Cost peer_in_flight);

  // The cost in flight that occupies a shared window and does not wait for it.
  void set_other_in_flight(Cost cost) { other_in_flight_ = cost; }

  // Takes the place of the `PeerLag` in a shared window: see `SpareClient::get_rate_error`.
  void set_rate_error(double error) { rate_error_ = error; }

  // Counts the level as congested before the queues show it, and then raises the size to at least `min_size`.
  void start_congestion(Cost min_size, TimePoint now);

  [[nodiscard]] bool is_congested() const;

  // If not, a shared window admits twice the client's recent peak, whatever its fraction.
  [[nodiscard]] bool is_nearly_congested() const;

  [[nodiscard]] Cost get_size() const { return Cost(static_cast<std::int64_t>(base_size_)); }
  [[nodiscard]] Cost get_in_flight() const { return in_flight_; }
  [[nodiscard]] PeerLag& get_peer_lag() { return peer_lag_; }

 private:
  struct Samples {
    double count = 0;
    double length_sum = 0;
    double excess_count = 0;  // Of the lengths beyond the bound, which `length_sum` counts as the bound.
    double excess_sum = 0;
    double drain_sum = 0;
  };

  void reset_size();
  void update_size(TimePoint now);
  void update_min_own_size(double error, double step);
  [[nodiscard]] double get_total_in_flight() const;

  Cost unit_cost_;
  QueueTarget target_;
  bool is_shared_;
  PeerLag peer_lag_;

  // Nanoseconds of disk time.
  double initial_size_ = 0;
  double base_size_ = 0;
  double size_ = 0;
  double min_own_size_ = 0;  // The bounds of this client's part.
  double max_own_size_ = 0;
  double peak_in_flight_ = 0;

  Cost in_flight_{};
  Cost peer_in_flight_{};
  Cost other_in_flight_{};

  Samples samples_;
  TimePoint update_time_;
  TimePoint congestion_time_;
  double rate_error_ = 0;
  double latest_error_ = 1;
  double mean_error_ = 1;  // 1 with empty queues, 0 at the target.

  // The last operation to finish.
  TimePoint finish_time_;
  Cost finished_price_{};
  Duration finished_latency_{};
};

}  // namespace tierq::qos
