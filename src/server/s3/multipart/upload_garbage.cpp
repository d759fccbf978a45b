#include "server/s3/multipart/upload_garbage.h"

#include <algorithm>
#include <map>

#include "server/s3/object/conflict_backoff.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

constexpr std::size_t kMaxKeysPerUpload = std::size_t{6} * kMaxPartCount;

// An upload stays open for days, so only this multiple of its size is free of the quota.
constexpr std::int64_t kMaxReplacedSizeRatio = 4;

bool is_referenced(const Manifest& manifest, const PartKey& part) {
  const auto entry = std::ranges::lower_bound(manifest, part.part_number, {}, &ManifestEntry::part_number);
  return entry != manifest.end() && entry->part_number == part.part_number && entry->attempt_id == part.attempt_id;
}

// Lowers the entry to `garbage.byte_count`, or removes it if `is_finished`. An entry of another phase may include any
// of the keys, so it is reset, and the nodes offer it again. Every case changes the version, which fails the write of a
// gateway that has listed the keys earlier.
Task<Status> record_progress(TenantStore& store, const UploadGarbage& garbage, bool is_finished) {
  ConflictBackoff backoff(store.get_runtime());
  while (true) {
    Result<StoredCollection> entry = co_await load_collection(store, garbage.upload_id);
    if (!entry.ok() || !entry->exists()) co_return entry.status();
    const bool is_same_phase = entry->state.phase == garbage.phase;
    entry->garbage_bytes = is_same_phase ? std::min(entry->garbage_bytes, garbage.byte_count) : 0;
    if (!is_same_phase) entry->state.phase = UploadPhase::kUnknown;
    Status status =
        co_await (is_same_phase && is_finished ? remove_collection(store, *entry)
                                               : replace_collection(store, *entry, is_same_phase ? kStoreTimeout : 0s));
    if (!absl::IsAlreadyExists(status)) co_return status;
    status = co_await backoff.wait_for_retry();
    if (!status.ok()) co_return status;
  }
}

}  // namespace

Task<Status> visit_upload_keys(TenantStore& store, Bytes prefix, std::function<Task<Status>(UploadKeys)> visit_upload,
                               bool* is_partial) {
  Status first_error;
  UploadKeys upload;
  for (std::optional<Bytes> begin = prefix; begin;) {
    auto page = co_await store.list_objects({*begin, get_prefix_end(prefix)}, kMaxListSize, is_partial);
    if (!page.ok()) co_return page.status();
    for (const KeyedRecord& entry : page->objects) {
      const Result<PartKey> part = parse_part_key(entry.key);
      const Result<PartMetadata> metadata = decode_stored<PartMetadata>(entry.record.metadata);
      // A key that cannot be read might be a marker.
      if (!part.ok() || !metadata.ok()) co_return part.ok() ? metadata.status() : part.status();
      if (!upload.parts.empty() && upload.upload_id != part->upload_id)
        first_error.Update(co_await visit_upload(std::exchange(upload, {})));
      upload.upload_id = part->upload_id;
      upload.object = metadata->object;
      upload.is_truncated = upload.parts.size() == kMaxKeysPerUpload;
      if (!upload.is_truncated)
        upload.parts.push_back({*part, static_cast<std::int64_t>(entry.record.get_object_layout().modeled_size)});
    }
    begin = std::move(page->next_key);
  }
  if (!upload.parts.empty()) first_error.Update(co_await visit_upload(std::move(upload)));
  co_return first_error;
}

Task<Result<UploadKeys>> list_upload_keys(TenantStore& store, UniqueId upload_id, bool& is_partial) {
  UploadKeys upload;
  const auto keep_keys = [&](UploadKeys keys) -> Task<Status> {  // NOLINT(*-avoid-capturing-lambda-coroutines)
    upload = std::move(keys);
    co_return absl::OkStatus();
  };
  if (Status status = co_await visit_upload_keys(store, make_part_key_prefix(upload_id), keep_keys, &is_partial);
      !status.ok())
    co_return status;
  co_return upload;
}

std::int64_t sum_largest_attempts(const UploadKeys& upload) {
  std::map<std::uint16_t, std::int64_t> max_sizes;
  for (const auto& [key, byte_count] : upload.parts)
    max_sizes[key.part_number] = std::max(max_sizes[key.part_number], byte_count);
  std::int64_t sum = 0;
  for (const auto& [part_number, size] : max_sizes) sum += size;
  return sum;
}

// The largest attempt of each part counts, so the result holds whichever attempts a completion uses.
UploadGarbage find_replaced_attempts(const UploadKeys& upload) {
  std::int64_t total_bytes = 0;
  for (const ListedPartKey& part : upload.parts) total_bytes += part.byte_count;
  const std::int64_t counted_bytes = sum_largest_attempts(upload);
  return {upload.upload_id,
          UploadPhase::kOpen,
          {},
          std::min(total_bytes - counted_bytes, kMaxReplacedSizeRatio * counted_bytes)};
}

Task<Result<UploadGarbage>> find_unreferenced_keys(TenantStore& store, UploadKeys upload) {
  UploadGarbage garbage{upload.upload_id, UploadPhase::kUnreferenced, std::move(upload.parts)};
  auto opened = co_await store.open_object(make_object_key(upload.object));
  if (!opened.ok() && !absl::IsNotFound(opened.status())) co_return opened.status();
  Result<ObjectMetadata> object = ObjectMetadata();
  if (opened.ok()) object = decode_stored<ObjectMetadata>((*opened)->get_record().metadata);
  if (!object.ok()) co_return object.status();
  if (object->part_count > 0 && object->upload_id == upload.upload_id) {
    garbage.phase = UploadPhase::kCurrent;
    if (object->part_count == garbage.parts.size()) co_return UploadGarbage{upload.upload_id, garbage.phase};
    const Result<Bytes> content = co_await store.read_stripe(std::move(*opened), 0);
    const Result<Manifest> manifest = content.ok() ? decode_stored<Manifest>(*content) : content.status();
    if (!manifest.ok()) co_return manifest.status();
    std::erase_if(garbage.parts, [&](const ListedPartKey& part) { return is_referenced(*manifest, part.key); });
  }
  for (const ListedPartKey& part : garbage.parts) garbage.byte_count += part.byte_count;
  co_return garbage;
}

Task<Status> delete_garbage(TenantStore& store, UploadGarbage garbage, CollectionState state,
                            DirtyFlagKeys& flag_keys) {
  if (garbage.byte_count > 0 && flag_keys.empty()) {
    const Status status =
        co_await store_pending_flag(store, garbage.upload_id, std::move(state), make_collection_key(garbage.upload_id),
                                    flag_keys, garbage.parts.size());
    if (!status.ok()) co_return status;
  }
  // As a precondition, it follows the delete's wait for admission, during which the part must not count again.
  const DeletePrecondition lower_entry = [&](bool /*has_begun_commit*/) {
    return record_progress(store, garbage, /*is_finished=*/false);
  };
  for (const auto& [key, byte_count] : garbage.parts) {
    garbage.byte_count -= byte_count;
    const Status status = co_await store.delete_object(make_part_key(key), std::nullopt, nullptr, {},
                                                       byte_count > 0 ? &lower_entry : nullptr);
    if (!status.ok()) co_return status;
  }
  co_return co_await record_progress(store, garbage, /*is_finished=*/true);
}

}  // namespace tierq::s3
