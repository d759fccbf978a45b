#pragma once

#include <map>

#include "runtime/signal.h"
#include "server/s3/tenant_store.h"

namespace tierq::s3 {

// Between two sweeps of a tenant's parts. An unreferenced part survives at least this long, for reads in progress.
inline constexpr Duration kPartSweepInterval = 30min;

// How long the marker of a completion that failed or crashed protects the parts. Its manifest may still be committed.
inline constexpr Duration kCompletionMarkerLifetime = 24h;

// An upload that is open for longer is aborted.
inline constexpr Duration kUploadLifetime = 7 * 24h;

// Deletes the parts that no object and no open upload refers to. It keeps no durable state, and any number of gateways
// may sweep the same tenant. docs/s3-format.md gives the argument that it never deletes a live part.
class PartCollector {
 public:
  PartCollector(Runtime& runtime, ObjectService& objects);

  // Call when a request of `tenant` may have left garbage.
  void schedule_sweep(TenantId tenant) { tenants_[tenant].needs_sweep = true; }

 private:
  // A closed upload with parts that looked unreferenced.
  struct Candidate {
    TimePoint first_seen;
    bool is_current = false;  // The object's current version comes from this upload.
  };
  using Candidates = std::map<UniqueId, Candidate>;

  struct TenantState {
    bool needs_sweep = false;
    Candidates candidates;
  };

  class Sweep;

  Task<> run_sweeps();

  Runtime& runtime_;
  ObjectService& objects_;
  std::map<TenantId, TenantState> tenants_;
  TaskScope tasks_;
};

}  // namespace tierq::s3
