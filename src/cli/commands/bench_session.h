#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "bench/report/run_report.h"
#include "cli/testbed/real_run.h"

namespace tierq::cli {

struct BenchSettings {
  std::filesystem::path output_directory;
  std::vector<std::string> policies{"tierq"};
  bool simulate = false;
  std::optional<std::size_t> sim_thread_count;  // By default, it follows from the scenario's load.
  bool write_history = false;
  bench::RealRunOptions options;  // The simulator uses its `run` alone.
};

using RunFunction = std::function<Result<history::RunRecord>(const bench::RunOptions&)>;

// Calls `run` with a progress line, checks its record, writes the reports to `directory` and prints the summary.
Result<report::RunReport> run_and_report(const RunFunction& run, const std::string& policy,
                                         const std::filesystem::path& directory, const BenchSettings& settings);

// Runs `scenario` under each policy, and compares them if there are several. Starts nothing if a policy is unknown.
Result<std::vector<report::RunReport>> run_policies(const scenario::Scenario& scenario, const BenchSettings& settings);

}  // namespace tierq::cli
