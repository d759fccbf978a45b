#pragma once

#include <set>
#include <vector>

#include "server/controller/report_table.h"

namespace tierq {

// The groups, in order, of which the operator has given up so many members that no salvage is possible.
std::vector<GroupId> list_lost_groups(const ClusterMap& map, const ReportTable& reports,
                                      const std::set<NodeId>& given_up_nodes);

}  // namespace tierq
