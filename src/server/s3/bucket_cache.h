#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/s3/tenant_store.h"

namespace tierq::s3 {

// How long a gateway relies on having seen a bucket. DeleteBucket waits this long before its final check for objects.
inline constexpr Duration kBucketLeaseDuration = 250ms;

Status make_missing_bucket_error(std::string_view bucket);

// Checks that buckets exist. The check is free for the tenant unless it fails.
class BucketCache {
 public:
  // Success means that the bucket existed at most `kBucketLeaseDuration` before the call.
  Task<Status> check_bucket(TenantStore& store, const std::string& bucket);

 private:
  static constexpr std::size_t kMaxEntryCount = 16'384;

  absl::flat_hash_map<std::pair<TenantId, std::string>, TimePoint> expiries_;
};

}  // namespace tierq::s3
