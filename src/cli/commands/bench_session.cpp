#include "cli/commands/bench_session.h"

#include <fmt/format.h>
#include <unistd.h>

#include <set>

#include "base/allocator/allocator.h"
#include "bench/report/report.h"
#include "bench/run/footprint.h"
#include "bench/run/sim_run.h"
#include "cli/cluster/cpu_affinity.h"
#include "cli/testbed/host.h"
#include "cli/testbed/progress_line.h"
#include "scheduling/registry/policies.h"

namespace tierq::cli {
namespace {

namespace fs = std::filesystem;

// "dmclock:slice=256KiB" yields "dmclock-slice-256KiB". A policy may be repeated, so a name that is taken gets a
// number.
std::string choose_directory_name(std::string policy, std::set<std::string>& taken_names) {
  std::ranges::replace_if(policy, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '-');
  std::string name = policy;
  for (int number = 2; !taken_names.insert(name).second; ++number) name = fmt::format("{}-{}", policy, number);
  return name;
}

void print_report_path(const fs::path& path) {
  fmt::print("Report: {}\n", fs::absolute(path).lexically_normal().string());
  std::ignore = std::fflush(stdout);
}

}  // namespace

Result<report::RunReport> run_and_report(const RunFunction& run, const std::string& policy, const fs::path& directory,
                                         const BenchSettings& settings) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (error || access(directory.c_str(), W_OK) != 0) {
    return absl::ErrnoToStatus(error ? error.value() : errno, "cannot write to --out " + directory.string());
  }
  std::optional<bench::ProgressLine> progress(std::in_place, policy);
  bench::RunOptions options = settings.options.run;
  options.show_progress = [&](const std::string& text) { progress->show_text(text); };
  Result<history::RunRecord> record = run(options);
  if (!record.ok()) return record.status();
  record->metadata.policy = policy;
  if (const auto known = make_policy(policy); known.ok())
    record->reservation_margin = (*known)->get_reservation_margin();
  progress->show_text("checking the promises");
  report::RunReport report = report::analyze_run(*record);
  Status status = report::write_report(report, directory);
  if (status.ok() && settings.write_history) status = report::write_history(*record, directory);
  if (!status.ok()) return status;
  progress.reset();
  fmt::print("{}", report::format_summary(report));
  print_report_path(directory / "report.html");
  return report;
}

Result<std::vector<report::RunReport>> run_policies(const scenario::Scenario& scenario, const BenchSettings& settings) {
  for (const std::string& name : settings.policies) {
    const Status status = make_policy(name).status();
    if (!status.ok()) return absl::InvalidArgumentError(fmt::format("--policy {}: {}", name, get_message(status)));
  }
  if (settings.simulate) {
    Status status = bench::check_memory(scenario, bench::Deployment::kSimulator, bench::get_memory_size());
    if (!status.ok()) return status;
    enable_huge_pages();
  }
  const bool compare = settings.policies.size() > 1;
  std::vector<report::RunReport> reports;
  std::set<std::string> directory_names;
  for (const std::string& name : settings.policies) {
    const fs::path directory =
        compare ? settings.output_directory / choose_directory_name(name, directory_names) : settings.output_directory;
    const std::string policy = add_gateway_count(name, scenario.gateway_count);
    const auto run = [&](const bench::RunOptions& run_options) {
      if (settings.simulate) {
        const std::size_t thread_count =
            settings.sim_thread_count.value_or(bench::choose_sim_thread_count(scenario, count_usable_cores()));
        return bench::run_in_simulator(scenario, **make_policy(policy),
                                       {.run = run_options, .cluster = {.simulator = {.thread_count = thread_count}}});
      }
      bench::RealRunOptions options = settings.options;
      options.run = run_options;
      options.log_directory = directory / "logs";
      return bench::run_on_processes(scenario, policy, options);
    };
    Result<report::RunReport> report = run_and_report(run, name, directory, settings);
    if (!report.ok()) return report.status();
    reports.push_back(std::move(*report));
    if (compare) fmt::print("\n");
  }
  if (!compare) return reports;
  if (Status status = report::write_comparison(reports, settings.output_directory); !status.ok()) return status;
  fmt::print("{}", report::format_comparison(reports));
  print_report_path(settings.output_directory / "comparison.html");
  return reports;
}

}  // namespace tierq::cli
