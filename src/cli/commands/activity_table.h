#pragma once

#include "cli/commands/output.h"
#include "control/client/overview.h"

namespace tierq::cli {

// One screen of `tierq top`.
void print_overview(const Overview& overview);

// The live rows of `tierq tenant show`.
std::vector<Row> tabulate_activity(const TenantOverview& tenant);

std::string format_latency(std::optional<Duration> latency);

}  // namespace tierq::cli
