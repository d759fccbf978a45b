#pragma once

#include "cli/commands/command.h"

namespace tierq::cli {

// Adds `bench`, `demo`, `load`, and the hidden `load-generator` that `bench` starts its clients with.
void add_bench_commands(CLI::App& program);

}  // namespace tierq::cli
