#pragma once

#include <span>
#include <string>

#include "bench/report/run_report.h"

namespace tierq::report {

std::string render_report_html(const RunReport& report);
std::string render_comparison_html(std::span<const RunReport> reports);

}  // namespace tierq::report
