#pragma once

#include <map>
#include <optional>
#include <utility>

#include "runtime/signal.h"
#include "server/s3/bucket/bucket_cache.h"
#include "server/s3/multipart/upload_garbage.h"

namespace tierq::s3 {

// How long the parts of a deleted object or an aborted upload stay, for reads in progress.
inline constexpr Duration kDeletedPartsDelay = 1min;

// The same for all other unreferenced parts, such as those of a replaced object.
inline constexpr Duration kReplacedPartsDelay = 30min;

// Collects single uploads in two steps. The first stores the size of the upload's garbage in its collection entry. The
// second follows after the delay, and deletes the garbage if the upload is still in the same phase. The nodes offer the
// entries and dirty flags of gateways that have stopped. A step's flags are removed once a ledger has counted its
// result.
class UploadCollector {
 public:
  UploadCollector(Runtime& runtime, ObjectService& objects, BucketCache& buckets);

  // Schedules the first step, unless it is scheduled already. That step takes over `flag_keys`.
  void schedule_upload(TenantId tenant, UniqueId upload_id, CollectionState state, DirtyFlagKeys flag_keys = {});

  // Finishes the upload's stored completion later, if it still has one.
  void schedule_completion(TenantId tenant, UniqueId upload_id, ObjectName object);

 private:
  using FirstStepId = std::pair<UniqueId, Duration>;  // The upload and its delay.

  struct Step {
    // Returns no value unless this step is from `schedule_upload`.
    [[nodiscard]] std::optional<FirstStepId> get_first_step_id() const;

    UniqueId upload_id;
    CollectionState state;                   // `delay` has passed since `phase` was seen.
    std::optional<Version> offered_version;  // If set, the entry or the only flag with this version has the state.
    DirtyFlagKeys flag_keys;
    std::optional<TimePoint> finish_time;  // If set, only the removal of the flags remains.
    bool is_completion = false;
    Duration retry_delay = 1s;
  };

  struct TenantQueue {
    explicit TenantQueue(Runtime& runtime) : changed(runtime) {}

    std::multimap<TimePoint, Step> steps;
    std::map<FirstStepId, std::multimap<TimePoint, Step>::iterator> first_steps;
    std::size_t running_count = 0;
    Signal changed;
  };

  // Joins first steps with the same id. Drops the step if the tenant's queue is full.
  void enqueue_step(TenantId tenant, Step step, Duration delay);
  Task<> take_offered_entries();
  Task<> run_queue(TenantId tenant, TenantQueue& queue);
  Task<> run_step(TenantId tenant, TenantQueue& queue, Step step);
  Task<Status> advance_collection(TenantStore& store, Step& step);
  Task<Status> advance_entry(TenantStore& store, Step& step, bool is_entry_offered);
  Task<Status> remove_flags(TenantStore& store, Step& step);
  Task<Status> finish_completion(TenantStore& store, const Step& step);

  Runtime& runtime_;
  ObjectService& objects_;
  BucketCache& buckets_;
  std::map<TenantId, TenantQueue> queues_;  // Each has a task, so that a throttled tenant does not delay the others.
  TaskScope tasks_;
};

}  // namespace tierq::s3
