#pragma once

#include <map>

#include "control/placement/map_editor.h"
#include "server/controller/health/report_table.h"

namespace tierq {

// Keeps the map's `DiskWeight`s near the disks' reported sizes and measured speeds, during one leader's term. Every
// change moves data, so a speed factor changes only after a large difference has lasted.
class WeightTracker {
 public:
  // The delay for a disk whose factor has not matched its speed in two consecutive samples since it was added. The
  // first report of a disk may rest on a single I/O.
  static constexpr Duration kNewDiskDelay = 3s;

  // The delay for any other disk. It doubles whenever the disk's factor reverses its direction.
  static constexpr Duration kChangeDelay = 10min;

  // The disks of `map` do not count as new.
  explicit WeightTracker(const ClusterMap& map);

  // `stored_bytes` is the size of all shards. Returns true if `update_weights` would change a speed factor.
  bool take_sample(const ClusterMap& map, const ReportTable& reports, std::uint64_t stored_bytes, TimePoint now);

  void update_weights(MapEditor& editor, const ReportTable& reports, TimePoint now);

 private:
  struct Difference {
    TimePoint due_time;
    int direction = 0;  // 1 if the disk is faster than its factor, and -1 if it is slower.
    float factor = 1;   // Of the samples, the closest to the stored factor.
  };

  struct DiskState {
    std::uint64_t store_id = 0;
    bool is_new = false;
    bool has_matched = false;  // In the last sample.
    Duration delay = kChangeDelay;
    int last_direction = 0;
    std::optional<Difference> difference;
  };

  std::map<DiskId, DiskState> disks_;
  TimePoint sample_time_ = TimePoint::min();
};

}  // namespace tierq
