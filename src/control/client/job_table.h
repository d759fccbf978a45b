#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <utility>
#include <vector>

#include "base/types.h"
#include "net/rpc/message_type.h"

namespace tierq {

// The periodic jobs that each tenant needs from one gateway thread.
enum class JobKind : std::uint8_t { kPartSweep, kConfigurationListing, kMaxValue = kConfigurationListing };

namespace control {

struct JobClaim {
  TenantId tenant = 0;
  Duration max_age{};  // The job is due unless a run has started within this time.

  // Set while the thread has state for the job's next run: the time for which it has run the job.
  std::optional<Duration> ownership_duration;

  bool has_failed = false;  // Its last run achieved nothing, so any other thread may take over.
};

// A gateway thread sends one claim per tenant and kind of job in each of its rounds.
struct ClaimJobs {
  static constexpr MessageType kType = MessageType::kClaimJobs;
  struct Reply {
    std::vector<TenantId> tenants;  // Whose job the thread must run now.
  };

  std::uint64_t thread_id = 0;
  JobKind kind = JobKind::kPartSweep;
  std::vector<JobClaim> claims;
};

}  // namespace control

// Gives each job one owner. Concurrent runs of a job are safe, so the table is only in memory. A new one has every job
// due, and returns it to the thread with the oldest state.
class JobTable {
 public:
  // Outlasts two rounds of a thread.
  static constexpr Duration kOwnershipTimeout = 80min;

  control::ClaimJobs::Reply grant_claims(const control::ClaimJobs& request, TimePoint now);

 private:
  struct Job {
    std::optional<std::uint64_t> owner_id;
    TimePoint ownership_start_time;
    TimePoint renewal_time;
    bool has_failed = false;
    std::optional<TimePoint> run_time;  // Unset while the job is due.
  };

  static bool grant_claim(Job& job, std::uint64_t thread_id, const control::JobClaim& claim, TimePoint now);

  absl::btree_map<std::pair<JobKind, TenantId>, Job> jobs_;
  TimePoint pruning_time_ = TimePoint::min();
};

}  // namespace tierq
