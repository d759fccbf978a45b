#include <algorithm>

#include "server/s3/handlers.h"
#include "server/s3/multipart/part_order.h"
#include "server/s3/multipart/upload.h"
#include "server/s3/multipart/upload_closer.h"
#include "server/s3/object/object_date.h"
#include "server/s3/object/stored_fields.h"
#include "server/s3/request/conditions.h"

namespace tierq::s3 {
namespace {

// For a closed upload. Fails with NoSuchUpload unless the object consists of `part`, among others.
Task<Status> check_part_in_object(Operation& operation, const PartKey& part) {
  // An empty range reads only the manifest.
  const auto select_range = [&](const ObjectMetadata& metadata) -> Result<std::optional<ByteRange>> {
    if (metadata.part_count == 0 || metadata.upload_id != part.upload_id) return make_missing_upload_error();
    return ByteRange{};
  };
  const auto stream = co_await ObjectStream::open(operation.store, make_object_key(operation.get_name()), select_range);
  if (!stream.ok()) co_return absl::IsNotFound(stream.status()) ? make_missing_upload_error() : stream.status();
  const Manifest& manifest = (*stream)->get_manifest();
  const bool is_referenced = std::ranges::find(manifest, part.attempt_id, &ManifestEntry::attempt_id) != manifest.end();
  co_return is_referenced ? absl::OkStatus() : make_missing_upload_error();
}

Bytes make_pointer_key(const PartKey& part) {
  return make_part_key({part.upload_id, part.part_number, kPartPointerId});
}

// Each attempt claims two versions of its part's pointer: one before its own commit, and one for the pointer's. So a
// higher counter shows another attempt, even if that is concurrent or has stopped before its pointer.
constexpr std::uint64_t kClaimsPerAttempt = 2;

Task<Status> claim_part_pointer(const TenantStore& store, const PartKey& part) {
  TenantStore free_store = store.make_check_store();
  co_return convert_busy_to_unavailable((co_await free_store.create_writer(make_pointer_key(part), 0, {})).status());
}

// Makes the attempt with `metadata` the current one. Yields whether the part had a pointer before. Resets `upload`
// after the commit of a part's only attempt.
Task<Result<bool>> write_part_pointer(Operation& operation, const PartKey& part, Bytes metadata,
                                      std::optional<AffectedUpload>& upload) {
  TenantStore& store = operation.store;
  const Bytes key = make_pointer_key(part);
  const auto writer = co_await store.write_bytes(key, {}, std::nullopt);
  if (!writer.ok()) co_return writer.status();
  const bool had_pointer = (*writer)->get_previous_record().exists;
  const bool has_other_attempts = had_pointer || (*writer)->get_version().counter > kClaimsPerAttempt;
  if (has_other_attempts) {
    if (Status status = co_await PartCollector::announce_upload(store, *upload, key); !status.ok()) co_return status;
  }
  if (Status status = co_await store.commit_object(**writer, std::move(metadata)); !status.ok()) co_return status;
  if (!has_other_attempts) upload.reset();
  co_return had_pointer;
}

// Call after the commit of `part`. Succeeds if that came before the upload's completion or abort. A completion may have
// listed the part even if this fails, so only the collector deletes it.
Task<Status> check_committed_part(Operation& operation, const Upload& upload, const PartKey& part,
                                  const PartMetadata& metadata, bool had_pointer) {
  const std::vector<StoredPart> parts = {{.key = part, .metadata = metadata}};
  Status status = co_await operation.check_bucket();
  if (status.ok())
    status = co_await order_parts_with_completions(operation, operation.store, upload, parts, had_pointer);
  if (!is_missing_upload_error(status)) co_return status;
  co_return co_await check_part_in_object(operation, part);
}

// Commits the attempt and its pointer, and has the upload's other attempts taken off the quota.
Task<Status> commit_part(Operation& operation, const Upload& upload, const PartKey& part, const PartMetadata& metadata,
                         ObjectWriter& writer) {
  if (Status status = co_await claim_part_pointer(operation.store, part); !status.ok()) co_return status;
  const Bytes encoded = encode_stored(metadata);
  operation.collector.schedule_sweep(operation.identity.tenant);
  std::optional<AffectedUpload> affected = AffectedUpload{upload.id, upload.name};
  const auto scheduling = operation.collector.defer_scheduling(operation.identity.tenant, affected);
  Status status = co_await operation.store.commit_object(writer, encoded);
  // The writes of one key order the attempts by their ends, whatever the gateways' clocks say.
  Result<bool> had_pointer = false;
  if (status.ok()) had_pointer = co_await write_part_pointer(operation, part, encoded, affected);
  status.Update(had_pointer.status());
  if (status.ok()) status = co_await check_committed_part(operation, upload, part, metadata, *had_pointer);
  if (!status.ok() && !affected) affected = AffectedUpload{upload.id, upload.name};
  co_return status;
}

// Stores one attempt of a part, from the request body or from the copy source.
Task<Result<PartMetadata>> store_part(Operation& operation, bool is_copy) {
  const Result<std::uint64_t> part_number = operation.request.get_number_parameter("partNumber", 0);
  if (!part_number.ok() || *part_number < 1 || *part_number > kMaxPartCount) {
    co_return make_error(kInvalidArgument, fmt::format("partNumber must be an integer from 1 to {}", kMaxPartCount));
  }
  Result<ChecksumRequest> checksum = parse_checksum_request(operation.request);
  if (!checksum.ok()) co_return checksum.status();
  const Result<Upload> upload = co_await read_upload(operation);
  if (!upload.ok()) co_return upload.status();
  if (const std::optional<Algorithm> algorithm = upload->metadata.checksum_algorithm) {
    if (checksum->algorithm.value_or(*algorithm) != *algorithm) {
      co_return make_error(kInvalidRequest,
                           fmt::format("the upload's checksum algorithm is {}", get_algorithm_name(*algorithm)));
    }
    checksum->algorithm = algorithm;
  }

  const auto number = static_cast<std::uint16_t>(*part_number);
  const PartKey part{upload->id, number, operation.store.generate_id()};
  const Bytes key = make_part_key(part);
  Result<StoredContent> content;
  if (is_copy) {
    const auto source = co_await operation.open_copy_source();
    if (!source.ok()) co_return source.status();
    content = co_await operation.store_copy(key, **source, checksum->algorithm);
  } else {
    content = co_await operation.store_body(key, std::move(*checksum));
  }
  if (!content.ok()) co_return content.status();
  if (Status status = co_await operation.store.prepare_commit(*content->writer); !status.ok()) co_return status;
  // The content of a write that is never committed is freed at once.
  if (Status status = co_await check_upload_open(operation.store, *upload); !status.ok()) co_return status;

  PartMetadata metadata{operation.get_name(), operation.get_timestamp(), content->digests.md5,
                        content->digests.checksum};
  Status status = co_await commit_part(operation, *upload, part, metadata, *content->writer);
  if (status.ok()) status = co_await operation.store.confirm_commit(*content->writer);
  if (!status.ok()) co_return status;
  co_return metadata;
}

// The second check succeeds only if the bucket's deletion will find the upload.
Task<Status> store_upload(Operation& operation, UniqueId id, const UploadMetadata& metadata) {
  TenantStore& store = operation.store;
  const ObjectName& name = operation.get_name();
  const Result<Duration> bucket = co_await operation.buckets.retain_bucket_after_deletion(store, name.bucket);
  if (!bucket.ok()) co_return bucket.status();
  operation.collector.schedule_sweep(operation.identity.tenant);  // The sweeps measure the upload's age.
  if (Status status = co_await store.put_object(make_upload_key(name, id), {}, encode_stored(metadata)); !status.ok())
    co_return status;

  const TenantStore::UncancellableScope scope(store);
  const Result<BucketIdentity> later_bucket = co_await operation.buckets.find_bucket(store, name.bucket);
  if (later_bucket.ok() ? later_bucket->creation_time == *bucket : !is_missing_bucket_error(later_bucket.status()))
    co_return later_bucket.status();
  const Result<bool> is_aborted =
      co_await UploadCloser(store, operation.buckets, &operation.collector.get_upload_collector())
          .abort_upload(name, id);
  co_return is_aborted.ok() ? make_missing_bucket_error(name.bucket) : is_aborted.status();
}

void add_upload_name(XmlElement parent, const ObjectName& name, UniqueId upload_id) {
  parent.add_text("Bucket", name.bucket)
      .add_text("Key", encode_unless_valid_xml(name.key))
      .add_text("UploadId", format_id(upload_id));
}

}  // namespace

Task<Result<Response>> create_multipart_upload(Operation& operation) {
  Result<std::vector<Parameter>> fields = extract_stored_fields(operation.request);
  if (!fields.ok()) co_return fields.status();
  const Result<ChecksumRequest> checksum = parse_checksum_request(operation.request);
  if (!checksum.ok()) co_return checksum.status();
  const std::optional<Algorithm> algorithm = checksum->algorithm;
  const std::string_view type = operation.request.find_field("x-amz-checksum-type")
                                    .value_or(algorithm == Algorithm::kCrc64Nvme ? "FULL_OBJECT" : "COMPOSITE");
  if (type != "COMPOSITE" && (type != "FULL_OBJECT" || !algorithm || !is_crc(*algorithm))) {
    co_return make_error(kInvalidRequest, "x-amz-checksum-type must be COMPOSITE, or FULL_OBJECT with a CRC");
  }

  // The upload's time becomes the object's date, so it must follow a lookup.
  if (Status status = co_await operation.buckets.check_bucket(operation.store, operation.get_name().bucket);
      !status.ok())
    co_return status;
  const UniqueId id = operation.store.generate_id();
  UploadMetadata metadata{operation.get_timestamp(), std::move(*fields), algorithm, type == "FULL_OBJECT"};
  set_clock_lag(metadata.fields, operation.store.estimate_clock_error().max_lag);
  metadata.requires_pointers = operation.store.has_format4();
  if (Status status = co_await store_upload(operation, id, metadata); !status.ok()) co_return status;

  XmlWriter xml("InitiateMultipartUploadResult");
  add_upload_name(xml.get_root(), operation.get_name(), id);
  Response response = make_xml_response(xml);
  if (algorithm) {
    response.head.add_field("x-amz-checksum-algorithm", get_algorithm_name(*algorithm));
    response.head.add_field("x-amz-checksum-type", type);
  }
  co_return response;
}

Task<Result<Response>> upload_part(Operation& operation) {
  const Result<PartMetadata> part = co_await store_part(operation, /*is_copy=*/false);
  if (!part.ok()) co_return part.status();
  Response response;
  response.head.add_field("ETag", format_etag(part->md5));
  add_checksum_fields(response.head, part->checksum);
  co_return response;
}

Task<Result<Response>> upload_part_copy(Operation& operation) {
  const Result<PartMetadata> part = co_await store_part(operation, /*is_copy=*/true);
  if (!part.ok()) co_return part.status();
  XmlWriter xml("CopyPartResult");
  xml.get_root().add_text("ETag", format_etag(part->md5)).add_time("LastModified", part->modification_time);
  add_checksum_element(xml.get_root(), part->checksum);
  co_return make_xml_response(xml);
}

Task<Result<Response>> list_parts(Operation& operation) {
  const Result<std::uint64_t> requested_count = operation.request.get_number_parameter("max-parts", kMaxListSize);
  if (!requested_count.ok()) co_return requested_count.status();
  const Result<std::uint64_t> marker = operation.request.get_number_parameter("part-number-marker", 0);
  if (!marker.ok()) co_return marker.status();
  const Result<Upload> upload = co_await read_upload(operation);
  if (!upload.ok()) co_return upload.status();

  const std::uint64_t max_count = std::min<std::uint64_t>(*requested_count, kMaxListSize);
  std::vector<StoredPart> parts;
  bool truncated = false;
  const auto add_part = [&](StoredPart part) {
    truncated = parts.size() == max_count;
    if (!truncated) parts.push_back(std::move(part));
    return !truncated;
  };
  const auto first_number = static_cast<std::uint16_t>(std::min<std::uint64_t>(*marker, kMaxPartCount) + 1);
  if (Status status = co_await visit_parts(operation.store, *upload, first_number, add_part); !status.ok()) {
    co_return status;
  }
  if (Status status = co_await order_listed_parts(operation, *upload, parts); !status.ok()) co_return status;

  XmlWriter xml("ListPartsResult");
  XmlElement& root = xml.get_root();
  add_upload_name(root, operation.get_name(), upload->id);
  operation.add_owner(root);
  operation.add_owner(root, "Initiator");
  root.add_text("StorageClass", "STANDARD")
      .add_number("PartNumberMarker", *marker)
      .add_number("NextPartNumberMarker", parts.empty() ? *marker : parts.back().key.part_number)
      .add_number("MaxParts", max_count)
      .add_bool("IsTruncated", truncated && max_count > 0);
  for (const StoredPart& part : parts) {
    XmlElement element = root.add_element("Part");
    element.add_number("PartNumber", part.key.part_number)
        .add_time("LastModified", part.metadata.modification_time)
        .add_text("ETag", format_etag(part.metadata.md5))
        .add_number("Size", part.size);
    add_checksum_element(element, part.metadata.checksum);
  }
  co_return make_xml_response(xml);
}

Task<Result<Response>> abort_multipart_upload(Operation& operation) {
  const Result<Upload> upload = co_await read_upload(operation);
  if (!upload.ok()) co_return upload.status();
  const Result<DeleteConditions> conditions =
      parse_delete_conditions({}, {}, operation.request.find_field("x-amz-if-match-initiated-time"));
  if (!conditions.ok()) co_return conditions.status();
  if (!conditions->matches_object({.modification_time = upload->metadata.creation_time}))
    co_return make_error(kPreconditionFailed, "the upload was not initiated at x-amz-if-match-initiated-time");
  const Result<bool> is_aborted = co_await abort_and_collect_upload(operation, upload->name, upload->id);
  if (!is_aborted.ok()) co_return is_aborted.status();
  if (!*is_aborted) co_return make_missing_upload_error();
  co_return Response{.head = {.status = 204}};
}

}  // namespace tierq::s3
