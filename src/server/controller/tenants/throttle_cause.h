#pragma once

#include "control/client/overview.h"

namespace tierq {

// Decides why a tenant's requests wait or are refused. `activity` covers `window`.
ThrottleCause find_throttle_cause(const TenantPolicy& policy, const TenantActivity& activity, Duration window,
                                  const ClusterStatus& status);

}  // namespace tierq
