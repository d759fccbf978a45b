#pragma once

#include "cli/commands/command.h"

namespace tierq::cli {

// Adds `class set`, `class list` and `class remove` to the command `tenant`.
void add_class_commands(CLI::App& tenant_group);

}  // namespace tierq::cli
