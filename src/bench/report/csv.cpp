#include "bench/report/csv.h"

#include <absl/strings/str_replace.h>
#include <fmt/compile.h>

#include "bench/check/capacity.h"
#include "bench/report/format.h"
#include "control/placement/price.h"

namespace tierq::report {
namespace {

// Quotes as RFC 4180 does. A leading apostrophe keeps a spreadsheet from evaluating the field as a formula.
std::string escape_field(std::string text) {
  if (text.find_first_of("=+-@\t\r") == 0) text.insert(0, "'");
  if (text.find_first_of(",\"\r\n") == std::string::npos) return text;
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

std::int64_t to_microseconds(Duration time) { return std::chrono::floor<std::chrono::microseconds>(time).count(); }

}  // namespace

void write_attempts_csv(const history::RunRecord& record, std::span<const history::Attempt> attempts,
                        std::ostream& output) {
  constexpr std::array<std::string_view, 4> kOperations = {"get", "put", "delete", "list"};
  std::vector<std::string> names;
  names.reserve(record.tenants.size());
  for (const history::TenantRecord& tenant : record.tenants) names.push_back(escape_field(tenant.name));

  output
      << "tenant,gateway,operation,key,modeled_bytes,price_units,scheduled_us,sent_us,completed_us,status,value_id\n";
  fmt::memory_buffer row;
  for (const history::Attempt& attempt : attempts) {
    row.clear();
    fmt::format_to(fmt::appender(row), FMT_COMPILE("{},{},{},{},{},{},{},{},{},{},"), names[attempt.tenant],
                   attempt.gateway, kOperations[static_cast<std::size_t>(attempt.operation)], attempt.key,
                   attempt.modeled_bytes, attempt.price_units, to_microseconds(attempt.scheduled),
                   to_microseconds(attempt.sent), to_microseconds(attempt.completed),
                   get_outcome_name(attempt.outcome));
    if (attempt.value_id != history::kNoValue) fmt::format_to(fmt::appender(row), FMT_COMPILE("{}"), attempt.value_id);
    row.push_back('\n');
    output.write(row.data(), static_cast<std::streamsize>(row.size()));
  }
}

void write_tenants_csv(const history::RunRecord& record, std::ostream& output) {
  output << "tenant,from_us,tier,reservation,weight,limit,burst_units\n";
  for (const history::TenantRecord& tenant : record.tenants) {
    for (const auto& [from, policy, command_latency] : tenant.policies) {
      output << fmt::format(
          "{},{},{},{},{},{}\n", escape_field(tenant.name), to_microseconds(from),
          check::get_tier_name(static_cast<std::size_t>(policy.tier)), policy.reservation, policy.weight,
          policy.limit ? fmt::format("{},{}", *policy.limit, get_burst_units(policy, record.disk_profile)) : ",");
    }
  }
}

}  // namespace tierq::report
