#include "server/s3/multipart/stored_upload.h"

#include <algorithm>
#include <iterator>

#include "server/s3/multipart/abort_mark.h"
#include "server/s3/request/error.h"
#include "storage/store/collection_entry.h"

namespace tierq::s3 {
namespace {

// The metadata of an aborted upload's tombstone. Version 0.5.0 writes none, also for a completion.
constexpr std::string_view kAbortMarker = "aborted";

// The content of an upload's key in the format version `kWatchingStateFormatVersion`.
struct WatchingUploadState {
  Duration age{};
  std::vector<WatchedPart> watched_parts;
};

constexpr char kWatchingStateFormatVersion = 2;

// In place of `kFormatVersion` in the metadata of an upload, it is the abort mark. Version 0.7.0 ignores it. Version
// 0.6.0 stores it beside a completion, where it has no effect.
constexpr char kMarkedUploadFormatVersion = 2;

Status decode_upload_content(Bytes content, Upload& upload) {
  if (!content.starts_with(kWatchingStateFormatVersion)) {
    Result<UploadState> state = decode_stored<UploadState>(content);
    if (state.ok()) upload.state = std::move(*state);
    return state.status();
  }
  content.front() = kFormatVersion;
  Result<WatchingUploadState> state = decode_stored<WatchingUploadState>(content);
  if (!state.ok()) return state.status();
  upload.state.age = state->age;
  upload.watched_parts = std::move(state->watched_parts);
  return absl::OkStatus();
}

// Replaces `upload.version`, and updates it.
Task<Status> write_upload_key(TenantStore& store, Upload& upload, Bytes content, bool is_marked = false) {
  const auto writer =
      co_await store.write_bytes(make_upload_key(upload.name, upload.id), std::move(content), upload.version);
  if (!writer.ok()) co_return writer.status();
  Bytes metadata = encode_stored(upload.metadata);
  if (is_marked) metadata.front() = kMarkedUploadFormatVersion;
  if (Status status = co_await store.commit_object(**writer, std::move(metadata)); !status.ok()) co_return status;
  upload.version = (*writer)->get_version();
  co_return absl::OkStatus();
}

// A full cluster accepts a key without content.
Bytes encode_upload_state(const UploadState& state) {
  return state.completion || state.age > Duration::zero() ? encode_stored(state) : Bytes();
}

}  // namespace

WatchedPart make_watched_part(std::uint16_t part_number, const PartMetadata& metadata) {
  return {part_number, metadata.md5, encode_stored(metadata.checksum)};
}

const WatchedPart* find_watched_part(const Upload& upload, std::uint16_t part_number) {
  const auto part = std::ranges::lower_bound(upload.watched_parts, part_number, {}, &WatchedPart::part_number);
  return part != upload.watched_parts.end() && part->part_number == part_number ? &*part : nullptr;
}

Result<UploadMetadata> decode_upload_metadata(Bytes stored) {
  if (stored.starts_with(kMarkedUploadFormatVersion)) stored.front() = kFormatVersion;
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
  Result<Bytes> content = co_await store.read_stripe(reader, 0);
  if (!content.ok()) co_return content.status();
  if (Status status = decode_upload_content(std::move(*content), upload); !status.ok()) co_return status;
  co_return upload;
}

bool has_completion_or_watched_parts(const Record& record) {
  // An age has a fixed size, and both other forms of the content are longer.
  return record.get_object_layout().size > encode_stored(UploadState{}).size();
}

Task<Status> replace_upload_state(TenantStore& store, Upload& upload, UploadState state) {
  if (Status status = co_await write_upload_key(store, upload, encode_upload_state(state)); !status.ok())
    co_return status;
  upload.state = std::move(state);
  upload.watched_parts.clear();
  co_return absl::OkStatus();
}

Task<Status> add_watched_parts(TenantStore& store, Upload& upload, std::vector<WatchedPart> parts) {
  // With the union, two completions of different parts do not keep replacing each other's.
  WatchingUploadState state{upload.state.age};
  std::ranges::set_union(parts, upload.watched_parts, std::back_inserter(state.watched_parts), {},
                         &WatchedPart::part_number, &WatchedPart::part_number);
  Bytes content = encode_stored(state);
  content.front() = kWatchingStateFormatVersion;
  const Status status = co_await write_upload_key(store, upload, std::move(content));
  if (status.ok()) upload.watched_parts = std::move(state.watched_parts);
  co_return status;
}

Task<Status> close_upload(TenantStore& store, const Upload& upload, const Bytes& credit) {
  return store.delete_object(make_upload_key(upload.name, upload.id), upload.version, nullptr,
                             credit + Bytes(kAbortMarker));
}

bool has_abort_mark(const Record& record) { return record.metadata.starts_with(kMarkedUploadFormatVersion); }

Task<Status> mark_and_close_upload(TenantStore& store, Upload upload, const Bytes& credit,
                                   AbortPrecondition precondition) {
  const Bytes content = encode_upload_state({.age = upload.state.age});
  Status status = co_await write_upload_key(store, upload, content, /*is_marked=*/true);
  if (absl::IsOutOfRange(status) && !content.empty())
    status = co_await write_upload_key(store, upload, {}, /*is_marked=*/true);
  if (status.ok() && precondition) status = co_await precondition();
  if (!status.ok()) co_return status;
  // The mark has paid. A second wait for admission would give concurrent parts time to remove every mark.
  TenantStore free_store = store.make_check_store();
  co_return convert_busy_to_unavailable(co_await close_upload(free_store, upload, credit));
}

Task<Status> remove_abort_mark(TenantStore& store, ObjectName name, UniqueId id) {
  const Result<Record> record = co_await store.read_record(make_upload_key(name, id));
  if (!record.ok() || !record->exists || !has_abort_mark(*record)) co_return record.status();
  Result<std::optional<Upload>> loaded = co_await load_upload(store, std::move(name), id, /*reads_state=*/true);
  if (!loaded.ok() || !loaded->has_value()) co_return loaded.status();
  Upload& upload = **loaded;
  if (upload.version != record->version || upload.state.completion) co_return absl::OkStatus();
  Status status = co_await replace_upload_state(store, upload, {.age = upload.state.age});
  // A full cluster accepts the key only without its age.
  if (absl::IsOutOfRange(status)) status = co_await replace_upload_state(store, upload, {});
  co_return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

bool is_abort_tombstone(const Record& record) {
  return record.is_tombstone() && remove_credit(record.metadata) == kAbortMarker;
}

Task<Status> close_upload_as_completed(TenantStore& store, const Upload& upload, const ObjectMetadata& object) {
  const Bytes key = make_upload_key(upload.name, upload.id);
  const Status status = co_await store.delete_object(key, upload.version, nullptr, encode_stored(object.md5));
  if (!absl::IsAlreadyExists(status)) co_return status;
  const Result<bool> is_completed = co_await check_completed_with(store, key, object);
  if (!is_completed.ok()) co_return is_completed.status();
  co_return *is_completed ? absl::OkStatus() : status;
}

Task<Result<bool>> check_completed_with(TenantStore& store, Bytes upload_key, const ObjectMetadata& object) {
  const Result<Record> record = co_await store.read_record(std::move(upload_key));
  if (!record.ok()) co_return record.status();
  if (record->version == Version{})
    co_return absl::UnavailableError("another request closed the upload, and its tombstone has expired");
  co_return is_completed_with(*record, object);
}

bool is_completed_with(const Record& record, const ObjectMetadata& object) {
  return record.is_tombstone() && record.metadata == encode_stored(object.md5);
}

}  // namespace tierq::s3
