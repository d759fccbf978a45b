#include "bench/check/capacity.h"

#include <map>
#include <numeric>
#include <set>

#include "bench/check/verdict.h"

namespace tierq::check {
namespace {

using history::Action;

// Sets the capacity and the live node count of `period`.
void measure_live_disks(const history::RunRecord& record, const Outages& outages, CapacityPeriod& period) {
  const Duration time = period.interval.begin;
  std::vector<NodeId> nodes(record.node_count);
  std::iota(nodes.begin(), nodes.end(), 0);
  std::map<DiskId, double> speeds;
  for (const history::Fault& fault : record.faults) {
    if (fault.action == Action::kAddNodes && fault.interval.begin <= time) {
      nodes.insert(nodes.end(), fault.targets.begin(), fault.targets.end());
    }
    if (!fault.interval.contains(time)) continue;
    for (const DiskId disk : fault.disks) {
      double& speed = speeds.try_emplace(disk, 1.0).first->second;
      if (fault.action == Action::kFailDisk) speed = 0;
      if (fault.action == Action::kSlowDisk) speed /= fault.factor;
    }
  }
  const auto is_live = [&](NodeId node) {
    return !overlaps_any(outages.get_intervals(history::Role::kNode, node), period.interval);
  };
  period.live_node_count = std::ranges::count_if(nodes, is_live);
  auto disk_count = static_cast<double>(period.live_node_count * record.disks_per_node);
  for (const auto& [disk, speed] : speeds) disk_count -= is_live(disk.node) ? 1 - speed : 0;
  period.capacity = disk_count / get_unit_seconds(record.get_actual_profile());
}

}  // namespace

bool CapacityPeriod::is_overcommitted() const {
  const double total = std::accumulate(reservations.begin(), reservations.end(), 0.0);
  return total > kReservableFraction * capacity * (1 + kRoundingError);
}

const TenantPolicy& get_policy(const history::TenantRecord& tenant, Duration time) {
  const auto next = std::ranges::upper_bound(tenant.policies, time, {}, &history::PolicyChange::from);
  return (next == tenant.policies.begin() ? *next : *std::prev(next)).policy;
}

std::vector<CapacityPeriod> compute_capacity_periods(const history::RunRecord& record, const Outages& outages) {
  std::set<Duration> times{Duration{}, kForever};
  for (const history::Fault& fault : record.faults) times.insert({fault.interval.begin, fault.interval.end});
  for (const history::TenantRecord& tenant : record.tenants) {
    for (const history::PolicyChange& change : tenant.policies) times.insert(change.from);
  }
  std::vector<CapacityPeriod> periods;
  for (auto time = times.find(Duration{}); *time < kForever; ++time) {
    CapacityPeriod& period = periods.emplace_back();
    period.interval = {.begin = *time, .end = *std::next(time)};
    measure_live_disks(record, outages, period);
    for (const history::TenantRecord& tenant : record.tenants) {
      const TenantPolicy& policy = get_policy(tenant, *time);
      period.reservations[static_cast<std::size_t>(policy.tier)] += policy.reservation;
    }
  }
  return periods;
}

}  // namespace tierq::check
