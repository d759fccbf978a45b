#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

namespace tierq::cli {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

template <typename T>
Json to_json_or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

void print_json(const Json& value);

// Prints left-aligned columns. Control characters are escaped, so that no value can move the terminal's cursor.
void print_table(std::vector<Row> rows);

// Three significant digits and a decimal unit, such as "1.25 GB".
std::string format_byte_count(double byte_count);

}  // namespace tierq::cli
