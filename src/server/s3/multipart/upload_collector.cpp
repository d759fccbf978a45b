#include "server/s3/multipart/upload_collector.h"

#include <algorithm>

#include "server/s3/multipart/garbage_erasure.h"
#include "server/s3/multipart/upload_closer.h"
#include "server/s3/multipart/upload_credit.h"
#include "server/s3/s3_limits.h"
#include "storage/store/collection_entry.h"

namespace tierq::s3 {
namespace {

// Of one queue. Further steps are left to the nodes' offers and to the sweeps.
constexpr std::size_t kMaxQueuedStepCount = 100'000;
constexpr std::size_t kMaxRunningStepCount = 8;

// One listing then serves all attempts of an upload's parts in this time.
constexpr Duration kFirstStepDelay = 500ms;

constexpr Duration kOfferPollInterval = 10s;

// A measurement of the usage reads all groups within this time, so one that misses a flag has what the flag covered.
constexpr Duration kFlagRemovalDelay = 300ms;

// From a write's last read of its key or from its flag: one timeout for its shards, and one for its commit.
constexpr Duration kMaxWriteDuration = 2 * kStoreTimeout;

// Between two checks of a manifest. The quota lags by this long after a plain write has replaced it unseen.
constexpr Duration kMaxCheckInterval = 3s;

// Outlasts the checks of a manifest, which go on for `kMaxWriteDuration`.
constexpr Duration kReminderTimeout = kMaxWriteDuration + 10s;

bool is_transient(const Status& status) {
  return is_busy(status) || is_outage(status) || absl::IsAlreadyExists(status);
}

// Shortens `state.delay` if the upload was aborted or its object deleted. The keys of an upload with a marker are left
// to the sweeps. If it sets `is_partial`, some groups were unavailable, and the result is valid only as a lower bound
// on the bytes. Unless `is_erasure`, the result may have only a byte count.
Task<Result<UploadGarbage>> find_garbage(TenantStore& store, UniqueId upload_id, CollectionState& state,
                                         bool is_erasure, bool& is_partial) {
  const Result<Record> record = co_await store.read_record(make_upload_key(state.object, upload_id));
  if (!record.ok()) co_return record.status();
  if (is_abort_tombstone(*record)) state.delay = std::min(state.delay, kDeletedPartsDelay);
  bool is_unreferenced = false;
  if (!record->exists) {
    const Result<Record> object = co_await store.read_record(make_object_key(state.object));
    // No object refers to an aborted upload, so only the deletion waits for the group of the object's key.
    is_partial = absl::IsUnavailable(object.status()) && is_abort_tombstone(*record) && !find_credit(*record);
    if (!object.ok() && !is_partial) co_return object.status();
    const bool is_named = object.ok() && has_upload_id(*object, upload_id);
    is_unreferenced = !is_named || !object->exists;
    if (is_named && !object->exists) state.delay = std::min(state.delay, kDeletedPartsDelay);
  }
  const bool has_object_key = !is_partial;
  // The tenant's rate must not delay the release of its quota. An upload becomes unreferenced only once.
  if (is_unreferenced && !is_erasure) store.set_listings_exempt();
  Result<UploadKeys> upload = co_await list_upload_keys(store, upload_id, is_partial);
  if (!upload.ok()) co_return upload.status();
  if (upload->parts.empty() || upload->has_marker()) co_return UploadGarbage{upload_id};
  if (record->exists) co_return find_replaced_attempts(*upload);
  Result<UploadGarbage> garbage =
      UploadGarbage{upload_id, UploadPhase::kUnreferenced, {}, sum_part_bytes(upload->parts)};
  if (!has_object_key) co_return garbage;
  if (is_erasure || !is_unreferenced) garbage = co_await find_unreferenced_keys(store, std::move(*upload));
  if (garbage.ok() && garbage->phase == UploadPhase::kUnreferenced) {
    if (Status status = co_await clear_credits(store, state.object, upload_id); !status.ok()) co_return status;
  }
  co_return garbage;
}

// A full cluster may refuse the entry, and needs the deletion all the more.
Task<Status> replace_unless_full(TenantStore& store, StoredCollection& entry, Duration next_step_delay) {
  const Status status = co_await replace_collection(store, entry, next_step_delay);
  co_return absl::IsOutOfRange(status) ? absl::OkStatus() : status;
}

}  // namespace

std::optional<UploadCollector::StepId> UploadCollector::Step::get_id() const {
  if (kind != StepKind::kCount && !offered_version) return std::nullopt;
  return StepId(upload_id, state.delay, offered_version);
}

UploadCollector::UploadCollector(Runtime& runtime, ObjectService& objects, BucketCache& buckets)
    : runtime_(runtime), objects_(objects), buckets_(buckets) {
  tasks_.spawn(take_offered_entries());
}

void UploadCollector::schedule_upload(TenantId tenant, AffectedUpload upload) {
  enqueue_step(tenant,
               {.upload_id = upload.id,
                .state = {std::move(upload.object), upload.delay},
                .flag_keys = std::move(upload.flag_keys)},
               kFirstStepDelay);
}

void UploadCollector::watch_manifest(TenantId tenant, AffectedUpload upload) {
  enqueue_step(tenant,
               {.kind = StepKind::kManifestCheck,
                .upload_id = upload.id,
                .state = {std::move(upload.object), upload.delay},
                .flag_keys = std::move(upload.flag_keys),
                .manifest_time = runtime_.now()},
               kFirstStepDelay);
}

// A completion that is still stored after the delay has most likely lost its gateway.
void UploadCollector::schedule_completion(TenantId tenant, UniqueId upload_id, ObjectName object) {
  enqueue_step(tenant, {StepKind::kCompletion, upload_id, {std::move(object)}}, kDeletedPartsDelay);
}

void UploadCollector::schedule_flag_removal(TenantId tenant, UniqueId upload_id, DirtyFlagKeys flag_keys) {
  if (flag_keys.empty()) return;
  enqueue_step(tenant, {.kind = StepKind::kFlagRemoval, .upload_id = upload_id, .flag_keys = std::move(flag_keys)},
               kFlagRemovalDelay);
}

Task<Status> UploadCollector::erase_garbage(TenantStore& store, UploadGarbage garbage, CollectionState state,
                                            DirtyFlagKeys& flag_keys) {
  // The delay has passed, and no other phase follows, so a gateway that takes over a flag need not wait.
  if (garbage.phase == UploadPhase::kUnreferenced) state.delay = {};
  const auto release_flags =
      std::bind_front(&UploadCollector::schedule_flag_removal, this, store.get_tenant(), garbage.upload_id);
  co_return co_await delete_garbage(store, std::move(garbage), std::move(state), flag_keys, release_flags);
}

void UploadCollector::enqueue_step(TenantId tenant, Step step, Duration delay) {
  const auto [entry, is_new] = queues_.try_emplace({tenant, step.kind}, runtime_);
  TenantQueue& queue = entry->second;
  TimePoint due_time = runtime_.now() + delay;
  const std::optional<StepId> id = step.get_id();
  if (const auto earlier = id ? queue.steps_by_id.find(*id) : queue.steps_by_id.end();
      earlier != queue.steps_by_id.end()) {
    auto node = queue.steps.extract(earlier->second);
    due_time = std::min(due_time, node.key());
    node.mapped().flag_keys.merge(step.flag_keys);
    step.flag_keys = std::move(node.mapped().flag_keys);
  }
  if (queue.steps.size() == kMaxQueuedStepCount) return;
  const auto position = queue.steps.emplace(due_time, std::move(step));
  if (id) queue.steps_by_id[*id] = position;
  queue.changed.notify();
  if (is_new) tasks_.spawn(run_queue(entry->first, queue));
}

Task<> UploadCollector::take_offered_entries() {
  while (true) {
    co_await sleep_for(runtime_, kOfferPollInterval);
    for (const auto& [tenant, key, version] : co_await objects_.take_overdue_collections()) {
      if (const std::optional<UniqueId> upload_id = parse_collection_key(key))
        enqueue_step(tenant, {.upload_id = *upload_id, .offered_version = version}, {});
      if (const std::optional<UniqueId> upload_id = parse_dirty_flag_key(key))
        enqueue_step(tenant, {.upload_id = *upload_id, .offered_version = version, .flag_keys = {key}}, {});
    }
  }
}

Task<> UploadCollector::run_queue(QueueId id, TenantQueue& queue) {
  while (!queue.steps.empty() || queue.running_count > 0) {
    const bool can_start = !queue.steps.empty() && queue.running_count < kMaxRunningStepCount;
    if (const TimePoint due_time = can_start ? queue.steps.begin()->first : kNever; runtime_.now() < due_time) {
      co_await queue.changed.wait_until(due_time);
      continue;
    }
    ++queue.running_count;
    if (const auto step_id = queue.steps.begin()->second.get_id()) queue.steps_by_id.erase(*step_id);
    tasks_.spawn(run_queued_step(id.first, queue, std::move(queue.steps.extract(queue.steps.begin()).mapped())));
  }
  queues_.erase(id);
}

Task<> UploadCollector::run_queued_step(TenantId tenant, TenantQueue& queue, Step step) {
  TenantStore store(runtime_, objects_, tenant);
  store.set_must_wait();  // Otherwise the garbage of a tenant with a full queue would keep counting.
  const Status status = co_await run_step(store, step);
  if (!status.ok() && (!is_transient(status) || step.retry_delay == kDeletedPartsDelay)) {
    runtime_.get_logger().warn("collecting the S3 upload {} of tenant {} failed: {}", format_id(step.upload_id), tenant,
                               status.ToString());
  }
  // The nodes repeat their offers, but the steps for an upload's entry and flags may just have conflicted.
  if (step.offered_version ? absl::IsAlreadyExists(status) : is_transient(status)) {
    const Duration delay = std::exchange(step.retry_delay, std::min(2 * step.retry_delay, kDeletedPartsDelay));
    enqueue_step(tenant, std::move(step), delay);
  }
  --queue.running_count;
  queue.changed.notify();
}

Task<Status> UploadCollector::run_step(TenantStore& store, Step& step) {
  if (step.kind == StepKind::kManifestCheck || step.kind == StepKind::kManifestRecheck)
    return check_manifest(store, step);
  if (step.kind == StepKind::kFlagRemoval) return remove_dirty_flags(store, step.flag_keys);
  return step.kind == StepKind::kCompletion ? finish_completion(store, step) : advance_collection(store, step);
}

Task<Status> UploadCollector::finish_completion(TenantStore& store, const Step& step) {
  auto upload = co_await load_upload(store, step.state.object, step.upload_id, /*reads_state=*/true);
  if (!upload.ok() || !upload->has_value() || !(*upload)->state.completion) co_return upload.status();
  co_return co_await UploadCloser(store, buckets_, this).finish_completion(std::move(**upload));
}

Task<Status> UploadCollector::check_manifest(TenantStore& store, Step& step) {
  const TenantId tenant = store.get_tenant();
  const Duration age = runtime_.now() - step.manifest_time;
  const Result<Record> object = co_await store.read_record(make_object_key(step.state.object));
  if (!object.ok()) co_return object.status();
  if (object->exists && has_upload_id(*object, step.upload_id)) {
    // A reminder replaces the commit's flag, which would turn a full tenant's 507 into 503 until the last check.
    if (std::exchange(step.kind, StepKind::kManifestRecheck) == StepKind::kManifestCheck) {
      DirtyFlagKeys reminder_keys;
      (co_await store_reminder(store, step.upload_id, step.state, kReminderTimeout, reminder_keys)).IgnoreError();
      schedule_flag_removal(tenant, step.upload_id, std::exchange(step.flag_keys, std::move(reminder_keys)));
    }
    if (age < kMaxWriteDuration) {
      enqueue_step(tenant, step, std::min(age, kMaxCheckInterval));
    } else {
      schedule_flag_removal(tenant, step.upload_id, std::move(step.flag_keys));
    }
    co_return absl::OkStatus();
  }
  const Result<Record> upload = co_await store.read_record(make_upload_key(step.state.object, step.upload_id));
  if (!upload.ok()) co_return upload.status();
  const Result<StoredCollection> entry = co_await load_collection(store, step.upload_id);
  if (upload->exists || (entry.ok() && entry->state.phase == UploadPhase::kUnreferenced)) {
    schedule_flag_removal(tenant, step.upload_id, std::move(step.flag_keys));
  } else {
    enqueue_step(tenant, {.upload_id = step.upload_id, .state = step.state, .flag_keys = std::move(step.flag_keys)},
                 {});
  }
  co_return absl::OkStatus();
}

Task<Status> UploadCollector::advance_collection(TenantStore& store, Step& step) {
  const bool is_flag_offered = step.offered_version && !step.flag_keys.empty();
  if (is_flag_offered) {
    const Result<StoredCollection> flag = co_await load_collection(store, step.upload_id, *step.flag_keys.begin());
    if (!flag.ok() || flag->version != step.offered_version) co_return flag.status();
    step.state = flag->state;
  }
  const Status status = co_await advance_entry(store, step, step.offered_version && !is_flag_offered);
  if (status.ok()) schedule_flag_removal(store.get_tenant(), step.upload_id, std::exchange(step.flag_keys, {}));
  // The write that an offered flag covers may still be in progress.
  if (status.ok() && is_flag_offered && step.state.phase != UploadPhase::kUnreferenced)
    enqueue_step(store.get_tenant(), {StepKind::kCount, step.upload_id, {step.state.object, kReplacedPartsDelay}},
                 kMaxWriteDuration);
  // In a later phase the entry subtracts all garbage, until a deletion begins under a flag. An offered entry that was
  // unreadable has not named its object.
  const bool is_dirty = step.state.phase == UploadPhase::kUnknown || !step.flag_keys.empty();
  if (is_outage(status) && is_dirty && !step.state.object.bucket.empty())
    (co_await store_stalled_flag(store, step.upload_id, step.state, step.flag_keys)).IgnoreError();
  co_return status;
}

// The entry exists before the listing, so a gateway that deletes a listed key makes the last write fail.
Task<Status> UploadCollector::advance_entry(TenantStore& store, Step& step, bool is_entry_offered) {
  Result<StoredCollection> entry = co_await load_collection(store, step.upload_id);
  if (!entry.ok()) co_return entry.status();
  const bool is_announced = entry->exists() && entry->state.phase == UploadPhase::kUnknown && !is_entry_offered;
  if (is_entry_offered) {
    if (entry->version != step.offered_version) co_return absl::OkStatus();
    step.state = entry->state;
    if (step.state.phase > UploadPhase::kOpen && step.kind != StepKind::kErasure) {
      enqueue_step(store.get_tenant(), {StepKind::kErasure, step.upload_id, {}, step.offered_version}, {});
      co_return absl::OkStatus();
    }
  } else if (entry->exists()) {
    step.state.delay = std::min(step.state.delay, entry->state.delay);
  } else {
    entry->state = step.state;
    if (Status status = co_await replace_unless_full(store, *entry, {}); !status.ok()) co_return status;
  }

  bool is_partial = false;
  const bool is_erasure = step.kind == StepKind::kErasure;
  Result<UploadGarbage> garbage = co_await find_garbage(store, step.upload_id, step.state, is_erasure, is_partial);
  if (!garbage.ok()) co_return garbage.status();
  if (is_partial) {
    // In an entry's own phase, another gateway may have taken out a key that it has yet to delete.
    if (entry->exists() && garbage->phase != entry->state.phase && garbage->byte_count > entry->garbage_bytes) {
      entry->garbage_bytes = garbage->byte_count;
      if (Status status = co_await replace_unless_full(store, *entry, {}); !status.ok()) co_return status;
    }
    co_return absl::UnavailableError("some groups are unavailable, and may hold further parts");
  }
  const bool is_unreferenced = garbage->phase == UploadPhase::kUnreferenced;
  // Another request may have announced a write that it has yet to commit, so the entry stays until the nodes offer it.
  if (is_announced && !is_unreferenced && garbage->phase != UploadPhase::kUnknown) {
    entry->garbage_bytes = garbage->byte_count;
    co_return co_await replace_unless_full(store, *entry, {});
  }
  // The sweeps delete the pointers of a current object.
  if (garbage->byte_count == 0 && !is_unreferenced) co_return co_await remove_collection(store, *entry);
  const bool is_open = garbage->phase == UploadPhase::kOpen;
  if (is_erasure && garbage->phase == step.state.phase)
    co_return co_await erase_garbage(store, std::move(*garbage), step.state, step.flag_keys);

  const CollectionState state{step.state.object, is_unreferenced ? step.state.delay : kReplacedPartsDelay,
                              garbage->phase};
  // Another first step has started the delay, which a write would start again.
  const bool is_recorded = is_unreferenced && entry->state.phase == state.phase && entry->state.delay == state.delay &&
                           entry->garbage_bytes == garbage->byte_count;
  if (!is_recorded) {
    entry->state = state;
    entry->garbage_bytes = entry->exists() ? garbage->byte_count : 0;
    if (Status status = co_await replace_unless_full(store, *entry, state.delay); !status.ok()) co_return status;
    if (!is_open) enqueue_step(store.get_tenant(), {StepKind::kErasure, step.upload_id, state}, state.delay);
  }
  step.state.phase = state.phase;
  co_return absl::OkStatus();
}

}  // namespace tierq::s3
