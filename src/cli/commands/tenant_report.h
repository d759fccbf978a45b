#pragma once

#include "cli/commands/command.h"

namespace tierq::cli {

// Adds `tierq tenant report` to `group`.
void add_report_command(CLI::App& group);

}  // namespace tierq::cli
