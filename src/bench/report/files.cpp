#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <fstream>

#include "bench/report/csv.h"
#include "bench/report/html.h"
#include "bench/report/json.h"
#include "bench/report/report.h"

namespace tierq::report {
namespace {

Status write_file(const std::filesystem::path& directory, std::string_view name,
                  absl::FunctionRef<void(std::ostream&)> write_contents) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return absl::ErrnoToStatus(error.value(), fmt::format("cannot create {}", directory.string()));
  std::ofstream output(directory / name, std::ios::binary);
  if (output) write_contents(output);
  if (output) output.close();
  if (output) return absl::OkStatus();
  const int error_number = errno != 0 ? errno : EIO;
  return absl::ErrnoToStatus(error_number, fmt::format("cannot write {}", (directory / name).string()));
}

}  // namespace

Status write_report(const RunReport& report, const std::filesystem::path& directory) {
  Status status = write_file(directory, "report.json", [&](auto& output) { output << render_report_json(report); });
  status.Update(write_file(directory, "report.html", [&](auto& output) { output << render_report_html(report); }));
  return status;
}

Status write_history(const history::RunRecord& record, const std::filesystem::path& directory) {
  Status status = write_file(directory, "history.csv",
                             [&](auto& output) { write_attempts_csv(record, record.clients.attempts, output); });
  status.Update(write_file(directory, "read_back.csv",
                           [&](auto& output) { write_attempts_csv(record, record.clients.read_back, output); }));
  status.Update(write_file(directory, "tenants.csv", [&](auto& output) { write_tenants_csv(record, output); }));
  return status;
}

Status write_comparison(std::span<const RunReport> reports, const std::filesystem::path& directory) {
  Status status =
      write_file(directory, "comparison.json", [&](auto& output) { output << render_comparison_json(reports); });
  status.Update(
      write_file(directory, "comparison.html", [&](auto& output) { output << render_comparison_html(reports); }));
  return status;
}

}  // namespace tierq::report
