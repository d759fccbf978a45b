#include "server/s3/multipart/part_collector.h"

#include <ranges>

#include "server/s3/bucket/orphaned_objects.h"
#include "server/s3/multipart/upload_closer.h"
#include "server/s3/multipart/upload_credit.h"

namespace tierq::s3 {
namespace {

// What exceeds this bound is left to a later sweep.
constexpr std::size_t kMaxCandidateCount = 100'000;

// A tenant's sweep waits at most `kMaxSweepDelay` for one of the others to end.
constexpr std::size_t kMaxConcurrentSweepCount = 8;
constexpr Duration kMaxSweepDelay = 1s;

constexpr Duration kMaxProbeDuration = 1s;

}  // namespace

// One pass over the parts of one tenant. It deletes those that have been garbage for `kPartSweepInterval`.
class PartCollector::Sweep {
 public:
  static Task<Status> run(PartCollector& collector, TenantId tenant, TenantState& state) {
    Sweep sweep(collector, tenant, state);
    Status status =
        co_await visit_upload_keys(sweep.store_, Bytes(kPartKeyPrefix), std::bind_front(&Sweep::visit_upload, &sweep));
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
  Sweep(PartCollector& collector, TenantId tenant, TenantState& state)
      : collector_(collector),
        store_(collector.runtime_, collector.objects_, tenant),
        start_time_(collector.runtime_.now()),
        start_settled_epoch_(collector.objects_.get_write_epochs().settled),
        state_(state) {}

  // Deletion needs this order: the upload is seen closed, then a listing shows no marker, then the object is read. So
  // only a candidate of an earlier sweep is deleted.
  Task<Status> visit_upload(UploadKeys upload) {
    const auto previous = state_.candidates.find(upload.upload_id);
    if (previous == state_.candidates.end()) {
      // A closed upload never opens again. This read and that of a live object are free of charge.
      const Result<Record> record = co_await store_.read_record(make_upload_key(upload.object, upload.upload_id));
      if (!record.ok()) co_return record.status();
      state_.needs_sweep |= record->exists;
      if (record->exists) co_return co_await check_entry(upload, find_replaced_attempts(upload));
    }
    Result<UploadGarbage> garbage = co_await find_unreferenced_keys(store_, upload);
    if (!garbage.ok() || garbage->parts.empty()) co_return garbage.status();

    const bool is_known = previous != state_.candidates.end() && previous->second.phase == garbage->phase;
    const Candidate candidate = is_known ? previous->second
                                         : Candidate{store_.get_runtime().now(),
                                                     collector_.objects_.get_write_epochs().current, garbage->phase};
    const bool is_due = upload.has_marker() ? start_time_ >= candidate.first_seen + kCompletionMarkerLifetime &&
                                                  start_settled_epoch_ > candidate.first_seen_epoch
                                            : start_time_ >= candidate.first_seen + kPartSweepInterval;
    if (is_known && is_due) {
      state_.needs_sweep |= upload.is_truncated;
      Status status = (co_await load_collection(store_, upload.upload_id)).status();
      if (status.ok() && garbage->phase == UploadPhase::kUnreferenced)
        status = co_await clear_credits(store_, upload.object, upload.upload_id);
      if (!status.ok()) co_return status;
      AffectedUpload affected{upload.upload_id, upload.object};
      status = co_await collector_.uploads_.erase_garbage(store_, std::move(*garbage),
                                                          {affected.object, affected.delay}, affected.flag_keys);
      if (!affected.flag_keys.empty()) collector_.schedule_upload(store_.get_tenant(), std::move(affected));
      co_return status;
    }
    state_.needs_sweep = true;
    if (candidates_.size() < kMaxCandidateCount) candidates_.emplace(upload.upload_id, candidate);
    co_return co_await check_entry(upload, std::move(*garbage));
  }

  // Garbage that no request has named counts against the quota until it is in an entry.
  Task<Status> check_entry(const UploadKeys& upload, UploadGarbage garbage) {
    if (garbage.byte_count == 0 || upload.has_marker() || !store_.has_format4()) co_return absl::OkStatus();
    const Result<StoredCollection> entry = co_await load_collection(store_, upload.upload_id);
    if (entry.ok() && (entry->state.phase != garbage.phase || entry->garbage_bytes < garbage.byte_count))
      collector_.schedule_upload(store_.get_tenant(), {upload.upload_id, upload.object});
    co_return entry.status();
  }

  PartCollector& collector_;
  TenantStore store_;
  TimePoint start_time_;
  Epoch start_settled_epoch_;
  TenantState& state_;
  Candidates candidates_;  // For the next sweep.
};

PartCollector::PartCollector(Runtime& runtime, ObjectService& objects, BucketCache& buckets, JobEnvironment jobs)
    : runtime_(runtime),
      objects_(objects),
      claimer_(runtime, JobKind::kPartSweep, std::move(jobs),
               {std::bind_front(&PartCollector::take_job_state, this),
                std::bind_front(&PartCollector::handle_job_decision, this)}),
      sweep_finished_(runtime),
      uploads_(runtime, objects, buckets) {
  tasks_.spawn(run_sweeps());
}

void PartCollector::schedule_sweep(TenantId tenant) { tenants_[tenant].needs_sweep = true; }

Task<Status> PartCollector::announce_upload(const TenantStore& store, AffectedUpload& upload, Bytes written_key) {
  (co_await store_collection_intent(store, upload.id, {upload.object, upload.delay})).IgnoreError();
  co_return co_await flag_upload(store, upload, std::move(written_key));
}

Task<Status> PartCollector::announce_current_upload(const TenantStore& store, ObjectName object, Duration delay,
                                                    std::optional<AffectedUpload>& upload) {
  TenantStore free_store = store.make_check_store();
  const Result<Record> record = co_await free_store.read_record(make_object_key(object));
  std::optional<AffectedUpload> current = find_manifest_upload(object, record.value_or(Record()), delay);
  if (!current) co_return absl::OkStatus();
  if (upload) schedule_upload(store.get_tenant(), std::move(*upload));
  upload = std::move(current);
  co_return co_await announce_upload(store, *upload, make_object_key(object));
}

// After a conflict, the object was replaced instead. So only the delete's success or its tombstone shortens the delay.
Task<Status> PartCollector::delete_object_version(TenantStore& store, ObjectName object, Record record) {
  std::optional<AffectedUpload> upload = find_manifest_upload(object, record);
  const auto scheduling = defer_scheduling(store.get_tenant(), upload);
  Bytes metadata;
  if (upload) {
    const Result<bool> can_collect = co_await announce_delete(store, *upload);
    if (!can_collect.ok()) co_return can_collect.status();
    if (!*can_collect) metadata = make_delete_credit(upload->id, record, store.get_timestamp());
  }
  const Status status =
      co_await store.delete_object(make_object_key(object), record.version, nullptr, std::move(metadata));
  if (upload && status.ok()) upload->delay = kDeletedPartsDelay;
  co_return status;
}

Task<Result<bool>> PartCollector::announce_delete(const TenantStore& store, AffectedUpload& upload) {
  if (Status status = co_await flag_upload(store, upload, make_object_key(upload.object)); !status.ok())
    co_return status;
  const Status status = co_await store_collection_intent(store, upload.id, {upload.object, upload.delay});
  if (!store.has_format4()) co_return true;
  if (is_outage(status)) co_return false;
  TenantStore probe_store = store.make_check_store();
  const TimePoint now = store.get_runtime().now();
  probe_store.set_options({.deadline = now + std::min(kMaxProbeDuration, (store.make_deadline() - now) / 4)});
  co_return !is_outage((co_await probe_store.read_record(make_upload_key(upload.object, upload.id))).status());
}

Task<Result<bool>> PartCollector::abort_upload(TenantStore& store, BucketCache& buckets, ObjectName object, UniqueId id,
                                               AbortPrecondition precondition) {
  std::optional<AffectedUpload> upload = AffectedUpload{id, object};
  const auto scheduling = defer_scheduling(store.get_tenant(), upload);
  if (Status status = co_await flag_upload(store, *upload, make_upload_key(object, id)); !status.ok()) co_return status;
  const Status status = co_await store_collection_intent(store, id, {object, kReplacedPartsDelay});
  const bool needs_credit = store.has_format4() && is_outage(status);
  co_return co_await UploadCloser(store, buckets, &uploads_)
      .abort_upload(object, id, needs_credit, std::move(precondition));
}

void PartCollector::schedule_upload(TenantId tenant, AffectedUpload upload) {
  schedule_sweep(tenant);
  uploads_.schedule_upload(tenant, std::move(upload));
}

Task<> PartCollector::sweep_tenant(TenantId tenant, TenantState& state) {
  state.needs_sweep = false;
  TenantStore store(runtime_, objects_, tenant);
  const Status status =
      co_await state.expirer.visit_uploads(store, [this, tenant](AffectedUpload upload, bool has_completion) {
        schedule_sweep(tenant);
        has_completion ? uploads_.schedule_completion(tenant, upload.id, std::move(upload.object))
                       : schedule_upload(tenant, std::move(upload));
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
  const Status parts_status = co_await Sweep::run(*this, tenant, state);
  state.has_failed = !status.ok() && !has_deletions.ok() && !parts_status.ok();
  state.is_sweeping = false;
  --sweep_count_;
  sweep_finished_.notify();
}

Task<> PartCollector::run_sweeps() {
  for (TimePoint time = runtime_.now();; time = std::max(time, runtime_.now() - kPartSweepInterval)) {
    // The jitter keeps gateways that started together from sweeping together.
    time += runtime_.get_random().draw_duration(kPartSweepInterval, kPartSweepInterval * 5 / 4);
    co_await sleep_until(runtime_, time);
    std::erase_if(tenants_, [](const auto& entry) { return !entry.second.needs_sweep && !entry.second.is_sweeping; });
    const auto tenants = std::views::keys(tenants_);
    co_await claimer_.run_round({tenants.begin(), tenants.end()});
  }
}

JobClaimer::JobState PartCollector::take_job_state(TenantId tenant) {
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end()) return {};
  TenantState& state = entry->second;
  if (state.is_sweeping) return {.has_state = true};
  return {.needs_run = std::exchange(state.needs_sweep, false),
          .has_state = !state.candidates.empty() || state.expirer.has_uploads(),
          .has_failed = state.has_failed};
}

Task<> PartCollector::handle_job_decision(TenantId tenant, bool is_granted) {
  if (!is_granted) {
    // A sweep that has ended since the claim keeps its result for the next round.
    const auto entry = tenants_.find(tenant);
    if (entry != tenants_.end() && !entry->second.is_sweeping && !entry->second.needs_sweep) tenants_.erase(entry);
    co_return;
  }
  TenantState& state = tenants_[tenant];
  state.needs_sweep = true;
  if (state.is_sweeping) co_return;
  if (sweep_count_ >= kMaxConcurrentSweepCount) co_await sweep_finished_.wait_until(runtime_.now() + kMaxSweepDelay);
  state.is_sweeping = true;
  ++sweep_count_;
  tasks_.spawn(sweep_tenant(tenant, state));
}

}  // namespace tierq::s3
