#include "cli/commands/group_command.h"

#include <fmt/format.h>

#include "cli/commands/admin_command.h"
#include "cli/commands/output.h"

namespace tierq::cli {
namespace {

struct AbandonOptions {
  std::vector<GroupId> groups;
  bool has_all = false;
  bool accepts_data_loss = false;
};

Task<Status> print_lost_groups(AdminClient& admin, bool json) {
  const Result<std::vector<LostGroup>> groups = co_await admin.list_lost_groups();
  if (!groups.ok()) co_return groups.status();
  Json list = Json::array();
  std::vector<Row> rows{{"GROUP", "SURVIVORS", "STATE"}};
  for (const auto& [id, survivor_count, awaited_nodes, is_abandoned] : *groups) {
    list.push_back(
        {{"id", id}, {"survivors", survivor_count}, {"awaited_nodes", awaited_nodes}, {"abandoned", is_abandoned}});
    std::string state = is_abandoned ? "abandoned, being restored" : "can be abandoned";
    if (!awaited_nodes.empty()) state = fmt::format("awaits nodes {}", fmt::join(awaited_nodes, ", "));
    rows.push_back({std::to_string(id), std::to_string(survivor_count), state});
  }
  if (json) {
    print_json(list);
  } else {
    groups->empty() ? fmt::print("No group is lost.\n") : print_table(std::move(rows));
  }
  co_return absl::OkStatus();
}

Task<Status> abandon_groups(AdminClient& admin, bool json, AbandonOptions options) {
  if (options.groups.empty() && !options.has_all)
    co_return absl::InvalidArgumentError("name the groups, or pass --all; `tierq group list-lost` shows them");
  if (!options.accepts_data_loss) {
    co_return absl::InvalidArgumentError(
        "an abandoned group keeps only the records of its survivors, so its objects can vanish or return to an earlier "
        "version, and the volumes of its other members no longer count. Pass --accept-data-loss to go ahead");
  }
  if (options.has_all) {
    const Result<std::vector<LostGroup>> groups = co_await admin.list_lost_groups();
    if (!groups.ok()) co_return groups.status();
    for (const LostGroup& group : *groups) options.groups.push_back(group.id);
  }
  if (Status status = co_await admin.abandon_groups(options.groups); !status.ok()) co_return status;
  json ? print_json({{"abandoned", options.groups}}) : fmt::print("Abandoned groups: {}\n", options.groups.size());
  co_return absl::OkStatus();
}

}  // namespace

void add_group_commands(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("group", "Manage placement groups")->require_subcommand(1);
  set_admin_action(*group.add_subcommand("list-lost", "List the groups with fewer than three survivors"),
                   print_lost_groups);
  const auto options = std::make_shared<AbandonOptions>();
  CLI::App& abandon = *group.add_subcommand("abandon", "Let lost groups serve again with their survivors' records");
  CLI::Option* groups = abandon.add_option("groups", options->groups, "Ids of lost groups");
  abandon.add_flag("--all", options->has_all, "Every lost group")->excludes(groups);
  abandon.add_flag("--accept-data-loss", options->accepts_data_loss, "Required, because the command is irreversible");
  set_admin_action(abandon, [options](AdminClient& admin, bool json) { return abandon_groups(admin, json, *options); });
}

}  // namespace tierq::cli
