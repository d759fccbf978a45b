#pragma once

#include <optional>
#include <string_view>

#include "base/config/toml_reader.h"
#include "base/result.h"

// Rates in I/O units per second, as operators write them.
namespace tierq::config {

// Parses a rate with its unit, such as "0.3 units/s". Yields no value for any other text.
std::optional<double> parse_unit_rate(std::string_view text);

// Checks a rate without a unit. Fails if it is between 0 and 1, because that may be meant as a share of the capacity.
Status check_plain_rate(double rate);

// Reads a number, and rejects it unless `check_plain_rate` accepts it.
bool read_plain_rate(const Field& field, double& rate);

}  // namespace tierq::config
