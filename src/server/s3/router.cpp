#include "server/s3/router.h"

#include <algorithm>
#include <array>

#include "net/http/text.h"
#include "server/s3/handlers.h"
#include "server/s3/object/stored_fields.h"

namespace tierq::s3 {
namespace {

enum class Resource : std::uint8_t { kService, kBucket, kObject };

struct Route {
  std::string_view method;
  Resource resource;
  std::string_view selector;    // The query parameters of which one selects the operation, if any.
  std::string_view parameters;  // The other accepted ones, separated by spaces.
  OperationHandler* handler;
  bool is_copy = false;
};

using enum Resource;

// The first match wins.
constexpr auto kRoutes = std::to_array<Route>({
    {"GET", kObject, "uploadId", "max-parts part-number-marker", list_parts},
    {"GET", kObject, "tagging", "versionId", get_object_tagging},
    {"GET", kObject, "acl", "versionId", get_acl},
    {"GET", kObject, "attributes", "versionId", get_object_attributes},
    {"GET", kObject, "partNumber", "versionId", get_object_part},
    {"GET", kObject, "", "versionId", get_object},
    {"HEAD", kObject, "partNumber", "versionId", get_object_part},
    {"HEAD", kObject, "", "versionId", get_object},
    {"PUT", kObject, "uploadId", "partNumber", upload_part},
    {"PUT", kObject, "uploadId", "partNumber", upload_part_copy, true},
    {"PUT", kObject, "tagging", "versionId", put_object_tagging},
    {"DELETE", kObject, "tagging", "versionId", delete_object_tagging},
    {"PUT", kObject, "", "", put_object},
    {"PUT", kObject, "", "", copy_object, true},
    {"POST", kObject, "uploads", "", create_multipart_upload},
    {"POST", kObject, "uploadId", "", complete_multipart_upload},
    {"DELETE", kObject, "uploadId", "", abort_multipart_upload},
    {"DELETE", kObject, "", "versionId", delete_object},
    {"GET", kBucket, "location", "", get_bucket_location},
    {"GET", kBucket, "versioning", "", get_bucket_versioning},
    {"GET", kBucket, "acl", "", get_acl},
    {"GET", kBucket,
     "accelerate encryption logging notification object-lock ownershipControls policy policyStatus "
     "publicAccessBlock replication requestPayment website",
     "", get_default_configuration},
    {"PUT", kBucket, "tagging", "", put_bucket_tagging},
    {"GET", kBucket, "tagging", "", get_bucket_tagging},
    {"DELETE", kBucket, "tagging", "", delete_bucket_tagging},
    {"PUT", kBucket, "cors", "", put_bucket_cors},
    {"GET", kBucket, "cors", "", get_bucket_cors},
    {"DELETE", kBucket, "cors", "", delete_bucket_cors},
    {"PUT", kBucket, "lifecycle", "", put_bucket_lifecycle},
    {"GET", kBucket, "lifecycle", "withUpdatedAt", get_bucket_lifecycle},
    {"DELETE", kBucket, "lifecycle", "", delete_bucket_lifecycle},
    {"PUT", kBucket, "acl", "", put_bucket_acl},
    {"DELETE", kBucket, "encryption ownershipControls policy publicAccessBlock replication website", "",
     delete_default_configuration},
    {"GET", kBucket, "uploads", "prefix delimiter encoding-type max-uploads key-marker upload-id-marker",
     list_multipart_uploads},
    {"GET", kBucket, "versions", "prefix delimiter encoding-type max-keys key-marker version-id-marker",
     list_object_versions},
    {"GET", kBucket, "list-type", "prefix delimiter encoding-type max-keys continuation-token start-after fetch-owner",
     list_objects_v2},
    {"GET", kBucket, "", "prefix delimiter encoding-type max-keys marker", list_objects_v1},
    {"HEAD", kBucket, "", "", head_bucket},
    {"PUT", kBucket, "", "", create_bucket},
    {"POST", kBucket, "delete", "", delete_objects},
    {"DELETE", kBucket, "", "", delete_bucket},
    {"GET", kService, "", "prefix max-buckets continuation-token bucket-region", list_buckets},
});

// SigV2 parameters, and the operation name that some SDKs add.
constexpr std::string_view kCommonParameters = "x-id AWSAccessKeyId Signature Expires";

// Without "x-amz-".
constexpr std::string_view kSupportedFields =
    "content-sha256 date algorithm credential expires signedheaders signature decoded-content-length trailer "
    "sdk-checksum-algorithm checksum-algorithm checksum-mode checksum-type mp-object-size copy-source "
    "copy-source-range copy-source-if-match copy-source-if-none-match copy-source-if-modified-since "
    "copy-source-if-unmodified-since metadata-directive tagging-directive object-attributes max-parts "
    "part-number-marker user-agent api-version te request-payer expected-bucket-owner source-expected-bucket-owner";

// Fields of unsupported features are accepted with a value that asks for what tierq does anyway.
struct NeutralValues {
  std::string_view name;
  std::string_view values;
};
constexpr auto kNeutralValues = std::to_array<NeutralValues>({
    {"acl", "private bucket-owner-full-control bucket-owner-read"},
    {"storage-class", "STANDARD REDUCED_REDUNDANCY"},  // The second only permits less than is provided.
    {"transition-default-minimum-object-size", "all_storage_classes_128K varies_by_storage_class"},
    {"bucket-namespace", "global"},
    {"object-lock-legal-hold", "OFF"},
    {"optional-object-attributes", "RestoreStatus"},  // No object is archived, so none has that status.
    {"server-side-encryption-bucket-key-enabled", "false False"},
    {"bucket-object-lock-enabled", "false False"},
    {"bypass-governance-retention", "true True false False"},
    {"object-annotation-directive", "COPY EXCLUDE"},
    {"object-ownership", "BucketOwnerEnforced"},
});

bool contains_word(std::string_view words, std::string_view word) {
  while (!words.empty()) {
    if (http::consume_token(words, ' ') == word) return true;
  }
  return false;
}

bool is_supported_field(const http::Field& field, const Route& route) {
  if (field.name.starts_with("if-")) {
    if (route.method == "GET" || route.method == "HEAD") return true;
    if (route.handler == delete_object) return field.name == "if-match";
    return (route.handler == put_object || route.handler == copy_object ||
            route.handler == complete_multipart_upload) &&
           (field.name == "if-match" || field.name == "if-none-match");
  }
  if (field.name == "content-range") return false;
  constexpr std::string_view kPrefix = "x-amz-";
  if (!field.name.starts_with(kPrefix)) return true;
  const std::string_view name = field.name.substr(kPrefix.size());
  if (name.starts_with("meta-") || contains_word(kSupportedFields, name) || parse_checksum_field_name(field.name)) {
    return true;
  }
  if (name == "if-match-size" || name == "if-match-last-modified-time") return route.handler == delete_object;
  if (name == "if-match-initiated-time") return route.handler == abort_multipart_upload;
  if (name == "tagging" || name == "tagging-count") return true;  // s3cmd repeats the latter from a HEAD in its copy.
  if (name == "acl" && field.value == "public-read") {
    return route.handler == create_bucket || route.handler == put_bucket_acl || route.handler == put_object ||
           route.handler == copy_object || route.handler == create_multipart_upload;
  }
  const auto* const neutral = std::ranges::find(kNeutralValues, name, &NeutralValues::name);
  return neutral != kNeutralValues.end() && contains_word(neutral->values, field.value);
}

bool is_supported_parameter(const Parameter& parameter, const Route& route) {
  if (parameter.name == "versionId" && parameter.value != "null") return false;
  return contains_word(route.selector, parameter.name) || contains_word(route.parameters, parameter.name) ||
         contains_word(kCommonParameters, parameter.name) || is_field_parameter(parameter.name) ||
         ((route.handler == get_object || route.handler == get_object_part) && is_override_parameter(parameter.name));
}

}  // namespace

Result<OperationHandler*> route_request(const Request& request) {
  const std::string_view method = request.get_head().method;
  const ObjectName& name = request.get_name();
  const Resource resource = name.bucket.empty() ? kService : name.key.empty() ? kBucket : kObject;
  const bool is_copy = request.find_field("x-amz-copy-source").has_value();
  const auto* const route = std::ranges::find_if(kRoutes, [&](const Route& candidate) {
    const auto is_selector = [&](const Parameter& parameter) {
      return contains_word(candidate.selector, parameter.name);
    };
    return candidate.method == method && candidate.resource == resource && candidate.is_copy == is_copy &&
           (candidate.selector.empty() || std::ranges::any_of(request.get_parameters(), is_selector));
  });
  if (route == kRoutes.end()) {
    return make_error(kNotImplemented, fmt::format("this {} operation is not supported", method));
  }
  for (const Parameter& parameter : request.get_parameters()) {
    if (is_supported_parameter(parameter, *route)) continue;
    return make_error(kNotImplemented,
                      fmt::format("{} with the query parameter \"{}\" is not supported", method, parameter.name));
  }
  for (const http::Field& field : request.get_fields()) {
    if (is_supported_field(field, *route)) continue;
    return make_error(kNotImplemented,
                      fmt::format("{} with this value of the header field {} is not supported", method, field.name));
  }
  return route->handler == get_object && name.bucket == kReportBucket ? get_tenant_report : route->handler;
}

}  // namespace tierq::s3
