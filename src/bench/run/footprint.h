#pragma once

#include "base/result.h"
#include "bench/scenario/scenario.h"

// The memory and storage that a run needs, estimated before it starts.
namespace tierq::bench {

enum class Deployment : std::uint8_t { kSimulator, kProcessesOnTmpfs, kProcessesOnDisk };

// Fails, naming the largest part and the keys that reduce it, if the run needs more than `memory_size` bytes.
Status check_memory(const scenario::Scenario& scenario, Deployment deployment, std::uint64_t memory_size);

// The bytes in the data directories of real processes.
std::uint64_t estimate_directory_size(const scenario::Scenario& scenario);

}  // namespace tierq::bench
