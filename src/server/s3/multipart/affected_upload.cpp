#include "server/s3/multipart/affected_upload.h"

#include <utility>

#include "storage/store/collection_entry.h"

namespace tierq::s3 {
namespace {

std::optional<UniqueId> find_upload_id(const Record& record) {
  const Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(remove_credit(record.metadata));
  return metadata.ok() && metadata->part_count > 0 ? std::optional(metadata->upload_id) : std::nullopt;
}

}  // namespace

std::optional<AffectedUpload> find_manifest_upload(const ObjectName& object, const Record& record, Duration delay) {
  const std::optional<UniqueId> id = record.exists ? find_upload_id(record) : std::nullopt;
  return id ? std::optional(AffectedUpload{*id, object, delay}) : std::nullopt;
}

bool has_upload_id(const Record& record, UniqueId upload_id) { return find_upload_id(record) == upload_id; }

Task<Status> flag_upload(const TenantStore& store, AffectedUpload& upload, Bytes written_key) {
  return store_pending_flag(store, upload.id, {upload.object, upload.delay}, std::move(written_key), upload.flag_keys);
}

}  // namespace tierq::s3
