#include "server/s3/request/conditions.h"

#include <algorithm>

#include "net/http/text.h"
#include "server/s3/request/error.h"
#include "storage/store/collection_entry.h"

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

std::chrono::sys_seconds get_modification_second(const ObjectMetadata& metadata) {
  return std::chrono::floor<std::chrono::seconds>(WallTime(metadata.modification_time));
}

// The latest date that this version or an earlier one has had.
std::chrono::sys_seconds get_latest_second(const ObjectMetadata& metadata) {
  const auto field = std::ranges::find(metadata.fields, kReplacedDateField, &Parameter::name);
  const auto seconds = field == metadata.fields.end() ? std::nullopt : http::parse_unsigned(field->value);
  return std::max(get_modification_second(metadata),
                  std::chrono::sys_seconds(std::chrono::seconds(seconds.value_or(0))));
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

// A write can also replace a version that it has not seen: that of a concurrent write, or one whose tombstone is gone.
// Such a version may have any date up to `now`.
void set_replaced_date(ObjectMetadata& metadata, const ObjectMetadata& replaced, Duration now) {
  std::erase_if(metadata.fields, [](const Parameter& field) { return field.name == kReplacedDateField; });
  const auto latest = std::max(get_latest_second(replaced), std::chrono::floor<std::chrono::seconds>(WallTime(now)));
  if (latest <= get_modification_second(metadata)) return;
  metadata.fields.push_back({std::string(kReplacedDateField), std::to_string(latest.time_since_epoch().count())});
}

}  // namespace

Bytes make_deleted_object_metadata(const Record& deleted) {
  const Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(remove_credit(deleted.metadata));
  if (!metadata.ok()) return {};
  const Duration date =
      std::max<Duration>(metadata->modification_time, get_latest_second(*metadata).time_since_epoch());
  // The collector tells a deleted multipart object from a replaced one by its upload id.
  return encode_stored(ObjectMetadata{.modification_time = date,
                                      .part_count = metadata->part_count,
                                      .upload_id = metadata->part_count > 0 ? metadata->upload_id : UniqueId()});
}

// As in Amazon S3, the date is that of the start: a client takes a file that has changed since for newer.
void set_object_date(ObjectMetadata& metadata, Duration start_time, const Record& replaced, Duration now) {
  metadata.modification_time = start_time;
  const Result<ObjectMetadata> previous = decode_stored<ObjectMetadata>(remove_credit(replaced.metadata));
  if (!previous.ok()) {
    set_replaced_date(metadata, {}, now);
    return;
  }
  const Duration previous_second = get_modification_second(*previous).time_since_epoch();
  metadata.modification_time = std::max(start_time, std::min<Duration>(previous_second + 1s, now));

  // A time without a fraction was advanced by this function, and may be from a commit in the second before.
  const bool needs_own_date = metadata.part_count > 0 || previous->modification_time == previous_second;
  const Duration current_second = std::chrono::floor<std::chrono::seconds>(now);
  if (needs_own_date && previous_second >= current_second && previous_second <= current_second + 1s)
    metadata.modification_time = current_second + 1s;
  set_replaced_date(metadata, *previous, now);
}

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
