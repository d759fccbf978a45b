#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "runtime/signal.h"
#include "server/s3/bucket_cache.h"
#include "server/s3/tenant_store.h"
#include "server/s3/upload_expirer.h"

namespace tierq::s3 {

// Between two sweeps of a tenant's parts. An unreferenced part survives at least this long, for reads in progress.
inline constexpr Duration kPartSweepInterval = 30min;

// How long the parts of a deleted object or an aborted upload stay, for reads in progress.
inline constexpr Duration kDeletedPartsDelay = 1min;

// Between a gateway's sweeps of all tenants, which find the garbage that gateways forgot when they stopped.
inline constexpr Duration kFullSweepInterval = 24h;

// A completion marker protects the parts for at least this long, and until the store refuses its manifest.
inline constexpr Duration kCompletionMarkerLifetime = 24h;

// Deletes the parts that no object and no open upload refers to. Any number of gateways
// may sweep the same tenant. docs/s3-format.md gives the argument that it never deletes a live part.
class PartCollector {
 public:
  using TenantLister = std::function<std::vector<TenantId>()>;

  // `list_tenants` may be empty.
  PartCollector(Runtime& runtime, ObjectService& objects, BucketCache& buckets, TenantLister list_tenants);

  // Call when an authenticated request of `tenant` may have left garbage.
  void schedule_sweep(TenantId tenant);

  // The same for the parts of one upload, which are then collected after `kDeletedPartsDelay`. That is too early for
  // the downloads of a replaced object, so the upload must be aborted, or its object or bucket deleted.
  void schedule_upload(TenantId tenant, UniqueId upload_id);

 private:
  // A closed upload with parts that looked unreferenced.
  struct Candidate {
    TimePoint first_seen;
    Epoch first_seen_epoch = 0;
    bool is_current = false;  // The object's current version comes from this upload.
  };
  using Candidates = std::map<UniqueId, Candidate>;

  struct TenantState {
    bool needs_sweep = false;
    bool is_sweeping = false;
    Candidates candidates;
    UploadExpirer expirer;
  };

  struct ScheduledUpload {
    TimePoint due_time;
    UniqueId id;
    bool deletes_parts = false;  // Otherwise only an interrupted completion is finished.
  };

  class Sweep;

  void enqueue_upload(TenantId tenant, UniqueId upload_id, bool deletes_parts);
  Task<> run_sweeps();
  Task<> sweep_tenant(TenantId tenant, TenantState& state);
  Task<> run_upload_collections(TenantId tenant);
  Task<Status> collect_upload(TenantId tenant, ScheduledUpload upload);

  Runtime& runtime_;
  ObjectService& objects_;
  BucketCache& buckets_;
  TenantLister list_tenants_;
  std::map<TenantId, TenantState> tenants_;
  std::size_t sweep_count_ = 0;  // In progress.
  Signal sweep_finished_;

  // Each entry has a task of its own, so that a throttled tenant does not delay the others.
  std::map<TenantId, std::deque<ScheduledUpload>> uploads_;
  TaskScope tasks_;
};

}  // namespace tierq::s3
