#include "server/s3/multipart/upload_closer.h"

#include <algorithm>
#include <vector>

#include "server/s3/bucket/orphaned_objects.h"
#include "server/s3/multipart/abort_mark.h"
#include "server/s3/multipart/upload_collector.h"
#include "server/s3/multipart/upload_credit.h"
#include "server/s3/object/conflict_backoff.h"
#include "server/s3/object/object_date.h"
#include "server/s3/object/pipeline.h"

namespace tierq::s3 {
namespace {

// Keeps the state of an upload within one stripe.
constexpr std::size_t kMaxAttemptCount = 1000;

// Whether a plain write is the base of `position`. Otherwise the key had no record, and the base's epoch is the
// settled epoch of that time.
bool has_plain_base(const Position& position) { return position.base.counter > 0; }

// A plain write with a lower version than `attempt` has started earlier, and its gateway may have died since.
bool has_later_plain_base(const Position& position, const Rank& attempt) {
  return has_plain_base(position) && position.base > attempt.version;
}

// Whether no write of a missing key came between the first attempt of `completion` and a writer at `position`. Such a
// write has left a tombstone, which stays until its epoch is settled.
bool is_still_missing(const Completion& completion, const Position& position) {
  if (has_plain_base(position) || position.step > 1) return position <= completion.attempts.front().position;
  return std::ranges::all_of(completion.attempts,
                             [&](const Rank& attempt) { return position.base.epoch <= attempt.version.epoch; });
}

}  // namespace

// The dirty flags of one commit of a manifest: for its own upload, and for that of the manifest that it replaces. They
// are written beside the attempt's other steps, which must not give competing completions more time. The destructor
// hands both uploads to the collector.
class UploadCloser::CommitFlags {
 public:
  CommitFlags(UploadCloser& closer, const Upload& upload, const ObjectWriter& writer, bool omits_attempts)
      : closer_(closer),
        own_upload_{upload.id, upload.name},
        replaced_upload_(find_manifest_upload(upload.name, writer.get_previous_record())),
        omits_attempts_(omits_attempts),
        writes_(closer.store_.get_runtime()) {
    const TenantStore::UncancellableScope scope(closer.store_);  // As the commit that they precede.
    writes_.start_task(flag_upload(closer.store_, own_upload_, make_object_key(upload.name)));
    if (replaced_upload_)
      writes_.start_task(flag_upload(closer.store_, *replaced_upload_, make_object_key(upload.name)));
  }
  CommitFlags(const CommitFlags&) = delete;
  CommitFlags& operator=(const CommitFlags&) = delete;

  ~CommitFlags() {
    UploadCollector& collector = *closer_.collector_;
    const TenantId tenant = closer_.store_.get_tenant();
    if (replaced_upload_) collector.schedule_upload(tenant, *replaced_upload_);
    if (omits_attempts_) {
      collector.schedule_upload(tenant, own_upload_);
      own_upload_.flag_keys.clear();
    }
    collector.watch_manifest(tenant, own_upload_);
  }

  // The commit must not begin before this has succeeded.
  Task<Status> wait_until_stored() {
    Status status;
    while (writes_.get_size() > 0) status.Update(co_await writes_.take_result());
    co_return status;
  }

 private:
  UploadCloser& closer_;
  AffectedUpload own_upload_;
  std::optional<AffectedUpload> replaced_upload_;
  bool omits_attempts_;
  Pipeline<Status> writes_;
};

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
  if (completion.attempts.size() == kMaxAttemptCount) completion.attempts.erase(completion.attempts.begin() + 1);
  completion.attempts.push_back(writer.get_rank());
  UploadState state{upload.state.age, std::move(completion)};
  const Status status = co_await replace_upload_state(store_, upload, std::move(state));
  if (status.ok()) pending_object_ = upload.state.completion->object;
  co_return status;
}

Task<Status> UploadCloser::reopen_upload(Upload& upload) {
  if (Status status = co_await replace_upload_state(store_, upload, {}); !status.ok()) co_return status;
  pending_object_.reset();
  reopened_version_ = upload.version;
  co_return absl::OkStatus();
}

bool UploadCloser::is_superseded_by(const CurrentObject& current) const {
  if (!first_attempt_ || !current.metadata) return false;
  const Position& position = current.rank.position;
  if (has_later_plain_base(position, *first_attempt_)) return true;
  // A completion on the same base may be the proposal of a gateway that died before this request began.
  return position > first_attempt_->position && position.step > 1 && current.metadata->part_count > 0 &&
         std::ranges::find(current.metadata->fields, kUnconditionalField, &Parameter::name) !=
             current.metadata->fields.end();
}

