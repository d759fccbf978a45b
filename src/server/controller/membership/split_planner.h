#pragma once

#include "control/placement/map_editor.h"
#include "server/controller/health/report_table.h"

namespace tierq {

// Asks the nodes to prepare a split while the disks have too few slots, and splits once all that are not out have done
// so. Returns true if it has split the groups. See docs/developers/protocol.md, "Splitting groups".
bool plan_split(MapEditor& editor, const ReportTable& reports, std::uint32_t groups_per_disk);

}  // namespace tierq
