#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/result.h"

namespace tierq::cli {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;
inline constexpr int kExitInvalidInput = 2;  // A bad flag, argument or file.

// Runs `action` if the command line selects `command`. A failure is printed to stderr and ends the program with
// `kExitInvalidInput` for kInvalidArgument, and otherwise with `kExitFailure`. For any other exit code, `action` throws
// CLI::RuntimeError.
void set_action(CLI::App& command, std::function<Status()> action);

// Marks a failure to read a file named on the command line as invalid input.
inline Status to_input_error(const Status& status) { return absl::InvalidArgumentError(status.message()); }

// One function for each group of commands.
void add_cluster_commands(CLI::App& program);
void add_gateway_command(CLI::App& program);
void add_controller_command(CLI::App& program);
void add_config_commands(CLI::App& program);
void add_secret_commands(CLI::App& program);
void add_node_commands(CLI::App& program);
void add_disk_commands(CLI::App& program);
void add_status_command(CLI::App& program);
void add_top_command(CLI::App& program);
void add_tenant_commands(CLI::App& program);
void add_rebalance_commands(CLI::App& program);
void add_rollout_command(CLI::App& program);
void add_plan_command(CLI::App& program);
void add_repair_commands(CLI::App& program);
void add_recovery_commands(CLI::App& program);
void add_upgrade_commands(CLI::App& program);

}  // namespace tierq::cli
