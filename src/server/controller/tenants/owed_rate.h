#pragma once

#include <algorithm>

#include "control/placement/tenant.h"

namespace tierq {

// The rate that a backlog of the tenant is owed, whichever traffic class it belongs to. In I/O units per second.
inline double get_owed_rate(const TenantPolicy& policy) {
  double rate = policy.reservation;
  for (const TrafficClass& traffic_class : policy.classes)
    rate = std::min(rate, policy.resolve_class(traffic_class).limit.value_or(rate));
  return rate;
}

}  // namespace tierq
