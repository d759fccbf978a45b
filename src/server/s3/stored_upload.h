#pragma once

#include <optional>
#include <vector>

#include "server/s3/tenant_store.h"

// The key of a multipart upload, whose conditional writes order its completions, its abort and repeated parts.
namespace tierq::s3 {

struct Upload {
  ObjectName name;
  UniqueId id;
  Version version;  // Of the upload's key.
  UploadMetadata metadata;
  UploadState state;

  // Sorted. An UploadPart with one of these numbers must write the key. Read with `state`; empty beside a completion.
  std::vector<std::uint16_t> watched_part_numbers;
};

Result<UploadMetadata> decode_upload_metadata(Bytes stored);

// Yields no value if the upload is closed. Reading `Upload::state` has a price, so it is left empty unless
// `reads_state`.
Task<Result<std::optional<Upload>>> load_upload(TenantStore& store, ObjectName name, UniqueId id, bool reads_state);

// Whether `record`, of an open upload's key, has a completion or watched part numbers.
bool has_completion_or_watched_parts(const Record& record);

// These fail with kAlreadyExists, and without effect, unless the key still has `upload.version`. The first updates
// `upload`, and clears its watched part numbers. The second requires an upload without a completion.
Task<Status> replace_upload_state(TenantStore& store, Upload& upload, UploadState state);
Task<Status> store_watched_parts(TenantStore& store, const Upload& upload, std::vector<std::uint16_t> part_numbers);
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
