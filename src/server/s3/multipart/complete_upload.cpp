#include <algorithm>

#include "net/http/text.h"
#include "server/s3/handlers.h"
#include "server/s3/multipart/part_order.h"
#include "server/s3/multipart/upload_closer.h"
#include "server/s3/object/conflict_backoff.h"
#include "server/s3/object/current_object.h"
#include "server/s3/object/object_stream.h"
#include "server/s3/object/object_write.h"
#include "server/s3/request/conditions.h"

namespace tierq::s3 {
namespace {

// A later response has the status 200, even if it is an error.
constexpr Duration kHeadDelay = kClientReadTimeout - 10s;

struct RequestedPart {
  std::uint16_t number = 0;
  std::string etag;  // Without quotes.
  std::optional<Algorithm> checksum_algorithm;
  std::string checksum;
  std::optional<StoredPart> stored;    // The part's current attempt.
  bool precedes_omitted_part = false;  // The next stored part is not requested.
};

Result<std::vector<RequestedPart>> parse_parts(std::string_view body) {
  const auto document = parse_xml(body, "CompleteMultipartUpload");
  if (!document.ok()) return document.status();
  std::vector<RequestedPart> parts;
  for (const pugi::xml_node element : document->document_element().children("Part")) {
    const auto number = http::parse_unsigned(http::trim_whitespace(element.child_value("PartNumber")));
    if (!number) return make_error(kMalformedXml, "a Part has no valid PartNumber");
    if (*number < 1 || *number > kMaxPartCount) {
      return make_error(kInvalidPart, fmt::format("PartNumber {} is not from 1 to {}", *number, kMaxPartCount));
    }
    if (!parts.empty() && *number <= parts.back().number) {
      return make_error(kInvalidPartOrder, fmt::format("part {} follows part {}", *number, parts.back().number));
    }
    RequestedPart& part = parts.emplace_back();
    part.number = static_cast<std::uint16_t>(*number);
    part.etag = http::to_lower_case(unquote_etag(http::trim_whitespace(element.child_value("ETag"))));
    for (const pugi::xml_node child : element.children()) {
      constexpr std::string_view kPrefix = "Checksum";
      const std::string_view name = child.name();
      if (!name.starts_with(kPrefix) || child.text().empty()) continue;
      part.checksum_algorithm = parse_algorithm(name.substr(kPrefix.size()));
      if (!part.checksum_algorithm) return make_error(kNotImplemented, fmt::format("{} is not supported", name));
      part.checksum = child.child_value();
    }
  }
  if (parts.empty()) return make_error(kMalformedXml, "CompleteMultipartUpload has no Part");
  return parts;
}

bool matches_part(const RequestedPart& part, const PartMetadata& metadata) {
  if (encode_hex(metadata.md5) != part.etag) return false;
  return !part.checksum_algorithm || (metadata.checksum && metadata.checksum->algorithm == part.checksum_algorithm &&
                                      format_checksum(*metadata.checksum) == part.checksum);
}

Task<Status> find_stored_parts(Operation& operation, const Upload& upload, std::vector<RequestedPart>& parts) {
  for (RequestedPart& part : parts) part.stored.reset();
  const auto match_part = [&](StoredPart stored) {
    const auto part = std::ranges::lower_bound(parts, stored.key.part_number, {}, &RequestedPart::number);
    if (part == parts.end() || part->number != stored.key.part_number) std::prev(part)->precedes_omitted_part = true;
    if (part == parts.end()) return false;
    if (part->number == stored.key.part_number) part->stored = std::move(stored);
    return true;
  };
  if (Status status = co_await visit_parts(operation.store, upload, parts.front().number, match_part); !status.ok()) {
    co_return status;
  }
  for (const RequestedPart& part : parts) {
    if (!part.stored || !matches_part(part, part.stored->metadata)) {
      co_return make_error(kInvalidPart, fmt::format("no part {} has the given ETag and checksum", part.number));
    }
    if (part.stored->size < kMinPartSize && &part != &parts.back()) {
      co_return make_error(kEntityTooSmall, fmt::format("part {} has {} bytes; every part but the last needs {}",
                                                        part.number, part.stored->size, kMinPartSize));
    }
  }
  co_return absl::OkStatus();
}

// Returns no value unless every part has a checksum of `algorithm`.
std::optional<Checksum> combine_checksums(const DigestFactory& digests, const std::vector<RequestedPart>& parts,
                                          Algorithm algorithm, bool full_object) {
  Digest composite = digests.create_digest(algorithm);
  Bytes crc = composite.finish();
  for (const RequestedPart& part : parts) {
    const std::optional<Checksum>& checksum = part.stored->metadata.checksum;
    if (!checksum || checksum->algorithm != algorithm) return std::nullopt;
    composite.update(checksum->value);
    if (full_object) crc = combine_crcs(algorithm, crc, checksum->value, part.stored->size);
  }
  if (full_object) return Checksum{algorithm, crc};
  return Checksum{algorithm, composite.finish(), static_cast<std::uint32_t>(parts.size())};
}

// Checks the size and the checksum that the client states for the whole object.
Status verify_object(const Request& request, const ObjectMetadata& metadata) {
  const auto size = request.find_field("x-amz-mp-object-size");
  if (size && http::parse_unsigned(*size) != metadata.size) {
    return make_error(kInvalidRequest,
                      fmt::format("x-amz-mp-object-size is {}, but the parts have {} bytes", *size, metadata.size));
  }
  const Result<ChecksumRequest> requested = parse_checksum_request(request);
  if (!requested.ok() || !requested->expected) return requested.status();
  const std::optional<Checksum>& checksum = metadata.checksum;
  if (!checksum || checksum->algorithm != requested->algorithm) {
    return make_error(kInvalidRequest, "the upload was not created with this checksum algorithm");
  }
  if (requested->expected != format_checksum(*checksum) && requested->expected != encode_base64(checksum->value)) {
    return make_error(kBadDigest, fmt::format("the checksum \"{}\" does not match the parts", *requested->expected));
  }
  return absl::OkStatus();
}

// Fills in the stored parts, and returns the object that they form.
Task<Result<Completion>> assemble_object(Operation& operation, const Upload& upload,
                                         std::vector<RequestedPart>& parts) {
  if (Status status = co_await find_stored_parts(operation, upload, parts); !status.ok()) co_return status;
  ObjectMetadata metadata{
      .fields = upload.metadata.fields, .part_count = static_cast<std::uint32_t>(parts.size()), .upload_id = upload.id};
  if (!has_preconditions(operation.request)) metadata.fields.push_back({std::string(kUnconditionalField), ""});
  Digest md5 = operation.digests.create_digest(Algorithm::kMd5);
  for (const RequestedPart& part : parts) {
    metadata.size += part.stored->size;
    md5.update(part.stored->metadata.md5);
  }
  metadata.md5 = md5.finish();
  if (const auto algorithm = upload.metadata.checksum_algorithm) {
    metadata.checksum = combine_checksums(operation.digests, parts, *algorithm, upload.metadata.full_object_checksum);
  }
  if (Status status = verify_object(operation.request, metadata); !status.ok()) co_return status;
  Manifest manifest;
  for (const RequestedPart& part : parts) {
    const Bytes checksum = metadata.checksum ? part.stored->metadata.checksum->value : Bytes();
    manifest.push_back({part.number, part.stored->key.attempt_id, part.stored->size, checksum});
  }
  co_return Completion{std::move(metadata), std::move(manifest)};
}

bool watches_all_parts(const Upload& upload, const std::vector<WatchedPart>& parts) {
  return std::ranges::all_of(parts, [&](const WatchedPart& part) {
    const WatchedPart* watched = find_watched_part(upload, part.part_number);
    return watched != nullptr && *watched == part;
  });
}

// The result of a listing of the parts. An UploadPart that gives one of them other content changes the upload's
// version.
struct AssembledObject {
  Completion completion;
  std::optional<Version> upload_version;  // Read before the listing. No value if the listing must be repeated.
  std::vector<WatchedPart> parts;         // Empty before the first listing.
};

// Lists the parts, and updates `object`. Yields false if the upload has changed.
Task<Result<bool>> list_requested_parts(Operation& operation, const Upload& upload, std::vector<RequestedPart>& parts,
                                        AssembledObject& object) {
  Result<Completion> assembled = co_await assemble_object(operation, upload, parts);
  // A refusal shows the client what was listed.
  if (absl::IsInvalidArgument(assembled.status())) {
    std::vector<StoredPart> listed_parts;
    for (const RequestedPart& part : parts) {
      if (part.stored) listed_parts.push_back(*part.stored);
    }
    const Status status = co_await order_listed_parts(operation, upload, listed_parts);
    if (is_missing_upload_error(status)) co_return false;
    if (!status.ok()) co_return status;
  }
  if (!assembled.ok()) co_return assembled.status();
  object = {std::move(*assembled), upload.version};
  // Without watched parts, an UploadPart detects that it replaces an attempt only by its pointer.
  bool must_watch = !upload.watched_parts.empty();
  for (const RequestedPart& part : parts) {
    if (!part.stored) continue;
    object.parts.push_back(make_watched_part(part.number, part.stored->metadata));
    must_watch = must_watch || !part.stored->has_pointer;
  }
  if (must_watch && !watches_all_parts(upload, object.parts)) object.upload_version.reset();
  co_return object.upload_version.has_value();
}

// Whether the completion with `parts` leaves attempts of its upload unreferenced.
bool omits_attempts(const std::vector<RequestedPart>& parts) {
  const auto leaves_garbage = [](const RequestedPart& part) {
    return part.precedes_omitted_part || (part.stored && part.stored->has_other_attempts);
  };
  return parts.front().number > 1 || std::ranges::any_of(parts, leaves_garbage);
}

// The nodes offer an entry sooner than the dirty flags that `UploadCloser` writes.
Task<> store_collection_intents(const TenantStore& store, const Upload& upload, const std::vector<RequestedPart>& parts,
                                const CurrentObject& current) {
  const CollectionState state{upload.name, kReplacedPartsDelay};
  if (current.metadata && current.metadata->part_count > 0)
    (co_await store_collection_intent(store, current.metadata->upload_id, state)).IgnoreError();
  if (omits_attempts(parts)) (co_await store_collection_intent(store, upload.id, state)).IgnoreError();
}

// Completes `upload` without a manifest, so all its parts become garbage.
Task<Status> close_superseded_upload(Operation& operation, const Upload& upload, const ObjectMetadata& object) {
  std::optional<AffectedUpload> affected = AffectedUpload{upload.id, upload.name};
  const auto scheduling = operation.collector.defer_scheduling(operation.identity.tenant, affected);
  const Status status = co_await flag_upload(operation.store, *affected, make_upload_key(upload.name, upload.id));
  if (!status.ok()) co_return status;
  co_return co_await close_upload_as_completed(operation.store, upload, object);
}

// Yields whether this request has completed `upload`. If not, the upload has changed. `object` is kept between the
// attempts.
Task<Result<bool>> try_complete_upload(Operation& operation, UploadCloser& closer, Upload upload,
                                       std::vector<RequestedPart>& parts, AssembledObject& object) {
  const auto convert_status = [](const Status& status, bool is_completed) -> Result<bool> {
    if (!status.ok() && !absl::IsAlreadyExists(status)) return status;
    return status.ok() && is_completed;
  };
  if (upload.state.completion) co_return convert_status(co_await closer.finish_completion(upload), false);
  Completion& completion = object.completion;
  if (object.upload_version != upload.version) {
    // Repeated parts may have caused the conflict, and would cause one during each further listing.
    const bool has_only_reopened = object.upload_version && closer.get_reopened_version() == upload.version;
    if (!has_only_reopened && !watches_all_parts(upload, object.parts)) {
      const Status status = co_await add_watched_parts(operation.store, upload, object.parts);
      if (!status.ok()) co_return convert_status(status, false);
    }
    const Result<bool> is_listed = co_await list_requested_parts(operation, upload, parts, object);
    if (!is_listed.value_or(false)) co_return is_listed;
  }
  const Result<CurrentObject> current = co_await read_current_object(operation.store, upload.name);
  if (!current.ok()) co_return current.status();
  if (current->is_result_of(upload.id))
    co_return convert_status(co_await closer.close_completed_upload(upload, current->rank.version, *current->metadata),
                             false);
  const bool is_conditional = has_preconditions(operation.request);
  if (is_conditional) {
    if (Status status = check_preconditions(operation.request, current->metadata); !status.ok()) co_return status;
  } else if (const Result<bool> is_superseded = co_await closer.check_superseded(upload, *current);
             is_superseded.value_or(true)) {
    if (!is_superseded.ok()) co_return is_superseded.status();
    co_return convert_status(co_await close_superseded_upload(operation, upload, completion.object), true);
  }
  completion.base_version = current->rank.version;
  // Later attempts race other completions, and must not give them more time.
  if (!closer.has_begun_completion()) co_await store_collection_intents(operation.store, upload, parts, *current);
  co_return convert_status(co_await closer.begin_completion(upload, completion, is_conditional, omits_attempts(parts)),
                           true);
}

// The MD5 of an object that consists of `parts`.
Bytes combine_etags(const DigestFactory& digests, const std::vector<RequestedPart>& parts) {
  Digest digest = digests.create_digest(Algorithm::kMd5);
  for (const RequestedPart& part : parts) digest.update(decode_hex(part.etag));
  return digest.finish();
}

// A client repeats a completion whose response it missed. Fails with NoSuchUpload unless the object is its result.
Task<Result<ObjectMetadata>> find_earlier_completion(Operation& operation, const Bytes& md5) {
  const auto upload_id = parse_id(operation.request.find_parameter("uploadId").value_or(""));
  // An empty range reads only the manifest.
  const auto select_range = [&](const ObjectMetadata& metadata) -> Result<std::optional<ByteRange>> {
    if (metadata.part_count == 0 || metadata.upload_id != upload_id || metadata.md5 != md5)
      return make_missing_upload_error();
    return ByteRange{};
  };
  const Bytes key = make_object_key(operation.get_name());
  const auto stream = co_await ObjectStream::open(operation.store, key, select_range);
  if (!stream.ok()) co_return absl::IsNotFound(stream.status()) ? make_missing_upload_error() : stream.status();

  // The earlier request may have failed for lack of shards, and nodes may have failed since.
  const ObjectMetadata& metadata = (*stream)->get_metadata();
  const Status status = co_await operation.store.restore_object(
      key, (*stream)->get_version(), make_part_keys(metadata.upload_id, (*stream)->get_manifest()));
  if (!status.ok()) co_return status;
  co_return metadata;
}

Task<Result<ObjectMetadata>> complete_upload(Operation& operation, std::vector<RequestedPart>& parts) {
  const Bytes md5 = combine_etags(operation.digests, parts);
  AssembledObject object;
  UploadCloser closer(operation.store, operation.buckets, &operation.collector.get_upload_collector());
  ConflictBackoff backoff(operation.store);
  Result<ObjectMetadata> result;
  while (true) {
    Result<Upload> upload = co_await read_upload(operation, /*reads_state=*/true);
    if (!upload.ok()) {
      result = upload.status();
      break;
    }
    operation.collector.schedule_sweep(operation.identity.tenant);
    const Result<bool> is_completed =
        co_await try_complete_upload(operation, closer, std::move(*upload), parts, object);
    if (!is_completed.ok()) co_return is_completed.status();
    if (*is_completed) co_return std::move(object.completion.object);
    if (Status status = co_await backoff.wait_for_retry(); !status.ok()) co_return status;
  }
  if (is_missing_upload_error(result.status())) result = co_await find_earlier_completion(operation, md5);
  if (!is_missing_upload_error(result.status()) && !is_missing_bucket_error(result.status())) co_return result;
  // A manifest that another write has replaced has no shards to restore.
  if (const auto& applied = closer.get_applied_object(); applied && applied->md5 == md5) co_return *applied;
  // Without an attempt of this request, the completion may precede a write that was acknowledged before it began.
  const std::optional<ObjectMetadata>& pending_object = closer.get_pending_object();
  if (!pending_object || pending_object->md5 != md5) co_return result;
  // Another request may have finished the attempt. The upload's tombstone tells that from an abort.
  const Bytes upload_key = make_upload_key(operation.get_name(), pending_object->upload_id);
  const Result<bool> is_completed = co_await check_completed_with(operation.store, upload_key, *pending_object);
  if (!is_completed.ok()) co_return convert_busy_to_unavailable(is_completed.status());
  if (*is_completed) co_return *pending_object;
  co_return result;
}

}  // namespace

Task<Result<Response>> complete_multipart_upload(Operation& operation) {
  // The checksum fields of this request describe the object, not the body.
  const Result<Bytes> body = co_await operation.read_small_body(ChecksumRequest{});
  Result<std::vector<RequestedPart>> parts = body.ok() ? parse_parts(*body) : body.status();
  if (!parts.ok()) co_return parts.status();
  if (!operation.store.has_client_deadline()) operation.heartbeat.start_sending(kHeadDelay);
  const Result<ObjectMetadata> metadata = co_await complete_upload(operation, *parts);
  if (!metadata.ok()) co_return metadata.status();

  XmlWriter xml("CompleteMultipartUploadResult");
  xml.get_root()
      .add_text("Location", http::encode_path(operation.request.get_path()))
      .add_text("Bucket", operation.get_name().bucket)
      .add_text("Key", encode_unless_valid_xml(operation.get_name().key))
      .add_text("ETag", format_etag(metadata->md5, metadata->part_count));
  add_checksum_element(xml.get_root(), metadata->checksum);
  if (metadata->checksum) xml.get_root().add_text("ChecksumType", get_checksum_type(*metadata->checksum));
  co_return make_xml_response(xml);
}

}  // namespace tierq::s3
