#pragma once

#include <vector>

#include "control/placement/cluster_map.h"

// How long moving slots takes if the disks are the bottleneck; see "Plan" in docs/operators/operations.md.
namespace tierq {

// The disk time of restoring one slot of mean size, at nominal speed.
struct SlotCost {
  double stripe_seconds = 0;  // Of its shards of stripes. The target takes this long, and so does each of six sources.
  double copy_seconds = 0;    // Of its copies of small objects. The target takes this long, and one source.
  double record_count = 0;
};

// By node and disk: the nominal seconds of I/O that a disk gives to repair per second. 0 for a disk that is not up.
using DiskRates = std::vector<std::vector<double>>;

// Until every slot for which `map.is_rebuilding` is restored, and its member up.
double estimate_repair_seconds(const ClusterMap& map, const SlotCost& cost, const DiskRates& rates);

}  // namespace tierq
