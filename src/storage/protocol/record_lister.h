#pragma once

#include "base/task.h"
#include "control/client/map_client.h"
#include "storage/store/record_store.h"

namespace tierq {

// Lists up to `max_count` existing objects with keys in [begin, end). Keys are hashed over all groups, so it asks every
// node, and needs a read quorum of every group: the result includes every write acknowledged before the call.
// Each key is listed or omitted according to a confirmed record, so no later read returns an older state of it.
Task<Result<RecordPage>> list_records(MapClient& maps, Bytes begin, Bytes end, std::uint32_t max_count,
                                      TimePoint deadline);

}  // namespace tierq
