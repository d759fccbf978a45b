#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tierq::s3 {

struct ErrorType {
  int http_status;
  std::string_view code;
};

inline constexpr ErrorType kAccessDenied{403, "AccessDenied"};
inline constexpr ErrorType kAuthorizationHeaderMalformed{400, "AuthorizationHeaderMalformed"};
inline constexpr ErrorType kAuthorizationQueryParametersError{400, "AuthorizationQueryParametersError"};
inline constexpr ErrorType kBadDigest{400, "BadDigest"};
inline constexpr ErrorType kBucketNotEmpty{409, "BucketNotEmpty"};
inline constexpr ErrorType kConditionalRequestConflict{409, "ConditionalRequestConflict"};
inline constexpr ErrorType kContentSha256Mismatch{400, "XAmzContentSHA256Mismatch"};
inline constexpr ErrorType kEntityTooLarge{400, "EntityTooLarge"};
inline constexpr ErrorType kEntityTooSmall{400, "EntityTooSmall"};
inline constexpr ErrorType kIncompleteBody{400, "IncompleteBody"};
inline constexpr ErrorType kInvalidAccessKeyId{403, "InvalidAccessKeyId"};
inline constexpr ErrorType kInvalidArgument{400, "InvalidArgument"};
inline constexpr ErrorType kInvalidBucketName{400, "InvalidBucketName"};
inline constexpr ErrorType kInvalidDigest{400, "InvalidDigest"};
inline constexpr ErrorType kInvalidPart{400, "InvalidPart"};
inline constexpr ErrorType kInvalidPartOrder{400, "InvalidPartOrder"};
inline constexpr ErrorType kInvalidRange{416, "InvalidRange"};
inline constexpr ErrorType kInvalidRequest{400, "InvalidRequest"};
inline constexpr ErrorType kInvalidUri{400, "InvalidURI"};
inline constexpr ErrorType kKeyTooLong{400, "KeyTooLongError"};
inline constexpr ErrorType kMalformedXml{400, "MalformedXML"};
inline constexpr ErrorType kMaxMessageLengthExceeded{400, "MaxMessageLengthExceeded"};
inline constexpr ErrorType kMetadataTooLarge{400, "MetadataTooLarge"};
inline constexpr ErrorType kMissingContentLength{411, "MissingContentLength"};
inline constexpr ErrorType kNoSuchBucket{404, "NoSuchBucket"};
inline constexpr ErrorType kNoSuchKey{404, "NoSuchKey"};
inline constexpr ErrorType kNoSuchUpload{404, "NoSuchUpload"};
inline constexpr ErrorType kNotImplemented{501, "NotImplemented"};
inline constexpr ErrorType kOperationAborted{409, "OperationAborted"};
inline constexpr ErrorType kPreconditionFailed{412, "PreconditionFailed"};
inline constexpr ErrorType kRequestTimeout{400, "RequestTimeout"};
inline constexpr ErrorType kRequestTimeTooSkewed{403, "RequestTimeTooSkewed"};
inline constexpr ErrorType kSignatureDoesNotMatch{403, "SignatureDoesNotMatch"};

// An error that the client sees as `type`.
Status make_error(ErrorType type, const std::string& message);
bool has_error_type(const Status& status);  // Whether `make_error` has made it.

// InvalidRange, for a range outside an object of `object_size` bytes.
Status make_range_error(std::string_view range, std::uint64_t object_size);

struct ErrorDescription {
  int http_status;
  std::string code;
  std::string message;                     // Printable ASCII.
  std::optional<std::string> object_size;  // Set by `make_range_error`.
};

// Describes an error of `make_error` or of the object service.
ErrorDescription describe_error(const Status& status);

// For a request that already had an effect or a price, and so must not be answered as busy.
Status convert_busy_to_unavailable(const Status& status);

}  // namespace tierq::s3
