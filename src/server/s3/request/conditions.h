#pragma once

#include "server/s3/object/object_stream.h"

// Conditional and range requests.
namespace tierq::s3 {

enum class Condition : std::uint8_t { kSatisfied, kNotModified, kFailed };

// Evaluates If-Match, If-None-Match, If-Modified-Since and If-Unmodified-Since, with `field_prefix` before their names.
Condition evaluate_conditions(const Request& request, const std::string& field_prefix, const ObjectMetadata& metadata);

// What an object must have for a conditional delete.
struct DeleteConditions {
  [[nodiscard]] bool is_empty() const { return !etags && !size && !date; }
  [[nodiscard]] bool matches_object(const ObjectMetadata& metadata) const;

  std::optional<std::string> etags;  // As in If-Match.
  std::optional<std::uint64_t> size;
  std::optional<std::chrono::sys_seconds> date;
};

Result<DeleteConditions> parse_delete_conditions(std::optional<std::string_view> etags,
                                                 std::optional<std::string_view> size,
                                                 std::optional<std::string_view> date);

// Returns no range if the whole object is to be sent. Like S3, ignores a Range that is malformed or has several ranges.
Result<std::optional<ByteRange>> get_requested_range(const Request& request, const ObjectMetadata& metadata);

// Returns x-amz-copy-source-range, or the whole object.
Result<ByteRange> get_copy_range(const Request& request, std::uint64_t object_size);

// Removes the quotes of an ETag, which clients may omit.
std::string_view unquote_etag(std::string_view etag);

}  // namespace tierq::s3
