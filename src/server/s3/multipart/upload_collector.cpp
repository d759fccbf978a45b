#include "server/s3/multipart/upload_collector.h"

#include <algorithm>

#include "server/s3/multipart/upload_closer.h"
#include "server/s3/multipart/upload_credit.h"
#include "storage/store/collection_entry.h"

namespace tierq::s3 {
namespace {

// Of one tenant. Further steps are left to the nodes' offers and to the sweeps.
constexpr std::size_t kMaxQueuedStepCount = 100'000;
constexpr std::size_t kMaxRunningStepCount = 8;

// One listing then serves all attempts of an upload's parts in this time.
constexpr Duration kFirstStepDelay = 500ms;

constexpr Duration kOfferPollInterval = 10s;

// A ledger has normally counted a step's writes after this time.
constexpr Duration kFlagRemovalDelay = 4s;

bool is_transient(const Status& status) {
  return is_busy(status) || is_outage(status) || absl::IsAlreadyExists(status);
}

// Shortens `state.delay` if the upload was aborted. The keys of an upload with a marker are left to the sweeps.
// If it sets `is_partial`, some groups were unavailable, and the result is valid only as a lower bound on the bytes.
Task<Result<UploadGarbage>> find_garbage(TenantStore& store, UniqueId upload_id, CollectionState& state,
                                         bool& is_partial) {
  const Result<Record> record = co_await store.read_record(make_upload_key(state.object, upload_id));
  if (!record.ok()) co_return record.status();
  if (is_abort_tombstone(*record)) state.delay = kDeletedPartsDelay;
  Result<UploadKeys> listed = co_await list_upload_keys(store, upload_id, is_partial);
  if (!listed.ok()) co_return listed.status();
  UploadKeys& upload = *listed;
  if (upload.parts.empty() || upload.has_marker()) co_return UploadGarbage{upload_id};
  if (record->exists) co_return find_replaced_attempts(upload);
  UploadGarbage all_keys{upload_id, UploadPhase::kUnreferenced};
  for (const ListedPartKey& part : upload.parts) all_keys.byte_count += part.byte_count;
  Result<UploadGarbage> garbage = co_await find_unreferenced_keys(store, std::move(upload));
  if (garbage.ok() && garbage->phase == UploadPhase::kUnreferenced) {
    if (Status status = co_await clear_credits(store, state.object, upload_id); !status.ok()) co_return status;
  }
  // No object refers to an aborted upload, so only the deletion waits for the group of the object's key.
  if (!absl::IsUnavailable(garbage.status()) || !is_abort_tombstone(*record) || find_credit(*record)) co_return garbage;
  is_partial = true;
  co_return all_keys;
}

// A full cluster may refuse the entry, and needs the deletion all the more.
Task<Status> replace_unless_full(TenantStore& store, StoredCollection& entry, Duration next_step_delay) {
  const Status status = co_await replace_collection(store, entry, next_step_delay);
  co_return absl::IsOutOfRange(status) ? absl::OkStatus() : status;
}

}  // namespace

std::optional<UploadCollector::FirstStepId> UploadCollector::Step::get_first_step_id() const {
  if (state.phase != UploadPhase::kUnknown || offered_version || finish_time || is_completion) return std::nullopt;
  return FirstStepId(upload_id, state.delay);
}

UploadCollector::UploadCollector(Runtime& runtime, ObjectService& objects, BucketCache& buckets)
    : runtime_(runtime), objects_(objects), buckets_(buckets) {
  tasks_.spawn(take_offered_entries());
}

void UploadCollector::schedule_upload(TenantId tenant, UniqueId upload_id, CollectionState state,
                                      DirtyFlagKeys flag_keys) {
  enqueue_step(tenant, {.upload_id = upload_id, .state = std::move(state), .flag_keys = std::move(flag_keys)},
               kFirstStepDelay);
}

// A completion that is still stored after the delay has most likely lost its gateway.
void UploadCollector::schedule_completion(TenantId tenant, UniqueId upload_id, ObjectName object) {
  enqueue_step(tenant, {.upload_id = upload_id, .state = {std::move(object)}, .is_completion = true},
               kDeletedPartsDelay);
}

void UploadCollector::enqueue_step(TenantId tenant, Step step, Duration delay) {
  const auto [entry, is_new] = queues_.try_emplace(tenant, runtime_);
  TenantQueue& queue = entry->second;
  TimePoint due_time = runtime_.now() + delay;
  const std::optional<FirstStepId> id = step.get_first_step_id();
  if (const auto earlier = id ? queue.first_steps.find(*id) : queue.first_steps.end();
      earlier != queue.first_steps.end()) {
    auto node = queue.steps.extract(earlier->second);
    due_time = std::min(due_time, node.key());
    node.mapped().flag_keys.merge(step.flag_keys);
    step.flag_keys = std::move(node.mapped().flag_keys);
  }
  if (queue.steps.size() == kMaxQueuedStepCount) return;
  const auto position = queue.steps.emplace(due_time, std::move(step));
  if (id) queue.first_steps[*id] = position;
  queue.changed.notify();
  if (is_new) tasks_.spawn(run_queue(tenant, queue));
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

Task<> UploadCollector::run_queue(TenantId tenant, TenantQueue& queue) {
  while (!queue.steps.empty() || queue.running_count > 0) {
    const bool can_start = !queue.steps.empty() && queue.running_count < kMaxRunningStepCount;
    if (const TimePoint due_time = can_start ? queue.steps.begin()->first : kNever; runtime_.now() < due_time) {
      co_await queue.changed.wait_until(due_time);
      continue;
    }
    ++queue.running_count;
    if (const auto id = queue.steps.begin()->second.get_first_step_id()) queue.first_steps.erase(*id);
    tasks_.spawn(run_step(tenant, queue, std::move(queue.steps.extract(queue.steps.begin()).mapped())));
  }
  queues_.erase(tenant);
}

Task<> UploadCollector::run_step(TenantId tenant, TenantQueue& queue, Step step) {
  TenantStore store(runtime_, objects_, tenant);
  store.set_must_wait();  // Otherwise the garbage of a tenant with a full queue would keep counting.
  Status status;
  if (step.finish_time) {
    status = co_await remove_flags(store, step);
  } else if (step.is_completion) {
    status = co_await finish_completion(store, step);
  } else {
    status = co_await advance_collection(store, step);
  }
  if (!status.ok() && (!is_transient(status) || step.retry_delay == kDeletedPartsDelay)) {
    runtime_.get_logger().warn("collecting the S3 upload {} of tenant {} failed: {}", format_id(step.upload_id), tenant,
                               status.ToString());
  }
  // The nodes repeat their offers.
  if (is_transient(status) && !step.offered_version) {
    const Duration delay = std::exchange(step.retry_delay, std::min(2 * step.retry_delay, kDeletedPartsDelay));
    enqueue_step(tenant, std::move(step), delay);
  }
  --queue.running_count;
  queue.changed.notify();
}

Task<Status> UploadCollector::finish_completion(TenantStore& store, const Step& step) {
  auto upload = co_await load_upload(store, step.state.object, step.upload_id, /*reads_state=*/true);
  if (!upload.ok() || !upload->has_value() || !(*upload)->state.completion) co_return upload.status();
  co_return co_await UploadCloser(store, buckets_).finish_completion(std::move(**upload));
}

Task<Status> UploadCollector::remove_flags(TenantStore& store, Step& step) {
  if (!objects_.is_usage_counted(store.get_tenant(), *step.finish_time))
    co_return absl::UnavailableError("the usage ledger has not counted all groups since the collection");
  co_return co_await remove_dirty_flags(store, step.flag_keys);
}

Task<Status> UploadCollector::advance_collection(TenantStore& store, Step& step) {
  const bool is_flag_offered = step.offered_version && !step.flag_keys.empty();
  if (is_flag_offered) {
    const Result<StoredCollection> flag = co_await load_collection(store, step.upload_id, *step.flag_keys.begin());
    if (!flag.ok() || flag->version != step.offered_version) co_return flag.status();
    step.state = flag->state;
  }
  const Status status = co_await advance_entry(store, step, step.offered_version && !is_flag_offered);
  if (status.ok() && !step.flag_keys.empty()) {
    enqueue_step(store.get_tenant(), {step.upload_id, {}, step.offered_version, step.flag_keys, runtime_.now()},
                 kFlagRemovalDelay);
  }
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
  } else if (entry->exists()) {
    step.state.delay = std::min(step.state.delay, entry->state.delay);
  } else {
    entry->state = step.state;
    if (Status status = co_await replace_unless_full(store, *entry, {}); !status.ok()) co_return status;
  }

  bool is_partial = false;
  Result<UploadGarbage> garbage = co_await find_garbage(store, step.upload_id, step.state, is_partial);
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
  if (garbage->phase == step.state.phase && !is_open)
    co_return co_await delete_garbage(store, std::move(*garbage), step.state, step.flag_keys);

  entry->state = {step.state.object, is_unreferenced ? step.state.delay : kReplacedPartsDelay, garbage->phase};
  entry->garbage_bytes = entry->exists() ? garbage->byte_count : 0;
  if (Status status = co_await replace_unless_full(store, *entry, entry->state.delay); !status.ok()) co_return status;
  if (!is_open) enqueue_step(store.get_tenant(), {step.upload_id, entry->state}, entry->state.delay);
  co_return absl::OkStatus();
}

}  // namespace tierq::s3
