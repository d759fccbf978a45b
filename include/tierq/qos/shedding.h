#pragma once

#include <algorithm>
#include <array>
#include <numeric>

#include "tierq/qos/tags.h"

namespace tierq::qos {

// Reservations are promised while they total at most this fraction of the capacity.
inline constexpr double kMaxReservedFraction = 0.8;

// Indexed by `Tier`.
using TierAmounts = std::array<double, kTierCount>;

// Which reservations fit, from gold down and in proportion within a tier.
struct Shedding {
  TierAmounts fitting_fractions{1, 1, 1};

  [[nodiscard]] bool is_degraded() const { return fitting_fractions.back() < 1; }
};

// The one rule by which the scheduler sheds and the status reports. `capacity` is that of the scarcest resource, in the
// unit of `reservations`. Below a tier that does not fit, every fraction is zero.
inline Shedding plan_shedding(const TierAmounts& reservations, double capacity) {
  // The excess of 0.1% keeps rounding from degrading a cluster that is reserved exactly up to the bound.
  double room = kMaxReservedFraction * 1.001 * capacity;
  Shedding shedding;
  for (std::size_t tier = 0; tier < kTierCount; ++tier) {
    if (reservations[tier] > room) shedding.fitting_fractions[tier] = room > 0 ? room / reservations[tier] : 0;
    room -= reservations[tier];
  }
  return shedding;
}

// A range whose shard is missing takes six reads, but pays for one. `reconstruction_load` is that excess of the
// reserved requests, in the unit of `capacity`. Returns the capacity for `plan_shedding`, which falls once the
// reservations with their margin, the excess and repair's floor no longer fit.
inline double subtract_reconstruction(double capacity, double reconstruction_load) {
  const double room = ((1 - kDefaultRepairFloor) * capacity) - reconstruction_load;
  return std::clamp(room / ((1 + kReservationMargin) * kMaxReservedFraction), 0.0, capacity);
}

// Disks that hold no data yet serve nothing, so only `filled_fraction` of `capacity` is usable. The reservations may
// take this much of that part before they are planned on it alone, which leaves the rebalancing its share.
inline constexpr double kMaxFilledLoad = 0.9;

inline bool lacks_filled_disks(const TierAmounts& reservations, double capacity, double filled_fraction) {
  const double max_fraction = kMaxFilledLoad * filled_fraction;
  return max_fraction < kMaxReservedFraction &&
         std::reduce(reservations.begin(), reservations.end()) > max_fraction * capacity;
}

}  // namespace tierq::qos
