#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace tierq::cli {

// Makes every option of `command` and its subcommands refuse an empty value, as from an unset shell variable, and
// read an integer as decimal. CLI11 takes "" for 0 or for an absent option, and "010" for 8.
void add_argument_checks(CLI::App& command);

// Throws a `CLI::ParseError` for `--NAME=`, which CLI11 would give the next argument as its value.
void check_attached_values(std::span<char* const> arguments);

}  // namespace tierq::cli
