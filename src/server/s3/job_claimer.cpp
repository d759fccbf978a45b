#include "server/s3/job_claimer.h"

#include <algorithm>
#include <iterator>

#include "runtime/signal.h"

namespace tierq::s3 {
namespace {

// A thread starts the jobs of one batch before it claims the next, so the threads share those of a large cluster.
constexpr std::size_t kBatchSize = 64;

constexpr Duration kRetryDelay = 1min;

}  // namespace

JobClaimer::JobClaimer(Runtime& runtime, JobKind kind, JobEnvironment environment, Handlers handlers)
    : runtime_(runtime), kind_(kind), environment_(std::move(environment)), handlers_(std::move(handlers)) {}

Task<> JobClaimer::run_round(std::vector<TenantId> tenants) {
  if (environment_.list_tenants) std::ranges::copy(environment_.list_tenants(), std::back_inserter(tenants));
  std::ranges::sort(tenants);
  tenants.erase(std::ranges::unique(tenants).begin(), tenants.end());
  std::erase_if(ownership_start_times_,
                [&](const auto& entry) { return !std::ranges::binary_search(tenants, entry.first); });
  co_await claim_tenants(tenants);
}

void JobClaimer::start_claim(TenantId tenant) {
  early_tenants_.insert(tenant);
  if (early_claims_.is_empty()) early_claims_.spawn(run_early_claims());
}

Task<> JobClaimer::run_early_claims() {
  while (!early_tenants_.empty()) {
    const std::vector<TenantId> tenants(early_tenants_.begin(), early_tenants_.end());
    early_tenants_.clear();
    co_await claim_tenants(tenants);
  }
}

Task<> JobClaimer::claim_tenants(std::span<const TenantId> tenants) {
  if (thread_id_ == 0) thread_id_ = runtime_.get_random().draw_bits() | 1U;
  for (std::size_t first = 0; first < tenants.size(); first += kBatchSize)
    co_await claim_batch(tenants.subspan(first, std::min(kBatchSize, tenants.size() - first)));
}

Task<> JobClaimer::claim_batch(std::span<const TenantId> tenants) {
  const TimePoint now = runtime_.now();
  control::ClaimJobs request{.thread_id = thread_id_, .kind = kind_};
  for (const TenantId tenant : tenants) {
    const JobState state = handlers_.take_state(tenant);
    if (!state.has_state || state.has_failed) ownership_start_times_.erase(tenant);
    const auto start_time = ownership_start_times_.find(tenant);
    request.claims.push_back(
        {.tenant = tenant,
         .max_age = state.needs_run ? Duration::zero() : std::min(now - start_time_, kFullSweepInterval),
         .ownership_duration =
             start_time == ownership_start_times_.end() ? std::nullopt : std::optional(now - start_time->second),
         .has_failed = state.has_failed});
  }
  const std::vector<TenantId> granted_tenants = co_await send_claims(std::move(request));
  for (const TenantId tenant : tenants) {
    const bool is_granted = std::ranges::count(granted_tenants, tenant) > 0;
    if (is_granted) ownership_start_times_.try_emplace(tenant, runtime_.now());
    co_await handlers_.handle_decision(tenant, is_granted);
  }
}

Task<std::vector<TenantId>> JobClaimer::send_claims(control::ClaimJobs request) {
  if (!environment_.claim_jobs) co_return own_table_.grant_claims(request, runtime_.now()).tenants;
  for (;; co_await sleep_for(runtime_, kRetryDelay)) {
    Result<control::ClaimJobs::Reply> reply = co_await environment_.claim_jobs(request);
    if (reply.ok()) co_return std::move(reply->tenants);
  }
}

}  // namespace tierq::s3
