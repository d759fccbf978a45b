#include <fmt/format.h>

#include <string>
#include <vector>

#include "base/allocator/allocator.h"
#include "cli/commands/argument_checks.h"
#include "cli/commands/bench_command.h"
#include "cli/commands/command.h"
#include "cli/commands/exit_reports.h"
#include "cli/commands/group_command.h"

namespace tierq::cli {
namespace {

// The shared libraries allocate in their initializers, which run before the program's but after this section's.
[[gnu::section(".preinit_array"), gnu::used]] constexpr auto kReservePages = &reserve_huge_pages_for_main_thread;

// CLI11 names neither an unknown subcommand nor the valid ones.
std::string format_parse_error(const CLI::App* program, const CLI::Error& error) {
  const CLI::App* group = program;
  std::string path = group->get_name();
  while (!group->get_subcommands().empty()) {
    group = group->get_subcommands().front();
    path += " " + group->get_name();
  }
  std::vector<std::string> names;
  for (const CLI::App* command : group->get_subcommands({})) names.push_back(command->get_name());
  const std::vector<std::string> arguments = group->remaining();
  const bool is_unknown = !names.empty() && !arguments.empty() && !arguments.front().starts_with('-');
  if (!is_unknown && group->get_require_subcommand_min() == 0) return CLI::FailureMessage::simple(program, error);
  return fmt::format("{}: {}; expected one of {}\n", path,
                     is_unknown ? fmt::format("unknown command {:?}", arguments.front()) : "a command is required",
                     fmt::join(names, ", "));
}

int run_program(CLI::App& program, int argc, char** argv) {
  try {
    check_attached_values({argv, argv + argc});
    program.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? kExitSuccess : kExitInvalidInput;
  }
  if (!program.get_subcommands().empty()) return kExitSuccess;
  fmt::print(stderr, "{}", program.help());
  return kExitInvalidInput;
}

}  // namespace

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
  cli::install_exit_reports(argv[0]);
  CLI::App program("An object store whose disks guarantee tenants' rates and a floor for repair.", "tierq");
  program.set_version_flag("--version", "tierq " TIERQ_VERSION);
  program.require_subcommand(0, 1);
  program.failure_message(cli::format_parse_error);
  cli::add_cluster_commands(program);
  cli::add_bench_commands(program);
  cli::add_status_command(program);
  cli::add_top_command(program);
  cli::add_tenant_commands(program);
  cli::add_node_commands(program);
  cli::add_rollout_command(program);
  cli::add_plan_command(program);
  cli::add_disk_commands(program);
  cli::add_group_commands(program);
  cli::add_rebalance_commands(program);
  cli::add_repair_commands(program);
  cli::add_recovery_commands(program);
  cli::add_upgrade_commands(program);
  cli::add_gateway_command(program);
  cli::add_controller_command(program);
  cli::add_config_commands(program);
  cli::add_secret_commands(program);
  program.footer("Exit codes: 0 on success, 1 on failure, 2 for a bad flag, argument or file.");
  cli::add_argument_checks(program);
  const int exit_code = cli::run_program(program, argc, argv);
  return cli::report_lost_output() && exit_code == cli::kExitSuccess ? cli::kExitFailure : exit_code;
}
