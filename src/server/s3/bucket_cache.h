#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/s3/tenant_store.h"

namespace tierq::s3 {

// How long a gateway relies on having seen a bucket. DeleteBucket waits this long before its final check for objects.
inline constexpr Duration kBucketLeaseDuration = 250ms;

// The content of a bucket's key while a DeleteBucket is in progress. Otherwise it is empty.
inline constexpr std::string_view kBucketDeletionMark = "d";

Status make_missing_bucket_error(std::string_view bucket);
bool is_missing_bucket_error(const Status& status);

// Checks that buckets exist. The check is free for the tenant unless it fails.
class BucketCache {
 public:
  // Success means that the bucket existed at most `kBucketLeaseDuration` before the call.
  Task<Status> check_bucket(TenantStore& store, const std::string& bucket);

  // The same, and yields the bucket's creation time, which tells it from other buckets that have had its name.
  Task<Result<Duration>> identify_bucket(TenantStore& store, const std::string& bucket) {
    return find_bucket(store, bucket, /*cancels_deletion=*/false);
  }

  // The same for a write. It also cancels a DeleteBucket in progress, so the bucket stays until one has waited out the
  // lease and found it empty.
  Task<Result<Duration>> retain_bucket(TenantStore& store, const std::string& bucket) {
    return find_bucket(store, bucket, /*cancels_deletion=*/true);
  }

 private:
  struct Lease {
    TimePoint expiry;
    Duration creation_time{};
  };

  Task<Result<Duration>> find_bucket(TenantStore& store, const std::string& bucket, bool cancels_deletion);

  static constexpr std::size_t kMaxEntryCount = 16'384;
  static constexpr int kMaxCancellationCount = 4;

  absl::flat_hash_map<std::pair<TenantId, std::string>, Lease> leases_;
};

}  // namespace tierq::s3
