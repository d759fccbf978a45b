#include "server/s3/auth/authorizer.h"

#include <algorithm>
#include <array>

#include "server/s3/handlers.h"

namespace tierq::s3 {
namespace {

// What an operation reads or changes.
enum class Target : std::uint8_t {
  kNamed,    // The object in its path, or else the whole bucket, or else all buckets.
  kListing,  // The objects whose keys start with the parameter "prefix".
  kNoObject  // It reveals only that its bucket exists, or its handler calls `authorize_object`.
};

struct Permission {
  OperationHandler* handler;
  bool is_write;
  Target target = Target::kNamed;
};

constexpr bool kRead = false;
constexpr bool kWrite = true;

constexpr auto kPermissions = std::to_array<Permission>({
    {get_object, kRead},
    {get_object_part, kRead},
    {get_object_attributes, kRead},
    {get_object_tagging, kRead},
    {get_acl, kRead},
    {list_parts, kRead},
    {list_buckets, kRead},
    {get_tenant_report, kRead},
    {list_objects_v1, kRead, Target::kListing},
    {list_objects_v2, kRead, Target::kListing},
    {list_object_versions, kRead, Target::kListing},
    {list_multipart_uploads, kRead, Target::kListing},
    {head_bucket, kRead, Target::kNoObject},
    {get_bucket_location, kRead, Target::kNoObject},
    {get_bucket_versioning, kRead, Target::kNoObject},
    {get_default_configuration, kRead},
    {delete_default_configuration, kWrite},
    {get_bucket_cors, kRead},
    {get_bucket_lifecycle, kRead},
    {get_bucket_tagging, kRead},
    {put_bucket_cors, kWrite},
    {put_bucket_lifecycle, kWrite},
    {put_bucket_tagging, kWrite},
    {delete_bucket_cors, kWrite},
    {delete_bucket_lifecycle, kWrite},
    {delete_bucket_tagging, kWrite},
    {put_object_tagging, kWrite},
    {delete_object_tagging, kWrite},
    {put_object, kWrite},
    {copy_object, kWrite},
    {delete_object, kWrite},
    {delete_objects, kWrite, Target::kNoObject},
    {create_multipart_upload, kWrite},
    {upload_part, kWrite},
    {upload_part_copy, kWrite},
    {complete_multipart_upload, kWrite},
    {abort_multipart_upload, kWrite},
    {create_bucket, kWrite},
    {delete_bucket, kWrite},
});

}  // namespace

Status authorize_object(const KeyScope& scope, const ObjectName& name, bool is_write) {
  if (is_write && scope.is_read_only) return make_error(kAccessDenied, "the access key is read-only");
  if (!scope.bucket.empty() && name.bucket != scope.bucket)
    return make_error(kAccessDenied, fmt::format("the access key is bound to the bucket \"{}\"", scope.bucket));
  if (!name.key.starts_with(scope.prefix))
    return make_error(kAccessDenied, fmt::format("the access key is bound to the prefix {:?}", scope.prefix));
  return absl::OkStatus();
}

Status authorize_operation(const Operation& operation, OperationHandler* handler) {
  const KeyScope& scope = operation.identity.scope;
  if (!scope.is_read_only && scope.bucket.empty()) return absl::OkStatus();
  const auto* const permission = std::ranges::find(kPermissions, handler, &Permission::handler);
  if (permission == kPermissions.end())
    return make_error(kAccessDenied, "this operation needs an access key without restrictions");
  ObjectName name = operation.get_name();
  if (permission->target == Target::kListing) name.key = operation.request.find_parameter("prefix").value_or("");
  if (permission->target == Target::kNoObject) name.key = scope.prefix;
  if (Status status = authorize_object(scope, name, permission->is_write); !status.ok()) return status;
  if (!operation.request.find_field("x-amz-copy-source")) return absl::OkStatus();
  const Result<ObjectName> source = operation.get_copy_source();
  return source.ok() ? authorize_object(scope, *source, kRead) : source.status();
}

}  // namespace tierq::s3
