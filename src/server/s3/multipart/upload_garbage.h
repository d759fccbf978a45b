#pragma once

#include <functional>
#include <vector>

#include "server/s3/multipart/stored_collection.h"

// Finds the keys of an upload that no object refers to.
namespace tierq::s3 {

struct ListedPartKey {
  PartKey key;
  std::int64_t byte_count = 0;    // That it counts against the quota.
  std::size_t metadata_hash = 0;  // A pointer has that of the attempt that it names.
};

// The stored keys of one upload, markers first.
struct UploadKeys {
  [[nodiscard]] bool has_marker() const {
    return !parts.empty() && parts.front().key.part_number == kCompletionMarkerNumber;
  }

  UniqueId upload_id;
  ObjectName object;
  std::vector<ListedPartKey> parts;
  bool is_truncated = false;
};

struct UploadGarbage {
  UniqueId upload_id;
  UploadPhase phase = UploadPhase::kUnknown;
  std::vector<ListedPartKey> parts;  // Those that can be deleted.
  std::int64_t byte_count = 0;
};

// Lists the part keys with `prefix`, and calls `visit_upload` for each upload. It goes on after an error of that
// function, and yields the first one. `is_partial` is as `RequestContext::is_listing_partial`.
Task<Status> visit_upload_keys(TenantStore& store, Bytes prefix, std::function<Task<Status>(UploadKeys)> visit_upload,
                               bool* is_partial = nullptr);

// The keys of one upload. It leaves out the unavailable groups, and then sets `is_partial`.
Task<Result<UploadKeys>> list_upload_keys(TenantStore& store, UniqueId upload_id, bool& is_partial);

// The size of the attempts that the listed pointers name. If `includes_unnamed_parts`, each other part adds its largest
// attempt, whose pointer may be about to be written.
std::int64_t sum_current_attempts(const UploadKeys& upload, bool includes_unnamed_parts);

// The size of all listed keys.
std::int64_t sum_part_bytes(const std::vector<ListedPartKey>& parts);

// For an open upload. The result has only a byte count.
UploadGarbage find_replaced_attempts(const UploadKeys& upload);

// Requires that the upload has been seen closed. It reads the object, and compares `upload` with its manifest.
Task<Result<UploadGarbage>> find_unreferenced_keys(TenantStore& store, UploadKeys upload);

}  // namespace tierq::s3
