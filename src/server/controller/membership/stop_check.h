#pragma once

#include "control/client/rollout_messages.h"
#include "server/controller/health/report_table.h"
#include "server/controller/membership/maintenance.h"
#include "server/controller/membership/node_prober.h"

namespace tierq {

// Judges by the voters and the shards of the groups that depend on `nodes`; see "Restart nodes" in
// docs/operators/operations.md. Fails with kNotFound for an unknown node, and with kUnavailable until every node that
// is up has reported.
Result<StopVerdict> check_stop(const ClusterMap& map, const ReportTable& reports, const NodeProber& prober,
                               const MaintenanceTable& maintenance, const std::vector<NodeId>& nodes);

}  // namespace tierq
