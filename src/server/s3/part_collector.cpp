#include "server/s3/part_collector.h"

#include <algorithm>

#include "server/s3/orphaned_objects.h"
#include "server/s3/pipeline.h"
#include "server/s3/s3_limits.h"
#include "server/s3/upload_closer.h"

namespace tierq::s3 {
namespace {

// What exceeds these bounds is left to a later sweep.
constexpr std::size_t kMaxCandidateCount = 100'000;
constexpr std::size_t kMaxKeysPerUpload = std::size_t{6} * kMaxPartCount;

// Of one tenant's uploads, and of tenants. A tenant's sweep waits at most `kMaxSweepDelay` for one of the others to
// end.
constexpr std::size_t kMaxConcurrentSweepCount = 8;
constexpr Duration kMaxSweepDelay = 1s;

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
    Sweep sweep(collector, tenant, state, min_age);
    Status status = co_await sweep.visit_uploads(prefix);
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
        start_settled_epoch_(collector.objects_.get_write_epochs().settled),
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
      const Result<bool> is_open = co_await check_upload_open(upload.object, upload_id);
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

    Candidate candidate{store_.get_runtime().now(), collector_.objects_.get_write_epochs().current, reader != nullptr};
    if (previous != state_.candidates.end() && previous->second.is_current == candidate.is_current) {
      candidate = previous->second;
    }
    const bool has_marker = upload.keys.front().part_number == kCompletionMarkerNumber;
    const bool is_due = has_marker ? start_time_ >= candidate.first_seen + kCompletionMarkerLifetime &&
                                         start_settled_epoch_ > candidate.first_seen_epoch
                                   : start_time_ >= candidate.first_seen + min_age_;
    if (previous != state_.candidates.end() && is_due) {
      co_return co_await delete_unreferenced_keys(upload.keys, std::move(reader));
    }
    state_.needs_sweep = true;
    if (candidates_.size() < kMaxCandidateCount) candidates_.emplace(upload_id, candidate);
    co_return absl::OkStatus();
  }

  // A closed upload never opens again. A pass without `min_age_` follows `kDeletedPartsDelay`, so a completion that it
  // finds has most likely lost its gateway.
  Task<Result<bool>> check_upload_open(const ObjectName& name, UniqueId upload_id) {
    auto upload = co_await load_upload(store_, name, upload_id, /*reads_state=*/min_age_ == Duration::zero());
    if (upload.ok() && upload->has_value() && (*upload)->state.completion) {
      const Status status = co_await UploadCloser(store_, collector_.buckets_).finish_completion(std::move(**upload));
      if (!status.ok() && !absl::IsAlreadyExists(status)) co_return status;
      upload = co_await load_upload(store_, name, upload_id, /*reads_state=*/false);
    }
    if (!upload.ok()) co_return upload.status();
    state_.needs_sweep |= upload->has_value();
    co_return upload->has_value();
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

  PartCollector& collector_;
  TenantStore store_;
  TimePoint start_time_;
  Epoch start_settled_epoch_;
  Duration min_age_;
  TenantState& state_;
  Candidates candidates_;  // For the next sweep.
};

PartCollector::PartCollector(Runtime& runtime, ObjectService& objects, BucketCache& buckets, TenantLister list_tenants)
    : runtime_(runtime),
      objects_(objects),
      buckets_(buckets),
      list_tenants_(std::move(list_tenants)),
      sweep_finished_(runtime) {
  tasks_.spawn(run_sweeps());
}

void PartCollector::schedule_sweep(TenantId tenant) { tenants_[tenant].needs_sweep = true; }

void PartCollector::schedule_upload(TenantId tenant, UniqueId upload_id) {
  schedule_sweep(tenant);
  enqueue_upload(tenant, upload_id, /*deletes_parts=*/true);
}

void PartCollector::enqueue_upload(TenantId tenant, UniqueId upload_id, bool deletes_parts) {
  const auto [queue, is_new] = uploads_.try_emplace(tenant);
  if (queue->second.size() == kMaxCandidateCount) return;
  queue->second.push_back({runtime_.now() + kDeletedPartsDelay, upload_id, deletes_parts});
  if (is_new) tasks_.spawn(run_upload_collections(tenant));
}

Task<> PartCollector::run_upload_collections(TenantId tenant) {
  std::deque<ScheduledUpload>& queue = uploads_.at(tenant);
  Pipeline<Status> collections(runtime_);
  while (!queue.empty() || collections.get_size() > 0) {
    if (queue.empty() || collections.get_size() == kMaxConcurrentSweepCount) {
      (co_await collections.take_result()).IgnoreError();
      continue;
    }
    co_await sleep_until(runtime_, queue.front().due_time);
    collections.start_task(collect_upload(tenant, queue.front()));
    queue.pop_front();
  }
  uploads_.erase(tenant);
}

// The first pass sees the upload closed, and the second deletes. They are repeated after a transient error, and the
// tenant's sweeps take whatever else they leave.
Task<Status> PartCollector::collect_upload(TenantId tenant, ScheduledUpload upload) {
  TenantState state;
  const Bytes prefix = make_part_key_prefix(upload.id);
  Status status = co_await Sweep::run(*this, tenant, state, prefix, {});
  if (upload.deletes_parts && !state.candidates.empty()) status = co_await Sweep::run(*this, tenant, state, prefix, {});
  if (is_busy(status) || absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status))
    enqueue_upload(tenant, upload.id, upload.deletes_parts);
  co_return status;
}

