#pragma once

#include "control/placement/disk_weights.h"

namespace tierq {

// The part of the live disks' capacity that evenly spread requests can use, in (0, 1]. A disk that holds the data of
// far fewer slots for its speed than the others, such as a new one, counts in proportion. It is exactly 1 if there is
// no such disk. The reference is the disk of the median slot, which is a full one even if most disks are empty.
double compute_filled_fraction(const ClusterMap& map);

// The same for the measured `speeds`, up to the load at which the disks of one slot per group saturate. A write can do
// without one member, so fewer saturated disks do not limit the cluster.
double compute_deliverable_fraction(const ClusterMap& map, const DiskValues& speeds);

}  // namespace tierq
