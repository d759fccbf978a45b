#include "server/s3/multipart/upload_expirer.h"

#include "server/s3/multipart/abort_mark.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

// Between two writes of an upload's age. A restart of all gateways loses at most this much of it.
constexpr Duration kAgeWriteInterval = 4h;

// Further uploads start to age when earlier ones are closed.
constexpr std::size_t kMaxObservationCount = 100'000;

}  // namespace

Task<Status> UploadExpirer::visit_uploads(TenantStore& store, UploadHandler collect_upload) {
  Observations observations;
  Status first_error;  // One unreadable upload must not block the others.
  for (std::optional<Bytes> begin = Bytes(kUploadKeyPrefix); begin && observations.size() < kMaxObservationCount;) {
    auto page = co_await store.list_objects({*begin, get_prefix_end(kUploadKeyPrefix)}, kMaxListSize);
    if (!page.ok()) co_return page.status();
    for (const KeyedRecord& entry : page->objects) {
      const Status status = co_await visit_upload(store, entry, observations, collect_upload);
      if (!absl::IsAlreadyExists(status)) first_error.Update(status);
    }
    begin = std::move(page->next_key);
  }
  observations_ = std::move(observations);
  co_return first_error;
}

Task<Status> UploadExpirer::visit_upload(TenantStore& store, const KeyedRecord& entry, Observations& observations,
                                         const UploadHandler& collect_upload) const {
  const Result<UploadKey> key = parse_upload_key(entry.key);
  if (!key.ok()) co_return key.status();
  const Runtime& runtime = store.get_runtime();
  Observation& observation = observations[key->upload_id];
  const auto previous = observations_.find(key->upload_id);
  const auto is_write_due = [&] {
    const Duration duration = runtime.now() - observation.first_seen;
    return duration >= kAgeWriteInterval || observation.stored_age + duration >= kUploadLifetime;
  };
  if (previous != observations_.end()) observation = previous->second;
  if (observation.version == entry.record.version && !is_write_due()) co_return absl::OkStatus();

  Result<std::optional<Upload>> loaded = co_await load_upload(store, key->name, key->upload_id, /*reads_state=*/true);
  if (!loaded.ok() || !loaded->has_value()) co_return loaded.status();
  Upload& upload = **loaded;
  if (upload.state.completion) {
    collect_upload({upload.id, upload.name}, /*has_completion=*/true);
    co_return absl::OkStatus();
  }
  // A repeated part changes the key's version, but not its age.
  if (observation.version != Version{} && observation.stored_age == upload.state.age) {
    observation.version = upload.version;
    if (!is_write_due()) co_return absl::OkStatus();
    const Duration age = upload.state.age + (runtime.now() - observation.first_seen);
    if (age >= kUploadLifetime) {
      AffectedUpload affected{upload.id, upload.name};
      Status status = co_await flag_upload(store, affected, entry.key);
      if (status.ok()) status = co_await mark_and_close_upload(store, upload);
      collect_upload(std::move(affected), /*has_completion=*/false);
      co_return status;
    }
    if (Status status = co_await replace_upload_state(store, upload, {.age = age}); !status.ok()) co_return status;
  }
  observation = {upload.version, runtime.now(), upload.state.age};
  co_return absl::OkStatus();
}

}  // namespace tierq::s3
