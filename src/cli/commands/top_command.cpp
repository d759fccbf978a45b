#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "base/config/units.h"
#include "cli/commands/activity_table.h"
#include "cli/commands/admin_command.h"
#include "runtime/signal.h"
#include "server/monitoring/overview_view.h"

namespace tierq::cli {
namespace {

constexpr std::uint32_t kDefaultTenantCount = 20;
constexpr int kOtherLineCount = 15;  // Of one screen, apart from the tenants' rows.
constexpr Duration kMinInterval = 100ms;

struct TopOptions {
  std::optional<std::uint32_t> tenant_count;
  std::string order = "rate";
  std::string filter;
  std::string interval = "1s";
  std::optional<std::uint32_t> iteration_count;
};

std::uint32_t count_fitting_tenants() {
  winsize size{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row == 0) return kDefaultTenantCount;
  return std::max(1, size.ws_row - kOtherLineCount);
}

Task<Status> run_top(AdminClient& admin, bool json, TopOptions options) {
  const Result<Duration> interval = config::parse_duration(options.interval);
  if (!interval.ok() || *interval < kMinInterval) {
    co_return absl::InvalidArgumentError(
        fmt::format("--interval {}: expected a duration of at least 100ms", options.interval));
  }
  const bool is_screen = !json && isatty(STDOUT_FILENO) == 1;
  const std::uint32_t iteration_count = options.iteration_count.value_or(is_screen ? 0 : 1);
  for (std::uint64_t iteration = 1;; ++iteration) {
    const Result<Overview> overview = co_await admin.get_overview(
        {.max_tenant_count = options.tenant_count.value_or(is_screen ? count_fitting_tenants() : kDefaultTenantCount),
         .order = *monitoring::parse_tenant_order(options.order),
         .name_filter = options.filter});
    if (!overview.ok()) co_return overview.status();
    if (json) {
      fmt::print("{}\n", monitoring::describe_overview(*overview).dump(-1, ' ', false, Json::error_handler_t::replace));
    } else {
      if (is_screen && iteration_count != 1) fmt::print("\x1b[H\x1b[J");
      if (!is_screen && iteration > 1) fmt::print("\n");
      print_overview(*overview);
    }
    if (std::fflush(stdout) != 0) co_return absl::ErrnoToStatus(errno, "cannot write to standard output");
    if (iteration == iteration_count) co_return absl::OkStatus();
    co_await sleep_for(admin.get_runtime(), *interval);
  }
}

}  // namespace

void add_top_command(CLI::App& program) {
  const auto options = std::make_shared<TopOptions>();
  CLI::App& command = *program.add_subcommand("top", "Show the live rates of classes and tenants");
  command.add_option("--count", options->tenant_count, "Tenants to show (default: what fits the terminal, or 20)")
      ->check(CLI::Range(1, static_cast<int>(kMaxOverviewTenantCount)));
  command.add_option("--sort", options->order, "The order of the tenants")
      ->transform(
          CLI::IsMember(std::vector<std::string>(kTenantOrderNames.begin(), kTenantOrderNames.end()), CLI::ignore_case))
      ->capture_default_str();
  command.add_option("--filter", options->filter, "Show only tenants whose name contains this text");
  command.add_option("--interval", options->interval, "The time between updates")
      ->type_name("DURATION")
      ->capture_default_str();
  command.add_option("--iterations", options->iteration_count,
                     "Exit after this many updates; 0 for never (default: 0 on a terminal without --json, else 1)");
  command.footer(
      "With --json, each update is one line. LATENCY is the mean, admission included.\n"
      "`tierq tenant show NAME` explains THROTTLE.");
  set_admin_action(command, [options](AdminClient& admin, bool json) { return run_top(admin, json, *options); });
}

}  // namespace tierq::cli
