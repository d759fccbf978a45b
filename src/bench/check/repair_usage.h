#pragma once

#include <optional>
#include <vector>

#include "bench/check/disk_usage.h"

namespace tierq::check {

inline constexpr double kRepairFloor = 0.15;

// The share of its time that one disk gave to repair while repair I/O was waiting, in one window.
struct DiskShare {
  DiskId disk;
  Interval window;
  double share = 0;
};

// When repair was pending and what it received. Disk times are in seconds per tick, and count only useful I/O.
struct RepairUsage {
  // Disjoint and in time order. The last ends at kForever if repair was still pending when sampling stopped.
  std::vector<Interval> pending;

  // Losses that were due for repair for a whole window, although the map never asked for repair.
  std::vector<Interval> missed;

  double useful_fraction = 1;  // The part of repair I/O that the restored bytes account for.
  TickSeries eligible_time;    // Running time of the sources and targets of pending repair.
  TickSeries repair_time;      // What those disks gave to repair.
  std::optional<DiskShare> worst_disk;
};

RepairUsage compute_repair_usage(const RunView& view, const DiskUsage& usage);

}  // namespace tierq::check
