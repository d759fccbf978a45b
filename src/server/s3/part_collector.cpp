#include "server/s3/part_collector.h"

#include <algorithm>

#include "server/s3/pipeline.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

// What exceeds these bounds is left to a later sweep.
constexpr std::size_t kMaxCandidateCount = 100'000;
constexpr std::size_t kMaxKeysPerUpload = std::size_t{6} * kMaxPartCount;

// More than one, so that a throttled tenant does not delay the others.
constexpr std::size_t kMaxConcurrentSweepCount = 8;

// The stored keys of one upload, markers first.
struct UploadKeys {
  ObjectName object;
  std::vector<PartKey> keys;
};

bool is_referenced(const Manifest& manifest, const PartKey& part) {
  const auto entry = std::ranges::lower_bound(manifest, part.part_number, {}, &ManifestEntry::part_number);
  return entry != manifest.end() && entry->part_number == part.part_number && entry->attempt_id == part.attempt_id;
}

}  // namespace

// One pass over the parts of one tenant whose keys have `prefix`. It deletes those that have been garbage for
// `min_age`.
class PartCollector::Sweep {
 public:
  static Task<Status> run(PartCollector& collector, TenantId tenant, TenantState& state, Bytes prefix,
                          Duration min_age) {
    state.needs_sweep = false;
    Sweep sweep(collector, tenant, state, min_age);
    Status status = co_await sweep.visit_uploads(prefix);
    if (status.ok() && std::exchange(state.lists_uploads, false)) status = co_await sweep.abort_expired_uploads();
    if (!status.ok()) {
      collector.runtime_.get_logger().warn("collecting the S3 parts of tenant {} failed: {}", tenant,
                                           status.ToString());
      sweep.candidates_.merge(state.candidates);
      state.needs_sweep |= !absl::IsPermissionDenied(status);  // The tenant was removed otherwise.
    }
    state.candidates = std::move(sweep.candidates_);
    co_return status;
  }

 private:
  Sweep(PartCollector& collector, TenantId tenant, TenantState& state, Duration min_age)
      : collector_(collector),
        store_(collector.runtime_, collector.objects_, tenant),
        start_time_(collector.runtime_.now()),
        min_age_(min_age),
        state_(state) {}

  Task<Status> visit_uploads(const Bytes& prefix) {
    Status first_error;  // One unreadable upload must not block the others.
    UploadKeys upload;
    for (std::optional<Bytes> begin = prefix; begin;) {
      auto page = co_await store_.list_objects({*begin, get_prefix_end(prefix)}, kMaxListSize);
      if (!page.ok()) co_return page.status();
      for (const KeyedRecord& entry : page->objects) {
        const Result<PartKey> part = parse_part_key(entry.key);
        const Result<PartMetadata> metadata = decode_stored<PartMetadata>(entry.record.metadata);
        // A key that cannot be read might be a marker.
        if (!part.ok() || !metadata.ok()) co_return part.ok() ? metadata.status() : part.status();
        if (!upload.keys.empty() && upload.keys.front().upload_id != part->upload_id) {
          first_error.Update(co_await visit_upload(std::exchange(upload, {})));
        }
        upload.object = metadata->object;
        if (upload.keys.size() < kMaxKeysPerUpload) upload.keys.push_back(*part);
      }
      begin = std::move(page->next_key);
    }
    if (!upload.keys.empty()) first_error.Update(co_await visit_upload(std::move(upload)));
    co_return first_error;
  }

  // Deletion needs this order: the upload is seen closed, then a listing shows no marker, then the object is read. So
  // only a candidate of an earlier sweep is deleted.
  Task<Status> visit_upload(UploadKeys upload) {
    const UniqueId upload_id = upload.keys.front().upload_id;
    const auto previous = state_.candidates.find(upload_id);
    if (previous == state_.candidates.end()) {
      const Result<bool> is_open = co_await check_upload_open(make_upload_key(upload.object, upload_id));
      if (!is_open.ok() || *is_open) co_return is_open.status();
    }

    std::shared_ptr<ObjectReader> reader;
    auto opened = co_await store_.open_object(make_object_key(upload.object));
    if (opened.ok()) {
      const auto metadata = decode_stored<ObjectMetadata>((*opened)->get_record().metadata);
      if (!metadata.ok()) co_return metadata.status();
      if (metadata->part_count > 0 && metadata->upload_id == upload_id) reader = std::move(*opened);
      if (reader && metadata->part_count == upload.keys.size()) co_return absl::OkStatus();
    } else if (!absl::IsNotFound(opened.status())) {
      co_return opened.status();
    }

    Candidate candidate{store_.get_runtime().now(), reader != nullptr};
    if (previous != state_.candidates.end() && previous->second.is_current == candidate.is_current) {
      candidate = previous->second;
    }
    const bool has_marker = upload.keys.front().part_number == kCompletionMarkerNumber;
    if (previous != state_.candidates.end() &&
        start_time_ >= candidate.first_seen + (has_marker ? kCompletionMarkerLifetime : min_age_)) {
      co_return co_await delete_unreferenced_keys(upload.keys, std::move(reader));
    }
    state_.needs_sweep = true;
    if (candidates_.size() < kMaxCandidateCount) candidates_.emplace(upload_id, candidate);
    co_return absl::OkStatus();
  }

