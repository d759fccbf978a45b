#include "server/s3/upload.h"

#include <algorithm>
#include <deque>

#include "server/s3/upload_closer.h"

namespace tierq::s3 {
namespace {

// Finds the current attempt among the keys of one part.
class AttemptSelector {
 public:
  // Returns the current attempt if `next_key` belongs to a later part.
  std::optional<StoredPart> take_if_finished(const PartKey& next_key) {
    return attempts_.empty() || attempts_.front().key.part_number == next_key.part_number ? std::nullopt
                                                                                          : take_current();
  }

  // Call in key order.
  void add_key(StoredPart part) {
    if (part.key.attempt_id != kPartPointerId) {
      if (attempts_.size() == kMaxAttemptCount) attempts_.pop_front();
      attempts_.push_back(std::move(part));
      if (attempts_.size() > 1) attempts_.front().has_other_attempts = attempts_.back().has_other_attempts = true;
      return;
    }
    const auto current = std::ranges::find_if(attempts_, [&](const StoredPart& attempt) {
      return attempt.metadata.modification_time == part.metadata.modification_time &&
             attempt.metadata.md5 == part.metadata.md5;
    });
    if (current == attempts_.end()) return;
    current->has_pointer = true;
    attempts_.erase(current + 1, attempts_.end());
  }

  // Without a pointer, this is the attempt that started last. Returns no value if there is none.
  std::optional<StoredPart> take_current() {
    if (attempts_.empty()) return std::nullopt;
    return std::move(std::exchange(attempts_, {}).back());
  }

 private:
  static constexpr std::size_t kMaxAttemptCount = 1000;

  std::deque<StoredPart> attempts_;
};

}  // namespace

Status make_missing_upload_error() {
  return make_error(kNoSuchUpload, "the upload does not exist, or was completed or aborted");
}

bool is_missing_upload_error(const Status& status) { return describe_error(status).code == kNoSuchUpload.code; }

Task<Result<Upload>> read_upload(Operation& operation, bool reads_state) {
  // The uploads of a deleted bucket stay until its DeleteBucket, or the next CreateBucket, has aborted them.
  if (Status status = co_await operation.check_bucket(); !status.ok()) co_return status;
  const std::optional<UniqueId> id = parse_id(operation.request.find_parameter("uploadId").value_or(""));
  if (!id) co_return make_missing_upload_error();
  Result<std::optional<Upload>> upload = co_await load_upload(operation.store, operation.get_name(), *id, reads_state);
  if (!upload.ok()) co_return upload.status();
  if (!upload->has_value()) co_return make_missing_upload_error();
  co_return std::move(**upload);
}

Task<Status> check_upload_open(TenantStore& store, const Upload& upload) {
  const Result<Record> record = co_await store.read_record(make_upload_key(upload.name, upload.id));
  if (!record.ok()) co_return record.status();
  co_return record->exists ? absl::OkStatus() : make_missing_upload_error();
}

Task<Result<bool>> abort_and_collect_upload(Operation& operation, ObjectName name, UniqueId id) {
  co_await PartCollector::announce_upload(operation.store, {id, name});
  const Result<bool> is_aborted = co_await UploadCloser(operation.store, operation.buckets).abort_upload(name, id);
  operation.collector.schedule_upload(operation.identity.tenant, {id, name});
  co_return is_aborted;
}

Task<Status> visit_parts(TenantStore& store, UniqueId upload_id, std::uint16_t first_part_number,
                         absl::FunctionRef<bool(StoredPart)> visit_part) {
  const Bytes end = get_prefix_end(make_part_key_prefix(upload_id));
  AttemptSelector selector;
  for (std::optional<Bytes> begin = make_part_key({upload_id, first_part_number}); begin;) {
    Result<ListPage> page = co_await store.list_objects({*begin, end}, kMaxListSize);
    if (!page.ok()) co_return page.status();
    for (const KeyedRecord& entry : page->objects) {
      const Result<PartKey> key = parse_part_key(entry.key);
      if (!key.ok()) co_return key.status();
      Result<PartMetadata> metadata = decode_stored<PartMetadata>(entry.record.metadata);
      if (!metadata.ok()) co_return metadata.status();
      if (auto part = selector.take_if_finished(*key); part && !visit_part(std::move(*part)))
        co_return absl::OkStatus();
      selector.add_key({*key, entry.record.get_object_layout().size, std::move(*metadata)});
    }
    begin = std::move(page->next_key);
  }
  if (auto part = selector.take_current()) visit_part(std::move(*part));
  co_return absl::OkStatus();
}

}  // namespace tierq::s3