Task<> PartCollector::sweep_tenant(TenantId tenant, TenantState& state) {
  state.needs_sweep = false;
  TenantStore store(runtime_, objects_, tenant);
  const Status status =
      co_await state.expirer.visit_uploads(store, [this, tenant](UniqueId upload_id, bool is_aborted) {
        schedule_sweep(tenant);
        enqueue_upload(tenant, upload_id, /*deletes_parts=*/is_aborted);
      });
  if (!status.ok())
    runtime_.get_logger().warn("expiring the S3 uploads of tenant {} failed: {}", tenant, status.ToString());
  state.needs_sweep |= status.ok() ? state.expirer.has_uploads() : !absl::IsPermissionDenied(status);
  const Result<bool> has_deletions = co_await collect_deleted_buckets(store, objects_.get_write_epochs().settled);
  if (!has_deletions.ok()) {
    runtime_.get_logger().warn("collecting the deleted S3 buckets of tenant {} failed: {}", tenant,
                               has_deletions.status().ToString());
  }
  state.needs_sweep |= has_deletions.value_or(!absl::IsPermissionDenied(has_deletions.status()));
  (co_await Sweep::run(*this, tenant, state, Bytes(kPartKeyPrefix), kPartSweepInterval)).IgnoreError();
  state.is_sweeping = false;
  --sweep_count_;
  sweep_finished_.notify();
}

Task<> PartCollector::run_sweeps() {
  TimePoint full_sweep_time = runtime_.now();
  while (true) {
    // The jitter keeps gateways that started together from sweeping together.
    co_await sleep_for(runtime_, runtime_.get_random().draw_duration(kPartSweepInterval, kPartSweepInterval * 5 / 4));
    std::erase_if(tenants_, [](const auto& entry) { return !entry.second.needs_sweep && !entry.second.is_sweeping; });
    if (list_tenants_ && runtime_.now() >= full_sweep_time) {
      full_sweep_time = runtime_.now() + kFullSweepInterval;
      for (const TenantId tenant : list_tenants_()) schedule_sweep(tenant);
    }
    for (auto& [tenant, state] : tenants_) {
      if (state.is_sweeping) continue;
      if (sweep_count_ >= kMaxConcurrentSweepCount)
        co_await sweep_finished_.wait_until(runtime_.now() + kMaxSweepDelay);
      state.is_sweeping = true;
      ++sweep_count_;
      tasks_.spawn(sweep_tenant(tenant, state));
    }
  }
}

}  // namespace tierq::s3
