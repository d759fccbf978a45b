#pragma once

#include <span>
#include <string>
#include <vector>

#include "bench/report/run_report.h"

// The tables that the terminal and the HTML pages share.
namespace tierq::report {

struct Table {
  std::string alignment;                       // 'l' or 'r' for each column.
  std::vector<std::vector<std::string>> rows;  // The first is the header.
};

// The runtime, cluster size and size scale, on one line.
std::string describe_run(const RunReport& report);

Table build_promise_table(const RunReport& report);

// One row for each promise and each tenant for which it is broken. Within a promise, the worst comes first.
Table build_broken_tenant_table(const RunReport& report);

Table build_latency_table(const RunReport& report);

// One row for each figure and one column for each run.
Table build_figure_table(std::span<const RunReport> reports);

// One row for each run: stripe-read p99 beside the repair rate.
Table build_headline_table(std::span<const RunReport> reports);

// One row for each promise and one column for each run.
Table build_status_table(std::span<const RunReport> reports);

}  // namespace tierq::report
