#include "server/s3/object/object_write.h"

#include "server/s3/bucket/orphaned_objects.h"
#include "server/s3/object/current_object.h"
#include "server/s3/object/object_date.h"
#include "server/s3/request/conditions.h"

namespace tierq::s3 {

bool has_preconditions(const Request& request) {
  return request.find_field("if-match") || request.find_field("if-none-match");
}

Status check_preconditions(const Request& request, const std::optional<ObjectMetadata>& current) {
  if (!current) {
    if (!request.find_field("if-match")) return absl::OkStatus();
    return make_error(kNoSuchKey, "the request has If-Match, but the key does not exist");
  }
  if (evaluate_conditions(request, "", *current) == Condition::kSatisfied) return absl::OkStatus();
  return make_error(kPreconditionFailed, fmt::format("If-Match or If-None-Match does not hold for the ETag {}",
                                                     format_etag(current->md5, current->part_count)));
}

Task<Status> ObjectWrite::begin_write() {
  const Result<Duration> bucket =
      co_await operation_.buckets.retain_bucket(operation_.store, operation_.get_name().bucket);
  if (!bucket.ok()) co_return bucket.status();
  if (!std::exchange(has_begun_, true)) bucket_creation_time_ = *bucket;
  if (*bucket != bucket_creation_time_) co_return make_missing_bucket_error(operation_.get_name().bucket);
  expected_version_.reset();
  if (!has_preconditions(operation_.request)) co_return absl::OkStatus();
  const Result<Version> version = co_await find_matching_version();
  if (version.ok()) expected_version_ = *version;
  co_return version.status();
}

Status ObjectWrite::expect_version(Version version) {
  if (expected_version_.value_or(version) != version)
    return absl::AlreadyExistsError("the key has changed since its preconditions were evaluated");
  expected_version_ = version;
  return absl::OkStatus();
}

Task<Result<Version>> ObjectWrite::find_matching_version() {
  const Result<CurrentObject> current = co_await read_current_object(operation_.store, operation_.get_name());
  if (!current.ok()) co_return current.status();
  if (Status status = check_preconditions(operation_.request, current->metadata); !status.ok()) co_return status;
  co_return current->rank.version;
}

Task<Status> ObjectWrite::translate_conflict(Status status) {
  if (!absl::IsAlreadyExists(status)) co_return status;
  status = (co_await find_matching_version()).status();
  co_return status.ok() ? make_error(kConditionalRequestConflict, "another write changed the key; repeat the request")
                        : status;
}

Task<Status> ObjectWrite::commit_write(std::unique_ptr<ObjectWriter> writer, ObjectMetadata& metadata) {
  TenantStore& store = operation_.store;
  set_bucket_creation_time(metadata, bucket_creation_time_);
  // The version of a single stripe was chosen after its data had arrived.
  if (!expected_version_ && metadata.size > kStripeSize) {
    const Version first_version = writer->get_version();
    Status status = co_await store.rewrite_if_superseded(key_, writer);
    // The date must differ from that of a write which has committed during the rewrite.
    if (status.ok() && writer->get_version() != first_version)
      status = (co_await writer->reopen_if_superseded(store.make_deadline())).status();
    if (!status.ok()) co_return status;
  }
  const Duration now = operation_.get_timestamp();
  set_object_date(metadata, {now - (store.get_runtime().now() - start_time_), now}, writer->get_previous_record(),
                  store.is_upgrade_finalized());
  set_clock_lag(metadata.fields, store.estimate_clock_error().max_lag);
  const Status status = co_await try_commit(*writer, metadata);
  if (!absl::IsAlreadyExists(status) || expected_version_ != Version{}) co_return status;

  // The commit may have finished the proposal of an orphaned object, which this lookup deletes.
  const Status lookup = (co_await store.head_object(key_)).status();
  if (!absl::IsNotFound(lookup)) co_return status;
  const Version version = writer->get_version();
  const Status rewritten = co_await store.rewrite_if_superseded(key_, writer, expected_version_);
  if (!rewritten.ok() || writer->get_version() == version) co_return status;
  co_return co_await try_commit(*writer, metadata);
}

Task<Status> ObjectWrite::check_same_bucket(bool has_begun_commit) {
  const std::string& bucket_name = operation_.get_name().bucket;
  const Result<Duration> bucket = co_await operation_.buckets.retain_bucket(operation_.store, bucket_name);
  if (!bucket.ok() || *bucket == bucket_creation_time_) co_return bucket.status();
  co_return has_begun_commit ? absl::UnavailableError("the bucket was deleted and created again during the commit")
                             : make_missing_bucket_error(bucket_name);
}

Task<Status> ObjectWrite::prepare_late_commit(std::optional<AffectedUpload>& replaced_upload) {
  const Status status = co_await operation_.collector.announce_current_upload(operation_.store, operation_.get_name(),
                                                                              kReplacedPartsDelay, replaced_upload);
  if (!status.ok()) co_return status;
  co_return co_await check_same_bucket(/*has_begun_commit=*/true);
}

Task<Status> ObjectWrite::try_commit(ObjectWriter& writer, const ObjectMetadata& metadata) {
  TenantStore& store = operation_.store;
  if (Status status = co_await store.prepare_commit(writer); !status.ok()) co_return status;
  std::optional<AffectedUpload> replaced_upload =
      find_manifest_upload(operation_.get_name(), writer.get_previous_record());
  const auto scheduling = operation_.collector.defer_scheduling(operation_.identity.tenant, replaced_upload);
  if (replaced_upload) {
    if (Status status = co_await PartCollector::announce_upload(store, *replaced_upload, key_); !status.ok())
      co_return status;
  }
  if (Status status = co_await check_same_bucket(/*has_begun_commit=*/false); !status.ok()) co_return status;

  // After a pause, the write that this one would replace may belong to the next bucket.
  writer.set_precondition([&] { return prepare_late_commit(replaced_upload); });
  const Status status = co_await store.commit_object(writer, encode_stored(metadata));
  operation_.collector.schedule_sweep(
      operation_.identity.tenant);  // The write may have replaced a concurrent manifest.
  if (!status.ok()) co_return status;

  const TenantStore::UncancellableScope scope(store);
  // Success here means that no DeleteBucket can have missed the object.
  const Status bucket_status = co_await check_same_bucket(/*has_begun_commit=*/true);
  if (bucket_status.ok() && expected_version_ == Version{}) {
    const Result<bool> is_replaced =
        co_await check_replaced_by_orphan(store, operation_.buckets, key_, writer.get_rank());
    if (!is_replaced.ok()) co_return is_replaced.status();
    if (*is_replaced)
      co_return absl::UnavailableError("a write to an earlier bucket with this name replaced the object");
  }
  if (bucket_status.ok()) co_return co_await store.confirm_commit(writer);
  if (!is_missing_bucket_error(bucket_status)) co_return bucket_status;
  // A client may have read and deleted the object before it deleted the bucket.
  const Result<Record> record = co_await store.read_record(key_);
  const Status removal = co_await delete_if_bucket_deleted(store, operation_.get_name(), writer.get_version());
  if (!removal.ok()) co_return removal;
  const bool is_current = record.ok() && record->version == writer.get_version();
  co_return is_current && !expected_version_ ? bucket_status
                                             : absl::UnavailableError("the bucket was deleted during the commit");
}

}  // namespace tierq::s3
