#pragma once

#include <string>

#include "bench/history/run_record.h"

namespace tierq::campaign {

// A table with one row per `step` of the run: the capacity, the disks' time by class, and the service of each tenant
// group.
std::string format_timeline(const history::RunRecord& record, Duration step);

}  // namespace tierq::campaign
