#pragma once

#include "base/task.h"
#include "runtime/runtime.h"
#include "storage/store/log/log_state.h"

namespace tierq {

// Reads the superblock and the release mark, and lists the segments with their actual sizes. Blocks.
Result<LogState> inspect_volume(Volume& volume);

// Makes the index describe a volume that has a superblock, and completes `state`, the result of `inspect_volume`. It
// adds the entries that the index lacks, which are all of them if the index is new, and stores a damage report for each
// shard that the volume lacks. It changes no file of the volume, and may be interrupted and repeated.
Task<Status> recover_log(Runtime& runtime, Storage& storage, std::uint8_t disk_index, LogState& state);

}  // namespace tierq
