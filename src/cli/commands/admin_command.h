#pragma once

#include <fmt/format.h>

#include "cli/commands/command.h"
#include "control/client/admin_client.h"

namespace tierq::cli {

// `json` is the value of --json.
using AdminAction = std::function<Task<Status>(AdminClient& admin, bool json)>;

// Adds the options that select a cluster and --json to `command`, and runs `action` against that cluster.
void set_admin_action(CLI::App& command, AdminAction action);

// Accepts "3", and "node-3" as `tierq cluster list` prints it.
Result<NodeId> parse_node_id(const std::string& text);

// Adds a command whose first argument is `options->tenant`, and which awaits `run(admin, json, *options)`.
CLI::App& add_tenant_subcommand(CLI::App& group, const char* name, const char* description, const auto& options,
                                auto run) {
  CLI::App& command = *group.add_subcommand(name, description);
  command.add_option("TENANT", options->tenant, "The tenant's name")->required();
  set_admin_action(command, [options, run](AdminClient& admin, bool json) { return run(admin, json, *options); });
  return command;
}

// Sets `output` to the result of `parse` if `text` has a value. The error names `flag` and the text.
Status parse_flag(std::string_view flag, const std::optional<std::string>& text, auto& output, auto parse) {
  if (!text) return absl::OkStatus();
  const auto value = parse(*text);
  if (!value.ok())
    return absl::InvalidArgumentError(fmt::format("{} {}: {}", flag, *text, get_message(value.status())));
  output = *value;
  return absl::OkStatus();
}

}  // namespace tierq::cli
