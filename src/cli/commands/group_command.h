#pragma once

#include <CLI/CLI.hpp>

namespace tierq::cli {

void add_group_commands(CLI::App& program);

}  // namespace tierq::cli
