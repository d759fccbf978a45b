#include "server/s3/stored_upload.h"

#include <algorithm>

#include "server/s3/conflict_backoff.h"

namespace tierq::s3 {

Result<UploadMetadata> decode_upload_metadata(Bytes stored) {
  if (stored.starts_with(kCompletingUploadFormatVersion)) stored.front() = kFormatVersion;
  return decode_stored<UploadMetadata>(stored);
}

Task<Result<std::optional<Upload>>> load_upload(TenantStore& store, ObjectName name, UniqueId id, bool reads_state) {
  auto opened = co_await store.open_object(make_upload_key(name, id));
  if (absl::IsNotFound(opened.status())) co_return std::nullopt;
  if (!opened.ok()) co_return opened.status();
  const std::shared_ptr<ObjectReader> reader = std::move(*opened);
  const Record& record = reader->get_record();
  Result<UploadMetadata> metadata = decode_upload_metadata(record.metadata);
  if (!metadata.ok()) co_return metadata.status();
  Upload upload{std::move(name), id, record.version, std::move(*metadata)};
  if (!reads_state || record.get_object_layout().size == 0) co_return upload;
  const Result<Bytes> content = co_await store.read_stripe(reader, 0);
  Result<UploadState> state = content.ok() ? decode_stored<UploadState>(*content) : content.status();
  if (!state.ok()) co_return state.status();
  upload.state = std::move(*state);
  co_return upload;
}

Task<Status> replace_upload_state(TenantStore& store, Upload& upload, UploadState state) {
  // A full cluster accepts a key without content.
  Bytes content;
  if (state.completion || state.age > Duration::zero()) content = encode_stored(state);
  const auto writer =
      co_await store.write_bytes(make_upload_key(upload.name, upload.id), std::move(content), upload.version);
  if (!writer.ok()) co_return writer.status();
  Bytes metadata = encode_stored(upload.metadata);
  if (state.completion) metadata.front() = kCompletingUploadFormatVersion;
  if (Status status = co_await store.commit_object(**writer, std::move(metadata)); !status.ok()) co_return status;
  upload.version = (*writer)->get_version();
  upload.state = std::move(state);
  co_return absl::OkStatus();
}

Task<Status> close_upload(TenantStore& store, const Upload& upload) {
  return store.delete_object(make_upload_key(upload.name, upload.id), upload.version);
}

Task<Status> close_applied_upload(TenantStore& store, ObjectName name, UniqueId id, Version version) {
  ConflictBackoff backoff(store.get_runtime());
  while (true) {
    const Result<std::optional<Upload>> upload = co_await load_upload(store, name, id, /*reads_state=*/true);
    if (!upload.ok() || !upload->has_value()) co_return upload.status();
    const std::optional<Completion>& completion = (*upload)->state.completion;
    if (completion && std::ranges::count(completion->attempts, version, &Rank::version) == 0)
      co_return absl::OkStatus();
    if (Status status = co_await close_upload(store, **upload); !absl::IsAlreadyExists(status)) co_return status;
    if (Status status = co_await backoff.wait_for_retry(); !status.ok()) co_return status;
  }
}

Task<> close_replaced_upload(TenantStore& store, ObjectName name, Record replaced) {
  const Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(replaced.metadata);
  if (!metadata.ok() || metadata->part_count == 0) co_return;
  (co_await close_applied_upload(store, std::move(name), metadata->upload_id, replaced.version)).IgnoreError();
}

}  // namespace tierq::s3
