#include "server/s3/multipart/manifest_verifier.h"

#include "server/s3/multipart/upload_closer.h"
#include "server/s3/object/conflict_backoff.h"

namespace tierq::s3 {
namespace {

constexpr std::size_t kMaxVersionCount = 16'384;

// Fails with kAlreadyExists if the upload's key has changed meanwhile.
Task<Result<bool>> try_verify_manifest(TenantStore& store, BucketCache& buckets, const Bytes& key, Version version,
                                       const ObjectMetadata& object) {
  const ObjectName name = parse_object_key(key);
  const Result<Record> upload = co_await store.read_record(make_upload_key(name, object.upload_id));
  if (!upload.ok()) co_return upload.status();
  if (is_completed_with(*upload, object)) co_return true;

  // An upload is reopened or aborted only after its manifest is replaced, so this shows that neither preceded `upload`.
  const Result<Record> current = co_await store.read_record(key);
  if (!current.ok()) co_return current.status();
  if (current->version != version) co_return false;
  if (!upload->exists) co_return true;
  const Upload open_upload{name, object.upload_id, upload->version};
  const Status status =
      co_await UploadCloser(store, buckets, /*collector=*/nullptr).close_completed_upload(open_upload, version, object);
  if (!status.ok()) co_return status;
  co_return true;
}

}  // namespace

bool ManifestVerifier::needs_verification(const Bytes& key, const Record& record) const {
  if (!key.starts_with(kObjectKeyPrefix)) return false;
  const Result<ObjectMetadata> object = decode_stored<ObjectMetadata>(record.metadata);
  return object.ok() && object->part_count > 0 && !verified_versions_.contains(record.version);
}

Task<Result<bool>> ManifestVerifier::verify_manifest(TenantStore& store, Bytes key, Record record) {
  const Result<ObjectMetadata> object = decode_stored<ObjectMetadata>(record.metadata);
  if (!object.ok()) co_return object.status();
  ConflictBackoff backoff(store);
  while (true) {
    const Result<bool> is_valid = co_await try_verify_manifest(store, buckets_, key, record.version, *object);
    if (is_valid.value_or(false)) {
      if (verified_versions_.size() == kMaxVersionCount) verified_versions_.clear();
      verified_versions_.insert(record.version);
    }
    if (!absl::IsAlreadyExists(is_valid.status())) co_return is_valid;
    if (Status status = co_await backoff.wait_for_retry(); !status.ok()) co_return status;
  }
}

}  // namespace tierq::s3
