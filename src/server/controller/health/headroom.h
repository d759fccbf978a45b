#pragma once

#include <vector>

#include "control/client/cluster_status.h"

namespace tierq {

// What remains of the cluster after likely failures. `node_capacities` is indexed by node.
FailureOutlook compute_failure_outlook(const ClusterMap& map, std::vector<double> node_capacities);

}  // namespace tierq
