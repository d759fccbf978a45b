#include "cli/commands/output.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <array>

namespace tierq::cli {
namespace {

// Abseil escapes the text of a C string literal, which includes both quotation marks.
std::string escape_control_characters(const std::string& text) {
  return absl::StrReplaceAll(absl::Utf8SafeCHexEscape(text), {{"\\\"", "\""}, {"\\'", "'"}});
}

}  // namespace

void print_json(const Json& value) { fmt::print("{}\n", value.dump(2, ' ', false, Json::error_handler_t::replace)); }

void print_table(std::vector<Row> rows) {
  std::vector<std::size_t> widths;
  for (Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_control_characters(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const Row& row : rows) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:{}}", row[column], widths[column] + 2);
    }
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

std::string format_byte_count(double byte_count) {
  constexpr std::array kUnits = {"B", "kB", "MB", "GB", "TB", "PB"};
  std::size_t index = 0;
  for (; byte_count >= 999.5 && index + 1 < kUnits.size(); ++index) byte_count /= 1000;
  return fmt::format("{:.3g} {}", byte_count, kUnits.at(index));
}

std::string format_interval(Duration duration) {
  const auto seconds = std::chrono::ceil<std::chrono::seconds>(duration).count();
  if (seconds < 120) return fmt::format("{} s", seconds);
  return seconds < 7200 ? fmt::format("{} min", seconds / 60) : fmt::format("{:.1f} h", to_seconds(duration) / 3600);
}

}  // namespace tierq::cli
