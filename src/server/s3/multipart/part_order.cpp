#include "server/s3/multipart/part_order.h"

#include <algorithm>

#include "server/s3/multipart/abort_mark.h"
#include "server/s3/multipart/upload_closer.h"
#include "server/s3/object/conflict_backoff.h"

namespace tierq::s3 {
namespace {

bool has_other_attempt(const Manifest& manifest, const std::vector<StoredPart>& parts) {
  return std::ranges::any_of(parts, [&](const StoredPart& part) {
    const auto entry = std::ranges::lower_bound(manifest, part.key.part_number, {}, &ManifestEntry::part_number);
    return entry != manifest.end() && entry->part_number == part.key.part_number &&
           entry->attempt_id != part.key.attempt_id;
  });
}

// Whether a completion that replaces `upload.version` may name one of the numbers of `parts` with other content. Equal
// content of the replaced attempt proves nothing: that attempt may have replaced another, and failed before its check.
bool may_conflict_with_completion(const Upload& upload, const std::vector<StoredPart>& parts, bool had_pointers) {
  if (upload.watched_parts.empty()) return had_pointers;
  return std::ranges::any_of(parts, [&](const StoredPart& part) {
    const WatchedPart* watched = find_watched_part(upload, part.key.part_number);
    return watched != nullptr && *watched != make_watched_part(part.key.part_number, part.metadata);
  });
}

}  // namespace

Task<Status> order_parts_with_completions(Operation& operation, TenantStore& store, const Upload& upload,
                                          const std::vector<StoredPart>& parts, bool had_pointers) {
  const Result<Record> record = co_await store.read_record(make_upload_key(upload.name, upload.id));
  if (!record.ok()) co_return record.status();
  if (!record->exists) co_return make_missing_upload_error();
  const bool is_marked = has_abort_mark(*record);
  if (parts.empty() || (!is_marked && !had_pointers && !has_completion_or_watched_parts(*record)))
    co_return absl::OkStatus();

  ConflictBackoff backoff(store);
  while (true) {
    Result<std::optional<Upload>> loaded = co_await load_upload(store, upload.name, upload.id, /*reads_state=*/true);
    if (!loaded.ok()) co_return loaded.status();
    if (!loaded->has_value()) co_return make_missing_upload_error();
    Upload& current = **loaded;
    Status status;
    if (current.state.completion) {
      if (!has_other_attempt(current.state.completion->manifest, parts)) co_return absl::OkStatus();
      UploadCloser closer(store, operation.buckets, &operation.collector.get_upload_collector());
      status = co_await closer.finish_completion(std::move(current));
    } else {
      // A completion lists the parts after it has read the version that it replaces, so any later version suffices.
      // An abort that deletes a later version was still running after the commit of the parts.
      if (current.version != record->version) co_return absl::OkStatus();
      if (!is_marked && !may_conflict_with_completion(current, parts, had_pointers)) co_return absl::OkStatus();
      status = co_await replace_upload_state(store, current, {.age = current.state.age});
      // A full cluster accepts the key only without its age.
      if (absl::IsOutOfRange(status)) status = co_await replace_upload_state(store, current, {});
      if (status.ok()) co_return status;
    }
    if (absl::IsAlreadyExists(status) || status.ok()) status = co_await backoff.wait_for_retry();
    if (!status.ok()) co_return status;
  }
}

Task<Status> order_listed_parts(Operation& operation, const Upload& upload, const std::vector<StoredPart>& parts) {
  TenantStore store = operation.store.make_check_store();
  co_return convert_busy_to_unavailable(
      co_await order_parts_with_completions(operation, store, upload, parts, /*had_pointers=*/true));
}

}  // namespace tierq::s3
