#pragma once

#include "control/placement/cluster_map.h"

namespace tierq {

// The speed of a test's device, which no scheduler is told.
struct DeviceProfile {
  DiskProfile speed;
  Duration sync_time{};  // Added to each write.
  double jitter = 0;     // Each service time is multiplied by a factor that is uniform within this much of 1.
};

}  // namespace tierq
