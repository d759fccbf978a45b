#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

// The lexical elements of HTTP messages.
namespace tierq::http {

// Removes leading and trailing spaces and tabs.
std::string_view trim_whitespace(std::string_view text);

// Returns the part of `text` before the first `separator`, and removes both from `text`. Without a separator, the part
// is all of `text`.
std::string_view consume_token(std::string_view& text, char separator);

std::string to_lower_case(std::string_view text);

// Returns no value unless `text` consists of digits alone and fits.
inline std::optional<std::uint64_t> parse_unsigned(std::string_view text, int base = 10) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

// Percent-encodes every byte but the unreserved characters of RFC 3986.
std::string encode_component(std::string_view text);

// Like `encode_component`, but keeps slashes.
std::string encode_path(std::string_view text);

// These return no value for an invalid escape. In a query, '+' stands for a space.
std::optional<std::string> decode_path(std::string_view text);
std::optional<std::string> decode_query_component(std::string_view text);

// The "Thu, 01 Jan 1970 00:00:00 GMT" format. Parsing also accepts a numeric zone.
std::string format_date(WallTime time);
std::optional<std::chrono::sys_seconds> parse_date(std::string_view text);

}  // namespace tierq::http
