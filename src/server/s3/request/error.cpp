#include "server/s3/request/error.h"

#include <absl/strings/cord.h>
#include <fmt/format.h>

#include <algorithm>

namespace tierq::s3 {
namespace {

// Holds the three digits of the HTTP status, followed by the S3 code.
constexpr const char* kErrorTypePayload = "tierq/s3_error";
constexpr const char* kObjectSizePayload = "tierq/s3_object_size";

ErrorType get_store_error_type(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kResourceExhausted:
      return {503, "SlowDown"};
    case absl::StatusCode::kOutOfRange:
      return {507, "InsufficientStorage"};
    case absl::StatusCode::kAborted:
    case absl::StatusCode::kDeadlineExceeded:
    case absl::StatusCode::kFailedPrecondition:
    case absl::StatusCode::kUnavailable:
      return {503, "ServiceUnavailable"};
    case absl::StatusCode::kPermissionDenied:
      return kAccessDenied;
    case absl::StatusCode::kCancelled:  // A client that still reads the response repeats the request.
      return kRequestTimeout;
    default:
      return {500, "InternalError"};
  }
}

}  // namespace

Status make_error(ErrorType type, const std::string& message) {
  Status status = absl::InvalidArgumentError(message);
  const std::string payload = fmt::format("{}{}", type.http_status, type.code);
  status.SetPayload(kErrorTypePayload, absl::Cord(absl::string_view(payload)));
  return status;
}

bool has_error_type(const Status& status) { return status.GetPayload(kErrorTypePayload).has_value(); }

Status make_range_error(std::string_view range, std::uint64_t object_size) {
  Status status =
      make_error(kInvalidRange, fmt::format("\"{}\" is outside the object of {} bytes", range, object_size));
  status.SetPayload(kObjectSizePayload, absl::Cord(absl::string_view(std::to_string(object_size))));
  return status;
}

ErrorDescription describe_error(const Status& status) {
  std::string message = get_message(status);
  // Messages quote the client's values, which need not be valid in XML.
  std::ranges::replace_if(message, [](unsigned char byte) { return byte < ' ' || byte > '~'; }, '?');
  if (const auto payload = status.GetPayload(kErrorTypePayload)) {
    const std::string text(*payload);
    ErrorDescription error{std::stoi(text.substr(0, 3)), text.substr(3), message};
    if (const auto size = status.GetPayload(kObjectSizePayload)) error.object_size = std::string(*size);
    return error;
  }
  const ErrorType type = get_store_error_type(status.code());
  return {type.http_status, std::string(type.code), message};
}

Status convert_busy_to_unavailable(const Status& status) {
  return is_busy(status) ? absl::UnavailableError(status.message()) : status;
}

}  // namespace tierq::s3
