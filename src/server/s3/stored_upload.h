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

// Closes the upload whose manifest has applied with `version`, unless a completion on another base is in progress.
Task<Status> close_applied_upload(TenantStore& store, ObjectName name, UniqueId id, Version version);

// Call after replacing or deleting `replaced`. If that is a manifest whose gateway has died, its upload is still open,
// and the store remembers for only `write_timeout` that it has applied. So this closes it, on a best-effort basis.
Task<> close_replaced_upload(TenantStore& store, ObjectName name, Record replaced);

}  // namespace tierq::s3
