#pragma once

#include "cli/commands/command.h"
#include "control/client/admin_client.h"

namespace tierq::cli {

// `json` is the value of --json.
using AdminAction = std::function<Task<Status>(AdminClient& admin, bool json)>;

// Adds the options that select a cluster and --json to `command`, and runs `action` against that cluster.
void set_admin_action(CLI::App& command, AdminAction action);

}  // namespace tierq::cli
