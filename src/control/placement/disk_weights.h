#pragma once

#include <vector>

#include "control/placement/cluster_map.h"

namespace tierq {

// A value for each disk of a map, by node and disk index.
using DiskValues = std::vector<std::vector<double>>;

// The disks' weights, in (0, 1]: the size over the largest size, times the speed factor. A disk whose size is unknown
// has the median size.
DiskValues compute_disk_weights(const ClusterMap& map);

// The stored `DiskWeight::speed_factor` of each disk.
DiskValues list_speed_factors(const ClusterMap& map);

}  // namespace tierq
