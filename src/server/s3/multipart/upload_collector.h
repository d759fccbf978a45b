#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include "runtime/signal.h"
#include "server/s3/bucket/bucket_cache.h"
#include "server/s3/multipart/affected_upload.h"
#include "server/s3/multipart/upload_garbage.h"

namespace tierq::s3 {

// Collects single uploads in two steps. The first stores the size of the upload's garbage in its collection entry. The
// second follows after the delay, and deletes the garbage if the upload is still in the same phase. The nodes offer the
// entries and dirty flags of gateways that have stopped. A step's flags are removed after its success.
class UploadCollector {
 public:
  UploadCollector(Runtime& runtime, ObjectService& objects, BucketCache& buckets);

  // Schedules the first step, unless it is scheduled already. That step takes over `upload.flag_keys`.
  void schedule_upload(TenantId tenant, AffectedUpload upload);

  // Call after an attempt to commit the upload's manifest. A plain write that has read the key earlier replaces that
  // without seeing it. So this reads the key for as long as such a write can take, and then runs `schedule_upload`.
  void watch_manifest(TenantId tenant, AffectedUpload upload);

  // Finishes the upload's stored completion later, if it still has one.
  void schedule_completion(TenantId tenant, UniqueId upload_id, ObjectName object);

  // Runs `delete_garbage`. After a failure, `flag_keys` has the flags that must stay until a first step has succeeded.
  Task<Status> erase_garbage(TenantStore& store, UploadGarbage garbage, CollectionState state,
                             DirtyFlagKeys& flag_keys);

 private:
  // A tenant has a queue for each kind, so that no backlog of one delays another.
  enum class StepKind : std::uint8_t { kCount, kErasure, kManifestCheck, kManifestRecheck, kFlagRemoval, kCompletion };

  using QueueId = std::pair<TenantId, StepKind>;
  using StepId = std::tuple<UniqueId, Duration, std::optional<Version>>;  // The upload, its delay, and the offer.

  struct Step {
    // Queued steps with the same id are joined. Only first steps and offers have one.
    [[nodiscard]] std::optional<StepId> get_id() const;

    StepKind kind = StepKind::kCount;
    UniqueId upload_id;
    CollectionState state;                   // `delay` has passed since `phase` was seen.
    std::optional<Version> offered_version;  // If set, the entry or the only flag with this version has the state.
    DirtyFlagKeys flag_keys;
    TimePoint manifest_time;  // Of the end of its commit, with `kManifestCheck` and `kManifestRecheck`.
    Duration retry_delay = 1s;
  };

  struct TenantQueue {
    explicit TenantQueue(Runtime& runtime) : changed(runtime) {}

    std::multimap<TimePoint, Step> steps;
    std::map<StepId, std::multimap<TimePoint, Step>::iterator> steps_by_id;
    std::size_t running_count = 0;
    Signal changed;
  };

  // Drops the step if its queue is full.
  void enqueue_step(TenantId tenant, Step step, Duration delay);
  void schedule_flag_removal(TenantId tenant, UniqueId upload_id, DirtyFlagKeys flag_keys);
  Task<> take_offered_entries();
  Task<> run_queue(QueueId id, TenantQueue& queue);
  Task<> run_queued_step(TenantId tenant, TenantQueue& queue, Step step);
  Task<Status> run_step(TenantStore& store, Step& step);
  Task<Status> advance_collection(TenantStore& store, Step& step);
  Task<Status> advance_entry(TenantStore& store, Step& step, bool is_entry_offered);
  Task<Status> check_manifest(TenantStore& store, Step& step);
  Task<Status> finish_completion(TenantStore& store, const Step& step);

  Runtime& runtime_;
  ObjectService& objects_;
  BucketCache& buckets_;
  std::map<QueueId, TenantQueue> queues_;  // Each has a task, so that a throttled tenant does not delay the others.
  TaskScope tasks_;
};

}  // namespace tierq::s3
