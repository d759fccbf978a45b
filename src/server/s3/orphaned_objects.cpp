#include "server/s3/orphaned_objects.h"

#include "server/s3/pipeline.h"

namespace tierq::s3 {
namespace {

constexpr std::size_t kMaxConcurrentLookupCount = 16;

// Yields no value for an object that does not name its bucket.
std::optional<Duration> find_bucket_creation_time(const Record& record) {
  const Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(record.metadata);
  return metadata.ok() ? get_bucket_creation_time(*metadata) : std::nullopt;
}

Task<Result<BucketIdentity>> find_bucket_of(TenantStore& store, BucketCache& buckets, const Bytes& object_key) {
  return buckets.find_bucket(store, object_key.substr(1, object_key.find('/') - 1));
}

// Yields false if `entry` was an orphan, or may have been one and is gone.
Task<Result<bool>> check_listed_object(TenantStore& store, BucketIdentity bucket, const KeyedRecord& entry) {
  // A listing omits the metadata of the key that stands for a common prefix.
  const bool is_suspect =
      entry.record.metadata.empty()
          ? entry.record.version.epoch < bucket.first_own_epoch
          : find_bucket_creation_time(entry.record).value_or(bucket.creation_time) != bucket.creation_time;
  if (!is_suspect) co_return true;
  const auto reader = co_await store.open_object(entry.key);  // This deletes an orphan.
  if (!reader.ok() && !absl::IsNotFound(reader.status())) co_return reader.status();
  co_return reader.ok() && entry.record.metadata.empty();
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

Task<Status> check_created_object(TenantStore& store, BucketCache& buckets, const Bytes& key) {
  const Result<BucketIdentity> bucket = co_await find_bucket_of(store, buckets, key);
  if (!bucket.ok() || bucket->first_own_epoch == 0) co_return bucket.status();
  const Status status = (co_await store.open_object(key)).status();
  co_return absl::IsNotFound(status) ? absl::UnavailableError("the object was removed during its commit") : status;
}

Task<Status> delete_listed_orphans(TenantStore& store, BucketCache& buckets, ListPage& page) {
  if (page.objects.empty() || !page.objects.front().key.starts_with(kObjectKeyPrefix)) co_return absl::OkStatus();
  const Result<BucketIdentity> bucket = co_await find_bucket_of(store, buckets, page.objects.front().key);
  if (!bucket.ok()) co_return bucket.status();
  std::vector<KeyedRecord> listed = std::exchange(page.objects, {});
  Pipeline<Result<bool>> checks(store.get_runtime());
  auto next_entry = listed.begin();
  for (KeyedRecord& entry : listed) {
    while (next_entry != listed.end() && checks.get_size() < kMaxConcurrentLookupCount)
      checks.start_task(check_listed_object(store, *bucket, *next_entry++));
    const Result<bool> is_valid = co_await checks.take_result();
    if (!is_valid.ok()) co_return is_valid.status();
    if (*is_valid) {
      page.objects.push_back(std::move(entry));
    } else if (entry.record.metadata.empty()) {
      page.next_key = entry.key + '\0';
      break;
    }
  }
  // A check may be committing a delete.
  while (checks.get_size() > 0) (co_await checks.take_result()).IgnoreError();
  co_return absl::OkStatus();
}

}  // namespace tierq::s3