Task<Result<bool>> UploadCloser::check_superseded(const Upload& upload, const CurrentObject& current) {
  if (!first_attempt_ || current.metadata) co_return is_superseded_by(current);
  const Result<Record> tombstone = co_await store_.read_record(make_object_key(upload.name));
  if (!tombstone.ok()) co_return tombstone.status();
  if (!has_later_plain_base(tombstone->get_rank().position, *first_attempt_)) co_return false;
  // A tombstone does not keep the bucket from being deleted, so this shows that the bucket has outlived the delete.
  const Result<Duration> bucket = co_await buckets_.retain_bucket(store_, upload.name.bucket);
  if (!bucket.ok()) co_return bucket.status();
  co_return true;
}

Task<Status> UploadCloser::begin_completion(Upload upload, Completion completion, bool is_conditional,
                                            bool omits_attempts) {
  has_begun_completion_ = true;
  const Result<Duration> bucket = co_await buckets_.retain_bucket(store_, upload.name.bucket);
  if (!bucket.ok()) co_return bucket.status();
  const auto writer = co_await create_manifest_writer(upload, completion);
  if (!writer.ok()) co_return writer.status();
  const Rank rank = (*writer)->get_rank();
  first_attempt_ = first_attempt_.value_or(rank);
  set_bucket_creation_time(completion.object, *bucket);
  set_object_date(completion.object, {upload.metadata.creation_time, store_.get_timestamp()},
                  (*writer)->get_previous_record(), store_.is_upgrade_finalized());
  CommitFlags flags(*this, upload, **writer, omits_attempts);
  if (Status status = co_await record_attempt(upload, std::move(completion), **writer); !status.ok()) co_return status;

  const TenantStore::UncancellableScope scope(store_);
  if (Status status = co_await flags.wait_until_stored(); !status.ok()) co_return status;
  const Status status = co_await store_.commit_object(**writer, encode_stored(upload.state.completion->object));
  if (status.ok()) {
    const Status closed = co_await finish_commit(upload, **writer);
    co_return closed.ok() ? co_await store_.confirm_commit(**writer) : closed;
  }
  if (!is_conditional) {
    const Result<CurrentObject> current = co_await read_current_object(store_, upload.name);
    // A commit that failed without a conflict can still apply while the key has its base.
    if (current.ok() && current->rank.position >= rank.position && is_superseded_by(*current) &&
        !current->is_result_of(upload.id)) {
      co_return co_await close_upload_as_completed(store_, upload, upload.state.completion->object);
    }
  }
  if (!absl::IsAlreadyExists(status)) co_return status;
  // Any other attempt has written the upload's key. So if this write succeeds, no manifest has applied.
  const Status reopened = co_await reopen_upload(upload);
  co_return reopened.ok() ? status : reopened;
}

Task<Status> UploadCloser::finish_commit(Upload& upload, ObjectWriter& writer) {
  if (upload.state.completion->base_version == Version{}) {
    const Result<bool> is_replaced =
        co_await check_replaced_by_orphan(store_, buckets_, make_object_key(upload.name), writer.get_rank());
    if (!is_replaced.ok() && !is_missing_bucket_error(is_replaced.status())) co_return is_replaced.status();
    if (is_replaced.value_or(false)) {
      const Status reopened = co_await reopen_upload(upload);
      co_return reopened.ok() ? absl::AlreadyExistsError("a write to an earlier bucket replaced the manifest")
                              : reopened;
    }
  }
  co_return co_await close_completed_upload(upload, writer.get_version(), upload.state.completion->object);
}

Task<Status> UploadCloser::close_completed_upload(const Upload& upload, Version version, ObjectMetadata object) {
  const Bytes key = make_object_key(upload.name);
  const Record manifest{.version = version, .metadata = encode_stored(object)};
  Result<bool> is_orphaned = false;
  if (const Result<Duration> bucket = co_await buckets_.retain_bucket(store_, upload.name.bucket); bucket.ok()) {
    is_orphaned = co_await check_orphaned(store_, buckets_, key, manifest);
  } else {
    is_orphaned = bucket.status();
  }
  const bool has_bucket = !is_orphaned.value_or(true);
  Status status = is_orphaned.status();
  if (is_missing_bucket_error(status)) status = co_await delete_if_bucket_deleted(store_, upload.name, version);
  if (is_orphaned.value_or(false)) status = co_await delete_orphan(store_, key, version);
  if (!status.ok()) co_return status;

  if (!has_bucket) {
    status = co_await close_upload(store_, upload);
    co_return status.ok() ? make_missing_bucket_error(upload.name.bucket) : status;
  }
  // The commit alone completes nothing: once the manifest is replaced, another request may reopen or abort the upload.
  status = co_await close_upload_as_completed(store_, upload, object);
  if (status.ok()) applied_object_ = std::move(object);
  co_return status;
}

