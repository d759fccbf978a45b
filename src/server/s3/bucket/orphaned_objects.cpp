#include "server/s3/bucket/orphaned_objects.h"

#include <algorithm>

#include "server/s3/object/pipeline.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

constexpr std::size_t kMaxConcurrentLookupCount = 16;

// Yields no value for an object that does not name its bucket.
std::optional<Duration> find_bucket_creation_time(const Record& record) {
  const Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(record.metadata);
  return metadata.ok() ? get_bucket_creation_time(*metadata) : std::nullopt;
}

// Tells the orphans among the objects of one bucket.
class OrphanClassifier {
 public:
  // Call after reading the records.
  static Task<Result<OrphanClassifier>> load(TenantStore& store, BucketCache& buckets, const Bytes& object_key) {
    std::string name = parse_object_key(object_key).bucket;
    const Result<BucketIdentity> bucket = co_await buckets.find_bucket(store, name);
    if (!bucket.ok()) co_return bucket.status();
    const Epoch abandonment_epoch = store.get_abandonment_epoch(make_bucket_key(name));
    co_return OrphanClassifier(std::move(name), *bucket, abandonment_epoch);
  }

  // Whether `record` is from before a time at which the bucket's name was seen empty. Before an abandonment, it may
  // belong to a bucket that came after the surviving tombstone, and whose record is lost. That does not hold for a
  // tombstone from after the abandonment.
  [[nodiscard]] bool is_old(const Record& record) const {
    return std::max(record.version.epoch, bucket_.deletion_epoch) >= abandonment_epoch_ &&
           record.version.epoch < bucket_.first_own_epoch;
  }

  Task<Result<bool>> check_orphaned(TenantStore& store, const Record& record) {
    const Duration creation_time = find_bucket_creation_time(record).value_or(bucket_.creation_time);
    if (creation_time == bucket_.creation_time) co_return false;
    if (is_old(record)) co_return true;
    if (!deleted_creation_time_) {
      const Bytes key = make_deleted_bucket_key(name_);
      const auto reader = co_await store.open_unchecked_object(key, ReadIntent::kRecord);
      if (!reader.ok() && !absl::IsNotFound(reader.status())) co_return reader.status();
      Result<BucketMetadata> deleted = BucketMetadata{};
      if (reader.ok() && !predates_abandonment(store, key, (*reader)->get_record()))
        deleted = decode_stored<BucketMetadata>((*reader)->get_record().metadata);
      if (!deleted.ok()) co_return deleted.status();
      deleted_creation_time_ = deleted->creation_time;
    }
    co_return creation_time == deleted_creation_time_;
  }

 private:
  OrphanClassifier(std::string name, BucketIdentity bucket, Epoch abandonment_epoch)
      : name_(std::move(name)), bucket_(bucket), abandonment_epoch_(abandonment_epoch) {}

  std::string name_;
  BucketIdentity bucket_;
  Epoch abandonment_epoch_;                        // Of the group of the bucket's key.
  std::optional<Duration> deleted_creation_time_;  // Set once it is read. Zero if no deletion is recorded.
};

// Yields false if the key of `entry` no longer exists, or had an orphan. Otherwise `entry` has a valid record
// afterwards.
Task<Result<bool>> check_listed_object(TenantStore& store, OrphanClassifier& classifier, KeyedRecord& entry) {
  // A listing may omit the metadata of the key that stands for a common prefix. A manifest is a conditional write.
  Result<bool> is_suspect = classifier.is_old(entry.record) || entry.record.position.has_value();
  if (!entry.record.metadata.empty()) is_suspect = co_await classifier.check_orphaned(store, entry.record);
  if (!is_suspect.ok()) co_return is_suspect.status();
  if (!*is_suspect) {
    const Result<bool> is_valid = co_await store.verify_manifest(entry.key, entry.record);
    if (is_valid.value_or(true)) co_return is_valid;
  }
  const auto reader = co_await store.open_object(entry.key);  // This deletes an orphan.
  if (!reader.ok() && !absl::IsNotFound(reader.status())) co_return reader.status();
  if (reader.ok()) entry.record = (*reader)->get_record();
  co_return reader.ok();
}

// `deletion` is the record of a bucket's deletion, after which no write to that bucket can apply any more.
Task<Status> collect_deleted_bucket(TenantStore& store, const KeyedRecord& deletion) {
  if (predates_abandonment(store, deletion.key, deletion.record))
    co_return co_await delete_orphan(store, deletion.key, deletion.record.version);
  const Result<BucketMetadata> bucket = decode_stored<BucketMetadata>(deletion.record.metadata);
  if (!bucket.ok()) co_return bucket.status();
  const std::string name = deletion.key.substr(kDeletedBucketKeyPrefix.size());
  const Result<Record> current = co_await store.head_object(make_bucket_key(name));
  if (!current.ok() && !absl::IsNotFound(current.status())) co_return current.status();
  // The deletion is unfinished or cancelled, or the bucket's group has lost its latest records.
  if (current.ok() && current->metadata == deletion.record.metadata)
    co_return co_await remove_cancelled_deletion(store, name);

  const Bytes prefix = make_object_key({name, ""});
  for (std::optional<Bytes> begin = prefix; begin;) {
    Result<ListPage> page = co_await store.list_objects({*begin, get_prefix_end(prefix)}, kMaxListSize);
    if (!page.ok()) co_return page.status();
    for (const KeyedRecord& entry : page->objects) {
      if (find_bucket_creation_time(entry.record) != bucket->creation_time) continue;
      if (Status status = co_await delete_orphan(store, entry.key, entry.record.version); !status.ok())
        co_return status;
    }
    begin = std::move(page->next_key);
  }

  // The next CreateBucket needs the record to abort the uploads that an interrupted DeleteBucket has left.
  const Bytes upload_prefix = make_upload_key_prefix(name);
  for (std::optional<Bytes> begin = upload_prefix; begin && !current.ok();) {
    Result<ListPage> page = co_await store.list_objects({*begin, get_prefix_end(upload_prefix)}, 1);
    if (!page.ok() || !page->objects.empty()) co_return page.status();
    begin = std::move(page->next_key);
  }
  co_return co_await delete_orphan(store, deletion.key, deletion.record.version);
}

}  // namespace

