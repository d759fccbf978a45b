#pragma once

#include <optional>

#include "server/s3/tenant_store.h"

// The key of a multipart upload, whose conditional writes order its completions and its abort.
namespace tierq::s3 {

struct Upload {
  ObjectName name;
  UniqueId id;
  Version version;  // Of the upload's key.
  UploadMetadata metadata;
  UploadState state;
};

Result<UploadMetadata> decode_upload_metadata(Bytes stored);

// Yields no value if the upload is closed. Reading `Upload::state` has a price, so it is left empty unless
// `reads_state`.
Task<Result<std::optional<Upload>>> load_upload(TenantStore& store, ObjectName name, UniqueId id, bool reads_state);

// These fail with kAlreadyExists, and without effect, unless the key still has `upload.version`. The first updates
// `upload`.
Task<Status> replace_upload_state(TenantStore& store, Upload& upload, UploadState state);
Task<Status> close_upload(TenantStore& store, const Upload& upload);

// Whether the upload's key has the tombstone of `close_upload`.
Task<Result<bool>> check_aborted(TenantStore& store, const Upload& upload);

// Like `close_upload`, with a tombstone that has the MD5 of `object`. Succeeds also if another request has written
// that.
Task<Status> close_upload_as_completed(TenantStore& store, const Upload& upload, const ObjectMetadata& object);

// Whether `record`, of an upload's key, is such a tombstone.
bool is_completed_with(const Record& record, const ObjectMetadata& object);

// Reads the record of `upload_key`, which has existed, for that check. Fails with kUnavailable if it has expired.
Task<Result<bool>> check_completed_with(TenantStore& store, Bytes upload_key, const ObjectMetadata& object);

}  // namespace tierq::s3
