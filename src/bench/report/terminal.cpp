#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "bench/report/report.h"
#include "bench/report/tables.h"

namespace tierq::report {
namespace {

// Keeps names from a scenario file from sending control sequences to the terminal.
std::string replace_control_characters(std::string text) {
  std::ranges::replace_if(text, [](char character) { return absl::ascii_iscntrl(character); }, '?');
  return text;
}

std::string format_table(const Table& table) {
  std::vector<std::size_t> widths(table.alignment.size());
  for (const auto& row : table.rows) {
    for (std::size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const auto& row : table.rows) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column) {
      line += table.alignment[column] == 'r' ? fmt::format("  {:>{}}", row[column], widths[column])
                                             : fmt::format("  {:<{}}", row[column], widths[column]);
    }
    absl::StripTrailingAsciiWhitespace(&line);
    text += replace_control_characters(std::move(line)) + '\n';
  }
  return text;
}

}  // namespace

std::string format_summary(const RunReport& report) {
  return fmt::format("{}\n{}\n\n{}\n{}\n{}",
                     replace_control_characters(report.metadata.scenario + ", policy " + report.metadata.policy),
                     replace_control_characters(describe_run(report)), format_table(build_figure_table({&report, 1})),
                     format_table(build_latency_table(report)), format_table(build_promise_table(report)));
}

std::string format_comparison(std::span<const RunReport> reports) {
  return fmt::format("{}: stripe-read latency and repair by policy\n{}\n\n{}",
                     replace_control_characters(reports.front().metadata.scenario),
                     replace_control_characters(describe_run(reports.front())),
                     format_table(build_headline_table(reports)));
}

}  // namespace tierq::report
