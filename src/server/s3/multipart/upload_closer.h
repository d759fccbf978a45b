#pragma once

#include <memory>
#include <optional>

#include "server/s3/bucket/bucket_cache.h"
#include "server/s3/multipart/stored_upload.h"
#include "server/s3/object/current_object.h"

namespace tierq::s3 {

class UploadCollector;

// Completes or aborts uploads. docs/developers/s3-format.md has the protocol, and spec/completion.pml the model.
//
// Invariants: every commit of a manifest is conditional on the base that the upload's key names, so at most one
// applies, and none after another write of the object's key. The completion leaves the upload's key only when none can
// apply any more, and the upload then stays open unless one is known to have applied or it is aborted. No response has
// shown the manifest of an open upload: see `ManifestVerifier`.
//
// kAlreadyExists means that a key has changed: read the upload again.
class UploadCloser {
 public:
  // `collector` gets the uploads in which the commit of a manifest may leave garbage. It may be null only for
  // `close_completed_upload`.
  UploadCloser(TenantStore& store, BucketCache& buckets, UploadCollector* collector)
      : store_(store), buckets_(buckets), collector_(collector) {}

  // Replaces the object that has `completion.base_version`. `upload` has no completion. Unless `is_conditional`, it
  // succeeds without a manifest if a concurrent write supersedes it. Use one closer for all attempts of a request.
  // `omits_attempts` means that the upload has parts that the manifest lacks.
  Task<Status> begin_completion(Upload upload, Completion completion, bool is_conditional, bool omits_attempts);

  [[nodiscard]] bool has_begun_completion() const { return has_begun_completion_; }

  // Whether a completion without a precondition can count as applied directly before a write or delete that led to
  // `current`: one that has no precondition either, and has come since this closer's first attempt. `upload` has no
  // completion.
  Task<Result<bool>> check_superseded(const Upload& upload, const CurrentObject& current);

  // Takes over the completion of `upload`, whose gateway may be slow or dead. Success means that the upload is closed,
  // or open without a completion.
  Task<Status> finish_completion(Upload upload);

  // Closes `upload`, whose manifest was committed with `version`. If its bucket was deleted, it removes that version.
  // Fails with NoSuchBucket if the bucket is gone.
  Task<Status> close_completed_upload(const Upload& upload, Version version, ObjectMetadata object);

  // Closes the upload. Yields false if it was closed already, or if a completion has come first.
  Task<Result<bool>> abort_upload(ObjectName name, UniqueId id, bool needs_credit = false,
                                  AbortPrecondition precondition = {});

  // Set once this closer has committed or read a manifest. The key may have been written since.
  [[nodiscard]] const std::optional<ObjectMetadata>& get_applied_object() const { return applied_object_; }

  // The object of the last attempt that this closer has recorded in the upload's key, unless it has reopened the upload
  // since. The object's key had the attempt's base during this request, so the manifest has not applied before it.
  [[nodiscard]] const std::optional<ObjectMetadata>& get_pending_object() const { return pending_object_; }

  // The version of the upload's key with which this closer has last removed a completion.
  [[nodiscard]] std::optional<Version> get_reopened_version() const { return reopened_version_; }

 private:
  class CommitFlags;

  // `check_superseded` for a key that exists, which needs no check of the bucket and is the base of no other attempt.
  [[nodiscard]] bool is_superseded_by(const CurrentObject& current) const;

  // Yields true if it has closed the upload, and its manifest has never applied.
  Task<Result<bool>> resolve_completion(Upload& upload, bool is_abort);

  // For a completion whose key has its base, `current`. Commits the manifest, and yields true. If the key is missing,
  // it may write a tombstone instead, which ends all attempts.
  Task<Result<bool>> advance_from_base(Upload& upload, const CurrentObject& current, bool is_abort);

  // The steps after `writer` has committed the manifest.
  Task<Status> finish_commit(Upload& upload, ObjectWriter& writer);

  Task<Result<std::unique_ptr<ObjectWriter>>> create_manifest_writer(const Upload& upload,
                                                                     const Completion& completion);

  // Writes the manifest's shards, restores those of its parts, and then writes `completion` to the upload's key.
  Task<Status> record_attempt(Upload& upload, Completion completion, ObjectWriter& writer);

  // Removes the completion from the upload's key.
  Task<Status> reopen_upload(Upload& upload);

  TenantStore& store_;
  BucketCache& buckets_;
  UploadCollector* collector_;
  AbortPrecondition abort_precondition_;
  bool has_begun_completion_ = false;
  std::optional<Rank> first_attempt_;  // Of the first manifest of `begin_completion`.
  std::optional<ObjectMetadata> applied_object_;
  std::optional<ObjectMetadata> pending_object_;
  std::optional<Version> reopened_version_;
};

}  // namespace tierq::s3
