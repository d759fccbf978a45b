#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "net/http/exchange.h"

namespace tierq::s3 {

struct Parameter {
  std::string name;
  std::string value;
};

struct ObjectName {
  std::string bucket;  // Empty in a request to the service.
  std::string key;     // Empty in a request to a bucket.
};

// A path-style or virtual-hosted request. It refers to the `RequestHead` that it was parsed from.
class Request {
 public:
  static Result<Request> parse(const http::RequestHead& head, std::span<const std::string> domains = {});

  Request(Request&&) = default;
  Request& operator=(Request&&) = default;

  [[nodiscard]] const http::RequestHead& get_head() const { return *head_; }
  [[nodiscard]] std::string_view get_raw_path() const { return head_->target.substr(0, head_->target.find('?')); }
  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] const ObjectName& get_name() const { return name_; }

  // The TENANT of a path that starts with "/TENANT:BUCKET", by which an unsigned request names it. Otherwise empty.
  [[nodiscard]] const std::string& get_owner_name() const { return owner_name_; }

  [[nodiscard]] bool is_virtual_hosted() const { return is_virtual_hosted_; }
  [[nodiscard]] const std::vector<Parameter>& get_parameters() const { return parameters_; }

  // The header fields, followed by the query parameters that presigned URLs use in place of fields. Each name occurs
  // once: the values of a repeated header field are joined with commas, so a signature covers the value that is used.
  // Equal values count as one, except in `x-amz-*` fields.
  [[nodiscard]] const std::vector<http::Field>& get_fields() const { return fields_; }

  // These return the first match.
  [[nodiscard]] std::optional<std::string_view> find_field(std::string_view name) const;
  [[nodiscard]] std::optional<std::string_view> find_parameter(std::string_view name) const;

  // All values of the field, also equal ones, joined with commas as SigV4 signs them. Empty if there is none.
  [[nodiscard]] std::string_view get_joined_field(std::string_view name) const;

  // Fails with InvalidArgument unless the parameter is absent or a number.
  [[nodiscard]] Result<std::uint64_t> get_number_parameter(std::string_view name, std::uint64_t default_value) const;

 private:
  Request() = default;

  const http::RequestHead* head_ = nullptr;
  std::string path_;
  ObjectName name_;
  std::string owner_name_;
  bool is_virtual_hosted_ = false;
  std::vector<Parameter> parameters_;
  std::vector<std::string> parameter_field_names_;  // In lower case.
  std::map<std::string_view, std::string> repeated_field_values_;
  std::vector<http::Field> fields_;
};

// True for a query parameter that stands for a header field.
bool is_field_parameter(std::string_view name);

// Checks the size and the encoding of an object key, or of the prefix or marker that `description` names.
Status validate_key(std::string_view key, std::string_view description = "key");

// Splits a decoded "bucket/key" or "/bucket/key".
Result<ObjectName> parse_object_name(std::string_view path);

}  // namespace tierq::s3
