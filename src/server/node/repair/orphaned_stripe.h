#pragma once

#include "base/task.h"
#include "control/client/map_client.h"
#include "storage/store/record.h"

namespace tierq {

// Whether `entry` is a tail stripe or a part from before an abandonment, and no object leads to it. No tenant can
// delete such a stripe, and no node erases it, because an import may restore its object. If that object exists and has
// only lost a record in between, `ReferenceAuditor` reports it.
Task<Result<bool>> check_orphaned_stripe(MapClient& maps, const KeyedRecord& entry);

}  // namespace tierq
