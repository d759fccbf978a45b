#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "runtime/signal.h"
#include "server/s3/job_claimer.h"
#include "server/s3/multipart/stored_upload.h"
#include "server/s3/multipart/upload_collector.h"
#include "server/s3/multipart/upload_expirer.h"

namespace tierq::s3 {

// Between two sweeps of a tenant's parts. An unreferenced part survives at least this long, for reads in progress.
inline constexpr Duration kPartSweepInterval = kReplacedPartsDelay;

// A completion marker protects the parts for at least this long, and until the store refuses its manifest.
inline constexpr Duration kCompletionMarkerLifetime = 24h;

// Deletes the parts that no object and no open upload refers to. Requests name the uploads that they may have left
// garbage in, and sweeps find the rest. One thread sweeps a tenant, but any number may. docs/developers/s3-format.md
// gives the argument that it never deletes a live part.
class PartCollector {
 public:
  PartCollector(Runtime& runtime, ObjectService& objects, BucketCache& buckets, JobEnvironment jobs);

  // Call when an authenticated request of `tenant` may have left garbage.
  void schedule_sweep(TenantId tenant);

  // Call before the write of `written_key`, so that another gateway collects `upload` if this one stops. It needs only
  // the group of that key. After a failure, the write must not begin. `schedule_upload` follows in any case.
  static Task<Status> announce_upload(const TenantStore& store, AffectedUpload& upload, Bytes written_key);

  // The same before the delete of the upload's object. Yields false if the collector lacks a group that it needs, so
  // that only `delete_object_version` would take the parts off the quota.
  static Task<Result<bool>> announce_delete(const TenantStore& store, AffectedUpload& upload);

  // The same for the upload of the object's current version. Unless that has no parts or is unreadable, it schedules
  // the earlier value of `upload`, and replaces it.
  Task<Status> announce_current_upload(const TenantStore& store, ObjectName object, Duration delay,
                                       std::optional<AffectedUpload>& upload);

  // Deletes `record`, of the key of `object`, and collects its parts. Fails with kAlreadyExists, and without effect, if
  // the key has another version.
  Task<Status> delete_object_version(TenantStore& store, ObjectName object, Record record);

  // Aborts an upload, and collects its parts. Yields false if it was closed already.
  Task<Result<bool>> abort_upload(TenantStore& store, BucketCache& buckets, ObjectName object, UniqueId id,
                                  AbortPrecondition precondition = {});

  // Call after the write, whatever its result.
  void schedule_upload(TenantId tenant, AffectedUpload upload);

  // The result calls `schedule_upload` at its destruction if `upload` has a value then, so also for a cancelled
  // request.
  [[nodiscard]] auto defer_scheduling(TenantId tenant, std::optional<AffectedUpload>& upload) {
    return absl::Cleanup([this, tenant, &upload] {
      if (upload) schedule_upload(tenant, std::move(*upload));
    });
  }

  UploadCollector& get_upload_collector() { return uploads_; }

 private:
  // A closed upload with parts that looked unreferenced.
  struct Candidate {
    TimePoint first_seen;
    Epoch first_seen_epoch = 0;
    UploadPhase phase = UploadPhase::kUnknown;
  };
  using Candidates = std::map<UniqueId, Candidate>;

  struct TenantState {
    bool needs_sweep = false;
    bool is_sweeping = false;
    bool has_failed = false;  // Every step of the last sweep.
    Candidates candidates;
    UploadExpirer expirer;
  };

  class Sweep;

  Task<> run_sweeps();
  JobClaimer::JobState take_job_state(TenantId tenant);
  Task<> handle_job_decision(TenantId tenant, bool is_granted);
  Task<> sweep_tenant(TenantId tenant, TenantState& state);

  Runtime& runtime_;
  ObjectService& objects_;
  JobClaimer claimer_;
  std::map<TenantId, TenantState> tenants_;
  std::size_t sweep_count_ = 0;  // In progress.
  Signal sweep_finished_;
  UploadCollector uploads_;
  TaskScope tasks_;
};

}  // namespace tierq::s3
