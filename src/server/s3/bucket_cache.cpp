#include "server/s3/bucket_cache.h"

#include "runtime/signal.h"
#include "server/s3/error.h"

namespace tierq::s3 {

Status make_missing_bucket_error(std::string_view bucket) {
  return make_error(kNoSuchBucket, fmt::format("the bucket \"{}\" does not exist", bucket));
}

bool is_missing_bucket_error(const Status& status) { return describe_error(status).code == kNoSuchBucket.code; }

Task<Status> BucketCache::check_bucket(TenantStore& store, const std::string& bucket) {
  co_return (co_await find_bucket(store, bucket)).status();
}

Task<Result<Duration>> BucketCache::retain_bucket(TenantStore& store, const std::string& bucket) {
  const Result<BucketIdentity> identity = co_await find_bucket(store, bucket, /*cancels_deletion=*/true);
  if (!identity.ok()) co_return identity.status();
  co_return identity->creation_time;
}

Task<Result<Duration>> BucketCache::retain_bucket_after_deletion(TenantStore& store, const std::string& bucket) {
  const Result<BucketIdentity> identity = co_await find_bucket(store, bucket);
  if (!identity.ok()) co_return identity.status();
  if (!identity->is_marked) co_return identity->creation_time;
  co_await sleep_for(store.get_runtime(), kDeletionDuration);
  co_return co_await retain_bucket(store, bucket);
}

Task<Result<BucketIdentity>> BucketCache::find_bucket(TenantStore& store, std::string bucket, bool cancels_deletion) {
  const std::pair cache_key(store.get_tenant(), bucket);
  for (int attempt = 0; attempt < kMaxCancellationCount; ++attempt) {
    const TimePoint start = store.get_runtime().now();
    if (const auto entry = leases_.find(cache_key); entry != leases_.end() && start < entry->second.expiry)
      co_return entry->second.identity;
    const auto reader = co_await store.open_object(make_bucket_key(bucket));
    if (!reader.ok()) co_return absl::IsNotFound(reader.status()) ? make_missing_bucket_error(bucket) : reader.status();
    const Record& record = (*reader)->get_record();
    const Result<BucketMetadata> metadata = decode_stored<BucketMetadata>(record.metadata);
    if (!metadata.ok()) co_return metadata.status();
    // The first write of a key found no tombstone, so every write to an earlier bucket was settled by then.
    const BucketIdentity identity{.creation_time = metadata->creation_time,
                                  .first_own_epoch = record.get_rank().position.step > 1 ? record.version.epoch + 1 : 0,
                                  .is_marked = record.get_object_layout().size > 0};
    if (!identity.is_marked) {
      if (leases_.size() == kMaxEntryCount) leases_.clear();
      leases_.insert_or_assign(cache_key, Lease{start + kBucketLeaseDuration, identity});
    } else if (cancels_deletion) {
      const Status status = co_await store.put_object(make_bucket_key(bucket), {}, record.metadata, record.version);
      if (absl::IsAlreadyExists(status)) continue;
      if (!status.ok()) co_return status;
    }
    co_return identity;
  }
  co_return absl::UnavailableError(fmt::format("DeleteBucket requests for \"{}\" keep arriving", bucket));
}

}  // namespace tierq::s3
