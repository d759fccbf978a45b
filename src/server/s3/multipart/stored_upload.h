#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "server/s3/tenant_store.h"

// The key of a multipart upload, whose conditional writes order its completions, its abort and repeated parts.
namespace tierq::s3 {

// Runs after an abort has stored its mark. The abort stops at an error. May be empty.
using AbortPrecondition = std::function<Task<Status>()>;

// The content of a part that a completion names.
struct WatchedPart {
  std::uint16_t part_number = 0;
  Bytes md5;
  Bytes checksum;  // Encoded with its algorithm.

  friend bool operator==(const WatchedPart&, const WatchedPart&) = default;
};

WatchedPart make_watched_part(std::uint16_t part_number, const PartMetadata& metadata);

struct Upload {
  ObjectName name;
  UniqueId id;
  Version version;  // Of the upload's key.
  UploadMetadata metadata;
  UploadState state;

  // In order of part number. Unless it is empty, a completion that replaces `version` names only these, so only an
  // UploadPart with one of the numbers and other content must write the key. Read with `state`; empty beside a
  // completion.
  std::vector<WatchedPart> watched_parts;
};

// Returns null if `upload` does not watch `part_number`.
const WatchedPart* find_watched_part(const Upload& upload, std::uint16_t part_number);

Result<UploadMetadata> decode_upload_metadata(Bytes stored);

// Yields no value if the upload is closed. Reading `Upload::state` has a price, so it is left empty unless
// `reads_state`.
Task<Result<std::optional<Upload>>> load_upload(TenantStore& store, ObjectName name, UniqueId id, bool reads_state);

// Whether `record`, of an open upload's key, has a completion or watched parts.
bool has_completion_or_watched_parts(const Record& record);

// These fail with kAlreadyExists, and without effect, unless the key still has `upload.version`. The first two update
// `upload`. The first clears its watched parts. The second adds `parts` to them, replacing those with the same numbers,
// and requires an upload without a completion.
Task<Status> replace_upload_state(TenantStore& store, Upload& upload, UploadState state);
Task<Status> add_watched_parts(TenantStore& store, Upload& upload, std::vector<WatchedPart> parts);
Task<Status> close_upload(TenantStore& store, const Upload& upload, const Bytes& credit = {});

// Whether `record`, of an upload's key, is the tombstone of `close_upload`, with or without a credit.
bool is_abort_tombstone(const Record& record);

// Like `close_upload`, with a tombstone that has the MD5 of `object`. Succeeds also if another request has written
// that.
Task<Status> close_upload_as_completed(TenantStore& store, const Upload& upload, const ObjectMetadata& object);

// Whether `record`, of an upload's key, is such a tombstone.
bool is_completed_with(const Record& record, const ObjectMetadata& object);

// Reads the record of `upload_key`, which has existed, for that check. Fails with kUnavailable if it has expired.
Task<Result<bool>> check_completed_with(TenantStore& store, Bytes upload_key, const ObjectMetadata& object);

}  // namespace tierq::s3
