#pragma once

#include "base/task.h"
#include "control/client/disk_messages.h"
#include "net/rpc/client.h"
#include "net/rpc/server.h"
#include "server/controller/health/report_table.h"

// The controller's part of `tierq disk`. The tasks read `map` and `reports` only before their first suspension.
namespace tierq {

// Applies `kDrain` or `kUndrain`. Edits nothing if it fails.
Status apply_disk_action(MapEditor& editor, DiskId disk, DiskAction action);

// Passes any other action to the disk's node.
Task<> forward_disk_change(rpc::Client& client, const ClusterMap& map, const ReportTable& reports,
                           control::ChangeDisk request, rpc::Responder<control::ChangeDisk> responder);

Task<> answer_disk_listing(rpc::Client& client, const ClusterMap& map, const ReportTable& reports,
                           control::ListDisks request, rpc::Responder<control::ListDisks> responder);

}  // namespace tierq
