#include "server/s3/bucket/configuration.h"
#include "server/s3/handlers.h"
#include "server/s3/object/conflict_backoff.h"
#include "server/s3/object/overwrite_detector.h"
#include "server/s3/object/tags.h"

namespace tierq::s3 {
namespace {

// A record names the shards of its own version, so other metadata needs a new write of the key's content. That of a
// multipart object is only its manifest. Fails with kAlreadyExists or kAborted if another write replaces the object.
// Equal tags are written too, because only a new version ends an earlier change that is still pending.
Task<Status> try_replace_tags(Operation& operation, const TagSet& tags, OverwriteDetector& overwrites) {
  TenantStore& store = operation.store;
  const Bytes key = make_object_key(operation.get_name());
  auto opened = co_await store.open_object(key);
  if (!opened.ok()) co_return co_await operation.translate_lookup_error(opened.status(), operation.get_name());
  const std::shared_ptr<ObjectReader> reader = std::move(*opened);
  const Record& record = reader->get_record();
  if (overwrites.observe_record(record.get_rank())) co_return absl::OkStatus();
  Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(record.metadata);
  if (!metadata.ok()) co_return metadata.status();
  set_object_tags(metadata->fields, tags);
  // A completion in progress would take this write for a later completion, and drop its own manifest.
  std::erase_if(metadata->fields, [](const Parameter& field) { return field.name == kUnconditionalField; });
  co_return co_await store.replace_metadata(key, reader, encode_stored(*metadata));
}

Task<Status> replace_tags(Operation& operation, TagSet tags) {
  ConflictBackoff backoff(operation.store);
  OverwriteDetector overwrites;
  // The copy goes at the tenant's pace. An early 200 would hide a later error from most clients.
  operation.exchange.start_interim_responses();
  while (true) {
    Status status = co_await try_replace_tags(operation, tags, overwrites);
    if (!absl::IsAlreadyExists(status) && !absl::IsAborted(status)) co_return status;
    if (status = co_await backoff.wait_for_retry(); !status.ok()) co_return status;
  }
}

}  // namespace

Task<Result<Response>> put_object_tagging(Operation& operation) {
  if (Status status = check_upgrade_finalized(operation.store, "tags"); !status.ok()) co_return status;
  const Result<Bytes> body = co_await operation.read_small_body(parse_checksum_request(operation.request));
  Result<TagSet> tags = body.ok() ? parse_tagging_document(*body, kMaxObjectTagCount) : body.status();
  if (!tags.ok()) co_return tags.status();
  if (Status status = co_await replace_tags(operation, std::move(*tags)); !status.ok()) co_return status;
  co_return Response{};
}

Task<Result<Response>> delete_object_tagging(Operation& operation) {
  if (Status status = co_await replace_tags(operation, {}); !status.ok()) co_return status;
  co_return Response{.head = {.status = 204}};
}

}  // namespace tierq::s3
