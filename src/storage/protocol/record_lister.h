#pragma once

#include "base/task.h"
#include "control/client/map_client.h"
#include "storage/store/list_range.h"
#include "storage/store/record_store.h"

namespace tierq {

// Lists up to `max_count` existing objects of `range`. Keys are hashed over all groups, so it asks every node, and
// needs a read quorum of every group: the result includes every write acknowledged before the call. Each key is listed
// or omitted according to a confirmed record, so no later read returns an older state of it. The record of a key that
// stands for a common prefix may have only its version.
//
// With `is_partial`, groups without a quorum do not fail the listing. It then sets that flag, and returns only the keys
// that a read quorum holds.
//
// `queue_wait` is raised to the longest time for which a node that the listing needed has queued it.
Task<Result<RecordPage>> list_records(MapClient& maps, ListRange range, std::uint32_t max_count, TimePoint deadline,
                                      bool* is_partial = nullptr, Duration* queue_wait = nullptr);

}  // namespace tierq
