#include "bench/load/key_pass.h"

#include <fmt/format.h>

#include "runtime/signal.h"

namespace tierq::load {
namespace {

// Over all generators. The byte bound counts the real bytes of the stripes in flight.
constexpr std::uint64_t kWorkersPerNode = 32;
constexpr std::uint64_t kMaxWorkerCount = 4096;
constexpr std::uint64_t kMaxBytesInFlight = 128 * kMiB;

constexpr Duration kAttemptTimeout = 20s;
constexpr Duration kTimeoutPerStripe = 20ms;
constexpr std::uint32_t kMaxAttemptCount = 12;
constexpr Duration kRetryDelayStep = 100ms;

}  // namespace

KeyPass::KeyPass(RequestSender& sender, Phase phase)
    : sender_(sender), phase_(phase), next_key_(sender.get_config().client) {
  const scenario::Scenario& scenario = sender.get_config().scenario;
  std::uint64_t max_size = 1;
  for (const scenario::TenantPlan& tenant : sender.get_tenants()) {
    for (const scenario::KeyRange& range : tenant.key_ranges) {
      max_size = std::max(max_size, range.layout.get_stripe_offset(native::kStripeWindow));
    }
  }
  const std::uint64_t worker_count =
      std::min({kWorkersPerNode * scenario.node_count, kMaxWorkerCount, kMaxBytesInFlight / max_size});
  for (std::uint64_t index = 0; index < divide_rounding_up(worker_count, scenario.client_count); ++index) {
    tasks_.spawn(run_worker());
  }
}

std::optional<AttemptPlan> KeyPass::take_next_key() {
  const std::vector<scenario::TenantPlan>& tenants = sender_.get_tenants();
  for (; tenant_ < tenants.size() && error_.empty(); ++tenant_, range_index_ = 0) {
    for (; range_index_ < tenants[tenant_].key_ranges.size(); ++range_index_) {
      const scenario::KeyRange& range = tenants[tenant_].key_ranges[range_index_];
      if (next_key_ >= range.first_key + range.key_count) continue;
      const std::uint32_t stride = sender_.get_config().scenario.client_count;
      const std::uint32_t key = std::exchange(next_key_, next_key_ + stride);
      const auto operation = phase_ == Phase::kPreload ? history::Operation::kPut : history::Operation::kGet;
      return AttemptPlan{.tenant = tenant_,
                         .request = key,
                         .draw = {.operation = operation, .range = &range, .key = key, .gateway_rank = key / stride},
                         .scheduled = sender_.get_elapsed_time(),
                         .timeout = kAttemptTimeout + (kTimeoutPerStripe * range.layout.get_stripe_count()),
                         .phase = phase_};
    }
  }
  return std::nullopt;
}

Task<> KeyPass::run_worker() {
  while (std::optional<AttemptPlan> plan = take_next_key()) {
    AttemptResult result = co_await sender_.send_attempt(*plan);
    while (!result.is_final() && ++plan->retry_count < kMaxAttemptCount) {
      co_await sleep_for(sender_.get_runtime(), kRetryDelayStep * plan->retry_count);
      result = co_await sender_.send_attempt(*plan);
    }
    ++finished_key_count_;
    if (phase_ == Phase::kPreload && !result.is_final() && error_.empty()) {
      error_ = fmt::format("cannot preload an object of tenant {} in {} attempts: {}",
                           sender_.get_tenants()[plan->tenant].name, kMaxAttemptCount, result.status.ToString());
    }
  }
}

}  // namespace tierq::load
