#include <fmt/format.h>

#include "cli/commands/admin_command.h"
#include "cli/commands/output.h"
#include "control/client/capacity_plan.h"

namespace tierq::cli {
namespace {

struct PlanFlags {
  std::vector<std::string> lost_names;
  std::size_t added_count = 0;
};

// `name` is a node's id, a rack or a zone. A prefix such as "rack:" settles which.
Result<std::set<NodeId>> find_nodes(const ClusterMap& map, const std::string& name) {
  std::map<std::string_view, std::set<NodeId>> matches;
  for (std::size_t id = 0; id < map.nodes.size(); ++id) {
    const NodeInfo& node = map.nodes[id];
    const auto add_match = [&](std::string_view kind, const std::string& label) {
      if (!node.address.empty() && !label.empty() && (name == label || name == fmt::format("{}:{}", kind, label)))
        matches[kind].insert(static_cast<NodeId>(id));
    };
    add_match("node", std::to_string(id));
    add_match("node", fmt::format("node-{}", id));
    add_match("rack", node.rack);
    add_match("zone", node.zone);
  }
  if (matches.empty())
    return absl::InvalidArgumentError(fmt::format("--lose {:?}: no node, rack or zone has that name", name));
  if (std::ranges::any_of(matches, [&](const auto& match) { return match.second != matches.begin()->second; })) {
    return absl::InvalidArgumentError(fmt::format("--lose {:?} is ambiguous: put `{}:` or `{}:` before it", name,
                                                  matches.begin()->first, matches.rbegin()->first));
  }
  return matches.begin()->second;
}

std::string format_availability(const CapacityPlan& plan, double group_count) {
  const auto format_part = [&](std::uint32_t count) {
    return fmt::format("{} of {} groups ({:.3g}% of the keys)", count, group_count, 100 * count / group_count);
  };
  if (plan.unwritable_group_count + plan.unreadable_group_count == 0) {
    if (plan.interrupted_group_count == 0) return "all reads and writes go on";
    return format_part(plan.interrupted_group_count) +
           " pause their writes until they have temporary members; all reads go on";
  }
  return fmt::format("{} take no writes; {}", format_part(plan.unwritable_group_count),
                     plan.unreadable_group_count == 0
                         ? "all reads go on"
                         : format_part(plan.unreadable_group_count) + " have too few shards to read");
}

void print_plan(const CapacityPlan& plan, const ClusterStatus& status, const std::string& change, bool is_loss) {
  std::string work = fmt::format("{} in about {}", format_byte_count(plan.moved_bytes), format_interval(plan.duration));
  if (plan.unplaced_slot_count > 0) work += fmt::format("; no node can take {} of the slots", plan.unplaced_slot_count);
  print_table(
      {{"Change", change},
       {"Availability", format_availability(plan, status.group_count)},
       {"Capacity", fmt::format("{:.0f} units/s instead of {:.0f}; {:.0f} reserved, headroom {:.0f}", plan.capacity,
                                status.capacity, status.total_reservation, status.get_headroom(plan.capacity))},
       {"Shedding", plan.shedding.empty() ? "nothing" : fmt::format("{}", fmt::join(plan.shedding, ", "))},
       {is_loss ? "Repair" : "Rebalance", work},
       {"Space", plan.free_bytes >= 0 ? format_byte_count(plan.free_bytes) + " free afterwards"
                                      : format_byte_count(-plan.free_bytes) + " too little for the repair"}});
}

Task<Status> run_plan(AdminClient& admin, bool json, PlanFlags flags) {
  const bool is_loss = !flags.lost_names.empty();
  if (!is_loss && flags.added_count == 0) co_return absl::InvalidArgumentError("`tierq plan` needs --lose or --add");
  const Result<ClusterSnapshot> cluster = co_await fetch_snapshot(admin);
  if (!cluster.ok()) co_return cluster.status();
  std::set<NodeId> lost_nodes;
  for (const std::string& name : flags.lost_names) {
    const Result<std::set<NodeId>> nodes = find_nodes(cluster->map, name);
    if (!nodes.ok()) co_return nodes.status();
    lost_nodes.insert(nodes->begin(), nodes->end());
  }
  const CapacityPlan plan = is_loss ? plan_loss(*cluster, lost_nodes) : plan_addition(*cluster, flags.added_count);
  const ClusterStatus& status = cluster->overview.status;
  if (!json) {
    const std::size_t count = is_loss ? lost_nodes.size() : flags.added_count;
    print_plan(plan, status, fmt::format("{} {} node{}", is_loss ? "lose" : "add", count, count == 1 ? "" : "s"),
               is_loss);
    co_return absl::OkStatus();
  }
  print_json(
      {{"lost_nodes", lost_nodes},
       {"added_nodes", flags.added_count},
       {"groups",
        {{"total", status.group_count},
         {"unwritable", plan.unwritable_group_count},
         {"interrupted", plan.interrupted_group_count},
         {"unreadable", plan.unreadable_group_count}}},
       {"capacity", plan.capacity},
       {"headroom", status.get_headroom(plan.capacity)},
       {"shedding", plan.shedding},
       {"free_bytes", plan.free_bytes},
       {"unplaced_slots", plan.unplaced_slot_count},
       {is_loss ? "repair" : "rebalance", {{"bytes", plan.moved_bytes}, {"seconds", to_seconds(plan.duration)}}}});
  co_return absl::OkStatus();
}

}  // namespace

void add_plan_command(CLI::App& program) {
  const auto flags = std::make_shared<PlanFlags>();
  CLI::App& command = *program.add_subcommand("plan", "Predict what a loss or an addition of nodes would do");
  CLI::Option* lose = command.add_option("--lose", flags->lost_names, "Node ids, racks or zones")->type_name("NAME");
  command.add_option("--add", flags->added_count, "A number of nodes like the present ones")
      ->check(CLI::Range(1, 10'000))
      ->excludes(lose);
  set_admin_action(command, [flags](AdminClient& admin, bool json) { return run_plan(admin, json, *flags); });
}

}  // namespace tierq::cli
