#pragma once

#include <map>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "control/placement/cluster_map.h"

namespace tierq {

// A node, or the host of a gateway.
using FailureReporter = std::variant<NodeId, std::string>;

// The nodes that each reporter fails to reach.
using ReportedFailures = std::map<FailureReporter, std::set<NodeId>>;

// Returns status messages that explain all `failures` by few processes. A process with a faulty link reports all its
// peers, so it is named in their place. `confirmed_nodes`, which the leader fails to reach too, are always named.
std::vector<std::string> attribute_failures(ReportedFailures failures, const std::set<NodeId>& confirmed_nodes,
                                            std::size_t node_count);

}  // namespace tierq
