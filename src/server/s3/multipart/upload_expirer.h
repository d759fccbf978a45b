#pragma once

#include <functional>
#include <map>

#include "server/s3/multipart/affected_upload.h"
#include "server/s3/multipart/stored_upload.h"

namespace tierq::s3 {

// An upload that is open for longer is aborted.
inline constexpr Duration kUploadLifetime = 7 * 24h;

// Aborts the old uploads of one tenant. It uses no wall clock: an upload's age is the time for which gateways have seen
// it with the same stored age. They add it to the key by conditional writes, so it survives restarts and no period
// counts twice.
class UploadExpirer {
 public:
  using UploadHandler = std::function<void(AffectedUpload, bool has_completion)>;

  // Call periodically. `collect_upload` gets each upload that it has tried to abort or that has a completion.
  Task<Status> visit_uploads(TenantStore& store, UploadHandler collect_upload);

  [[nodiscard]] bool has_uploads() const { return !observations_.empty(); }

 private:
  struct Observation {
    Version version;
    TimePoint first_seen;  // After the commit of `stored_age`.
    Duration stored_age{};
  };
  using Observations = std::map<UniqueId, Observation>;

  // Adds the upload to `observations`.
  Task<Status> visit_upload(TenantStore& store, const KeyedRecord& entry, Observations& observations,
                            const UploadHandler& collect_upload) const;

  Observations observations_;
};

}  // namespace tierq::s3
