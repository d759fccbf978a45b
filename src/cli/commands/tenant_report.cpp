#include "cli/commands/tenant_report.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include "base/config/units.h"
#include "cli/commands/activity_table.h"
#include "cli/commands/admin_command.h"
#include "control/placement/price.h"
#include "server/monitoring/service_view.h"

namespace tierq::cli {
namespace {

struct ReportOptions {
  std::string name;
  std::string from = "1h";
  std::string to = "0s";
  bool csv = false;
};

using monitoring::format_time;

Result<Duration> parse_time(std::string_view flag, const std::string& text, Duration now) {
  if (const Result<Duration> age = config::parse_duration(text); age.ok()) return std::max(now - *age, Duration{});
  for (const char* format : {absl::RFC3339_full, "%Y-%m-%d%ET%H:%M:%S", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d"}) {
    absl::Time time;
    if (absl::ParseTime(format, text, &time, nullptr)) {
      return std::max(absl::ToChronoNanoseconds(time - absl::UnixEpoch()), Duration{});
    }
  }
  return absl::InvalidArgumentError(
      fmt::format("{} {}: expected an age (24h), or a date or time in UTC (2027-01-31, 2027-01-31T12:00)", flag, text));
}

// A window is given by its ratio. No cell needs quotes.
void print_csv(const ServiceHistory& history) {
  const Json columns = monitoring::describe_service({}, {}, {}, {});
  Row header;
  for (const auto& column : columns.items()) header.push_back(column.key());
  fmt::print("{}\n", fmt::join(header, ","));
  for (const Json& period : monitoring::describe_periods(history)) {
    Row cells;
    for (const Json& field : period) {
      const Json& value = field.is_object() ? field["ratio"] : field;
      cells.push_back(value.is_null() ? "" : (value.is_string() ? value.get<std::string>() : value.dump()));
    }
    fmt::print("{}\n", fmt::join(cells, ","));
  }
}

std::string format_window(const std::optional<ServiceWindow>& window, std::string_view bound_name) {
  if (!window) return "no window to judge";
  return fmt::format("worst window: {:.1f}% of the {:.0f} units {}, {} to {}", 100 * window->get_ratio(), window->bound,
                     bound_name, format_time(window->range.begin), format_time(window->range.end));
}

void print_summary(const ServiceHistory& history) {
  const TenantService total = monitoring::sum_service(history);
  const std::vector<TimeRange> gaps = find_gaps(history);
  std::vector<std::string> latencies;
  latencies.reserve(monitoring::kQuantiles.size());
  for (const auto& [name, quantile] : monitoring::kQuantiles) {
    latencies.push_back(fmt::format("{} {}", name, format_latency(total.latencies.estimate_quantile(quantile))));
  }
  std::vector<Row> rows = {
      {"period", fmt::format("{} to {}", format_time(history.range.begin), format_time(history.range.end))},
      {"demand", fmt::format("{:.0f} units, retries included", to_io_units(history.disk_profile, total.demand))},
      {"service", fmt::format("{:.0f} units in {} operations", to_io_units(history.disk_profile, total.service),
                              total.latencies.get_count())},
      {"busy replies", std::to_string(total.busy_count)},
      {"latency", fmt::format("{}", fmt::join(latencies, ", "))},
      {"reservation", format_window(total.reservation_window, "owed")},
      {"limit", format_window(total.limit_window, "allowed")},
      {"gaps", gaps.empty() ? "none" : fmt::format("{:.0f} s in all", to_seconds(monitoring::sum_lengths(gaps)))}};
  for (const TimeRange gap : gaps) {
    rows.push_back({"", fmt::format("{} to {}", format_time(gap.begin), format_time(gap.end))});
  }
  print_table(rows);
}

Task<Status> report_service(AdminClient& admin, bool json, ReportOptions options) {
  const Duration now = admin.get_runtime().get_wall_time().time_since_epoch();
  const Result<Duration> begin = parse_time("--from", options.from, now);
  const Result<Duration> end = parse_time("--to", options.to, now);
  if (!begin.ok() || !end.ok()) co_return begin.ok() ? end.status() : begin.status();
  const Result<ServiceHistory> history = co_await admin.get_service_history(options.name, {*begin, *end});
  if (!history.ok()) co_return history.status();
  if (json) {
    print_json(monitoring::describe_service_history(options.name, *history));
  } else {
    options.csv ? print_csv(*history) : print_summary(*history);
  }
  co_return absl::OkStatus();
}

}  // namespace

void add_report_command(CLI::App& group) {
  const auto options = std::make_shared<ReportOptions>();
  CLI::App& command = *group.add_subcommand("report", "Show a tenant's past service against its policy");
  command.add_option("NAME", options->name, "The tenant's name")->required();
  command.add_option("--from", options->from, "The period's start")->type_name("TIME")->capture_default_str();
  command.add_option("--to", options->to, "Its end (default: now)")->type_name("TIME");
  CLI::Option* csv = command.add_flag("--csv", options->csv, "Print one line for each minute, hour or day");
  command.footer("A TIME is an age (24h), or a date or time in UTC (2027-01-31, 2027-01-31T12:00).");
  set_admin_action(command, [options](AdminClient& admin, bool json) { return report_service(admin, json, *options); });
  csv->excludes("--json");
}

}  // namespace tierq::cli
