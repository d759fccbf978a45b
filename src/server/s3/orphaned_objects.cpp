#include "server/s3/orphaned_objects.h"

namespace tierq::s3 {
namespace {

// Yields no value for an object that does not name its bucket.
std::optional<Duration> find_bucket_creation_time(const Record& record) {
  const Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(record.metadata);
  return metadata.ok() ? get_bucket_creation_time(*metadata) : std::nullopt;
}

// Yields a default value if the bucket does not exist.
Task<Result<BucketIdentity>> find_bucket_of(TenantStore& store, BucketCache& buckets, const Bytes& object_key) {
  const Result<BucketIdentity> bucket =
      co_await buckets.find_bucket(store, object_key.substr(1, object_key.find('/') - 1));
  if (is_missing_bucket_error(bucket.status())) co_return BucketIdentity{};
  co_return bucket;
}

}  // namespace

Task<Result<bool>> check_orphaned(TenantStore& store, BucketCache& buckets, const Bytes& key, const Record& record) {
  if (!key.starts_with(kObjectKeyPrefix)) co_return false;
  const std::optional<Duration> creation_time = find_bucket_creation_time(record);
  if (!creation_time) co_return false;
  const Result<BucketIdentity> bucket = co_await find_bucket_of(store, buckets, key);
  if (!bucket.ok()) co_return bucket.status();
  co_return bucket->creation_time != *creation_time;
}

Task<Status> delete_orphan(TenantStore& store, const Bytes& key, Version version) {
  const Status status = co_await store.delete_object(key, version);
  co_return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

Task<Result<bool>> delete_listed_orphans(TenantStore& store, BucketCache& buckets, const ListPage& page) {
  if (page.objects.empty() || !page.objects.front().key.starts_with(kObjectKeyPrefix)) co_return false;
  const Result<BucketIdentity> bucket = co_await find_bucket_of(store, buckets, page.objects.front().key);
  if (!bucket.ok()) co_return bucket.status();
  bool is_outdated = false;
  for (const auto& [key, record] : page.objects) {
    // A listing omits the metadata of the key that stands for a common prefix.
    const bool is_suspect =
        record.metadata.empty()
            ? record.version.epoch < bucket->first_own_epoch
            : find_bucket_creation_time(record).value_or(bucket->creation_time) != bucket->creation_time;
    if (!is_suspect) continue;
    const auto reader = co_await store.open_object(key);  // This deletes an orphan.
    if (!reader.ok() && !absl::IsNotFound(reader.status())) co_return reader.status();
    is_outdated = is_outdated || !reader.ok() || !record.metadata.empty();
  }
  co_return is_outdated;
}

}  // namespace tierq::s3
