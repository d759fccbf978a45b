#pragma once

#include "control/placement/cluster_map.h"

namespace tierq {

// Permutes each node's slots among its disks, so that the groups of any one node have their other members spread evenly
// over the disks. Those members are the sources of that node's repair, which takes as long as the busiest ones do.
// Every disk keeps its number of slots. Only for groups that hold no data yet.
void spread_repair_sources(ClusterMap& map);

}  // namespace tierq
