#include <fmt/format.h>

#include "cli/commands/admin_command.h"
#include "cli/commands/output.h"

namespace tierq::cli {
namespace {

Task<Status> finalize_upgrade(AdminClient& admin, bool json) {
  if (Status status = co_await admin.finalize_upgrade(); !status.ok()) co_return status;
  json ? print_json({{"finalized", true}})
       : fmt::print("The upgrade is finalized. The cluster refuses releases before " TIERQ_VERSION ".\n");
  co_return absl::OkStatus();
}

}  // namespace

void add_upgrade_commands(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("upgrade", "Finish a rolling upgrade")->require_subcommand(1);
  set_admin_action(
      *group.add_subcommand("finalize", "Switch to this release's storage format; the previous release cannot return"),
      finalize_upgrade);
}

}  // namespace tierq::cli
