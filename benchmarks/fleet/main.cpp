// Times a rollout, a repair, an expansion or a drain in the simulator, and compares with `tierq plan`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "control/client/capacity_plan.h"
#include "server/fleet/fleet_simulation.h"

namespace tierq {
namespace {

struct Settings {
  std::string operation;
  SimClusterConfig config{.node_count = 30, .reports_usage = true};
  int disk_count = 2;
  double io_milliseconds = 8;
  std::size_t key_count = 20'000;
  std::vector<std::uint64_t> object_sizes = {kStripeSize};
  double get_rate = 0;
  double put_rate = 0;
  double repair_ceiling = 1;
  double reboot_seconds = 300;
  NodeId changed_node_count = 1;
};

void check_ok(const Status& status) {
  if (!status.ok()) throw std::runtime_error(get_message(status));
}

void run_rollout(FleetSimulation& fleet, const Settings& settings) {
  fleet.get_cluster().kill_process(fleet.get_cluster().get_node_process(0));
  const TimePoint start_time = fleet.get_simulator().now();
  fleet.get_simulator().run_for(5s);
  Rollout::Options options = fleet.make_rollout_options(from_seconds(settings.reboot_seconds));
  options.on_progress = [&](const RolloutProgress& progress) {
    fmt::print("{:.0f} s, {} failed requests, {} nodes done, {}: {:.100}\n",
               to_seconds(fleet.get_simulator().now() - start_time), fleet.get_failure_count(),
               progress.finished_node_count, progress.domain, progress.activity);
    std::ignore = std::fflush(stdout);
  };
  Rollout rollout(fleet.get_admin(), std::move(options));
  check_ok(fleet.run_task(rollout.restart_all_nodes()).status());
}

void run_change(FleetSimulation& fleet, const Settings& settings) {
  const ClusterSnapshot snapshot = fleet.run_task(fetch_snapshot(fleet.get_admin())).value();
  std::set<NodeId> nodes;
  // With racks, of one rack.
  for (NodeId index = 0; index < settings.changed_node_count; ++index)
    nodes.insert(static_cast<NodeId>(index * std::max<std::size_t>(settings.config.rack_count, 1)));
  if (settings.operation == "drain") {
    for (const NodeId node : nodes) check_ok(fleet.run_task(fleet.get_admin().change_node(node, NodeAction::kDrain)));
    fmt::print("drained in {:.1f} s\n", to_seconds(fleet.measure_moves().value()));
    return;
  }
  const bool is_loss = settings.operation == "lose";
  const CapacityPlan plan = is_loss ? plan_loss(snapshot, nodes) : plan_addition(snapshot, nodes.size());
  for (std::size_t count = 0; !is_loss && count < nodes.size(); ++count)
    check_ok(fleet.get_cluster().add_node().status());
  const double seconds = to_seconds((is_loss ? fleet.measure_repair(nodes) : fleet.measure_moves()).value());
  const DiskFractions& busy = snapshot.overview.disk_fractions;
  fmt::print("disks {:.0f}% busy; predicted {:.1f} s, measured {:.1f} s: {:+.0f}%\n",
             100 * (busy[0] + busy[1] + busy[2]), to_seconds(plan.duration), seconds,
             100 * (to_seconds(plan.duration) / seconds - 1));
}

void run_operation(Settings settings) {
  settings.config.node.disk_count = static_cast<std::uint8_t>(settings.disk_count);
  settings.config.node.disk_profile.io_time = from_seconds(settings.io_milliseconds / 1000);
  settings.config.controller.out_timeout = settings.config.controller.mass_failure_timeout = 10s;
  std::vector<Layout> layouts;
  layouts.reserve(settings.object_sizes.size());
  for (const std::uint64_t size : settings.object_sizes)
    layouts.push_back({16 * divide_rounding_up(size, kStripeSize), size});
  FleetSimulation fleet(settings.config, layouts);
  check_ok(fleet.start_cluster(settings.key_count));
  check_ok(fleet.run_task(fleet.get_admin().change_repair_settings({.ceiling = settings.repair_ceiling})));
  fleet.start_load(settings.get_rate, settings.put_rate);
  fleet.get_simulator().run_for(61s);
  settings.operation == "rollout" ? run_rollout(fleet, settings) : run_change(fleet, settings);
  fmt::print("{} of {} requests failed {}\n", fleet.get_failure_count(), fleet.get_request_count(),
             get_message(fleet.get_first_failure()));
}

}  // namespace
}  // namespace tierq

int main(int argument_count, char** arguments) {
  try {
    tierq::Settings settings;
    CLI::App program("Times an operation on a simulated fleet. A rollout runs beside a dead node");
    program.add_option("operation", settings.operation)
        ->required()
        ->check(CLI::IsMember({"rollout", "lose", "add", "drain"}));
    program.add_option("--count", settings.changed_node_count, "Nodes to lose, add or drain");
    program.add_option("--seed", settings.config.simulator.seed);
    program.add_option("--nodes", settings.config.node_count);
    program.add_option("--racks", settings.config.rack_count);
    program.add_option("--disks", settings.disk_count, "Per node");
    program.add_option("--groups-per-disk", settings.config.controller.groups_per_disk);
    program.add_option("--io-ms", settings.io_milliseconds);
    program.add_option("--keys", settings.key_count);
    program.add_option("--sizes", settings.object_sizes, "Modeled bytes, which the keys have in turn");
    program.add_option("--gets", settings.get_rate, "Per second");
    program.add_option("--puts", settings.put_rate, "Per second");
    program.add_option("--ceiling", settings.repair_ceiling, "Of a disk's time, for repair");
    program.add_option("--reboot-seconds", settings.reboot_seconds);
    CLI11_PARSE(program, argument_count, arguments);
    tierq::run_operation(settings);
    return 0;
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
