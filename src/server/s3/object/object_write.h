#pragma once

#include "server/s3/operation.h"

namespace tierq::s3 {

// The steps that make the object of a PUT or a copy visible: its preconditions, its order among
// overlapping writes, and its race with DeleteBucket.
class ObjectWrite {
 public:
  explicit ObjectWrite(Operation& operation) : operation_(operation), key_(make_object_key(operation.get_name())) {}

  // Checks the bucket, If-Match and If-None-Match. Call first in each attempt. All attempts go to the same bucket.
  Task<Status> begin_write();

  // The content must be written with these.
  [[nodiscard]] const Bytes& get_key() const { return key_; }
  [[nodiscard]] std::optional<Version> get_expected_version() const { return expected_version_; }

  // Makes the write conditional on `version`. Fails with a conflict if its preconditions held on another version.
  Status expect_version(Version version);

  // Sets the date of `metadata`. Unless the error is one of 5xx, the object is not readable after it.
  Task<Status> commit_write(std::unique_ptr<ObjectWriter> writer, ObjectMetadata& metadata);

  // Turns the store's error for a changed key into the client's error, and returns other statuses unchanged.
  Task<Status> translate_conflict(Status status);

 private:
  Task<Status> try_commit(ObjectWriter& writer, const ObjectMetadata& metadata);

  // Runs before the commit replaces a conditional write that started later, which may be a completion.
  Task<Status> prepare_late_commit(std::optional<AffectedUpload>& replaced_upload);

  // Fails unless the bucket is still the one that `begin_write` has seen.
  Task<Status> check_same_bucket(bool has_begun_commit);

  // Yields the version on which the request's preconditions hold.
  Task<Result<Version>> find_matching_version();

  Operation& operation_;
  Bytes key_;
  TimePoint start_time_ = operation_.store.get_runtime().now();
  Duration bucket_creation_time_{};  // Tells the bucket from a later one with its name.
  bool has_begun_ = false;
  std::optional<Version> expected_version_;
};

// Whether the request has If-Match or If-None-Match.
bool has_preconditions(const Request& request);

// Evaluates those two. `current` has no value if the key does not exist.
Status check_preconditions(const Request& request, const std::optional<ObjectMetadata>& current);

}  // namespace tierq::s3
