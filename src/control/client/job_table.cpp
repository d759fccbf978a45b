#include "control/client/job_table.h"

namespace tierq {
namespace {

// Every job runs daily, so an entry of this age is that of a removed tenant.
constexpr Duration kMaxEntryAge = 48h;

// A second claim of the owner so soon after a grant repeats one whose reply was lost.
constexpr Duration kRepetitionTime = 5min;

}  // namespace

control::ClaimJobs::Reply JobTable::grant_claims(const control::ClaimJobs& request, TimePoint now) {
  if (now >= pruning_time_) {
    pruning_time_ = now + kMaxEntryAge;
    absl::erase_if(jobs_, [&](const auto& entry) { return entry.second.renewal_time < now - kMaxEntryAge; });
  }
  control::ClaimJobs::Reply reply;
  for (const control::JobClaim& claim : request.claims) {
    if (grant_claim(jobs_[{request.kind, claim.tenant}], request.thread_id, claim, now))
      reply.tenants.push_back(claim.tenant);
  }
  return reply;
}

bool JobTable::grant_claim(Job& job, std::uint64_t thread_id, const control::JobClaim& claim, TimePoint now) {
  if (job.run_time <= now - claim.max_age) job.run_time.reset();
  if (job.owner_id != thread_id) {
    const TimePoint start_time = now - claim.ownership_duration.value_or(Duration::zero());
    const bool has_live_owner = job.owner_id && !job.has_failed && now < job.renewal_time + kOwnershipTimeout;
    // The owner runs the job in its next round if it is due.
    if (has_live_owner && job.ownership_start_time <= start_time) return false;
    if (!job.owner_id && job.run_time) return false;
    job = {.owner_id = thread_id, .ownership_start_time = start_time};
  } else if (job.run_time > now - kRepetitionTime) {
    job.run_time.reset();
  }
  job.renewal_time = now;
  job.has_failed = claim.has_failed;
  if (!job.run_time) {
    job.run_time = now;
    return true;
  }
  if (!claim.ownership_duration && !claim.has_failed) job.owner_id.reset();
  return false;
}

}  // namespace tierq
