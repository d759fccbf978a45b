#pragma once

#include "bench/scenario/scenario.h"

// The storage that a run needs, estimated before it starts.
namespace tierq::bench {

// The bytes in the data directories of real processes.
std::uint64_t estimate_directory_size(const scenario::Scenario& scenario);

}  // namespace tierq::bench
