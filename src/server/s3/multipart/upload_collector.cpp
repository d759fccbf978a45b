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

bool is_transient(const Status& status) {
  return is_busy(status) || absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) ||
         absl::IsAlreadyExists(status);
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

UploadCollector::UploadCollector(Runtime& runtime, ObjectService& objects, BucketCache& buckets)
    : runtime_(runtime), objects_(objects), buckets_(buckets) {
  tasks_.spawn(take_offered_entries());
}

void UploadCollector::schedule_upload(TenantId tenant, UniqueId upload_id, CollectionState state) {
  const std::pair id(upload_id, state.delay);
  const auto queue = queues_.find(tenant);
  if (queue != queues_.end() && queue->second.first_steps.contains(id)) return;
  if (enqueue_step(tenant, {upload_id, std::move(state)}, kFirstStepDelay)) queues_.at(tenant).first_steps.insert(id);
}

// A completion that is still stored after the delay has most likely lost its gateway.
void UploadCollector::schedule_completion(TenantId tenant, UniqueId upload_id, ObjectName object) {
  enqueue_step(tenant, {.upload_id = upload_id, .state = {std::move(object)}, .is_completion = true},
               kDeletedPartsDelay);
}

bool UploadCollector::enqueue_step(TenantId tenant, Step step, Duration delay) {
  const auto [entry, is_new] = queues_.try_emplace(tenant, runtime_);
  TenantQueue& queue = entry->second;
  if (queue.steps.size() == kMaxQueuedStepCount) return false;
  queue.steps.emplace(runtime_.now() + delay, std::move(step));
  queue.changed.notify();
  if (is_new) tasks_.spawn(run_queue(tenant, queue));
  return true;
}

Task<> UploadCollector::take_offered_entries() {
  while (true) {
    co_await sleep_for(runtime_, kOfferPollInterval);
    for (const auto& [tenant, key, version] : co_await objects_.take_overdue_collections()) {
      if (const std::optional<UniqueId> upload_id = parse_collection_key(key))
        enqueue_step(tenant, {.upload_id = *upload_id, .offered_version = version}, {});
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
    tasks_.spawn(run_step(tenant, queue, std::move(queue.steps.extract(queue.steps.begin()).mapped())));
  }
  queues_.erase(tenant);
}

Task<> UploadCollector::run_step(TenantId tenant, TenantQueue& queue, Step step) {
  TenantStore store(runtime_, objects_, tenant);
  store.set_must_wait();  // Otherwise the garbage of a tenant with a full queue would keep counting.
  const Status status =
      co_await (step.is_completion ? finish_completion(store, step) : advance_collection(store, step));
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

// The entry exists before the listing, so a gateway that deletes a listed key makes the last write fail.
Task<Status> UploadCollector::advance_collection(TenantStore& store, Step& step) {
  Result<StoredCollection> entry = co_await load_collection(store, step.upload_id);
  if (!entry.ok()) co_return entry.status();
  const bool is_announced = entry->exists() && entry->state.phase == UploadPhase::kUnknown && !step.offered_version;
  if (step.offered_version) {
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
  if (garbage->phase == step.state.phase && !is_open) co_return co_await delete_garbage(store, std::move(*garbage));

  entry->state = {step.state.object, is_unreferenced ? step.state.delay : kReplacedPartsDelay, garbage->phase};
  entry->garbage_bytes = entry->exists() ? garbage->byte_count : 0;
  if (Status status = co_await replace_unless_full(store, *entry, entry->state.delay); !status.ok()) co_return status;
  if (!is_open) enqueue_step(store.get_tenant(), {step.upload_id, entry->state}, entry->state.delay);
  co_return absl::OkStatus();
}

}  // namespace tierq::s3
