#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "bench/check/verdict.h"

// Names and numbers as people read them. A missing or NaN value is "-".
namespace tierq::report {

std::string_view get_status_name(check::PromiseStatus status);

// The `status` column of history.csv.
std::string_view get_outcome_name(history::Outcome outcome);

// For example "kill node 7" or "pause 12 gateways".
std::string describe_fault(const history::Fault& fault);

std::string format_milliseconds(double milliseconds);
std::string format_seconds(std::optional<double> seconds);
std::string format_percentage(double fraction);
std::string format_bytes(double byte_count);
std::string format_count(double count);  // With thousands separators.
std::string format_window(std::optional<history::Interval> window);

std::string escape_html(std::string_view text);

}  // namespace tierq::report
