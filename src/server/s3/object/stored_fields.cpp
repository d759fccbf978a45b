#include "server/s3/object/stored_fields.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <boost/locale/encoding_utf.hpp>

#include "net/http/text.h"
#include "server/s3/object/tags.h"
#include "server/s3/request/digest.h"
#include "server/s3/request/error.h"
#include "server/s3/s3_limits.h"
#include "server/s3/schema.h"

namespace tierq::s3 {
namespace {

constexpr std::string_view kUserPrefix = "x-amz-meta-";
constexpr std::string_view kOverridePrefix = "response-";

bool is_standard_field(std::string_view name) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"});
  return std::ranges::find(kNames, name) != kNames.end();
}

// A name from the query has not passed the HTTP parser.
bool is_token(std::string_view name) {
  return name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.!#$%&'*+^`|~") == std::string_view::npos;
}

// Clients read a response's fields as Latin-1, so other text is an encoded word of RFC 2047.
std::string encode_user_value(const std::string& value) {
  if (std::ranges::all_of(value, absl::ascii_isascii)) return value;
  const bool is_utf8 = boost::locale::conv::utf_to_utf<char>(value) == value;
  return fmt::format("=?{}?B?{}?=", is_utf8 ? "UTF-8" : "ISO-8859-1", encode_base64(value));
}

// Decodes only what `encode_user_value` would return, so that an ASCII value always reads back as it was written.
std::string decode_user_value(std::string_view value) {
  const std::size_t marker = value.find("?B?");
  if (!value.starts_with("=?") || marker == std::string_view::npos) return std::string(value);
  std::string_view rest = value.substr(marker + 3);
  const std::optional<Bytes> decoded = decode_base64(http::consume_token(rest, '?'));
  return decoded && encode_user_value(*decoded) == value ? *decoded : std::string(value);
}

// "aws-chunked" describes the request, not the object.
std::string remove_chunked_encoding(std::string_view encodings) {
  std::string result;
  while (!encodings.empty()) {
    const std::string_view encoding = http::consume_token(encodings, ',');
    if (http::trim_whitespace(encoding) != "aws-chunked") result.append(result.empty() ? "" : ",").append(encoding);
  }
  return std::string(http::trim_whitespace(result));
}

}  // namespace

Result<std::vector<Parameter>> extract_stored_fields(const Request& request) {
  std::vector<Parameter> fields;
  std::size_t user_size = 0;
  std::size_t total_size = 0;
  for (const http::Field& field : request.get_fields()) {
    std::string value(field.value);
    if (field.name.starts_with(kUserPrefix)) {
      value = decode_user_value(field.value);
      if (!is_token(field.name)) return make_error(kInvalidArgument, fmt::format("invalid name \"{}\"", field.name));
      user_size += field.name.size() - kUserPrefix.size() + value.size();
    } else if (!is_standard_field(field.name)) {
      continue;
    }
    total_size += field.name.size() + value.size();
    if (field.name == "content-encoding") {
      value = remove_chunked_encoding(value);
      if (value.empty()) continue;
    }
    fields.push_back({std::string(field.name), std::move(value)});
  }
  if (user_size > kMaxUserMetadataSize || total_size > kMaxStoredFieldsSize) {
    return make_error(kMetadataTooLarge,
                      fmt::format("user metadata has {} bytes (limit {}) and all stored fields have {} (limit {})",
                                  user_size, kMaxUserMetadataSize, total_size, kMaxStoredFieldsSize));
  }
  if (const std::optional<std::string_view> query = request.find_field("x-amz-tagging")) {
    const Result<TagSet> tags = parse_tagging_field(*query);
    if (!tags.ok()) return tags.status();
    set_object_tags(fields, *tags);
  }
  return fields;
}

void add_stored_fields(http::ResponseHead& head, const std::vector<Parameter>& fields, const Request& request) {
  bool has_type = false;
  const auto add_field = [&](std::string_view name, std::string_view value) {
    has_type = has_type || name == "content-type";
    head.add_field(name, value);
  };
  for (const Parameter& parameter : request.get_parameters()) {
    if (is_override_parameter(parameter.name))
      add_field(parameter.name.substr(kOverridePrefix.size()), parameter.value);
  }
  for (const Parameter& field : fields) {
    if (field.name.starts_with(kInternalFieldPrefix)) continue;
    if (request.get_parameters().empty() || !request.find_parameter(std::string(kOverridePrefix) + field.name)) {
      add_field(field.name, field.name.starts_with(kUserPrefix) ? encode_user_value(field.value) : field.value);
    }
  }
  if (const auto tag_count = std::ranges::count_if(fields, is_tag_field); tag_count > 0)
    head.add_field("x-amz-tagging-count", std::to_string(tag_count));
  if (!has_type) head.add_field("content-type", "binary/octet-stream");
}

bool is_override_parameter(std::string_view name) {
  return name.starts_with(kOverridePrefix) && is_standard_field(name.substr(kOverridePrefix.size()));
}

}  // namespace tierq::s3
