#pragma once

#include "cli/commands/command.h"

namespace tierq::cli {

// Adds `bench`, `demo`, `load`, and the `load-generator` and `device-server` that `bench` starts.
void add_bench_commands(CLI::App& program);

}  // namespace tierq::cli
