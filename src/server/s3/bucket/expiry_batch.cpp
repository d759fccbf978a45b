#include "server/s3/bucket/expiry_batch.h"

#include "server/s3/bucket/lifecycle_runner.h"
#include "server/s3/multipart/abort_mark.h"
#include "server/s3/multipart/manifest_verifier.h"
#include "server/s3/object/conflict_backoff.h"
#include "server/s3/object/pipeline.h"

namespace tierq::s3 {
namespace {

// Leaves room in the record for one more entry, and for the history of a conditional write.
constexpr std::size_t kMaxKeyByteCount = 8 * kKiB;

}  // namespace

ExpiryBatch::ExpiryBatch(TenantStore& store, BucketCache& buckets, PartCollector& collector, ConfigurationId id,
                         const Record& rules)
    : store_(store), buckets_(buckets), collector_(collector), rules_version_(rules.get_rank().position.base) {
  rules_key_ = make_configuration_key(id);
  id.kind = ConfigurationKind::kExpiryBatch;
  key_ = make_configuration_key(id);
}

Task<Status> ExpiryBatch::claim_key() {
  if (version_) co_return absl::OkStatus();
  const Result<Version> version = co_await finish_stored_entries();
  if (!version.ok()) co_return version.status();
  // A write on a missing key could not be stopped by `close_key`.
  if (*version == Version{}) co_return co_await store_entries({}, *version);
  version_ = *version;
  co_return absl::OkStatus();
}

Task<Status> ExpiryBatch::expire_entries(std::span<const KeyedRecord>& entries, AbortPrecondition check_rules) {
  std::vector<Entry> batch;
  std::size_t byte_count = 0;
  for (const KeyedRecord& entry : entries) {
    if (batch.size() == kMaxConcurrentExpiryCount || byte_count > kMaxKeyByteCount) break;
    batch.push_back({entry.key, entry.record.version, rules_version_, store_.is_upgrade_finalized()});
    byte_count += entry.key.size();
  }
  Status status = co_await store_entries(batch, std::exchange(version_, std::nullopt).value());
  if (status.ok()) status = co_await delete_entries(entries.first(batch.size()), check_rules);
  if (!status.ok()) version_.reset();  // A failed delete may still apply.
  entries = entries.subspan(batch.size());
  co_return status;
}

Task<Status> ExpiryBatch::close_key() {
  version_.reset();
  ConflictBackoff backoff(store_);
  while (true) {
    const Result<Version> version = co_await finish_stored_entries();
    if (version.value_or(Version{}) == Version{}) co_return version.status();
    Status status = co_await store_.delete_object(key_, *version);
    if (!absl::IsAlreadyExists(status)) co_return status;
    if (status = co_await backoff.wait_for_retry(); !status.ok()) co_return status;
  }
}

// That request may have gone to a gateway of 0.7.0, or an abandonment or a restore may have lost it.
bool ExpiryBatch::is_entry_void(const Entry& entry) const {
  return (!entry.is_upgrade_finalized && entry.rules_version != rules_version_) ||
         !is_configuration_in_effect(store_, rules_key_, {.version = entry.rules_version, .exists = true});
}

Task<Status> ExpiryBatch::store_entries(const std::vector<Entry>& entries, Version expected_version) {
  const auto writer = co_await store_.write_bytes(key_, {}, expected_version);
  Status status = writer.status();
  if (status.ok()) status = co_await store_.commit_object(**writer, encode_stored(entries));
  if (status.ok()) version_ = (*writer)->get_version();
  co_return absl::IsAlreadyExists(status) ? absl::AbortedError("another request has written the batch of deletes")
                                          : status;
}

Task<Result<Version>> ExpiryBatch::finish_stored_entries() {
  const Result<Record> batch = co_await store_.read_record(key_);
  if (!batch.ok()) co_return batch.status();
  if (!batch->exists) co_return Version{};
  const auto entries = decode_stored<std::vector<Entry>>(batch->metadata);
  if (!entries.ok()) co_return entries.status();
  std::vector<KeyedRecord> remaining;
  for (const Entry& entry : *entries) {
    // Finishing an abort could discard a part that was acknowledged after it had failed.
    if (entry.key.starts_with(kUploadKeyPrefix)) {
      const Result<UploadKey> key = parse_upload_key(entry.key);
      const Status status = key.ok() ? co_await remove_abort_mark(store_, key->name, key->upload_id) : absl::OkStatus();
      if (!status.ok()) co_return status;
      continue;
    }
    if (is_entry_void(entry)) continue;
    Result<Record> record = co_await store_.read_record(entry.key);
    if (!record.ok()) co_return record.status();
    if (record->version == entry.version) remaining.push_back({entry.key, std::move(*record)});
  }
  if (Status status = co_await delete_entries(remaining, {}); !status.ok()) co_return status;
  co_return batch->version;
}

// While the tenant has a long queue, concurrent deletes would only delay its other requests.
Task<Status> ExpiryBatch::delete_entries(std::span<const KeyedRecord> entries, const AbortPrecondition& check_rules) {
  Pipeline<Status> deletes(store_.get_runtime());
  Status status;
  for (const KeyedRecord& entry : entries) {
    while (deletes.get_size() > 0 && store_.has_long_queue()) status.Update(co_await deletes.take_result());
    if (!status.ok()) break;
    deletes.start_task(delete_entry(entry, check_rules));
  }
  while (deletes.get_size() > 0) status.Update(co_await deletes.take_result());
  co_return status;
}

// The delete is conditional on the listed version, so it never removes a newer object. A manifest is verified first,
// since its upload could otherwise be aborted or completed again after the delete.
Task<Status> ExpiryBatch::delete_entry(const KeyedRecord& entry, const AbortPrecondition& check_rules) {
  if (entry.key.starts_with(kUploadKeyPrefix)) {
    const Result<UploadKey> key = parse_upload_key(entry.key);
    if (!key.ok()) co_return absl::OkStatus();
    co_return (co_await collector_.abort_upload(store_, buckets_, key->name, key->upload_id, check_rules)).status();
  }
  if (ManifestVerifier manifests(buckets_); manifests.needs_verification(entry.key, entry.record)) {
    TenantStore check_store = store_.make_check_store();
    const Result<bool> is_current = co_await manifests.verify_manifest(check_store, entry.key, entry.record);
    if (!is_current.value_or(false)) co_return is_current.status();
  }
  const Status status = co_await collector_.delete_object_version(store_, parse_object_key(entry.key), entry.record);
  co_return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

}  // namespace tierq::s3
