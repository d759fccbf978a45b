#include <fmt/format.h>

#include "base/config/units.h"
#include "cli/commands/admin_command.h"
#include "cli/commands/output.h"

namespace tierq::cli {
namespace {

struct RepairOptions {
  std::optional<std::string> deadline;
  std::optional<std::string> rate;
  std::optional<std::string> ceiling;
  bool reset = false;
};

Task<Status> show_settings(AdminClient& admin, bool json) {
  const Result<ClusterStatus> status = co_await admin.get_status();
  if (!status.ok()) co_return status.status();
  const auto& [deadline, rate, ceiling] = status->repair_settings;
  if (json) {
    print_json({{"deadline_seconds", deadline > 0s ? Json(to_seconds(deadline)) : Json()},
                {"rate", rate},
                {"ceiling", ceiling}});
  } else {
    print_table({{"deadline", deadline > 0s ? config::format_duration(deadline) : "none"},
                 {"rate", fmt::format("{:.4g}%", 100 * rate)},
                 {"ceiling", fmt::format("{:.4g}%", 100 * ceiling)}});
  }
  co_return absl::OkStatus();
}

Task<Status> change_settings(AdminClient& admin, bool json, RepairOptions options) {
  RepairOverrides change;
  if (options.deadline == "none") options.deadline = "0s";
  Status status = parse_flag("--deadline", options.deadline, change.deadline, config::parse_duration);
  status.Update(parse_flag("--rate", options.rate, change.rate, config::parse_percentage));
  status.Update(parse_flag("--ceiling", options.ceiling, change.ceiling, config::parse_percentage));
  if (status.ok()) status = co_await admin.change_repair_settings(change, options.reset);
  co_return status.ok() ? co_await show_settings(admin, json) : status;
}

}  // namespace

void add_repair_commands(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("repair", "Show or change the pace of repair")->require_subcommand(1);
  set_admin_action(*group.add_subcommand("show", "Show the settings"), show_settings);
  const auto options = std::make_shared<RepairOptions>();
  CLI::App& set = *group.add_subcommand("set", "Change the given settings, also for a running repair");
  set.add_option("--deadline", options->deadline, "Repair takes unreserved capacity to end in this time")
      ->type_name("DURATION|none");
  set.add_option("--rate", options->rate, "The disk time that repair takes ahead of unreserved traffic (15% or more)")
      ->type_name("PERCENTAGE");
  set.add_option("--ceiling", options->ceiling, "The most disk time that repair takes")->type_name("PERCENTAGE");
  set.add_flag("--reset", options->reset, "First return to the defaults and the controllers' repair_deadline");
  set_admin_action(set, [options](AdminClient& admin, bool json) { return change_settings(admin, json, *options); });
}

}  // namespace tierq::cli
