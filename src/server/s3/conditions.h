#pragma once

#include "server/s3/object_stream.h"

// Conditional and range requests.
namespace tierq::s3 {

enum class Condition : std::uint8_t { kSatisfied, kNotModified, kFailed };

// Evaluates If-Match, If-None-Match, If-Modified-Since and If-Unmodified-Since, with `field_prefix` before their names.
Condition evaluate_conditions(const Request& request, const std::string& field_prefix, const ObjectMetadata& metadata);

// Returns no range if the whole object is to be sent. Like S3, ignores a Range that is malformed or has several ranges.
Result<std::optional<ByteRange>> get_requested_range(const Request& request, const ObjectMetadata& metadata);

// Returns x-amz-copy-source-range, or the whole object.
Result<ByteRange> get_copy_range(const Request& request, std::uint64_t object_size);

// Removes the quotes of an ETag, which clients may omit.
std::string_view unquote_etag(std::string_view etag);

// Keeps the dates of `replaced` and its predecessors from validating `metadata`, whose clock may be behind theirs.
// `replaced` may be a tombstone.
void record_replaced_date(ObjectMetadata& metadata, const Record& replaced);

// The metadata for the tombstone of `deleted`. It has only the latest date that the key has had.
Bytes make_deleted_object_metadata(const Record& deleted);

// Sets the dates of a multipart object that replaces `replaced` at the wall time `now`.
void set_completion_date(ObjectMetadata& metadata, const UploadMetadata& upload, const Record& replaced, Duration now);

}  // namespace tierq::s3
