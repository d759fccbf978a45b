#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

// A quantity is a decimal number and a unit. Units are case-sensitive, because "Mb" and "MB" conventionally differ. An
// error states what was expected; the caller adds the source and the value.
namespace tierq::config {

// Units: ns, us, ms, s, m, h, d. At most 10 years, so that adding the result to a clock reading cannot overflow.
Result<Duration> parse_duration(std::string_view text);

// Like `parse_duration`, with an optional leading minus sign.
Result<Duration> parse_signed_duration(std::string_view text);

// Units: B, kB or KB, MB, GB, TB, PB (powers of 1000) and KiB, MiB, GiB, TiB, PiB (powers of 1024).
Result<std::uint64_t> parse_size(std::string_view text);

// A positive size followed by "/s". Returns bytes per second.
Result<std::uint64_t> parse_bandwidth(std::string_view text);

// "30%" yields 0.3.
Result<double> parse_percentage(std::string_view text);

// These use the largest unit that is exact, so parsing the result restores the argument.
std::string format_duration(Duration duration);
std::string format_size(std::uint64_t byte_count);

}  // namespace tierq::config
