#pragma once

#include <span>
#include <string>

#include "bench/report/run_report.h"

namespace tierq::report {

// JSON has no infinity or NaN. An infinite percentile is written as the largest double, which keeps comparisons right,
// and a figure without data as null.
std::string render_report_json(const RunReport& report);
std::string render_comparison_json(std::span<const RunReport> reports);

}  // namespace tierq::report
