#include "server/s3/auth/authorizer.h"
#include "server/s3/handlers.h"
#include "server/s3/object/conflict_backoff.h"
#include "server/s3/object/object_write.h"
#include "server/s3/object/overwrite_detector.h"
#include "server/s3/object/stored_fields.h"
#include "server/s3/object/tags.h"
#include "server/s3/request/conditions.h"

namespace tierq::s3 {
namespace {

constexpr std::size_t kMaxConcurrentDeleteCount = 16;

Task<Result<ObjectMetadata>> commit_content(ObjectWrite& write, Result<StoredContent> content,
                                            std::vector<Parameter> fields) {
  if (!content.ok()) co_return content.status();
  ObjectMetadata metadata{.size = content->size,
                          .md5 = std::move(content->digests.md5),
                          .checksum = std::move(content->digests.checksum),
                          .fields = std::move(fields)};
  const Status status = co_await write.commit_write(std::move(content->writer), metadata);
  if (!status.ok()) co_return status;
  co_return metadata;
}

// What the attempts of a copy onto itself share.
struct SelfCopy {
  OverwriteDetector overwrites;
  std::optional<ObjectMetadata> previous_result;  // Of the previous attempt, if it is known without the content.
};

std::optional<ObjectMetadata> predict_copy(ObjectMetadata source, std::optional<Algorithm> algorithm, Duration now) {
  if (source.part_count > 0 || (algorithm && (!source.checksum || source.checksum->algorithm != algorithm)))
    return std::nullopt;
  source.modification_time = now;
  return source;
}

// `fields` has no value if the source's are copied. A copy onto itself is conditional on the version that it reads.
Task<Result<ObjectMetadata>> try_copy(Operation& operation, ObjectWrite& write, std::optional<SelfCopy>& self_copy,
                                      std::optional<std::vector<Parameter>> fields,
                                      std::optional<Algorithm> algorithm) {
  if (Status status = co_await write.begin_write(); !status.ok()) co_return status;
  const auto source = co_await operation.open_copy_source();
  if (!source.ok()) co_return source.status();
  const ObjectMetadata& source_metadata = (*source)->get_metadata();
  if (!fields) fields = source_metadata.fields;
  const Result<TagSet> tags = operation.request.find_field("x-amz-tagging-directive") == "REPLACE"
                                  ? parse_tagging_field(operation.request.find_field("x-amz-tagging").value_or(""))
                                  : get_object_tags(source_metadata.fields);
  if (!tags.ok()) co_return tags.status();
  set_object_tags(*fields, *tags);
  if (!algorithm && source_metadata.checksum) algorithm = source_metadata.checksum->algorithm;
  if (self_copy) {
    const bool is_superseded = self_copy->overwrites.observe_record((*source)->get_rank());
    if (is_superseded && self_copy->previous_result) co_return *self_copy->previous_result;
    if (!has_preconditions(operation.request))
      self_copy->previous_result = predict_copy(source_metadata, algorithm, operation.get_timestamp());
    if (Status status = write.expect_version((*source)->get_version()); !status.ok())
      co_return co_await write.translate_conflict(status);
  }
  auto content = co_await operation.store_copy(write.get_key(), **source, algorithm, write.get_expected_version());
  auto metadata = co_await commit_content(write, std::move(content), std::move(*fields));
  if (metadata.ok() || !has_preconditions(operation.request)) co_return metadata;
  co_return co_await write.translate_conflict(metadata.status());
}

// Fails unless the request's bucket is still the one with `creation_time`. The caller holds the admission of a delete.
Task<Status> check_same_bucket(Operation& operation, Duration creation_time, bool has_begun_commit) {
  const std::string& name = operation.get_name().bucket;
  TenantStore store = operation.store.make_check_store();
  const Result<BucketIdentity> bucket =
      co_await operation.buckets.find_bucket(store, name, BucketLookup::kFreeOfCharge);
  if (bucket.ok() && bucket->creation_time == creation_time) co_return absl::OkStatus();
  if (!bucket.ok() && !is_missing_bucket_error(bucket.status())) co_return convert_busy_to_unavailable(bucket.status());
  co_return has_begun_commit ? absl::UnavailableError("the bucket was deleted during the commit of the delete")
                             : make_missing_bucket_error(name);
}

// Sets `upload` if the deleted object has parts. Once the commit has begun, a later conditional write has replaced
// `found`. If `allows_credit`, it fails with kAlreadyExists instead of letting a plain delete leave those on the quota.
Task<Status> prepare_delete(Operation& operation, const ObjectName& name, const Record& found,
                            std::optional<AffectedUpload>& upload, Duration bucket_creation_time, bool allows_credit,
                            bool has_begun_commit) {
  Result<bool> can_collect = true;
  if (!has_begun_commit) {
    upload = find_manifest_upload(name, found, kDeletedPartsDelay);
    if (upload) can_collect = co_await PartCollector::announce_delete(operation.store, *upload);
  } else if (Status status = co_await operation.collector.announce_current_upload(operation.store, name,
                                                                                  kDeletedPartsDelay, upload);
             !status.ok()) {
    co_return status;
  }
  if (!can_collect.ok()) co_return can_collect.status();
  const Status status = co_await check_same_bucket(operation, bucket_creation_time, has_begun_commit);
  co_return status.ok() && !*can_collect && allows_credit ? absl::AlreadyExistsError("the delete needs a credit")
                                                          : status;
}

// The bucket is checked after the read, so the version belongs to it. As in Amazon S3, a missing key fails only a
// condition on the ETag. Otherwise it gets a tombstone, which ends an earlier creation that is still pending.
Task<Status> delete_matching_key(Operation& operation, ObjectName name, DeleteConditions conditions,
                                 Duration bucket_creation_time) {
  ConflictBackoff backoff(operation.store);
  while (true) {
    const Result<Record> record = co_await operation.store.head_object(make_object_key(name));
    if (!record.ok() && !absl::IsNotFound(record.status())) co_return record.status();
    Status status = co_await check_same_bucket(operation, bucket_creation_time, /*has_begun_commit=*/false);
    if (!status.ok()) co_return status;
    if (record.ok()) {
      const Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(record->metadata);
      if (!metadata.ok()) co_return metadata.status();
      if (!conditions.matches_object(*metadata))
        co_return make_error(kPreconditionFailed, "the object has another ETag, size or modification time");
      status = co_await operation.collector.delete_object_version(operation.store, name, *record);
    } else {
      if (conditions.etags) co_return make_error(kNoSuchKey, "the delete requires an ETag, but the key does not exist");
      status = co_await operation.store.delete_object(make_object_key(name), Version{});
    }
    if (!absl::IsAlreadyExists(status)) co_return status;
    if (status = co_await backoff.wait_for_retry(); !status.ok()) co_return status;
  }
}

// The bucket is checked after the tombstone has its version. So every plain write to a later bucket outranks the
// tombstone, and the fence of a conditional one refuses it until the check is repeated.
Task<Status> delete_key(Operation& operation, ObjectName name, const DeleteConditions& conditions,
                        Duration bucket_creation_time) {
  if (!conditions.is_empty()) co_return co_await delete_matching_key(operation, name, conditions, bucket_creation_time);
  Record deleted;
  std::optional<AffectedUpload> upload;
  const auto scheduling = operation.collector.defer_scheduling(operation.identity.tenant, upload);
  bool allows_credit = true;
  const DeletePrecondition precondition = [&](bool has_begun_commit) {
    return prepare_delete(operation, name, deleted, upload, bucket_creation_time, allows_credit, has_begun_commit);
  };
  Status status =
      co_await operation.store.delete_object(make_object_key(name), std::nullopt, &deleted, {}, &precondition);
  if (absl::IsAlreadyExists(status))
    status = co_await operation.collector.delete_object_version(operation.store, name, deleted);
  if (absl::IsAlreadyExists(status)) {
    allows_credit = false;
    status = co_await operation.store.delete_object(make_object_key(name), std::nullopt, &deleted, {}, &precondition);
  }
  operation.collector.schedule_sweep(operation.identity.tenant);
  co_return status;
}

struct DeleteRequest {
  struct Entry {
    std::string key;
    std::string version_id;
    DeleteConditions conditions;
  };
  std::vector<Entry> entries;
  bool quiet = false;
};

Result<DeleteRequest> parse_delete_request(std::string_view body) {
  const auto document = parse_xml(body, "Delete");
  if (!document.ok()) return document.status();
  const pugi::xml_node root = document->document_element();
  DeleteRequest request{.quiet = root.child("Quiet").text().as_bool()};
  for (const pugi::xml_node object : root.children("Object")) {
    if (request.entries.size() == kMaxDeleteCount) {
      return make_error(kMalformedXml, fmt::format("Delete has more than {} objects", kMaxDeleteCount));
    }
    const auto find_text = [&](const char* name) {
      return object.child(name) ? std::optional<std::string_view>(object.child_value(name)) : std::nullopt;
    };
    Result<DeleteConditions> conditions =
        parse_delete_conditions(find_text("ETag"), find_text("Size"), find_text("LastModifiedTime"));
    if (!conditions.ok()) return conditions.status();
    for (const pugi::xml_node child : object.children()) {
      if (const std::string_view name = child.name();
          name != "Key" && name != "VersionId" && name != "ETag" && name != "Size" && name != "LastModifiedTime")
        return make_error(kMalformedXml, "an Object may contain only Key, VersionId, ETag, Size and LastModifiedTime");
    }
    const std::string key = object.child_value("Key");
    if (key.empty()) return make_error(kMalformedXml, "an Object has no Key");
    if (Status status = validate_key(key); !status.ok()) return status;
    // As in Amazon S3. The response could name the key only by an encoding, which is another key's name.
    if (const std::string encoded = encode_unless_valid_xml(key); encoded != key) {
      return make_error(
          kMalformedXml,
          fmt::format("the key {:.64} has a character that XML 1.0 does not allow; delete it with DeleteObject",
                      encoded));
    }
    request.entries.push_back({key, object.child_value("VersionId"), std::move(*conditions)});
  }
  if (request.entries.empty()) return make_error(kMalformedXml, "Delete has no Object");
  return request;
}

// Skips `entry` unless `skip_status` is OK.
Task<Status> delete_entry(Operation& operation, const DeleteRequest::Entry& entry, Duration bucket_creation_time,
                          Status skip_status) {
  if (!entry.version_id.empty() && entry.version_id != "null") {
    co_return make_error(kNotImplemented, "versioning is not supported");
  }
  const ObjectName name{operation.get_name().bucket, entry.key};
  if (Status status = authorize_object(operation.identity.scope, name, /*is_write=*/true); !status.ok())
    co_return status;
  if (!skip_status.ok()) co_return skip_status;
  co_return co_await delete_key(operation, name, entry.conditions, bucket_creation_time);
}

}  // namespace

Task<Result<Response>> put_object(Operation& operation) {
  Result<std::vector<Parameter>> fields = extract_stored_fields(operation.request);
  if (!fields.ok()) co_return fields.status();
  Result<ChecksumRequest> checksum = parse_checksum_request(operation.request);
  if (!checksum.ok()) co_return checksum.status();
  ObjectWrite write(operation);
  if (Status status = co_await write.begin_write(); !status.ok()) co_return status;

  auto content = co_await operation.store_body(write.get_key(), std::move(*checksum), write.get_expected_version());
  const auto metadata = co_await commit_content(write, std::move(content), std::move(*fields));
  if (!metadata.ok()) co_return co_await write.translate_conflict(metadata.status());
  Response response;
  response.head.add_field("ETag", format_etag(metadata->md5));
  add_checksum_fields(response.head, metadata->checksum);
  co_return response;
}

Task<Result<Response>> copy_object(Operation& operation) {
  const Request& request = operation.request;
  const std::string_view directive = request.find_field("x-amz-metadata-directive").value_or("COPY");
  for (const std::string_view name : {"x-amz-metadata-directive", "x-amz-tagging-directive"}) {
    if (const std::string_view value = request.find_field(name).value_or("COPY"); value != "COPY" && value != "REPLACE")
      co_return make_error(kInvalidArgument, fmt::format("{} must be COPY or REPLACE", name));
  }
  if (request.find_field("x-amz-copy-source-range")) {
    co_return make_error(kInvalidArgument, "x-amz-copy-source-range applies to UploadPartCopy only");
  }
  Result<std::vector<Parameter>> fields = extract_stored_fields(request);
  if (!fields.ok()) co_return fields.status();
  Result<ChecksumRequest> checksum = parse_checksum_request(request);
  if (!checksum.ok()) co_return checksum.status();
  const Result<ObjectName> source_name = operation.get_copy_source();
  const bool is_self_copy = source_name.ok() && make_object_key(*source_name) == make_object_key(operation.get_name());
  if (is_self_copy && directive == "COPY") {
    co_return make_error(kInvalidRequest, "copying an object onto itself needs x-amz-metadata-directive: REPLACE");
  }
  std::optional<std::vector<Parameter>> new_fields;
  if (directive == "REPLACE") new_fields = std::move(*fields);

  std::optional<SelfCopy> self_copy;
  if (is_self_copy) self_copy.emplace();
  ConflictBackoff backoff(operation.store);
  ObjectWrite write(operation);
  Result<ObjectMetadata> metadata = co_await try_copy(operation, write, self_copy, new_fields, checksum->algorithm);
  while (absl::IsAlreadyExists(metadata.status())) {
    if (Status status = co_await backoff.wait_for_retry(); !status.ok()) co_return status;
    metadata = co_await try_copy(operation, write, self_copy, new_fields, checksum->algorithm);
  }
  if (!metadata.ok()) co_return metadata.status();

  XmlWriter xml("CopyObjectResult");
  xml.get_root().add_text("ETag", format_etag(metadata->md5)).add_time("LastModified", metadata->modification_time);
  add_checksum_element(xml.get_root(), metadata->checksum);
  co_return make_xml_response(xml);
}

Task<Result<Response>> delete_object(Operation& operation) {
  const Request& request = operation.request;
  const Result<DeleteConditions> conditions =
      parse_delete_conditions(request.find_field("if-match"), request.find_field("x-amz-if-match-size"),
                              request.find_field("x-amz-if-match-last-modified-time"));
  if (!conditions.ok()) co_return conditions.status();
  const Result<BucketIdentity> bucket =
      co_await operation.buckets.find_bucket(operation.store, operation.get_name().bucket);
  if (!bucket.ok()) co_return bucket.status();
  const Status status = co_await delete_key(operation, operation.get_name(), *conditions, bucket->creation_time);
  if (!status.ok()) co_return status;
  co_return Response{.head = {.status = 204}};
}

Task<Result<Response>> delete_objects(Operation& operation) {
  const Result<BucketIdentity> bucket =
      co_await operation.buckets.find_bucket(operation.store, operation.get_name().bucket);
  if (!bucket.ok()) co_return bucket.status();
  const Result<Bytes> body = co_await operation.read_small_body(parse_checksum_request(operation.request));
  const Result<DeleteRequest> request = body.ok() ? parse_delete_request(*body) : body.status();
  if (!request.ok()) co_return request.status();

  Runtime& runtime = operation.store.get_runtime();
  // Some clients ignore the errors of single keys, so the request goes at the tenant's pace for as long as it takes.
  // It skips the remaining keys only after a series of failures, or once its bucket is deleted.
  TimePoint success_time = runtime.now();
  Status skip_status;
  XmlWriter xml("DeleteResult");
  Pipeline<Status> deletes(runtime);
  auto next_entry = request->entries.begin();
  bool charged = false;
  for (const DeleteRequest::Entry& entry : request->entries) {
    // Until one delete has succeeded they run one at a time, so that the request can still be refused as a whole.
    // No full queue refuses the later ones.
    while (next_entry != request->entries.end() &&
           deletes.get_size() < (charged && !operation.store.has_long_queue() ? kMaxConcurrentDeleteCount : 1)) {
      deletes.start_task(delete_entry(operation, *next_entry++, bucket->creation_time, skip_status));
    }
    const Status status = co_await deletes.take_result();
    if ((is_busy(status) || is_missing_bucket_error(status)) && &entry == &request->entries.front()) co_return status;
    const bool is_served = status.ok() || describe_error(status).code == kPreconditionFailed.code ||
                           describe_error(status).code == kNoSuchKey.code;
    charged = charged || is_served;
    if (charged && !operation.store.has_client_deadline()) operation.heartbeat.start_sending();
    if (is_served) success_time = runtime.now();
    if (is_missing_bucket_error(status)) skip_status = status;
    if (skip_status.ok() && runtime.now() - success_time >= kStoreTimeout / 2)
      skip_status = absl::UnavailableError("the deletes of the request's earlier keys keep failing");
    if (status.ok() && request->quiet) continue;
    XmlElement element = xml.get_root().add_element(status.ok() ? "Deleted" : "Error");
    element.add_text("Key", entry.key);
    if (entry.version_id == "null") element.add_text("VersionId", entry.version_id);
    if (status.ok()) continue;
    const ErrorDescription error = describe_error(status);
    element.add_text("Code", error.code).add_text("Message", error.message);
  }
  co_return make_xml_response(xml);
}

}  // namespace tierq::s3