Task<Result<bool>> UploadCloser::advance_from_base(Upload& upload, const CurrentObject& current, bool is_abort) {
  const Completion completion = *upload.state.completion;
  const Result<Duration> bucket = co_await buckets_.retain_bucket(store_, upload.name.bucket);
  if (!bucket.ok() && !is_missing_bucket_error(bucket.status())) co_return bucket.status();
  auto writer = co_await create_manifest_writer(upload, completion);
  if (!writer.ok()) co_return writer.status();
  // Only a write of the key stops the other attempts, and an abort must not change an existing object.
  if (!current.metadata &&
      (is_abort || !bucket.ok() || !is_still_missing(completion, (*writer)->get_rank().position))) {
    if ((*writer)->get_rank().position < std::ranges::max(completion.attempts).position)
      co_return absl::UnavailableError("a completion of the upload is in progress with a later cluster map");
    writer->reset();
    if (Status status = co_await store_.delete_object(make_object_key(upload.name), Version{}); !status.ok())
      co_return status;
    co_return false;
  }
  CommitFlags flags(*this, upload, **writer, /*omits_attempts=*/true);
  if (Status status = co_await record_attempt(upload, completion, **writer); !status.ok()) co_return status;
  const TenantStore::UncancellableScope scope(store_);
  Status status = co_await flags.wait_until_stored();
  if (status.ok()) status = co_await store_.commit_object(**writer, encode_stored(completion.object));
  if (status.ok()) status = co_await finish_commit(upload, **writer);
  if (!status.ok() && !is_missing_bucket_error(status)) co_return status;
  co_return true;
}

Task<Result<bool>> UploadCloser::resolve_completion(Upload& upload, bool is_abort) {
  const Result<CurrentObject> current = co_await read_current_object(store_, upload.name);
  if (!current.ok()) co_return current.status();
  if (current->is_result_of(upload.id)) {
    const Status status = co_await close_completed_upload(upload, current->rank.version, *current->metadata);
    if (!status.ok() && !is_missing_bucket_error(status)) co_return status;
    co_return false;
  }
  if (current->rank.version == upload.state.completion->base_version) {
    const Result<bool> has_committed = co_await advance_from_base(upload, *current, is_abort);
    if (!has_committed.ok()) co_return has_committed.status();
    if (*has_committed) co_return false;
  }

  // The key has left the base. If the manifest came between and a response has shown it, this write has a conflict.
  const Status status = is_abort ? co_await mark_and_close_upload(store_, upload, {}, abort_precondition_)
                                 : co_await reopen_upload(upload);
  if (!status.ok()) co_return status;
  co_return is_abort;
}

Task<Status> UploadCloser::finish_completion(Upload upload) {
  co_return (co_await resolve_completion(upload, /*is_abort=*/false)).status();
}

Task<Result<bool>> UploadCloser::abort_upload(ObjectName name, UniqueId id, bool needs_credit,
                                              AbortPrecondition precondition) {
  abort_precondition_ = std::move(precondition);
  ConflictBackoff backoff(store_);
  while (true) {
    Result<std::optional<Upload>> loaded = co_await load_upload(store_, name, id, /*reads_state=*/true);
    if (!loaded.ok()) co_return loaded.status();
    if (!loaded->has_value()) co_return false;
    Upload& upload = **loaded;
    Result<bool> is_aborted = true;
    if (upload.state.completion) {
      is_aborted = co_await resolve_completion(upload, /*is_abort=*/true);
    } else {
      Bytes credit;
      if (needs_credit) credit = co_await make_abort_credit(store_, name, id);
      if (Status status = co_await mark_and_close_upload(store_, upload, credit, abort_precondition_); !status.ok())
        is_aborted = status;
    }
    if (!absl::IsAlreadyExists(is_aborted.status())) co_return is_aborted;
    if (Status status = co_await backoff.wait_for_retry(); !status.ok()) co_return status;
  }
}

}  // namespace tierq::s3
