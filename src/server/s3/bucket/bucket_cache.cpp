#include "server/s3/bucket/bucket_cache.h"

#include "runtime/signal.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

// `Record::exists` is false if `key` is missing.
Task<Result<Record>> read_bucket_record(TenantStore& store, Bytes key, BucketLookup mode) {
  if (mode == BucketLookup::kFreeOfCharge) co_return co_await store.read_record(std::move(key));
  const auto reader = co_await store.open_object(std::move(key));
  if (absl::IsNotFound(reader.status())) co_return Record{};
  if (!reader.ok()) co_return reader.status();
  co_return (*reader)->get_record();
}

// Whether the lease that ends at `expiry` covers `time`.
bool is_covered(const TenantStore& store, TimePoint time, TimePoint expiry) {
  if (time >= expiry) return false;
  const TimePoint lookup_time = expiry - kBucketLeaseDuration;
  return !store.get_runtime().may_have_stalled_since(lookup_time) && store.get_lease_revocation_time() <= lookup_time;
}

}  // namespace

Status make_missing_bucket_error(std::string_view bucket) {
  return make_error(kNoSuchBucket, fmt::format("the bucket \"{}\" does not exist", bucket));
}

bool is_missing_bucket_error(const Status& status) { return describe_error(status).code == kNoSuchBucket.code; }

// In this order: a DeleteBucket that marks the bucket after the second read writes a later record.
Task<Status> remove_cancelled_deletion(TenantStore& store, std::string bucket) {
  const Result<Record> deletion = co_await store.read_record(make_deleted_bucket_key(bucket));
  if (!deletion.ok() || !deletion->exists) co_return deletion.status();
  const Result<Record> current = co_await store.read_record(make_bucket_key(bucket));
  if (!current.ok() || current->metadata != deletion->metadata || current->get_object_layout().size > 0)
    co_return current.status();
  const Status status = co_await store.delete_object(make_deleted_bucket_key(bucket), deletion->version);
  co_return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

Task<Status> wait_for_lease_expiry(const TenantStore& store, std::string_view subject) {
  const TimePoint expiry = store.get_runtime().now() + kMaxBucketLeaseDuration;
  if (expiry > store.make_deadline()) {
    co_return absl::DeadlineExceededError(
        fmt::format("gateways may use the earlier {} until after the request's deadline", subject));
  }
  co_await sleep_until(store.get_runtime(), expiry);
  co_return absl::OkStatus();
}

Task<Status> BucketCache::check_bucket(TenantStore& store, const std::string& bucket) {
  co_return (co_await find_bucket(store, bucket)).status();
}

Task<Result<Duration>> BucketCache::retain_bucket(TenantStore& store, const std::string& bucket) {
  const Result<BucketIdentity> identity = co_await find_bucket(store, bucket, BucketLookup::kCancelDeletion);
  if (!identity.ok()) co_return identity.status();
  co_return identity->creation_time;
}

Task<Result<Duration>> BucketCache::retain_bucket_after_deletion(TenantStore& store, const std::string& bucket) {
  const Result<BucketIdentity> identity = co_await find_bucket(store, bucket);
  if (!identity.ok()) co_return identity.status();
  if (!identity->is_marked) co_return identity->creation_time;
  co_await store.delay_request(kDeletionDuration);
  co_return co_await retain_bucket(store, bucket);
}

BucketCache::PendingLookup::~PendingLookup() {
  for (const std::weak_ptr<Signal>& waiter : waiters) {
    if (const std::shared_ptr<Signal> signal = waiter.lock()) signal->notify();
  }
}

BucketCache::Lease& BucketCache::find_or_add_lease(const CacheKey& key) {
  if (leases_.size() == kMaxEntryCount && !leases_.contains(key)) leases_.clear();
  return leases_[key];
}

// A lease need only cover the start of the call, so a lookup that takes longer than its lease still serves the requests
// that arrive during the lease.
Task<std::optional<BucketIdentity>> BucketCache::wait_for_lease(const TenantStore& store, const CacheKey& key) {
  Runtime& runtime = store.get_runtime();
  const TimePoint start = runtime.now();
  const Lease* lease = &find_or_add_lease(key);
  if (auto lookup = lease->latest_lookup.lock();
      !is_covered(store, start, lease->expiry) && lookup && is_covered(store, start, lookup->expiry)) {
    const auto signal = std::make_shared<Signal>(runtime);
    std::exchange(lookup, nullptr)->waiters.push_back(signal);
    co_await signal->wait_until(store.make_deadline());
    lease = &find_or_add_lease(key);
  }
  co_return is_covered(store, start, lease->expiry) ? std::optional(lease->identity) : std::nullopt;
}

Task<Result<BucketIdentity>> BucketCache::find_bucket(TenantStore& store, std::string bucket, BucketLookup mode) {
  const CacheKey cache_key(store.get_tenant(), bucket);
  for (int attempt = 0; attempt < kMaxCancellationCount; ++attempt) {
    if (const std::optional<BucketIdentity> leased = co_await wait_for_lease(store, cache_key)) co_return *leased;
    auto lookup = std::make_shared<PendingLookup>(store.get_runtime().now() + kBucketLeaseDuration);
    find_or_add_lease(cache_key).latest_lookup = lookup;
    const Result<Record> found = co_await read_bucket_record(store, make_bucket_key(bucket), mode);
    if (!found.ok()) co_return found.status();
    const Record& record = *found;
    if (!record.exists) co_return make_missing_bucket_error(bucket);
    const Result<BucketMetadata> metadata = decode_stored<BucketMetadata>(record.metadata);
    if (!metadata.ok()) co_return metadata.status();
    // The first write of a key found no tombstone, so every write to an earlier bucket was settled by then.
    const BucketIdentity identity{.creation_time = metadata->creation_time,
                                  .first_own_epoch = record.get_rank().position.step > 1 ? record.version.epoch + 1 : 0,
                                  .deletion_epoch = metadata->deletion_epoch,
                                  .is_marked = record.get_object_layout().size > 0};
    if (!identity.is_marked) {
      if (Lease& lease = find_or_add_lease(cache_key); lookup->expiry > lease.expiry)
        lease = {lookup->expiry, identity, lease.latest_lookup};
    } else if (mode == BucketLookup::kCancelDeletion) {
      lookup.reset();
      const Status status = co_await store.put_object(make_bucket_key(bucket), {}, record.metadata, record.version);
      if (absl::IsAlreadyExists(status)) continue;
      if (!status.ok()) co_return status;
      (co_await remove_cancelled_deletion(store, bucket)).IgnoreError();  // The collector repeats it.
    }
    co_return identity;
  }
  co_return absl::UnavailableError(fmt::format("DeleteBucket requests for \"{}\" keep arriving", bucket));
}

}  // namespace tierq::s3
