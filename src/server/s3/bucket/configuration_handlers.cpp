#include "server/s3/browser/access_cache.h"
#include "server/s3/bucket/expiry_batch.h"
#include "server/s3/bucket/lifecycle_runner.h"
#include "server/s3/handlers.h"

namespace tierq::s3 {
namespace {

// Leaves room in the record for the cursor of a lifecycle pass.
constexpr std::size_t kMaxConfigurationSize = 14 * kKiB;

struct ConfigurationType {
  ConfigurationKind kind;
  std::string_view name;
  ErrorType absence_error;
  bool is_cached = false;  // In `AccessCache`.
};

constexpr ConfigurationType kTagsType{ConfigurationKind::kTags, "tags", {404, "NoSuchTagSet"}};
constexpr ConfigurationType kLifecycleType{
    ConfigurationKind::kLifecycle, "lifecycle rules", {404, "NoSuchLifecycleConfiguration"}};
constexpr ConfigurationType kCorsType{ConfigurationKind::kCors, "CORS rules", {404, "NoSuchCORSConfiguration"}, true};
constexpr ConfigurationType kAclType{ConfigurationKind::kAcl, "public-read ACL", {}, true};

// An interrupted DeleteBucket must not apply after the write, and erase the configuration with the bucket.
Task<Result<Bytes>> retain_configuration_key(Operation& operation, ConfigurationKind kind) {
  const std::string& name = operation.get_name().bucket;
  const Result<Duration> creation_time = co_await operation.buckets.retain_bucket_after_deletion(operation.store, name);
  if (!creation_time.ok()) co_return creation_time.status();
  co_return make_configuration_key({kind, name, *creation_time});
}

Task<Result<Bytes>> find_configuration_key(Operation& operation, ConfigurationKind kind) {
  const std::string& name = operation.get_name().bucket;
  const Result<BucketIdentity> bucket = co_await operation.buckets.find_bucket(operation.store, name);
  if (!bucket.ok()) co_return bucket.status();
  co_return make_configuration_key({kind, name, bucket->creation_time});
}

// Call after the rules at `key` have changed.
Task<Status> finish_earlier_expiry(Operation& operation, std::string_view key, const Record& replaced) {
  Result<ConfigurationId> id = parse_configuration_key(key);
  if (!id.ok()) co_return id.status();
  ExpiryBatch batch(operation.store, operation.buckets, operation.collector, std::move(*id), replaced);
  co_return convert_busy_to_unavailable(co_await batch.close_key());
}

// Deletes the configuration if `value` is empty. No gateway uses the earlier one after a success.
Task<Status> write_configuration(Operation& operation, ConfigurationType type, Bytes value) {
  TenantStore& store = operation.store;
  if (value.size() > kMaxConfigurationSize) {
    co_return make_error(kInvalidRequest, fmt::format("the {} take {} bytes; the limit is {}", type.name, value.size(),
                                                      kMaxConfigurationSize));
  }
  const Result<Bytes> key = co_await retain_configuration_key(operation, type.kind);
  if (!key.ok()) co_return key.status();
  std::optional<Version> version;
  Record replaced;
  if (value.empty()) {
    // Also before the finalization, of which another gateway may know already. Version 0.6.0 accepts any tombstone.
    if (Status status = co_await store.delete_object(*key, std::nullopt, &replaced); !status.ok()) co_return status;
  } else {
    if (Status status = check_upgrade_finalized(store, type.name); !status.ok()) co_return status;
    const auto writer = co_await store.write_bytes(*key, {}, std::nullopt);
    if (!writer.ok()) co_return writer.status();
    if (Status status = co_await store.commit_object(**writer, std::move(value)); !status.ok()) co_return status;
    version = (*writer)->get_version();
    replaced = (*writer)->get_previous_record();
  }
  if (type.kind == ConfigurationKind::kLifecycle) {
    const Status status = co_await finish_earlier_expiry(operation, *key, replaced);
    if (version) operation.lifecycle.schedule_pass(store.get_tenant(), *key, *version);
    co_return status;
  }
  if (!type.is_cached) co_return absl::OkStatus();
  co_return co_await wait_for_lease_expiry(store, type.name);
}

// `parse_body` takes the request's body, and returns a `Result` of the value to store.
template <typename Parser>
Task<Result<Response>> put_configuration(Operation& operation, ConfigurationType type, Parser parse_body) {
  const Result<Bytes> body = co_await operation.read_small_body(parse_checksum_request(operation.request));
  if (!body.ok()) co_return body.status();
  const auto value = parse_body(*body);
  if (!value.ok()) co_return value.status();
  if (Status status = co_await write_configuration(operation, type, encode_stored(*value)); !status.ok())
    co_return status;
  co_return Response{};
}

template <typename T>
Task<Result<Response>> get_configuration(Operation& operation, ConfigurationType type, const char* root_name,
                                         void (*add_value)(XmlElement, const T&)) {
  const Result<Bytes> key = co_await find_configuration_key(operation, type.kind);
  if (!key.ok()) co_return key.status();
  const Result<Record> record = co_await operation.store.head_object(*key);
  const bool is_disabled = record.ok() && !is_configuration_in_effect(operation.store, *key, *record);
  if (absl::IsNotFound(record.status()) || (is_disabled && type.kind == ConfigurationKind::kCors))
    co_return make_error(type.absence_error, fmt::format("the bucket has no {}", type.name));
  Result<T> value = record.ok() ? decode_stored<T>(record->metadata) : record.status();
  if (!value.ok()) co_return value.status();
  if constexpr (std::same_as<T, Lifecycle>) {
    for (LifecycleRule& rule : value->rules) rule.is_enabled = rule.is_enabled && !is_disabled;
  }
  XmlWriter xml(root_name);
  add_value(xml.get_root(), *value);
  co_return make_xml_response(xml);
}

Task<Result<Response>> delete_configuration(Operation& operation, ConfigurationType type) {
  if (Status status = co_await write_configuration(operation, type, {}); !status.ok()) co_return status;
  co_return Response{.head = {.status = 204}};
}

}  // namespace

Task<Result<Response>> put_bucket_tagging(Operation& operation) {
  return put_configuration(operation, kTagsType,
                           [](std::string_view body) { return parse_tagging_document(body, kMaxBucketTagCount); });
}

Task<Result<Response>> get_bucket_tagging(Operation& operation) {
  return get_configuration<TagSet>(operation, kTagsType, "Tagging", [](XmlElement root, const TagSet& tags) {
    add_tag_elements(root.add_element("TagSet"), tags);
  });
}

Task<Result<Response>> delete_bucket_tagging(Operation& operation) {
  return delete_configuration(operation, kTagsType);
}

Task<Result<Response>> put_bucket_cors(Operation& operation) {
  return put_configuration(operation, kCorsType, parse_cors_rules);
}

Task<Result<Response>> get_bucket_cors(Operation& operation) {
  return get_configuration<CorsRules>(operation, kCorsType, "CORSConfiguration", add_cors_rules);
}

Task<Result<Response>> delete_bucket_cors(Operation& operation) { return delete_configuration(operation, kCorsType); }

// The request's signature has shown that this gateway's wall clock is within minutes of the client's.
Task<Result<Response>> put_bucket_lifecycle(Operation& operation) {
  return put_configuration(operation, kLifecycleType,
                           [now = operation.get_timestamp()](std::string_view body) -> Result<Lifecycle> {
                             Result<std::vector<LifecycleRule>> rules = parse_lifecycle_rules(body);
                             if (!rules.ok()) return rules.status();
                             return Lifecycle{std::move(*rules), now, LifecycleCursor()};
                           });
}

Task<Result<Response>> get_bucket_lifecycle(Operation& operation) {
  return get_configuration<Lifecycle>(
      operation, kLifecycleType, "LifecycleConfiguration",
      [](XmlElement root, const Lifecycle& lifecycle) { add_lifecycle_rules(root, lifecycle.rules); });
}

Task<Result<Response>> delete_bucket_lifecycle(Operation& operation) {
  return delete_configuration(operation, kLifecycleType);
}

Status check_bucket_acl(const Operation& operation) {
  if (operation.request.find_field("x-amz-acl") != kPublicReadAcl) return absl::OkStatus();
  if (Status status = check_upgrade_finalized(operation.store, kAclType.name); !status.ok()) return status;
  const Identity& identity = operation.identity;
  if (identity.scope.is_read_only || !identity.scope.bucket.empty())
    return make_error(kAccessDenied, "public-read needs an access key without restrictions");
  return operation.access.make_anonymous_identity(identity.tenant_name).status();
}

Task<Status> store_bucket_acl(Operation& operation) {
  const bool is_public = operation.request.find_field("x-amz-acl") == kPublicReadAcl;
  return write_configuration(operation, kAclType, is_public ? encode_stored(std::string(kPublicReadAcl)) : Bytes());
}

Task<Result<Response>> put_bucket_acl(Operation& operation) {
  const http::RequestHead& head = operation.request.get_head();
  if (!operation.request.find_field("x-amz-acl") || head.content_length.value_or(0) > 0 || head.chunked)
    co_return make_error(kNotImplemented, "only the ACLs private and public-read are supported, in x-amz-acl");
  Status status = check_bucket_acl(operation);
  if (status.ok()) status = co_await store_bucket_acl(operation);
  if (!status.ok()) co_return status;
  co_return Response{};
}

}  // namespace tierq::s3
