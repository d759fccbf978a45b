#pragma once

#include "bench/check/repair_usage.h"
#include "bench/check/verdict.h"

namespace tierq::check {

// The part of `repair_floor` that the cluster map does not show: corrupt shards are detected and rebuilt at the floor,
// and no node lacks a shard when repair has ended.
void check_shard_repair(const RunView& view, const DiskUsage& usage, const RepairUsage& repair, Verdict& verdict);

}  // namespace tierq::check
