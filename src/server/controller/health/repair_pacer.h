#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "control/client/settings.h"

namespace tierq {

// Chooses the part of every disk's time that repair takes ahead of unreserved traffic, so that the disks of a repair
// average the floor and it ends by its deadline. It corrects that share by the observed load and progress, so
// it needs no model of object sizes or of the disks involved.
class RepairPacer {
 public:
  struct Progress {
    std::uint64_t backlog_bytes = 0;
    std::uint64_t repaired_bytes = 0;   // Cumulative.
    std::optional<double> repair_load;  // As `ReportTable::compute_repair_load`.
    double unreserved_fraction = 1;     // Of the capacity. The share does not exceed it, except for the floor.
  };

  // `deadline` counts from the first sample with a backlog. Zero means none.
  explicit RepairPacer(Duration deadline) : settings_{.deadline = deadline} {}

  // Applies to a running repair too.
  void set_settings(const RepairSettings& settings) { settings_ = settings; }

  void record_progress(const Progress& progress, TimePoint now);

  [[nodiscard]] double get_share() const {
    return std::min(std::max({share_, min_share_, floor_share_}), settings_.ceiling);
  }

  // True if the deadline has passed, or repair is too slow for it although it has all the unreserved capacity.
  [[nodiscard]] bool is_late() const { return is_late_; }

 private:
  void follow_floor(std::optional<double> repair_load, TimePoint now);
  void follow_deadline(const Progress& progress, TimePoint now);

  RepairSettings settings_;
  TimePoint start_time_ = kNever;
  TimePoint sample_time_ = kNever;
  TimePoint update_time_ = TimePoint::min();
  std::uint64_t repaired_bytes_ = 0;  // At `update_time_`.
  double share_ = kRepairFloor;
  double min_share_ = 0;               // What the operator has set.
  double floor_share_ = kRepairFloor;  // What the disks need in order to average the floor.
  bool is_late_ = false;
};

}  // namespace tierq
