#include "server/controller/health/shortage_detector.h"

#include "control/placement/filled_fraction.h"
#include "control/placement/group_quorum.h"
#include "control/placement/price.h"
#include "server/controller/tenants/owed_rate.h"
#include "tierq/qos/tags.h"

namespace tierq {
namespace {

constexpr Duration kRecoveryDelay = 5s;

// A write looks up its record, stores its shards and commits, and then needs time at the disks.
constexpr int kRoundTripsPerAllowance = 4;

// The gateways' periods are not aligned, so a shortfall of a few percent may be an error of measurement.
constexpr double kMinServedFraction = 0.9;

constexpr double kMinBackloggedFraction = 0.95;

constexpr Duration kSampleInterval = 1s;

// A promise spans a longer window than a sample, so service above the reserved rate covers a stall of up to this time.
constexpr Duration kMaxSurplusTime = 1s;

// The mean latency of fewer operations says little.
constexpr double kMinOperationCount = 10;

// Whether a tenant got less than `rate`, and less or later than an ideal server at that rate would have given it.
// Demand above `rate` waits or is refused at that server too. So refusals and latencies count only for the requests
// that arrived after the tenant last reached `rate`, which was `time_below_rate` before the window's start.
bool is_unserved(const TenantActivity& activity, double rate, const DiskProfile& profile, Duration window,
                 Duration time_below_rate) {
  const double stripe_rate = to_io_units(profile, get_max_stripe_price(profile)) / to_seconds(window);
  const auto is_short_of = [&](double owed_rate) {
    return activity.service_rate + stripe_rate < kMinServedFraction * owed_rate;
  };
  if (activity.backlog_fraction >= kMinBackloggedFraction && is_short_of(rate)) return true;
  if (time_below_rate <= activity.mean_latency) return false;
  if (is_short_of(std::min(rate, activity.service_rate + activity.unserved_rate))) return true;
  if (activity.service_rate >= rate || activity.operation_rate * to_seconds(window) < kMinOperationCount) return false;
  // The mean latency of an M/M/1 queue.
  const double ideal_seconds = activity.service_rate / activity.operation_rate / (rate - activity.service_rate);
  return to_seconds(activity.mean_latency - qos::get_latency_allowance(profile.io_time)) > ideal_seconds;
}

}  // namespace

void ShortageDetector::Shortage::record_tiers(std::size_t tier_count, TimePoint now) {
  std::fill_n(tier_expiries.begin(), std::min(tier_count, tier_expiries.size()), now + kRecoveryDelay);
}

Duration ShortageDetector::get_round_trip_bound() const {
  return qos::get_latency_allowance(state_.get_map().disk_profile.io_time) / kRoundTripsPerAllowance;
}

// A round trip waits for two event loops.
void ShortageDetector::record_report(const UsageReport& report, TimePoint now) {
  cpu_.record_tiers(report.cpu_shed_tier_count, now);
  reconstruction_cost_ += report.reconstruction_cost;
  const TimePoint expiry = now + (report.duration * 3 / 2);
  if (2 * report.loop_lateness >= get_round_trip_bound()) cpu_.cause_expiry = expiry;
  if (report.round_trip_time >= get_round_trip_bound()) network_.cause_expiry = expiry;
}

bool ShortageDetector::are_nodes_late() const {
  const std::vector<NodeInfo>& nodes = state_.get_map().nodes;
  std::size_t late_count = 0;
  for (std::size_t id = 0; id < nodes.size(); ++id) {
    const NodeReport* report = nodes[id].up ? reports_.find_report(static_cast<NodeId>(id)) : nullptr;
    if (report != nullptr && 2 * report->loop_lateness >= get_round_trip_bound()) ++late_count;
  }
  return late_count > kAvoidableNodeCount;
}

// From bronze up to the highest tier with an unserved tenant. What is shed for lack of disk time is not owed.
std::size_t ShortageDetector::count_unserved_tiers(const UsageTable& usage, double capacity, TimePoint now) {
  const qos::Shedding shedding = qos::plan_shedding(state_.get_tier_reservations(), capacity);
  auto peak_rates = usage.compute_peak_rates();
  const auto earlier_times = std::exchange(full_rate_times_, {});
  auto earlier_surpluses = std::exchange(surpluses_, {});
  std::size_t count = 0;
  for (const auto& [id, activity] : usage.summarize_tenants()) {  // The order of iteration has no effect.
    const Tenant* tenant = state_.get_tenants().find_by_id(id);
    if (tenant == nullptr) continue;
    const auto tier = static_cast<std::size_t>(tenant->policy.tier);
    const double rate = get_owed_rate(tenant->policy) * shedding.fitting_fractions[tier];
    Duration time_below_rate = Duration::max();
    if (const auto earlier = earlier_times.find(id); peak_rates[id] >= rate || earlier != earlier_times.end()) {
      full_rate_times_[id] = peak_rates[id] >= rate ? now : earlier->second;
      // At the last such sample, the peak was in the first period of the window. It may have ended in the second.
      time_below_rate = now - full_rate_times_[id] - (2 * usage.get_report_interval());
    }
    const double surplus = earlier_surpluses[id] + ((activity.service_rate - rate) * to_seconds(kSampleInterval));
    surpluses_[id] = std::clamp(surplus, 0.0, rate * to_seconds(kMaxSurplusTime));
    if (surplus > 0 && peak_rates[id] >= rate) continue;
    if (is_unserved(activity, rate, state_.get_map().disk_profile, usage.get_window(), time_below_rate)) {
      count = std::max(count, qos::kTierCount - tier);
    }
  }
  return count;
}

void ShortageDetector::sample_reconstruction(double capacity, TimePoint now) {
  const double load = to_io_units(state_.get_map().disk_profile, std::exchange(reconstruction_cost_, {})) /
                      to_seconds(std::max(now - std::exchange(sample_time_, now), kSampleInterval));
  const double usable_capacity = qos::subtract_reconstruction(capacity, load);
  if (usable_capacity < capacity && qos::plan_shedding(state_.get_tier_reservations(), usable_capacity).is_degraded())
    reconstruction_.cause_expiry = now + kRecoveryDelay;
}

// Late event loops lengthen the round trips too, so they are the first cause.
void ShortageDetector::take_sample(const UsageTable& usage, double capacity, double deliverable_fraction,
                                   TimePoint now) {
  const bool were_nodes_late = std::exchange(were_nodes_late_, are_nodes_late());
  const bool lacks_cpu = (were_nodes_late && were_nodes_late_) || now < cpu_.cause_expiry;
  const ClusterMap& map = state_.get_map();
  if (std::exchange(filled_epoch_, map.epoch) != map.epoch) filled_fraction_ = compute_filled_fraction(map);
  const bool lacks_filled_disks = qos::lacks_filled_disks(state_.get_tier_reservations(), capacity, filled_fraction_);
  const std::size_t earlier_count = std::exchange(unfilled_tier_count_, 0);
  sample_reconstruction(capacity, now);
  const bool has_reconstruction = now < reconstruction_.cause_expiry;
  const bool has_other_cause = has_reconstruction || now < network_.cause_expiry;
  const bool lacks_disks =
      lacks_filled_disks ||
      (!has_other_cause && qos::lacks_filled_disks(state_.get_tier_reservations(), capacity, deliverable_fraction));
  if (!lacks_cpu && !lacks_disks && !has_other_cause) {
    surpluses_.clear();
    return;
  }
  const std::size_t tier_count = count_unserved_tiers(usage, capacity, now);
  if (lacks_cpu || !lacks_disks) {
    Shortage& other = has_reconstruction ? reconstruction_ : network_;
    (lacks_cpu ? cpu_ : other).record_tiers(tier_count, now);
    return;
  }
  // Disks stay empty for hours, in which a tenant's start or an outage must not count as their effect.
  if (count_groups_with_quorum(map, kGroupSize - kAvoidableNodeCount, [&](NodeId node) { return map.nodes[node].up; }) <
      map.groups.size())
    outage_expiry_ = now + usage.get_window();
  if (now >= outage_expiry_) unfilled_tier_count_ = tier_count;
  (lacks_filled_disks ? filled_disks_ : busiest_disks_)
      .record_tiers(std::min(unfilled_tier_count_, earlier_count), now);
}

void ShortageDetector::describe_shortages(ClusterStatus& status, TimePoint now) const {
  for (const Shortage* shortage : {&cpu_, &filled_disks_, &busiest_disks_, &reconstruction_, &network_}) {
    const auto tier_count =
        std::ranges::count_if(shortage->tier_expiries, [&](TimePoint expiry) { return now < expiry; });
    if (tier_count == 0) continue;
    status.is_degraded = true;
    status.scarce_resources.emplace_back(shortage->resource);
    const auto* const end = kSheddingOrder.end() - qos::kTierCount + tier_count;
    if (std::ssize(status.shedding) < end - kSheddingOrder.begin()) status.shedding.assign(kSheddingOrder.begin(), end);
  }
}

}  // namespace tierq
