#pragma once

#include "cli/commands/command.h"

namespace tierq::cli {

// Adds `import` to the commands of `tierq node`.
void add_import_command(CLI::App& group);

}  // namespace tierq::cli
