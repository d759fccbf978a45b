#pragma once

#include <map>
#include <memory>
#include <set>

#include "server/s3/bucket/configuration.h"
#include "server/s3/bucket/lifecycle.h"
#include "server/s3/multipart/part_collector.h"

namespace tierq::s3 {

// From the end of one pass over a bucket's rules to the start of the next, at least.
inline constexpr Duration kLifecycleInterval = 6h;

// Of one pass. Each delete waits for a lookup and a commit.
inline constexpr std::size_t kMaxConcurrentExpiryCount = 16;

// Applies lifecycle rules, and deletes the configurations of deleted buckets. One gateway thread watches a tenant's
// rules, besides those that have stored some. It claims a pass by a conditional write of their key.
// docs/developers/s3-format.md has the steps.
class LifecycleRunner {
 public:
  LifecycleRunner(Runtime& runtime, ObjectService& objects, BucketCache& buckets, PartCollector& collector,
                  JobEnvironment jobs);

  // Call after storing new rules at `key`. Their first pass then starts at once.
  void schedule_pass(TenantId tenant, const Bytes& key, Version version);

 private:
  class Pass;

  // What this thread has seen of one key, on its monotonic clock.
  struct Observation {
    Version version;
    TimePoint version_first_seen;
    Duration rule_time{};
    TimePoint rule_time_first_seen;
    Version own_version;         // Needs no wait for another gateway's pass.
    std::shared_ptr<Pass> pass;  // In progress.
    bool needs_visit = false;    // After that pass.
  };

  struct TenantState {
    explicit TenantState(Runtime& runtime) : changed(runtime) {}

    bool needs_owner = false;  // It watches rules that the job's owner may not know.
    bool needs_listing = false;
    bool has_failed = false;  // The last step lacked a group.
    std::map<Bytes, Observation> observations;
    std::set<Bytes> new_rule_keys;  // Their first passes wait for their turn.
    Signal changed;
  };

  TenantState& start_tenant(TenantId tenant);
  Task<> schedule_listings();
  JobClaimer::JobState take_job_state(TenantId tenant);
  Task<> handle_job_decision(TenantId tenant, bool is_granted);
  Task<> run_tenant(TenantId tenant, TenantState& state);
  Task<Status> list_configurations(TenantStore& store, TenantState& state);

  // Starts a pass if one is due. Fails with kNotFound if the rules or their bucket no longer exist.
  Task<Status> visit_rules(TenantStore& store, Bytes key, Observation& observation);

  Runtime& runtime_;
  ObjectService& objects_;
  BucketCache& buckets_;
  PartCollector& collector_;
  JobClaimer claimer_;
  std::map<TenantId, TenantState> tenants_;  // Each has a task, so that a throttled tenant does not delay the others.
  TaskScope tasks_;
};

}  // namespace tierq::s3
