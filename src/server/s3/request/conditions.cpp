#include "server/s3/request/conditions.h"

#include <algorithm>

#include "net/http/text.h"
#include "server/s3/object/object_date.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

// If-None-Match uses the weak comparison of RFC 9110, which ignores the prefix "W/".
bool contains_etag(std::string_view list, const ObjectMetadata& metadata, bool is_weak = false) {
  const std::string etag = format_etag(metadata.md5, metadata.part_count);
  while (!list.empty()) {
    std::string_view element = http::trim_whitespace(http::consume_token(list, ','));
    if (is_weak && element.starts_with("W/")) element.remove_prefix(2);
    if (element == "*" || unquote_etag(element) == unquote_etag(etag)) return true;
  }
  return false;
}

// Returns no value if the field is absent or not a date.
std::optional<bool> is_modified_since(std::optional<std::string_view> field, const ObjectMetadata& metadata) {
  const auto date = field ? http::parse_date(*field) : std::nullopt;
  if (!date) return std::nullopt;
  return *date != get_modification_second(metadata) && *date <= get_latest_second(metadata);
}

// "bytes=first-last". A malformed one has neither number.
struct RangeSpecification {
  std::optional<std::uint64_t> first;
  std::optional<std::uint64_t> last;
};

RangeSpecification parse_range(std::string_view text) {
  if (http::to_lower_case(http::consume_token(text, '=')) != "bytes" || text.find('-') == std::string_view::npos) {
    return {};
  }
  const std::string_view first_text = http::consume_token(text, '-');
  const RangeSpecification range{http::parse_unsigned(first_text), http::parse_unsigned(text)};
  if ((!range.first && !first_text.empty()) || (!range.last && !text.empty())) return {};
  if (range.last && range.first > range.last) return {};
  return range;
}

}  // namespace

Condition evaluate_conditions(const Request& request, const std::string& field_prefix, const ObjectMetadata& metadata) {
  const auto find_field = [&](const char* name) { return request.find_field(field_prefix + name); };
  const auto match = find_field("if-match");
  if (match ? !contains_etag(*match, metadata)
            : is_modified_since(find_field("if-unmodified-since"), metadata) == true) {
    return Condition::kFailed;
  }
  const auto none_match = find_field("if-none-match");
  const bool modified = none_match ? !contains_etag(*none_match, metadata, /*is_weak=*/true)
                                   : is_modified_since(find_field("if-modified-since"), metadata).value_or(true);
  return modified ? Condition::kSatisfied : Condition::kNotModified;
}

Result<DeleteConditions> parse_delete_conditions(std::optional<std::string_view> etags,
                                                 std::optional<std::string_view> size,
                                                 std::optional<std::string_view> date) {
  DeleteConditions conditions;
  if (etags) conditions.etags = *etags;
  if (size) conditions.size = http::parse_unsigned(*size);
  if (date) conditions.date = http::parse_date(*date);
  if (size && !conditions.size)
    return make_error(kInvalidArgument, fmt::format("the size \"{:.64}\" is not a non-negative integer", *size));
  if (date && !conditions.date)
    return make_error(kInvalidArgument, fmt::format("the time \"{:.64}\" is not an HTTP date", *date));
  return conditions;
}

bool DeleteConditions::matches_object(const ObjectMetadata& metadata) const {
  return (!etags || contains_etag(*etags, metadata)) && (!size || size == metadata.size) &&
         (!date || date == get_modification_second(metadata));
}

Result<std::optional<ByteRange>> get_requested_range(const Request& request, const ObjectMetadata& metadata) {
  const auto text = request.find_field("range");
  if (!text) return std::nullopt;
  const auto validator = request.find_field("if-range");
  if (validator && !contains_etag(*validator, metadata) &&
      http::parse_date(*validator) != get_modification_second(metadata)) {
    return std::nullopt;
  }
  const auto [first, last] = parse_range(*text);
  if (!first && !last) return std::nullopt;
  ByteRange range{first.value_or(0), metadata.size};
  if (!first) {
    range.begin = metadata.size - std::min(*last, metadata.size);
  } else if (last && *last < metadata.size) {
    range.end = *last + 1;
  }
  if (range.begin >= range.end) return make_range_error(*text, metadata.size);
  return range;
}

Result<ByteRange> get_copy_range(const Request& request, std::uint64_t object_size) {
  const auto text = request.find_field("x-amz-copy-source-range");
  if (!text) return ByteRange{0, object_size};
  const auto [first, last] = parse_range(*text);
  if (!first || !last) {
    return make_error(kInvalidArgument, fmt::format("x-amz-copy-source-range \"{}\" is not bytes=FIRST-LAST", *text));
  }
  if (*last >= object_size) return make_range_error(*text, object_size);
  return ByteRange{*first, *last + 1};
}

std::string_view unquote_etag(std::string_view etag) {
  return etag.size() >= 2 && etag.starts_with('"') && etag.ends_with('"') ? etag.substr(1, etag.size() - 2) : etag;
}

}  // namespace tierq::s3
