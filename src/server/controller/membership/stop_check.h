#pragma once

#include "control/client/rollout_messages.h"
#include "server/controller/health/report_table.h"
#include "server/controller/membership/maintenance.h"
#include "server/controller/membership/node_prober.h"

namespace tierq {

// Makes the voters tell the members of the commits that these have missed, which no report shows until then. Call it
// before `check_stop`, and then wait for new reports. `map` is used only before the first suspension.
Task<> flush_voter_marks(rpc::Client& client, const ClusterMap& map);

// Judges by the voters and the shards of the groups that depend on `nodes`; see "Restart nodes" in
// docs/operators/operations.md. Fails with kNotFound for an unknown node, and with kUnavailable until every node that
// is up has reported.
Result<StopVerdict> check_stop(const ClusterMap& map, const ReportTable& reports, const NodeProber& prober,
                               const MaintenanceTable& maintenance, const std::vector<NodeId>& nodes);

}  // namespace tierq
