#include <fmt/core.h>

#include "cli/commands/bench_command.h"
#include "cli/commands/command.h"

namespace tierq::cli {

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    const Status status = action();
    if (status.ok()) return;
    fmt::print(stderr, "tierq: {}\n", get_message(status));
    throw CLI::RuntimeError(absl::IsInvalidArgument(status) ? kExitInvalidInput : kExitFailure);
  });
}

}  // namespace tierq::cli

int main(int argc, char** argv) {
  namespace cli = tierq::cli;
  CLI::App program("An object store whose disks guarantee tenants' rates and a floor for repair.", "tierq");
  program.set_version_flag("--version", "tierq " TIERQ_VERSION);
  program.require_subcommand(0, 1);
  cli::add_cluster_commands(program);
  cli::add_bench_commands(program);
  cli::add_status_command(program);
  cli::add_top_command(program);
  cli::add_tenant_commands(program);
  cli::add_node_commands(program);
  cli::add_rebalance_commands(program);
  cli::add_repair_commands(program);
  cli::add_recovery_commands(program);
  cli::add_gateway_command(program);
  cli::add_controller_command(program);
  cli::add_config_commands(program);
  program.footer("Exit codes: 0 on success, 1 on failure, 2 for a bad flag, argument or file.");
  try {
    program.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? cli::kExitSuccess : cli::kExitInvalidInput;
  }
  if (!program.get_subcommands().empty()) return cli::kExitSuccess;
  fmt::print(stderr, "{}", program.help());
  return cli::kExitInvalidInput;
}
