#include "server/s3/bucket_cache.h"

#include "server/s3/error.h"

namespace tierq::s3 {

Status make_missing_bucket_error(std::string_view bucket) {
  return make_error(kNoSuchBucket, fmt::format("the bucket \"{}\" does not exist", bucket));
}

Task<Status> BucketCache::check_bucket(TenantStore& store, const std::string& bucket) {
  const TimePoint start = store.get_runtime().now();
  std::pair cache_key(store.get_tenant(), bucket);
  if (const auto entry = expiries_.find(cache_key); entry != expiries_.end() && start < entry->second) {
    co_return absl::OkStatus();
  }
  const Status status = (co_await store.open_object(make_bucket_key(bucket))).status();
  if (!status.ok()) co_return absl::IsNotFound(status) ? make_missing_bucket_error(bucket) : status;
  if (expiries_.size() == kMaxEntryCount) expiries_.clear();
  expiries_.insert_or_assign(std::move(cache_key), start + kBucketLeaseDuration);
  co_return status;
}

}  // namespace tierq::s3
