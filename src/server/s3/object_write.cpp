#include "server/s3/object_write.h"

#include "server/s3/conditions.h"

namespace tierq::s3 {

bool has_preconditions(const Request& request) {
  return request.find_field("if-match") || request.find_field("if-none-match");
}

Task<Status> ObjectWrite::begin_write() {
  const Result<Duration> bucket =
      co_await operation_.buckets.retain_bucket(operation_.store, operation_.get_name().bucket);
  if (!bucket.ok()) co_return bucket.status();
  bucket_creation_time_ = *bucket;
  if (!has_preconditions(operation_.request)) co_return absl::OkStatus();
  const Result<Version> version = co_await check_preconditions();
  if (version.ok()) expected_version_ = *version;
  co_return version.status();
}

Task<Result<Version>> ObjectWrite::check_preconditions() {
  const Result<Record> record = co_await operation_.store.head_object(key_);
  if (absl::IsNotFound(record.status())) {
    if (!operation_.request.find_field("if-match")) co_return Version{};
    co_return make_error(kNoSuchKey, "the request has If-Match, but the key does not exist");
  }
  if (!record.ok()) co_return record.status();
  const Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(record->metadata);
  if (!metadata.ok()) co_return metadata.status();
  if (evaluate_conditions(operation_.request, "", *metadata) == Condition::kSatisfied) co_return record->version;
  co_return make_error(kPreconditionFailed, fmt::format("If-Match or If-None-Match does not hold for the ETag {}",
                                                        format_etag(metadata->md5, metadata->part_count)));
}

Task<Status> ObjectWrite::translate_conflict(Status status) {
  if (!absl::IsAlreadyExists(status)) co_return status;
  status = (co_await check_preconditions()).status();
  co_return status.ok() ? make_error(kConditionalRequestConflict, "another write changed the key; repeat the request")
                        : status;
}

Task<Status> ObjectWrite::commit_write(std::unique_ptr<ObjectWriter> writer, std::uint64_t size,
                                       const ObjectMetadata& metadata) {
  TenantStore& store = operation_.store;
  const std::string& bucket_name = operation_.get_name().bucket;
  // The version of a single stripe was chosen after its data had arrived.
  if (!expected_version_ && size > kStripeSize) {
    if (Status status = co_await store.rewrite_if_superseded(key_, writer); !status.ok()) co_return status;
  }
  Result<Duration> bucket = co_await operation_.buckets.retain_bucket(store, bucket_name);
  if (!bucket.ok()) co_return bucket.status();
  if (*bucket != bucket_creation_time_) co_return make_missing_bucket_error(bucket_name);

  const Status status = co_await store.commit_object(*writer, encode_stored(metadata));
  operation_.collector.schedule_sweep(operation_.identity.tenant);  // The write may have replaced a manifest.
  if (!status.ok()) co_return status;

  // Success here means that no DeleteBucket can have missed the object.
  bucket = co_await operation_.buckets.retain_bucket(store, bucket_name);
  if (bucket.ok() && *bucket != bucket_creation_time_)
    co_return absl::UnavailableError("the bucket was deleted and created again during the commit");
  if (bucket.ok() || describe_error(bucket.status()).code != kNoSuchBucket.code) co_return bucket.status();
  // The bucket was empty, so the write has replaced no acknowledged object.
  const Status removal = co_await store.delete_object(key_, writer->get_version());
  co_return removal.ok() || absl::IsAlreadyExists(removal) ? bucket.status() : removal;
}

}  // namespace tierq::s3
