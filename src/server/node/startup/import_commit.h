#pragma once

#include "storage/protocol/record_reader.h"

namespace tierq {

// Commits `entry`, a record of an old volume, over the record that `lookup` has found, and undoes no write that was
// acknowledged since. Yields false if such a write has come first, or if the key names another bucket now.
// `is_referenced` is that of `CommitRecord`. `entry` must outlive the task. See spec/import.pml.
Task<Result<bool>> commit_imported_record(MapClient& maps, const KeyedRecord& entry, Lookup lookup, bool is_referenced,
                                          TimePoint deadline);

}  // namespace tierq
