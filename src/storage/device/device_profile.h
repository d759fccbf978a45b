#pragma once

#include "base/random.h"
#include "control/placement/cluster_map.h"
#include "storage/device/scale_duration.h"

namespace tierq {

// The speed of a test's device, which no scheduler is told.
struct DeviceProfile {
  DiskProfile speed;
  Duration sync_time{};  // Added to each write.
  double jitter = 0;     // Each service time is multiplied by a factor that is uniform within this much of 1.

  Duration draw_time(Duration mean_time, Random& random) const {
    return scale_duration(mean_time, 1 + (jitter * ((2 * random.draw_fraction()) - 1)));
  }
};

}  // namespace tierq
