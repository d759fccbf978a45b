#pragma once

#include "control/placement/cluster_map.h"

namespace tierq {

// The part of the live disks' time that evenly spread requests can use, in (0, 1]. A disk that holds the data of far
// fewer slots than the others, such as a new one, counts in proportion. It is exactly 1 if there is no such disk.
double compute_filled_fraction(const ClusterMap& map);

}  // namespace tierq
