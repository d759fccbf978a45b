#pragma once

#include "tierq/qos/spare_coordinator.h"
#include "tierq/qos/tags.h"

namespace tierq::qos {

// One client's side of the exchange with the `SpareCoordinator`. Arguments in virtual time are on the client's own
// scale.
class SpareClient {
 public:
  explicit SpareClient(Cost unit_cost) : unit_cost_(unit_cost) {}

  // `spare_disk_count` is the capacity that no tenant reserves.
  void set_capacity(double disk_count, double spare_disk_count);

  void record_admission(Cost price, TimePoint now);
  void record_reserved_admission(Cost price) { reserved_service_.unreported += to_double(price); }

  // After a time without load, the first operations are paced, so that their order of arrival does not decide who gets
  // the window. Returns when another may join those that are `in_flight`.
  [[nodiscard]] TimePoint get_pacing_time(Cost in_flight) const;

  // `has_load` tells whether tenants wait for the window, or use it while the disks are nearly congested.
  [[nodiscard]] TimePoint get_report_time(bool has_load) const;

  // Sets the fields of `report` that this object knows, and converts its virtual time.
  LoadReport complete_report(LoadReport report, TimePoint now);

  // `next_tag` is that of the first waiting tenant. Returns the level's new virtual time.
  VirtualTime accept_allocation(const SpareAllocation& allocation, VirtualTime virtual_time,
                                std::optional<VirtualTime> next_tag, double active_weight, TimePoint now);

  // This client's part of the total window, from 0 to 1, if its next operation has the start tag `tag`.
  [[nodiscard]] double get_window_fraction(VirtualTime tag, double active_weight) const;

  // While the coordinator does not answer: by how much virtual time advances more slowly than it last did everywhere,
  // from -1 to 1. Otherwise 0. Clients that add this to the error of the same queues advance equally fast.
  [[nodiscard]] double get_rate_error() const;

  [[nodiscard]] VirtualTime to_shared_time(VirtualTime virtual_time) const { return virtual_time + offset_; }

  // The advance of virtual time in one second.
  [[nodiscard]] VirtualTime get_horizon() const { return static_cast<VirtualTime>(horizon_); }

  [[nodiscard]] bool is_aligned() const { return is_aligned_; }

  // Whether the clients are known to use most of the disks' nominal time.
  [[nodiscard]] bool are_disks_busy() const;

  // Whether the clients together have a backlog that would congest the disks.
  [[nodiscard]] bool has_backlog() const;

  // Whether the clients together had a backlog recently that would congest the disks.
  [[nodiscard]] bool is_contended() const { return reply_time_ < contention_end_; }

  [[nodiscard]] Cost get_other_in_flight() const { return allocation_.other_in_flight; }
  [[nodiscard]] std::uint32_t get_client_count() const { return allocation_.client_count; }

 private:
  // The service of about the last `kAllocationTime`, in nanoseconds.
  struct RecentService {
    double amount = 0;
    double unreported = 0;

    Cost advance_by(double elapsed_seconds);
  };

  void update_horizon(const SpareAllocation& allocation, double active_weight, TimePoint now);

  Cost unit_cost_;
  double disk_count_ = 1;
  double spare_disk_count_ = 1;

  SpareAllocation allocation_;  // The latest.
  VirtualTime offset_ = 0;      // From the client's scale to the shared one.
  double horizon_ = 0;
  double mean_advance_ = 0;  // Of the shared virtual time, per second.
  double own_advance_ = 0;   // Of this client's, per second.
  VirtualTime reported_time_ = 0;
  double waiting_weight_ = 0;  // Of all clients, smoothed.
  bool is_aligned_ = false;
  bool has_target_ = false;  // `allocation_.target` is recent.

  RecentService spare_service_;
  RecentService reserved_service_;
  TimePoint admission_time_ = TimePoint::min();
  TimePoint pacing_start_ = TimePoint::min();  // The minimum once pacing has ended.
  TimePoint first_report_time_;                // Since the client last had no reason to report.
  TimePoint report_time_ = TimePoint::min();
  TimePoint reply_time_ = TimePoint::min();
  TimePoint unanswered_since_ = kNever;
  TimePoint contention_end_ = TimePoint::min();
};

}  // namespace tierq::qos
