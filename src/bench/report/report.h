#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/result.h"
#include "bench/report/run_report.h"

namespace tierq::report {

// Checks the promises and computes the figures. The result is small, so `record` can be dropped afterwards.
RunReport analyze_run(const history::RunRecord& record);

// The writers create `directory` if it is missing.

// Writes report.json and report.html.
Status write_report(const RunReport& report, const std::filesystem::path& directory);

// Writes history.csv, read_back.csv and tenants.csv.
Status write_history(const history::RunRecord& record, const std::filesystem::path& directory);

// Writes comparison.json and comparison.html for several runs of one scenario. `reports` must not be empty.
Status write_comparison(std::span<const RunReport> reports, const std::filesystem::path& directory);

// Tables for a terminal, with a final newline.
std::string format_summary(const RunReport& report);
std::string format_comparison(std::span<const RunReport> reports);

}  // namespace tierq::report
