#pragma once

#include <algorithm>
#include <cmath>

#include "control/placement/price.h"
#include "control/placement/tenant.h"

// What every policy derives from the disk profile.
namespace tierq {

// The bytes of one slice of background I/O: one full shard, or more if the disk would otherwise spend over half of the
// slice seeking. A tenant's request waits for at most one slice, so the slice is no longer than that.
inline std::uint64_t get_default_slice_size(const DiskProfile& profile) {
  const double seek_bytes = to_seconds(profile.io_time) * static_cast<double>(profile.bytes_per_second);
  return std::max(kStripeSize / kDataShardCount, static_cast<std::uint64_t>(std::min(seek_bytes, 1e9)));
}

// A positive `io_units_per_second` yields a positive rate.
inline qos::Rate to_disk_rate(const DiskProfile& profile, double io_units_per_second) {
  const double rate = io_units_per_second * static_cast<double>(profile.get_unit_cost().count());
  return {static_cast<std::int64_t>(std::ceil(std::min(rate, 1e15)))};
}

}  // namespace tierq
