#include "server/s3/multipart/upload.h"

#include <deque>
#include <utility>

namespace tierq::s3 {
namespace {

// Of one part, in memory. A pointer to an earlier one costs another listing.
constexpr std::size_t kMaxAttemptCount = 1000;

// Reads the part keys of a range in order.
class PartCursor {
 public:
  PartCursor(TenantStore& store, Bytes begin, Bytes end)
      : store_(store), page_{.next_key = std::move(begin)}, end_(std::move(end)) {}

  // Yields no value after the last key.
  Task<Result<std::optional<StoredPart>>> read_next() {
    while (index_ == page_.objects.size()) {
      if (!page_.next_key) co_return std::nullopt;
      Result<ListPage> page = co_await store_.list_objects({*page_.next_key, end_}, kMaxListSize);
      if (!page.ok()) co_return page.status();
      page_ = std::move(*page);
      index_ = 0;
    }
    const KeyedRecord& entry = page_.objects[index_++];
    const Result<PartKey> key = parse_part_key(entry.key);
    if (!key.ok()) co_return key.status();
    Result<PartMetadata> metadata = decode_stored<PartMetadata>(entry.record.metadata);
    if (!metadata.ok()) co_return metadata.status();
    co_return StoredPart{*key, entry.record.get_object_layout().size, std::move(*metadata)};
  }

 private:
  TenantStore& store_;
  ListPage page_;
  Bytes end_;
  std::size_t index_ = 0;
};

bool is_named_by(const StoredPart& pointer, const StoredPart& attempt) {
  return attempt.metadata.modification_time == pointer.metadata.modification_time &&
         attempt.metadata.md5 == pointer.metadata.md5;
}

// A listing is not atomic, so it can show a pointer without the attempt that was committed before it. Yields no value
// if the attempt has been collected.
Task<Result<std::optional<StoredPart>>> find_named_attempt(TenantStore& store, const StoredPart& pointer,
                                                           const std::deque<StoredPart>& listed_attempts) {
  for (const StoredPart& attempt : listed_attempts) {
    if (is_named_by(pointer, attempt)) co_return attempt;
  }
  PartCursor cursor(store, make_part_key({pointer.key.upload_id, pointer.key.part_number}), make_part_key(pointer.key));
  while (true) {
    Result<std::optional<StoredPart>> result = co_await cursor.read_next();
    const std::optional<StoredPart> attempt = result.value_or(std::nullopt);
    if (!attempt || is_named_by(pointer, *attempt)) co_return result;
  }
}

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
  return operation.collector.abort_upload(operation.store, operation.buckets, std::move(name), id);
}

Task<Status> visit_parts(TenantStore& store, const Upload& upload, std::uint16_t first_part_number,
                         absl::FunctionRef<bool(StoredPart)> visit_part) {
  PartCursor cursor(store, make_part_key({upload.id, first_part_number}),
                    get_prefix_end(make_part_key_prefix(upload.id)));
  std::deque<StoredPart> attempts;  // Of one part, whose pointer follows them.
  while (true) {
    Result<std::optional<StoredPart>> result = co_await cursor.read_next();
    if (!result.ok()) co_return result.status();
    std::optional<StoredPart> next = std::move(*result);
    if (!attempts.empty() && (!next || next->key.part_number != attempts.front().key.part_number)) {
      attempts.back().has_other_attempts = attempts.size() > 1;
      if (!upload.metadata.requires_pointers && !visit_part(std::move(attempts.back()))) co_return absl::OkStatus();
      attempts.clear();
    }
    if (!next) co_return absl::OkStatus();
    if (next->key.attempt_id != kPartPointerId) {
      if (attempts.size() == kMaxAttemptCount) attempts.pop_front();
      attempts.push_back(std::move(*next));
      continue;
    }
    result = co_await find_named_attempt(store, *next, attempts);
    if (!result.ok()) co_return result.status();
    if (std::optional<StoredPart>& current = *result) {
      current->has_pointer = true;
      current->has_other_attempts = attempts.size() > 1;
      attempts.clear();
      if (!visit_part(std::move(*current))) co_return absl::OkStatus();
    }
  }
}

}  // namespace tierq::s3
