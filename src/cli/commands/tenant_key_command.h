#pragma once

#include "cli/commands/command.h"

namespace tierq::cli {

// Adds `key add`, `key list` and `key remove` to the command `tenant`.
void add_key_commands(CLI::App& tenant_group);

}  // namespace tierq::cli
