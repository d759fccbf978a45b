#include <fmt/format.h>

#include "cli/commands/admin_command.h"
#include "cli/commands/output.h"

namespace tierq::cli {
namespace {

std::string get_state_name(const DiskStatus& disk) {
  if (disk.volume && disk.volume->is_detached) return "detached";
  if (disk.info.failed) return "failed";
  if (!disk.is_node_up) return "down";
  if (!disk.info.draining) return "up";
  return disk.slot_count == 0 ? "drained" : "draining";
}

Task<Status> list_disks(AdminClient& admin, bool json, std::optional<std::string> node_text) {
  std::optional<NodeId> node;
  if (node_text) {
    const Result<NodeId> id = parse_node_id(*node_text);
    if (!id.ok()) co_return id.status();
    node = *id;
  }
  const Result<std::vector<DiskStatus>> disks = co_await admin.list_disks(node);
  if (!disks.ok()) co_return disks.status();
  Json list = Json::array();
  std::vector<Row> rows = {{"NODE", "DISK", "STATE", "SLOTS", "SPEED", "FREE", "PATH"}};
  for (const DiskStatus& disk : *disks) {
    const VolumeStatus volume = disk.volume.value_or(VolumeStatus{});
    const bool is_working = disk.is_node_up && !disk.info.failed;
    list.push_back({{"node", disk.id.node},
                    {"disk", disk.id.index},
                    {"state", get_state_name(disk)},
                    {"full", disk.is_full},
                    {"slow", disk.is_slow},
                    {"slots", disk.slot_count},
                    {"relative_speed", is_working ? Json(disk.relative_speed) : Json()},
                    {"free_bytes", to_json_or_null(volume.free_bytes)},
                    {"path", disk.volume ? Json(volume.path) : Json()}});
    rows.push_back(
        {std::to_string(disk.id.node), std::to_string(disk.id.index),
         get_state_name(disk) + (disk.is_full && is_working ? ", full" : "") + (disk.is_slow ? ", slow" : ""),
         std::to_string(disk.slot_count), is_working ? fmt::format("{:.2f}", disk.relative_speed) : "-",
         volume.free_bytes ? format_byte_count(static_cast<double>(*volume.free_bytes)) : "-",
         disk.volume ? volume.path : "-"});
  }
  json ? print_json(list) : print_table(rows);
  co_return absl::OkStatus();
}

struct ChangeOptions {
  std::string node;
  unsigned disk_index = 0;
  DiskAction action = DiskAction::kDrain;
  std::string outcome;
};

Task<Status> change_disk(AdminClient& admin, bool json, ChangeOptions options) {
  const Result<NodeId> node = parse_node_id(options.node);
  if (!node.ok()) co_return node.status();
  const DiskId disk{*node, static_cast<std::uint8_t>(options.disk_index)};
  if (Status status = co_await admin.change_disk(disk, options.action); !status.ok()) co_return status;
  if (options.action == DiskAction::kAdd) {
    json ? print_json({{"node", *node}, {"result", options.outcome}})
         : fmt::print("The new disks of node {} are {}.\n", *node, options.outcome);
  } else {
    json ? print_json({{"node", *node}, {"disk", disk.index}, {"result", options.outcome}})
         : fmt::print("Disk {} of node {} is {}.\n", disk.index, *node, options.outcome);
  }
  co_return absl::OkStatus();
}

void add_change_command(CLI::App& group, const char* name, const char* description, DiskAction action,
                        const char* outcome) {
  const auto options = std::make_shared<ChangeOptions>(ChangeOptions{.action = action, .outcome = outcome});
  CLI::App& command = *group.add_subcommand(name, description);
  command.add_option("NODE", options->node, "The node's id")->required();
  if (action != DiskAction::kAdd) {
    command.add_option("DISK", options->disk_index, "The disk's index, from `tierq disk list`")
        ->required()
        ->check(CLI::Range(std::size_t{0}, kMaxDiskCount - 1));
  }
  set_admin_action(command, [options](AdminClient& admin, bool json) { return change_disk(admin, json, *options); });
}

}  // namespace

void add_disk_commands(CLI::App& program) {
  using enum DiskAction;
  CLI::App& group = *program.add_subcommand("disk", "Manage the disks of running nodes")->require_subcommand(1);
  const auto node = std::make_shared<std::optional<std::string>>();
  CLI::App& list = *group.add_subcommand("list", "List the disks");
  list.add_option("NODE", *node, "Only those of this node");
  set_admin_action(list, [node](AdminClient& admin, bool json) { return list_disks(admin, json, *node); });
  add_change_command(group, "add", "Open the disks that were appended to a node's config file", kAdd, "added");
  add_change_command(group, "drain", "Move a disk's data to other disks", kDrain, "draining");
  add_change_command(group, "undrain", "Let a drained disk hold data again", kUndrain, "not draining");
  add_change_command(group, "detach", "Release the volume of a failed or drained disk, so that it can be unmounted",
                     kDetach, "detached");
  add_change_command(group, "replace", "Give a failed, drained or detached disk the empty volume at its path", kReplace,
                     "replaced");
  add_change_command(group, "attach", "Use a failed or detached disk's own volume again", kAttach, "attached");
}

}  // namespace tierq::cli
