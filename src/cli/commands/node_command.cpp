#include <fmt/format.h>

#include "base/config/units.h"
#include "cli/commands/admin_command.h"
#include "cli/commands/import_command.h"
#include "cli/commands/output.h"
#include "cli/commands/role_command.h"
#include "control/client/rollout_messages.h"

namespace tierq::cli {
namespace {

std::string get_state_name(const NodeInfo& info) {
  if (info.up) return "up";
  return info.out ? "out" : "down";
}

std::string format_state(const NodeStatus& node) {
  return get_state_name(node.info) + (node.info.draining ? ", draining" : "") +
         (node.info.is_declared_lost ? ", declared lost" : "") +
         (node.max_downtime ? ", maintenance " + config::format_duration(*node.max_downtime) : "");
}

Task<Status> list_nodes(AdminClient& admin, bool json) {
  const Result<std::vector<NodeStatus>> nodes = co_await admin.list_nodes();
  if (!nodes.ok()) co_return nodes.status();
  Json list = Json::array();
  std::vector<Row> rows = {
      {"ID", "STATE", "ADDRESS", "ZONE", "RACK", "DISKS", "SLOTS", "CAPACITY", "USED", "FREE", "REPAIR", "REBALANCE"}};
  for (const NodeStatus& node : *nodes) {
    const auto failed_count = std::ranges::count_if(node.info.disks, &DiskInfo::failed);
    list.push_back({{"id", node.id},
                    {"state", get_state_name(node.info)},
                    {"draining", node.info.draining},
                    {"declared_lost", node.info.is_declared_lost},
                    {"maintenance", node.max_downtime ? Json(config::format_duration(*node.max_downtime)) : Json()},
                    {"address", node.info.address},
                    {"rack", node.info.rack},
                    {"zone", node.info.zone},
                    {"disks", node.info.disks.size()},
                    {"failed_disks", failed_count},
                    {"slots", node.slot_count},
                    {"capacity", node.capacity},
                    {"used_bytes", to_json_or_null(node.used_bytes)},
                    {"free_bytes", to_json_or_null(node.free_bytes)},
                    {"repair_backlog_bytes", node.repair_backlog_bytes},
                    {"rebalance_backlog_bytes", node.rebalance_backlog_bytes}});
    rows.push_back({std::to_string(node.id), format_state(node), node.info.address,
                    node.info.zone.empty() ? "-" : node.info.zone, node.info.rack.empty() ? "-" : node.info.rack,
                    fmt::format("{}/{}", node.info.disks.size() - failed_count, node.info.disks.size()),
                    std::to_string(node.slot_count), fmt::format("{:.0f}", node.capacity),
                    node.used_bytes ? format_byte_count(*node.used_bytes) : "-",
                    node.free_bytes ? format_byte_count(*node.free_bytes) : "-",
                    format_byte_count(node.repair_backlog_bytes), format_byte_count(node.rebalance_backlog_bytes)});
  }
  json ? print_json(list) : print_table(rows);
  co_return absl::OkStatus();
}

Task<Status> change_node(bool json, std::string id_text, std::function<Task<Status>(NodeId)> change,
                         std::string outcome) {
  const Result<NodeId> id = parse_node_id(id_text);
  const Status status = id.ok() ? co_await change(*id) : id.status();
  if (!status.ok()) co_return status;
  json ? print_json({{"id", *id}, {"result", outcome}}) : fmt::print("Node {} is {}.\n", *id, outcome);
  co_return absl::OkStatus();
}

void add_change_command(CLI::App& group, const char* name, const char* description, NodeAction action,
                        const char* outcome) {
  const auto id = std::make_shared<std::string>();
  CLI::App* command = group.add_subcommand(name, description);
  command->add_option("ID", *id, "The node's id")->required();
  set_admin_action(*command, [=](AdminClient& admin, bool json) {
    return change_node(json, *id, [&admin, action](NodeId node) { return admin.change_node(node, action); }, outcome);
  });
}

void add_adopt_command(CLI::App& group) {
  const auto id = std::make_shared<std::string>();
  CLI::App* command = group.add_subcommand("adopt", "Let a node whose volume is refused join with its shards alone");
  command->add_option("ID", *id, "The node's id")->required();
  set_admin_action(*command, [id](AdminClient& admin, bool json) {
    return change_node(json, *id, [&admin](NodeId node) { return admin.adopt_node(node); }, "adopted");
  });
}

struct MaintenanceOptions {
  std::string id;
  std::string max_downtime = "30m";
  bool end = false;
};

Task<Status> set_maintenance(AdminClient& admin, bool json, MaintenanceOptions options) {
  const Result<Duration> duration = config::parse_duration(options.max_downtime);
  if (!duration.ok()) {
    co_return absl::InvalidArgumentError(
        fmt::format("--max-downtime {}: {}", options.max_downtime, get_message(duration.status())));
  }
  const std::optional<Duration> max_downtime = options.end ? std::nullopt : std::optional(*duration);
  co_return co_await change_node(
      json, options.id, [&](NodeId node) { return admin.set_maintenance(node, max_downtime); },
      options.end ? "not in maintenance" : "in maintenance");
}

void add_maintenance_command(CLI::App& group) {
  const auto options = std::make_shared<MaintenanceOptions>();
  CLI::App& command = *group.add_subcommand("maintenance", "Let a node be stopped for a while without starting repair");
  command.add_option("ID", options->id, "The node's id")->required();
  CLI::Option* end = command.add_flag("--end", options->end, "End the maintenance; out_timeout applies again");
  command.add_option("--max-downtime", options->max_downtime, "Repair starts if the node is down for this long")
      ->type_name("DURATION")
      ->capture_default_str()
      ->excludes(end);
  set_admin_action(command,
                   [options](AdminClient& admin, bool json) { return set_maintenance(admin, json, *options); });
}

Task<Status> check_stop(AdminClient& admin, bool json, std::vector<std::string> id_texts) {
  std::vector<NodeId> nodes;
  for (const std::string& text : id_texts) {
    const Result<NodeId> id = parse_node_id(text);
    if (!id.ok()) co_return id.status();
    nodes.push_back(*id);
  }
  const Result<StopVerdict> verdict = co_await admin.check_stop(nodes);
  if (!verdict.ok()) co_return verdict.status();
  const bool is_safe = verdict->obstacle.empty();
  if (json) {
    print_json({{"ok_to_stop", is_safe},
                {"obstacle", is_safe ? Json() : Json(verdict->obstacle)},
                {"affected_groups", verdict->affected_group_count},
                {"blocked_groups", verdict->blocked_group_count},
                {"stoppable_nodes", verdict->stoppable_nodes}});
  } else if (is_safe) {
    fmt::print("OK to stop: all {} affected groups keep their reads and writes.\n", verdict->affected_group_count);
  }
  co_return is_safe ? absl::OkStatus() : absl::FailedPreconditionError("not OK to stop: " + verdict->obstacle);
}

void add_stop_check_command(CLI::App& group) {
  const auto ids = std::make_shared<std::vector<std::string>>();
  CLI::App& command =
      *group.add_subcommand("ok-to-stop", "Exit with code 1 unless the nodes can stop without an outage");
  command.add_option("ID", *ids, "The nodes' ids")->required();
  set_admin_action(command, [ids](AdminClient& admin, bool json) { return check_stop(admin, json, *ids); });
}

Task<Status> set_rebalance_paused(AdminClient& admin, bool json, bool paused) {
  const Status status = co_await admin.set_rebalance_paused(paused);
  if (!status.ok()) co_return status;
  json ? print_json({{"paused", paused}}) : fmt::print("Rebalancing is {}.\n", paused ? "paused" : "enabled");
  co_return absl::OkStatus();
}

}  // namespace

void add_node_commands(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("node", "Run one storage node with --config, or manage a cluster's nodes");
  group.require_subcommand(0, 1);
  const auto config_file = std::make_shared<std::string>();
  CLI::Option* config = group.add_option("--config", *config_file, "Run a node from this TOML file until SIGTERM");
  const auto is_empty_disk = std::make_shared<bool>();
  group.add_flag("--empty-disk", *is_empty_disk, "The empty data directory replaces one that is lost for good")
      ->needs(config);
  set_action(group, [&group, config_file, is_empty_disk] {
    if (!group.get_subcommands().empty()) return absl::OkStatus();
    if (config_file->empty()) return absl::InvalidArgumentError("`tierq node` needs --config FILE or a subcommand");
    return run_node(*config_file, *is_empty_disk);
  });

  set_admin_action(*group.add_subcommand("list", "List the nodes"), list_nodes);
  add_change_command(group, "drain", "Move a node's data to the other nodes", NodeAction::kDrain, "draining");
  add_change_command(group, "undrain", "Let a drained node hold data again", NodeAction::kUndrain, "not draining");
  add_change_command(group, "declare-lost", "Stop waiting for a node that is down and will not return",
                     NodeAction::kDeclareLost, "declared lost");
  add_maintenance_command(group);
  add_stop_check_command(group);
  add_adopt_command(group);
  add_import_command(group);
  add_change_command(group, "remove", "Forget a stopped node that holds no data", NodeAction::kRemove, "removed");
  for (CLI::App* command : group.get_subcommands(nullptr)) command->excludes(config);
}

void add_rebalance_commands(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("rebalance", "Pause or resume rebalancing")->require_subcommand(1);
  set_admin_action(*group.add_subcommand("pause", "Start no more moves, except for repair and draining"),
                   [](AdminClient& admin, bool json) { return set_rebalance_paused(admin, json, true); });
  set_admin_action(*group.add_subcommand("resume", "Start moves again"),
                   [](AdminClient& admin, bool json) { return set_rebalance_paused(admin, json, false); });
}

}  // namespace tierq::cli
