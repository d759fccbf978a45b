#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "runtime/signal.h"
#include "server/s3/tenant_store.h"

namespace tierq::s3 {

// How long a gateway relies on having seen a bucket. DeleteBucket waits this long before its final check for objects.
inline constexpr Duration kBucketLeaseDuration = 250ms;

// The same on another process's clock, which may run at a different rate.
inline constexpr Duration kMaxBucketLeaseDuration = kBucketLeaseDuration * 11 / 10;

// The content of a bucket's key while a DeleteBucket is in progress. Otherwise it is empty.
inline constexpr std::string_view kBucketDeletionMark = "d";

Status make_missing_bucket_error(std::string_view bucket);
bool is_missing_bucket_error(const Status& status);

// DeleteBucket writes the record of a deletion before its commit. This deletes that record if the bucket exists without
// a mark, so that it is no evidence of a deletion if the bucket's record is lost later.
Task<Status> remove_cancelled_deletion(TenantStore& store, std::string bucket);

// Waits until no gateway has a lease from before this call, or fails at once if that outlasts the request's deadline.
// `subject` names what the leases cover.
Task<Status> wait_for_lease_expiry(const TenantStore& store, std::string_view subject);

struct BucketIdentity {
  Duration creation_time{};   // Tells the bucket from others that have had its name.
  Epoch first_own_epoch = 0;  // A write from this epoch or a later one was not meant for one of those.
  Epoch deletion_epoch = 0;   // See `BucketMetadata`.
  bool is_marked = false;
};

enum class BucketLookup : std::uint8_t {
  kPlain,
  kCancelDeletion,  // See `retain_bucket`.
  kFreeOfCharge,    // Even a failure needs no admission, for which a caller that holds one must not wait.
};

// Checks that buckets exist. The check is free for the tenant unless it fails.
class BucketCache {
 public:
  // Success means that the bucket existed at some time during the call.
  Task<Result<BucketIdentity>> find_bucket(TenantStore& store, std::string bucket,
                                           BucketLookup mode = BucketLookup::kPlain);
  Task<Status> check_bucket(TenantStore& store, const std::string& bucket);

  // The same for a write. It also cancels a DeleteBucket in progress, so the bucket stays until one has waited out the
  // lease and found it empty. Yields the bucket's creation time.
  Task<Result<Duration>> retain_bucket(TenantStore& store, const std::string& bucket);

  // The same, but a DeleteBucket in progress first gets the time that it needs unless its gateway has died.
  Task<Result<Duration>> retain_bucket_after_deletion(TenantStore& store, const std::string& bucket);

 private:
  // Its destruction wakes the requests that wait for its lease.
  struct PendingLookup {
    explicit PendingLookup(TimePoint lease_expiry) : expiry(lease_expiry) {}
    PendingLookup(const PendingLookup&) = delete;
    PendingLookup& operator=(const PendingLookup&) = delete;
    ~PendingLookup();

    TimePoint expiry;
    std::vector<std::weak_ptr<Signal>> waiters;
  };

  struct Lease {
    TimePoint expiry = TimePoint::min();
    BucketIdentity identity;
    std::weak_ptr<PendingLookup> latest_lookup;
  };

  using CacheKey = std::pair<TenantId, std::string>;

  Lease& find_or_add_lease(const CacheKey& key);
  Task<std::optional<BucketIdentity>> wait_for_lease(const TenantStore& store, const CacheKey& key);

  static constexpr std::size_t kMaxEntryCount = 16'384;
  static constexpr Duration kDeletionDuration = 4 * kBucketLeaseDuration;
  static constexpr int kMaxCancellationCount = 4;

  absl::flat_hash_map<CacheKey, Lease> leases_;
};

}  // namespace tierq::s3
