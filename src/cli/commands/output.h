#pragma once

#include <string>
#include <vector>

#include "server/monitoring/status_view.h"

namespace tierq::cli {

using monitoring::Json;
using monitoring::to_json_or_null;
using Row = std::vector<std::string>;

void print_json(const Json& value);

// Prints left-aligned columns. Control characters are escaped, so that no value can move the terminal's cursor.
void print_table(std::vector<Row> rows);

// Three significant digits and a decimal unit, such as "1.25 GB".
std::string format_byte_count(double byte_count);

// Rounded to a unit that suits it, such as "25 min".
std::string format_interval(Duration duration);

}  // namespace tierq::cli
