#pragma once

#include "base/task.h"
#include "runtime/runtime.h"
#include "runtime/storage.h"
#include "storage/store/group_layout.h"

// A node has no counters for the current groups if these were split while it was down, or if it has found its counters
// wrong. `RecordStore::load_usage` would then count all records in one event, during which the node sends no heartbeat.
namespace tierq {

// True if `storage` lacks the counters, and has too many records for one event.
bool needs_usage_recount(Storage& storage, GroupLayout layout);

// Counts the records in steps, and ends once the counters are durable or a read has failed. Nothing else may write
// records meanwhile.
Task<> recount_usage(Runtime& runtime, Storage& storage, GroupLayout layout);

}  // namespace tierq
