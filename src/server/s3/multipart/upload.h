#pragma once

#include <absl/functional/function_ref.h>

#include "server/s3/multipart/stored_upload.h"
#include "server/s3/operation.h"

// Access to a multipart upload and its parts.
namespace tierq::s3 {

struct StoredPart {
  PartKey key;
  std::uint64_t size = 0;
  PartMetadata metadata;
  bool has_pointer = false;  // Whether the key with `kPartPointerId` names this attempt.
  bool has_other_attempts = false;
};

Status make_missing_upload_error();
bool is_missing_upload_error(const Status& status);

// Reads the upload that the request names, as `load_upload` does. Fails with NoSuchUpload unless it is open.
Task<Result<Upload>> read_upload(Operation& operation, bool reads_state = false);

// Repeats the check of `read_upload` for the upload's key. Free of charge, so the caller may hold an admission.
Task<Status> check_upload_open(TenantStore& store, const Upload& upload);

// Runs `UploadCloser::abort_upload`, and has the parts collected even if an earlier abort has closed the upload.
Task<Result<bool>> abort_and_collect_upload(Operation& operation, ObjectName name, UniqueId id);

// Visits the current attempt of each part from `first_part_number` on, in order, until `visit_part` returns false.
Task<Status> visit_parts(TenantStore& store, const Upload& upload, std::uint16_t first_part_number,
                         absl::FunctionRef<bool(StoredPart)> visit_part);

}  // namespace tierq::s3
