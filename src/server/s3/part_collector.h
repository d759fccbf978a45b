#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "runtime/signal.h"
#include "server/s3/tenant_store.h"

namespace tierq::s3 {

// Between two sweeps of a tenant's parts. An unreferenced part survives at least this long, for reads in progress.
inline constexpr Duration kPartSweepInterval = 30min;

// How long the parts of a deleted object or an aborted upload stay, for reads in progress.
inline constexpr Duration kDeletedPartsDelay = 1min;

// Between a gateway's sweeps of all tenants, which find the garbage that gateways forgot when they stopped.
inline constexpr Duration kFullSweepInterval = 24h;

// How long the marker of a completion that failed or crashed protects the parts. Its manifest may still be committed.
inline constexpr Duration kCompletionMarkerLifetime = 24h;

// An upload that is open for longer is aborted.
inline constexpr Duration kUploadLifetime = 7 * 24h;

// Deletes the parts that no object and no open upload refers to. It keeps no durable state, and any number of gateways
// may sweep the same tenant. docs/s3-format.md gives the argument that it never deletes a live part.
class PartCollector {
 public:
  using TenantLister = std::function<std::vector<TenantId>()>;

  // `list_tenants` may be empty.
  PartCollector(Runtime& runtime, ObjectService& objects, TenantLister list_tenants);

  // Call when an authenticated request of `tenant` may have left garbage.
  void schedule_sweep(TenantId tenant);

  // The same for the parts of one upload, which are then collected after `kDeletedPartsDelay`.
  void schedule_upload(TenantId tenant, UniqueId upload_id);

 private:
  // A closed upload with parts that looked unreferenced.
  struct Candidate {
    TimePoint first_seen;
    bool is_current = false;  // The object's current version comes from this upload.
  };
  using Candidates = std::map<UniqueId, Candidate>;

  struct TenantState {
    bool needs_sweep = false;
    bool lists_uploads = false;  // The next sweep also finds the uploads that have no part.
    Candidates candidates;
  };

  struct ScheduledUpload {
    TimePoint due_time;
    TenantId tenant = 0;
    UniqueId id;
  };

  class Sweep;

  [[nodiscard]] bool is_expired(const UploadMetadata& upload) const;
  void enqueue_upload(TenantId tenant, UniqueId upload_id);
  Task<> run_sweeps();
  Task<> run_upload_collections();
  Task<Status> collect_upload(ScheduledUpload upload);

  Runtime& runtime_;
  ObjectService& objects_;
  TenantLister list_tenants_;
  std::map<TenantId, TenantState> tenants_;
  std::deque<ScheduledUpload> uploads_;

  // Wall time minus monotonic time when a client's signature last agreed with the wall clock. Uploads expire by this,
  // so that a gateway whose clock is days ahead aborts none.
  std::optional<Duration> verified_clock_offset_;
  Signal upload_signal_;
  TaskScope tasks_;
};

}  // namespace tierq::s3