  // Aborts the upload if it has expired. A closed upload never opens again.
  Task<Result<bool>> check_upload_open(Bytes upload_key) {
    const auto reader = co_await store_.open_object(upload_key);
    if (absl::IsNotFound(reader.status())) co_return false;
    if (!reader.ok()) co_return reader.status();
    const auto metadata = decode_stored<UploadMetadata>((*reader)->get_record().metadata);
    if (!metadata.ok()) co_return metadata.status();
    state_.needs_sweep = true;
    if (!collector_.is_expired(*metadata)) co_return true;
    if (Status status = co_await store_.delete_object(std::move(upload_key)); !status.ok()) co_return status;
    co_return false;
  }

  Task<Status> abort_expired_uploads() {
    for (std::optional<Bytes> begin = Bytes(kUploadKeyPrefix); begin;) {
      auto page = co_await store_.list_objects({*begin, get_prefix_end(kUploadKeyPrefix)}, kMaxListSize);
      if (!page.ok()) co_return page.status();
      for (const KeyedRecord& entry : page->objects) {
        const auto metadata = decode_stored<UploadMetadata>(entry.record.metadata);
        if (!metadata.ok() || !collector_.is_expired(*metadata)) continue;
        if (Status status = co_await store_.delete_object(entry.key); !status.ok()) co_return status;
      }
      begin = std::move(page->next_key);
    }
    co_return absl::OkStatus();
  }

  // `reader` is null unless the object's manifest belongs to the upload of `keys`.
  Task<Status> delete_unreferenced_keys(const std::vector<PartKey>& keys, std::shared_ptr<ObjectReader> reader) {
    Result<Manifest> manifest = Manifest();
    if (reader) {
      const Result<Bytes> content = co_await store_.read_stripe(reader, 0);
      if (!content.ok()) co_return content.status();
      manifest = decode_stored<Manifest>(*content);
      if (!manifest.ok()) co_return manifest.status();
    }
    state_.needs_sweep |= keys.size() == kMaxKeysPerUpload;
    for (const PartKey& part : keys) {
      if (is_referenced(*manifest, part)) continue;
      if (Status status = co_await store_.delete_object(make_part_key(part)); !status.ok()) co_return status;
    }
    co_return absl::OkStatus();
  }

  const PartCollector& collector_;
  TenantStore store_;
  TimePoint start_time_;
  Duration min_age_;
  TenantState& state_;
  Candidates candidates_;  // For the next sweep.
};

PartCollector::PartCollector(Runtime& runtime, ObjectService& objects, TenantLister list_tenants)
    : runtime_(runtime), objects_(objects), list_tenants_(std::move(list_tenants)), upload_signal_(runtime) {
  tasks_.spawn(run_sweeps());
  tasks_.spawn(run_upload_collections());
}

bool PartCollector::is_expired(const UploadMetadata& upload) const {
  return verified_clock_offset_ &&
         runtime_.now().time_since_epoch() + *verified_clock_offset_ >= upload.creation_time + kUploadLifetime;
}

void PartCollector::schedule_sweep(TenantId tenant) {
  tenants_[tenant].needs_sweep = true;
  verified_clock_offset_ = runtime_.get_wall_time().time_since_epoch() - runtime_.now().time_since_epoch();
}

void PartCollector::schedule_upload(TenantId tenant, UniqueId upload_id) {
  schedule_sweep(tenant);
  enqueue_upload(tenant, upload_id);
}

void PartCollector::enqueue_upload(TenantId tenant, UniqueId upload_id) {
  if (uploads_.size() == kMaxCandidateCount) return;
  uploads_.push_back({runtime_.now() + kDeletedPartsDelay, tenant, upload_id});
  upload_signal_.notify();
}

Task<> PartCollector::run_upload_collections() {
  Pipeline<Status> collections(runtime_);
  while (true) {
    while (uploads_.empty()) co_await upload_signal_.wait();
    co_await sleep_until(runtime_, uploads_.front().due_time);
    if (collections.get_size() == kMaxConcurrentSweepCount) (co_await collections.take_result()).IgnoreError();
    collections.start_task(collect_upload(uploads_.front()));
    uploads_.pop_front();
  }
}

// The first pass sees the upload closed, and the second deletes. They are repeated after a transient error, and the
// tenant's sweeps take whatever else they leave.
Task<Status> PartCollector::collect_upload(ScheduledUpload upload) {
  TenantState state;
  const Bytes prefix = make_part_key_prefix(upload.id);
  Status status = co_await Sweep::run(*this, upload.tenant, state, prefix, {});
  if (!state.candidates.empty()) status = co_await Sweep::run(*this, upload.tenant, state, prefix, {});
  if (is_busy(status) || absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status))
    enqueue_upload(upload.tenant, upload.id);
  co_return status;
}

Task<> PartCollector::run_sweeps() {
  Pipeline<Status> sweeps(runtime_);
  TimePoint full_sweep_time = runtime_.now();
  while (true) {
    // The jitter keeps gateways that started together from sweeping together.
    co_await sleep_for(runtime_, runtime_.get_random().draw_duration(kPartSweepInterval, kPartSweepInterval * 5 / 4));
    if (list_tenants_ && runtime_.now() >= full_sweep_time) {
      full_sweep_time = runtime_.now() + kFullSweepInterval;
      for (const TenantId tenant : list_tenants_()) tenants_[tenant].lists_uploads = true;
    }
    for (auto& [tenant, state] : tenants_) {
      if (sweeps.get_size() == kMaxConcurrentSweepCount) (co_await sweeps.take_result()).IgnoreError();
      sweeps.start_task(Sweep::run(*this, tenant, state, Bytes(kPartKeyPrefix), kPartSweepInterval));
    }
    while (sweeps.get_size() > 0) (co_await sweeps.take_result()).IgnoreError();
    std::erase_if(tenants_, [](const auto& entry) { return !entry.second.needs_sweep; });
  }
}

}  // namespace tierq::s3