bool predates_abandonment(const TenantStore& store, std::string_view key, const Record& record) {
  return record.version.epoch < store.get_abandonment_epoch(key);
}

Task<Result<bool>> check_orphaned(TenantStore& store, BucketCache& buckets, const Bytes& key, const Record& record) {
  if (!key.starts_with(kObjectKeyPrefix) || !find_bucket_creation_time(record)) co_return false;
  Result<OrphanClassifier> classifier = co_await OrphanClassifier::load(store, buckets, key);
  if (!classifier.ok()) co_return classifier.status();
  co_return co_await classifier->check_orphaned(store, record);
}

Task<Status> delete_orphan(TenantStore& store, const Bytes& key, Version version) {
  const Status status = co_await store.delete_object(key, version);
  co_return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

Task<Status> delete_if_bucket_deleted(TenantStore& store, const ObjectName& name, Version version) {
  const Bytes key = make_bucket_key(name.bucket);
  const Result<Record> tombstone = co_await store.read_tombstone(key);
  if (!tombstone.ok() || !tombstone->is_tombstone() || predates_abandonment(store, key, *tombstone))
    co_return tombstone.status();
  co_return co_await delete_orphan(store, make_object_key(name), version);
}

Task<Result<bool>> check_replaced_by_orphan(TenantStore& store, BucketCache& buckets, const Bytes& key, Rank created) {
  const Result<BucketIdentity> bucket = co_await buckets.find_bucket(store, parse_object_key(key).bucket);
  if (!bucket.ok()) co_return bucket.status();
  if (bucket->first_own_epoch == 0) co_return false;
  const Status status = (co_await store.open_object(key)).status();  // This deletes an orphan.
  if (status.ok()) co_return false;
  if (!absl::IsNotFound(status)) co_return status;
  const Result<Record> tombstone = co_await store.read_tombstone(key);
  if (!tombstone.ok()) co_return tombstone.status();
  // A client's delete is a plain write. That of an orphan is conditional, on a plain write that has started earlier.
  const Position position = tombstone->get_rank().position;
  co_return position.step > 0 && position.base > created.position.base&& position.base < created.version;
}

Task<Status> delete_listed_orphans(TenantStore& store, BucketCache& buckets, const ListRange& range, ListPage& page) {
  if (page.objects.empty() || !page.objects.front().key.starts_with(kObjectKeyPrefix)) co_return absl::OkStatus();
  Result<OrphanClassifier> classifier = co_await OrphanClassifier::load(store, buckets, page.objects.front().key);
  if (!classifier.ok()) co_return classifier.status();
  std::vector<KeyedRecord> listed = std::exchange(page.objects, {});
  Pipeline<Result<bool>> checks(store.get_runtime());
  auto next_entry = listed.begin();
  for (KeyedRecord& entry : listed) {
    while (next_entry != listed.end() && checks.get_size() < kMaxConcurrentLookupCount)
      checks.start_task(check_listed_object(store, *classifier, *next_entry++));
    const Result<bool> is_valid = co_await checks.take_result();
    if (!is_valid.ok()) co_return is_valid.status();
    if (*is_valid) {
      page.objects.push_back(std::move(entry));
    } else if (!range.find_common_prefix(entry.key).empty()) {
      page.next_key = entry.key + '\0';
      break;
    }
  }
  // A check may be committing a delete.
  while (checks.get_size() > 0) (co_await checks.take_result()).IgnoreError();
  co_return absl::OkStatus();
}

Task<Result<bool>> collect_deleted_buckets(TenantStore& store, Epoch settled_epoch) {
  bool has_records = false;
  Status first_error;  // One bucket must not block the others.
  for (std::optional<Bytes> begin = Bytes(kDeletedBucketKeyPrefix); begin;) {
    Result<ListPage> page =
        co_await store.list_objects({*begin, get_prefix_end(kDeletedBucketKeyPrefix)}, kMaxListSize);
    if (!page.ok()) co_return page.status();
    for (const KeyedRecord& entry : page->objects) {
      has_records = true;
      if (entry.record.version.epoch < settled_epoch) first_error.Update(co_await collect_deleted_bucket(store, entry));
    }
    begin = std::move(page->next_key);
  }
  if (!first_error.ok()) co_return first_error;
  co_return has_records;
}

}  // namespace tierq::s3
