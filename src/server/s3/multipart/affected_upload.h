#pragma once

#include <optional>

#include "server/s3/multipart/stored_dirty_flag.h"

namespace tierq::s3 {

// How long the parts of a deleted object or an aborted upload stay, for reads in progress.
inline constexpr Duration kDeletedPartsDelay = 1min;

// The same for all other unreferenced parts, such as those of a replaced object.
inline constexpr Duration kReplacedPartsDelay = 30min;

// An upload in which a write may leave garbage.
struct AffectedUpload {
  UniqueId id;
  ObjectName object;
  Duration delay = kReplacedPartsDelay;  // Only a delete of the object may shorten it.
  DirtyFlagKeys flag_keys;               // Those that its announcements have written.
};

// Returns no value unless `record`, of the key of `object`, is a manifest.
std::optional<AffectedUpload> find_manifest_upload(const ObjectName& object, const Record& record,
                                                   Duration delay = kReplacedPartsDelay);

// Whether `record`, of an object's key, is the manifest of `upload_id` or the tombstone of that manifest's delete.
bool has_upload_id(const Record& record, UniqueId upload_id);

// Runs `store_pending_flag` for `upload`. After a failure, the write of `written_key` must not begin.
Task<Status> flag_upload(const TenantStore& store, AffectedUpload& upload, Bytes written_key);

}  // namespace tierq::s3
