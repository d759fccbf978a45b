#pragma once

#include <memory>
#include <optional>

#include "server/s3/bucket_cache.h"
#include "server/s3/current_object.h"
#include "server/s3/stored_upload.h"

namespace tierq::s3 {

// Completes or aborts uploads. docs/s3-format.md has the protocol, and spec/completion.pml the model.
//
// Invariants: every commit of a manifest is conditional on the base that the upload's key names, so at most one
// applies, and none after another write of the object's key. The upload's key is deleted only when none can apply any
// more.
//
// kAlreadyExists means that a key has changed: read the upload again.
class UploadCloser {
 public:
  UploadCloser(TenantStore& store, BucketCache& buckets) : store_(store), buckets_(buckets) {}

  // Replaces the object that has `completion.base_version`. `upload` has no completion. Unless `is_conditional`, it
  // succeeds without a manifest if a concurrent write supersedes it. Use one closer for all attempts of a request.
  Task<Status> begin_completion(Upload upload, Completion completion, bool is_conditional);

  // Whether a completion without a precondition can count as applied directly before a write that led to `current`:
  // one that has no precondition either, and has come since this closer's first attempt.
  [[nodiscard]] bool is_superseded_by(const CurrentObject& current) const;

  // Takes over the completion of `upload`, whose gateway may be slow or dead. Success means that the upload is closed,
  // or open without a completion.
  Task<Status> finish_completion(Upload upload);

  // Closes `upload`, whose manifest was committed with `version`. If the bucket is gone, or does not have
  // `bucket_creation_time`, it removes that version and fails with NoSuchBucket.
  Task<Status> close_completed_upload(const Upload& upload, Version version,
                                      std::optional<Duration> bucket_creation_time = {});

  // Closes the upload. Yields false if it was closed already, or if a completion may have come first.
  Task<Result<bool>> abort_upload(ObjectName name, UniqueId id);

 private:
  // Yields true if it has closed the upload, and its manifest has never applied.
  Task<Result<bool>> resolve_completion(Upload& upload, bool is_abort);

  Task<Result<std::unique_ptr<ObjectWriter>>> create_manifest_writer(const Upload& upload,
                                                                     const Completion& completion);

  // Writes the manifest's shards, restores those of its parts, and then writes `completion` to the upload's key.
  Task<Status> record_attempt(Upload& upload, Completion completion, ObjectWriter& writer);

  TenantStore& store_;
  BucketCache& buckets_;
  std::optional<Position> first_position_;  // Of the first manifest of `begin_completion`.
};

}  // namespace tierq::s3
