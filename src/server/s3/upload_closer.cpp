#include "server/s3/upload_closer.h"

#include <algorithm>
#include <vector>

#include "server/s3/conflict_backoff.h"
#include "server/s3/orphaned_objects.h"

namespace tierq::s3 {
namespace {

// Whether a plain write is the base of `position`. Otherwise the key had no record, and the base's epoch is the
// settled epoch of that time.
bool has_plain_base(const Position& position) { return position.base.counter > 0; }

// Whether no write of a missing key came between the first attempt of `completion` and a writer at `position`. Such a
// write has left a tombstone, which stays until its epoch is settled.
bool is_still_missing(const Completion& completion, const Position& position) {
  if (!has_plain_base(position) && position.step == 1) return position.base.epoch <= completion.epoch;
  return position <= completion.position;
}

}  // namespace

Task<Result<std::unique_ptr<ObjectWriter>>> UploadCloser::create_manifest_writer(const Upload& upload,
                                                                                 const Completion& completion) {
  // The client's last decision is the write of the upload's key. The manifest follows it in any case.
  const TenantStore::UncancellableScope scope(store_);
  co_return co_await store_.create_writer(make_object_key(upload.name), encode_stored(completion.manifest).size(),
                                          completion.base_version);
}

Task<Status> UploadCloser::record_attempt(Upload& upload, Completion completion, ObjectWriter& writer) {
  if (Status status = co_await store_.write_only_stripe(writer, encode_stored(completion.manifest)); !status.ok())
    co_return status;
  const Status prepared = co_await store_.prepare_commit(writer, make_part_keys(upload.id, completion.manifest));
  // Only the parts of a closed upload are collected.
  if (absl::IsNotFound(prepared)) co_return absl::AlreadyExistsError("a part of the upload no longer exists");
  if (!prepared.ok()) co_return prepared;
  completion.epoch = std::min(completion.epoch, writer.get_version().epoch);
  UploadState state{upload.state.age, std::move(completion)};
  co_return co_await replace_upload_state(store_, upload, std::move(state));
}

bool UploadCloser::is_superseded_by(const CurrentObject& current) const {
  if (!first_position_ || !current.metadata) return false;
  const Position& position = current.rank.position;
  if (has_plain_base(position) && position.base > first_position_->base) return true;
  // A completion on the same base may be the proposal of a gateway that died before this request began.
  return position > *first_position_ && position.step > 1 && current.metadata->part_count > 0 &&
         std::ranges::find(current.metadata->fields, kUnconditionalField, &Parameter::name) !=
             current.metadata->fields.end();
}

Task<Status> UploadCloser::begin_completion(Upload upload, Completion completion, bool is_conditional) {
  const Result<Duration> bucket = co_await buckets_.retain_bucket(store_, upload.name.bucket);
  if (!bucket.ok()) co_return bucket.status();
  const auto writer = co_await create_manifest_writer(upload, completion);
  if (!writer.ok()) co_return writer.status();
  const Rank rank = (*writer)->get_rank();
  first_position_ = first_position_.value_or(rank.position);
  completion.position = rank.position;
  completion.epoch = rank.version.epoch;
  if (Status status = co_await record_attempt(upload, std::move(completion), **writer); !status.ok()) co_return status;

  const TenantStore::UncancellableScope scope(store_);
  const Status status = co_await store_.commit_object(**writer, encode_stored(upload.state.completion->object));
  if (status.ok()) {
    Status closed = co_await close_completed_upload(upload, rank.version, *bucket);
    if (closed.ok() && upload.state.completion->base_version == Version{})
      closed = co_await check_created_object(store_, buckets_, make_object_key(upload.name));
    co_return closed.ok() ? co_await store_.confirm_commit(**writer) : closed;
  }
  if (!is_conditional) {
    const Result<CurrentObject> current = co_await read_current_object(store_, upload.name);
    // A commit that failed without a conflict can still apply while the key has its base.
    if (current.ok() && current->rank.position >= rank.position && is_superseded_by(*current) &&
        !current->is_result_of(upload.id)) {
      co_return co_await close_upload(store_, upload);
    }
  }
  if (!absl::IsAlreadyExists(status)) co_return status;
  // Any other attempt has written the upload's key. So if this write succeeds, no manifest has applied.
  const Status reopened = co_await replace_upload_state(store_, upload, {});
  co_return reopened.ok() ? status : reopened;
}

Task<Status> UploadCloser::close_completed_upload(const Upload& upload, Version version,
                                                  std::optional<Duration> bucket_creation_time) {
  const Result<Duration> bucket = co_await buckets_.retain_bucket(store_, upload.name.bucket);
  if (!bucket.ok() && !is_missing_bucket_error(bucket.status())) co_return bucket.status();
  const bool has_bucket = bucket.ok() && *bucket == bucket_creation_time.value_or(*bucket);
  if (!has_bucket) {
    const Status removal = co_await store_.delete_object(make_object_key(upload.name), version);
    if (!removal.ok() && !absl::IsAlreadyExists(removal)) co_return removal;
  }
  // An upload whose manifest has applied is never reopened, so this needs no condition.
  const Status status = co_await store_.delete_object(make_upload_key(upload.name, upload.id));
  co_return status.ok() && !has_bucket ? make_missing_bucket_error(upload.name.bucket) : status;
}

Task<Result<bool>> UploadCloser::resolve_completion(Upload& upload, bool is_abort) {
  const Completion completion = *upload.state.completion;
  const Result<CurrentObject> current = co_await read_current_object(store_, upload.name);
  if (!current.ok()) co_return current.status();
  const auto close_with_manifest = [&](Version version) -> Task<Result<bool>> {
    const Status status = co_await close_completed_upload(upload, version);
    if (!status.ok() && !is_missing_bucket_error(status)) co_return status;
    co_return false;
  };
  if (current->is_result_of(upload.id)) co_return co_await close_with_manifest(current->rank.version);

  if (current->rank.version != completion.base_version) {
    // A key that has changed further does not show whether the manifest came between.
    const bool has_lost = current->metadata && current->rank.position == completion.position;
    if (has_lost && !is_abort) {
      if (Status status = co_await replace_upload_state(store_, upload, {}); !status.ok()) co_return status;
      co_return false;
    }
    if (Status status = co_await close_upload(store_, upload); !status.ok()) co_return status;
    co_return has_lost;
  }

  // A base that outlasts its bucket was never acknowledged.
  const Result<Duration> bucket = co_await buckets_.retain_bucket(store_, upload.name.bucket);
  if (!bucket.ok() && !is_missing_bucket_error(bucket.status())) co_return bucket.status();
  auto writer = co_await create_manifest_writer(upload, completion);
  if (!writer.ok()) co_return writer.status();
  const bool is_unchanged = current->metadata || is_still_missing(completion, (*writer)->get_rank().position);
  // Only a write of the key stops the other attempts, and an abort must not change an existing object.
  if (is_unchanged && bucket.ok() && (!is_abort || current->metadata)) {
    if (Status status = co_await record_attempt(upload, completion, **writer); !status.ok()) co_return status;
    const TenantStore::UncancellableScope scope(store_);
    if (Status status = co_await store_.commit_object(**writer, encode_stored(completion.object)); !status.ok())
      co_return status;
    co_return co_await close_with_manifest((*writer)->get_version());
  }
  const Position position = std::exchange(*writer, nullptr)->get_rank().position;
  Record deleted;
  Status status = co_await store_.delete_object(make_object_key(upload.name), completion.base_version, &deleted);
  if (status.ok()) status = co_await close_upload(store_, upload);
  if (!status.ok()) co_return status;
  // The manifest may have come and gone before the delete read its own base.
  co_return is_unchanged&& deleted.get_rank().position < position;
}

Task<Status> UploadCloser::finish_completion(Upload upload) {
  co_return (co_await resolve_completion(upload, /*is_abort=*/false)).status();
}

Task<Result<bool>> UploadCloser::abort_upload(ObjectName name, UniqueId id) {
  ConflictBackoff backoff(store_.get_runtime());
  while (true) {
    Result<std::optional<Upload>> loaded = co_await load_upload(store_, name, id, /*reads_state=*/true);
    if (!loaded.ok()) co_return loaded.status();
    if (!loaded->has_value()) co_return false;
    Upload& upload = **loaded;
    Result<bool> is_aborted = true;
    if (upload.state.completion) {
      is_aborted = co_await resolve_completion(upload, /*is_abort=*/true);
    } else if (Status status = co_await close_upload(store_, upload); !status.ok()) {
      is_aborted = status;
    }
    if (!absl::IsAlreadyExists(is_aborted.status())) co_return is_aborted;
    if (Status status = co_await backoff.wait_for_retry(); !status.ok()) co_return status;
  }
}

}  // namespace tierq::s3
