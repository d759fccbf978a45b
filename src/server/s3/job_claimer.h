#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/task.h"
#include "control/client/job_table.h"
#include "runtime/runtime.h"

namespace tierq::s3 {

// The longest time between two runs of a tenant's job. They find the work that gateways forgot when they stopped.
inline constexpr Duration kFullSweepInterval = 24h;

struct JobEnvironment {
  // If empty, a job runs only for the tenants whose requests have asked for it.
  std::function<std::vector<TenantId>()> list_tenants;

  // Calls the leader's `JobTable`. If empty, the thread uses a table of its own.
  std::function<Task<Result<control::ClaimJobs::Reply>>(control::ClaimJobs)> claim_jobs;
};

// Decides for which tenants a gateway thread runs one kind of periodic job. One thread of the cluster runs it daily,
// after the start of any thread, and after any thread has needed it.
class JobClaimer {
 public:
  struct JobState {
    bool needs_run = false;
    bool has_state = false;  // The thread remembers something for the next run, or is running the job.
    bool has_failed = false;
  };

  struct Handlers {
    // Once it has returned `needs_run`, the job's owner is responsible for that run.
    std::function<JobState(TenantId)> take_state;

    // The next tenant waits for its result.
    std::function<Task<>(TenantId, bool is_granted)> handle_decision;
  };

  JobClaimer(Runtime& runtime, JobKind kind, JobEnvironment environment, Handlers handlers);

  // Call about every half hour. It covers `tenants` and all listed ones, and waits while there is no leader.
  Task<> run_round(std::vector<TenantId> tenants);

  // Claims the job of `tenant` without waiting for the next round.
  void start_claim(TenantId tenant);

 private:
  Task<> run_early_claims();
  Task<> claim_tenants(std::span<const TenantId> tenants);
  Task<> claim_batch(std::span<const TenantId> tenants);
  Task<std::vector<TenantId>> send_claims(control::ClaimJobs request);

  Runtime& runtime_;
  JobKind kind_;
  JobEnvironment environment_;
  Handlers handlers_;
  JobTable own_table_;
  TimePoint start_time_ = runtime_.now();
  std::uint64_t thread_id_ = 0;
  std::map<TenantId, TimePoint> ownership_start_times_;
  std::set<TenantId> early_tenants_;
  TaskScope early_claims_;  // Has at most one task.
};

}  // namespace tierq::s3
