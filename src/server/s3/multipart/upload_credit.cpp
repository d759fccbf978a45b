#include "server/s3/multipart/upload_credit.h"

#include "server/s3/multipart/stored_upload.h"
#include "server/s3/multipart/upload_garbage.h"
#include "server/s3/object/object_date.h"
#include "storage/store/collection_entry.h"

namespace tierq::s3 {
namespace {

Bytes encode_credit(UniqueId id, std::int64_t byte_count) {
  return wire::encode(TombstoneCredit{.garbage_bytes = byte_count, .garbage_id = id.random});
}

bool has_credit(const Record& record, UniqueId id) {
  const std::optional<TombstoneCredit> credit = find_credit(record);
  return credit && credit->garbage_id == id.random;
}

// The write is conditional on a missing key, so it deletes no later object.
Task<Status> clear_credit(TenantStore& store, Bytes key, const Record& record, UniqueId id) {
  if (!has_credit(record, id)) co_return absl::OkStatus();
  co_return co_await store.delete_object(std::move(key), Version{}, nullptr, Bytes(remove_credit(record.metadata)));
}

}  // namespace

Bytes make_delete_credit(UniqueId id, const Record& manifest, Duration now) {
  const std::uint64_t size = decode_stored<ObjectMetadata>(manifest.metadata).value_or(ObjectMetadata()).size;
  return encode_credit(id, static_cast<std::int64_t>(size)) + make_deleted_object_metadata(manifest, now);
}

Task<Bytes> make_abort_credit(TenantStore& store, ObjectName object, UniqueId id) {
  const Result<Record> record = co_await store.read_record(make_object_key(object));
  if (!record.ok() || has_credit(*record, id)) co_return Bytes();
  bool is_partial = false;
  const Result<UploadKeys> upload = co_await list_upload_keys(store, id, is_partial);
  // A completion of version 0.5.0 may still use the parts of an upload with a marker.
  if (!upload.ok() || upload->has_marker()) co_return Bytes();
  // The entry may subtract any attempt whose pointer is in an unavailable group.
  co_return encode_credit(id, sum_current_attempts(*upload, /*includes_unnamed_parts=*/!is_partial));
}

Task<Status> clear_credits(const TenantStore& store, ObjectName object, UniqueId id) {
  if (!store.has_format4()) co_return absl::OkStatus();
  TenantStore free_store = store.make_check_store();
  const Result<Record> upload = co_await free_store.read_record(make_upload_key(object, id));
  if (!upload.ok()) co_return upload.status();
  // The two keys never both have a credit.
  if (has_credit(*upload, id)) co_return co_await clear_credit(free_store, make_upload_key(object, id), *upload, id);
  const Result<Record> record = co_await free_store.read_record(make_object_key(object));
  co_return record.ok() ? co_await clear_credit(free_store, make_object_key(object), *record, id) : record.status();
}

}  // namespace tierq::s3
