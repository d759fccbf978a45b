#pragma once

#include <string>

namespace tierq::bench {

// Returns the text of a short node-loss scenario whose disks are slow enough for `core_count` cores to keep them at 62%
// utilization.
std::string make_demo_scenario(double core_count);

}  // namespace tierq::bench
