#include "server/s3/multipart/upload_garbage.h"

#include <algorithm>
#include <ranges>
#include <utility>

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
      if (upload.is_truncated) continue;
      upload.parts.push_back({*part, static_cast<std::int64_t>(entry.record.get_object_layout().modeled_size),
                              std::hash<Bytes>()(entry.record.metadata)});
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

std::int64_t sum_current_attempts(const UploadKeys& upload, bool includes_unnamed_parts) {
  std::int64_t sum = 0;
  for (auto begin = upload.parts.begin(); begin != upload.parts.end();) {
    const auto is_other_part = [&](const ListedPartKey& part) {
      return part.key.part_number != begin->key.part_number;
    };
    const auto end = std::find_if(begin, upload.parts.end(), is_other_part);
    const std::ranges::subrange keys(std::exchange(begin, end), end);
    const auto is_named = [&](const ListedPartKey& part) {
      return keys.back().key.attempt_id == kPartPointerId && part.key.attempt_id != kPartPointerId &&
             part.metadata_hash == keys.back().metadata_hash;
    };
    if (const auto current = std::ranges::find_if(keys, is_named); current != end) {
      sum += current->byte_count;
    } else if (includes_unnamed_parts) {
      sum += std::ranges::max(keys, {}, &ListedPartKey::byte_count).byte_count;
    }
  }
  return sum;
}

std::int64_t sum_part_bytes(const std::vector<ListedPartKey>& parts) {
  std::int64_t sum = 0;
  for (const ListedPartKey& part : parts) sum += part.byte_count;
  return sum;
}

// A completion may still use a replaced attempt. The UploadPart that has replaced it then has the upload counted again.
UploadGarbage find_replaced_attempts(const UploadKeys& upload) {
  const std::int64_t total_bytes = sum_part_bytes(upload.parts);
  const std::int64_t counted_bytes = sum_current_attempts(upload, /*includes_unnamed_parts=*/true);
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
    const auto is_attempt = [](const ListedPartKey& part) { return part.key.attempt_id != kPartPointerId; };
    if (std::cmp_equal(object->part_count, std::ranges::count_if(garbage.parts, is_attempt))) {
      std::erase_if(garbage.parts, is_attempt);
      garbage.byte_count = sum_part_bytes(garbage.parts);
      co_return garbage;
    }
    const Result<Bytes> content = co_await store.read_stripe(std::move(*opened), 0);
    const Result<Manifest> manifest = content.ok() ? decode_stored<Manifest>(*content) : content.status();
    if (!manifest.ok()) co_return manifest.status();
    std::erase_if(garbage.parts, [&](const ListedPartKey& part) { return is_referenced(*manifest, part.key); });
  }
  garbage.byte_count = sum_part_bytes(garbage.parts);
  co_return garbage;
}

}  // namespace tierq::s3
