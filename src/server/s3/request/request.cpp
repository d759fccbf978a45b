#include "server/s3/request/request.h"

#include <absl/strings/match.h>

#include <boost/locale/utf.hpp>

#include "net/http/text.h"
#include "server/s3/request/error.h"
#include "server/s3/request/virtual_host.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {

Result<Request> Request::parse(const http::RequestHead& head, std::span<const std::string> domains) {
  Request request;
  request.head_ = &head;
  std::string_view query = head.target;
  std::optional<std::string> path = http::decode_path(http::consume_token(query, '?'));
  if (!path || !path->starts_with('/'))
    return make_error(kInvalidUri, "the path is not a percent-encoded absolute path");
  request.path_ = std::move(*path);
  const auto host = std::ranges::find(head.fields, "host", &http::Field::name);
  const Result<std::string> bucket = find_host_bucket(host == head.fields.end() ? "" : host->value, domains);
  if (!bucket.ok()) return bucket.status();
  request.is_virtual_hosted_ = !bucket->empty();
  std::string_view name_path = request.path_;
  if (const std::size_t end = name_path.find_first_of(":/", 1);
      !request.is_virtual_hosted_ && end != std::string_view::npos && end > 1 && name_path[end] == ':') {
    request.owner_name_ = name_path.substr(1, end - 1);
    name_path.remove_prefix(end + 1);
  }
  Result<ObjectName> name =
      request.is_virtual_hosted_ ? parse_object_name(*bucket + request.path_) : parse_object_name(name_path);
  if (!name.ok()) return name.status();
  request.name_ = std::move(*name);

  while (!query.empty()) {
    std::string_view pair = http::consume_token(query, '&');
    if (pair.empty()) continue;
    std::optional<std::string> parameter_name = http::decode_query_component(http::consume_token(pair, '='));
    std::optional<std::string> value = http::decode_query_component(pair);
    if (!parameter_name || !value) return make_error(kInvalidUri, "the query has an invalid percent escape");
    request.parameters_.push_back({std::move(*parameter_name), std::move(*value)});
  }
  if (head.fields.size() + request.parameters_.size() > kMaxFieldCount) {
    return make_error(kInvalidRequest, fmt::format("more than {} header fields and query parameters", kMaxFieldCount));
  }

  request.fields_.reserve(head.fields.size());
  for (const http::Field& field : head.fields) {
    const auto earlier = std::ranges::find(request.fields_, field.name, &http::Field::name);
    if (earlier == request.fields_.end()) {
      request.fields_.push_back(field);
    } else {
      std::string& value = request.repeated_field_values_.try_emplace(field.name, earlier->value).first->second;
      const bool is_duplicate = earlier->value.data() != value.data() && earlier->value == field.value;
      value.append(",").append(field.value);
      if (!is_duplicate || field.name.starts_with("x-amz-")) earlier->value = value;
    }
  }
  request.parameter_field_names_.reserve(request.parameters_.size());  // Keeps the views below valid.
  for (const Parameter& parameter : request.parameters_) {
    if (!is_field_parameter(parameter.name)) continue;
    const std::string& field_name = request.parameter_field_names_.emplace_back(http::to_lower_case(parameter.name));
    // A signature may cover only one of the two.
    const auto is_conflict = [&](const http::Field& field) {
      return field.name == field_name && field.value != parameter.value;
    };
    if (std::ranges::any_of(request.fields_, is_conflict)) {
      return make_error(
          kInvalidArgument,
          fmt::format("the query parameter {:.64} differs from a header field or parameter of that name", field_name));
    }
    if (!request.find_field(field_name)) request.fields_.push_back({field_name, parameter.value});
  }
  return request;
}

std::optional<std::string_view> Request::find_field(std::string_view name) const {
  const auto field = std::ranges::find(fields_, name, &http::Field::name);
  if (field == fields_.end()) return std::nullopt;
  return field->value;
}

std::string_view Request::get_joined_field(std::string_view name) const {
  const auto entry = repeated_field_values_.find(name);
  return entry != repeated_field_values_.end() ? entry->second : find_field(name).value_or("");
}

std::optional<std::string_view> Request::find_parameter(std::string_view name) const {
  const auto parameter = std::ranges::find(parameters_, name, &Parameter::name);
  if (parameter == parameters_.end()) return std::nullopt;
  return parameter->value;
}

Result<std::uint64_t> Request::get_number_parameter(std::string_view name, std::uint64_t default_value) const {
  const auto text = find_parameter(name);
  if (!text) return default_value;
  if (const auto number = http::parse_unsigned(*text)) return *number;
  return make_error(kInvalidArgument, fmt::format("{} must be a non-negative integer, not \"{}\"", name, *text));
}

bool is_field_parameter(std::string_view name) {
  const absl::string_view text(name.data(), name.size());
  return absl::StartsWithIgnoreCase(text, "x-amz-") || absl::EqualsIgnoreCase(text, "content-type") ||
         absl::EqualsIgnoreCase(text, "content-md5");
}

Status validate_key(std::string_view key, std::string_view description) {
  if (key.size() > kMaxObjectKeySize) {
    return make_error(kKeyTooLong,
                      fmt::format("the {} has {} bytes; the limit is {}", description, key.size(), kMaxObjectKeySize));
  }
  namespace utf = boost::locale::utf;
  for (const auto* position = key.begin(); position != key.end();) {
    const utf::code_point code_point = utf::utf_traits<char>::decode(position, key.end());
    if (code_point == 0 || code_point == utf::illegal || code_point == utf::incomplete) {
      return make_error(kInvalidUri, fmt::format("the {} must be UTF-8 without NUL characters", description));
    }
  }
  return absl::OkStatus();
}

Result<ObjectName> parse_object_name(std::string_view path) {
  if (path.starts_with('/')) path.remove_prefix(1);
  const std::string_view bucket = http::consume_token(path, '/');
  if (bucket.size() > kMaxBucketNameSize || (bucket.empty() && !path.empty())) {
    return make_error(kInvalidBucketName, fmt::format("a bucket name has 3 to {} characters", kMaxBucketNameSize));
  }
  if (Status status = validate_key(path); !status.ok()) return status;
  return ObjectName{std::string(bucket), std::string(path)};
}

}  // namespace tierq::s3
