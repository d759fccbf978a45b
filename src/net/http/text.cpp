#include "net/http/text.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/chrono.h>
#include <fmt/compile.h>

#include <boost/url/encode.hpp>
#include <boost/url/pct_string_view.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <boost/url/src.hpp>

namespace tierq::http {
namespace {

std::optional<std::string> decode_escapes(std::string_view text, bool plus_is_space) {
  const auto encoded = boost::urls::make_pct_string_view(text);
  if (!encoded) return std::nullopt;
  return encoded->decode(boost::urls::encoding_opts(plus_is_space));
}

}  // namespace

std::string_view trim_whitespace(std::string_view text) {
  const std::size_t begin = text.find_first_not_of(" \t");
  if (begin == std::string_view::npos) return text.substr(text.size());
  return text.substr(begin, text.find_last_not_of(" \t") + 1 - begin);
}

std::string_view consume_token(std::string_view& text, char separator) {
  const std::string_view token = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), token.size() + 1));
  return token;
}

std::string to_lower_case(std::string_view text) { return absl::AsciiStrToLower({text.data(), text.size()}); }

std::string encode_component(std::string_view text) { return boost::urls::encode(text, boost::urls::unreserved_chars); }

std::string encode_path(std::string_view text) {
  static constexpr auto kPathCharacters = boost::urls::unreserved_chars + '/';
  return boost::urls::encode(text, kPathCharacters);
}

std::optional<std::string> decode_path(std::string_view text) { return decode_escapes(text, false); }

std::optional<std::string> decode_query_component(std::string_view text) { return decode_escapes(text, true); }

std::string format_date(WallTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count();
  return fmt::format(FMT_COMPILE("{:%a, %d %b %Y %H:%M:%S} GMT"), fmt::gmtime(static_cast<std::time_t>(seconds)));
}

std::optional<std::chrono::sys_seconds> parse_date(std::string_view text) {
  // Go's RFC 1123 layout names the zone UTC.
  const bool has_zone_name = text.ends_with(" GMT") || text.ends_with(" UTC");
  if (has_zone_name) text.remove_suffix(4);
  const char* format = has_zone_name ? "%a, %d %b %E4Y %H:%M:%S" : "%a, %d %b %E4Y %H:%M:%S %z";
  absl::Time time;
  if (!absl::ParseTime(format, {text.data(), text.size()}, &time, nullptr)) return std::nullopt;
  return std::chrono::sys_seconds(std::chrono::seconds(absl::ToUnixSeconds(time)));
}

}  // namespace tierq::http
