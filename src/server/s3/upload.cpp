#include "server/s3/upload.h"

namespace tierq::s3 {

Task<Result<Upload>> read_upload(Operation& operation) {
  if (const std::optional<UniqueId> id = parse_id(operation.request.find_parameter("uploadId").value_or(""))) {
    const auto reader = co_await operation.store.open_object(make_upload_key(operation.get_name(), *id));
    if (reader.ok()) {
      Result<UploadMetadata> metadata = decode_stored<UploadMetadata>((*reader)->get_record().metadata);
      if (!metadata.ok()) co_return metadata.status();
      co_return Upload{*id, std::move(*metadata)};
    }
    if (!absl::IsNotFound(reader.status())) co_return reader.status();
  }
  if (Status status = co_await operation.check_bucket(); !status.ok()) co_return status;
  co_return make_error(kNoSuchUpload, "the upload does not exist, or was completed or aborted");
}

Task<Status> visit_parts(TenantStore& store, UniqueId upload_id, std::uint16_t first_part_number,
                         absl::FunctionRef<bool(StoredPart)> visit_part) {
  const Bytes end = get_prefix_end(make_part_key_prefix(upload_id));
  for (std::optional<Bytes> begin = make_part_key({upload_id, first_part_number}); begin;) {
    Result<ListPage> page = co_await store.list_objects(*begin, end, kMaxListSize);
    if (!page.ok()) co_return page.status();
    for (const KeyedRecord& entry : page->objects) {
      const Result<PartKey> key = parse_part_key(entry.key);
      if (!key.ok()) co_return key.status();
      Result<PartMetadata> metadata = decode_stored<PartMetadata>(entry.record.metadata);
      if (!metadata.ok()) co_return metadata.status();
      if (!visit_part({*key, entry.record.layout.size, std::move(*metadata)})) co_return absl::OkStatus();
    }
    begin = std::move(page->next_key);
  }
  co_return absl::OkStatus();
}

}  // namespace tierq::s3
