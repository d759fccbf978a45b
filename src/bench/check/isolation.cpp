#include <fmt/format.h>

#include <cmath>
#include <map>

#include "bench/check/disk_usage.h"
#include "bench/check/promises.h"

namespace tierq::check {
namespace {

using history::Action;
using history::Attempt;

constexpr double kMaxDemandFraction = 0.8;
constexpr std::ptrdiff_t kMinRequestCount = 1000;
constexpr double kLatencyFactor = 2;
constexpr Duration kLatencyAllowance = 10ms;

// An event without an undo is a fault at its instant only.
std::vector<Interval> list_faults(const history::RunRecord& record) {
  std::vector<Interval> intervals;
  for (const history::Fault& fault : record.faults) {
    const bool is_instant = fault.action == Action::kSetTenants || fault.action == Action::kScrub ||
                            fault.action == Action::kAddNodes || fault.action == Action::kCorrupt;
    intervals.push_back({.begin = fault.interval.begin, .end = is_instant ? fault.interval.begin : fault.interval.end});
  }
  return intervals;
}

// Whether the tenant asks for at most 80% of its reservation in every second. `attempts` has one for each request.
bool is_light(const history::TenantRecord& tenant, const std::vector<Attempt>& attempts) {
  std::map<std::int64_t, double> demand;
  for (const Attempt& attempt : attempts) demand[attempt.scheduled / 1s] += attempt.price_units;
  const auto has_limit = [](const TrafficClass& entry) { return entry.limit.has_value(); };
  if (std::ranges::any_of(tenant.policies.front().policy.classes, has_limit)) return false;
  return tenant.saturated.empty() && std::ranges::all_of(demand, [&](const auto& entry) {
           const double reservation = get_policy(tenant, entry.first * 1s).reservation;
           return entry.second <= kMaxDemandFraction * reservation * (1 + kRoundingError);
         });
}

// After its client's outage a tenant asks for that whole time's demand at once, which is more than the promise covers.
// Returns each outage, up to when a server at the reserved rate would have worked that off. `attempts` is in the order
// of arrival.
std::vector<Interval> list_client_backlogs(const RunView& view, const history::TenantRecord& tenant,
                                           const std::vector<Attempt>& attempts) {
  std::vector<Interval> backlogs = view.get_outages().get_intervals(history::Role::kClient, tenant.client);
  for (Interval& backlog : backlogs) {
    const Duration outage_end = backlog.end;
    auto attempt = std::ranges::lower_bound(attempts, backlog.begin, {}, &Attempt::scheduled);
    for (; attempt != attempts.end() && attempt->scheduled < backlog.end; ++attempt) {
      if (attempt->completed < outage_end) continue;  // The client abandoned it during the outage.
      backlog.end += from_seconds(attempt->price_units / get_policy(tenant, attempt->scheduled / 1s * 1s).reservation);
    }
  }
  return backlogs;
}

// In seconds, over the requests that arrive in `interval`, or no value if they are too few. `attempts` has the last of
// each request, in the order of arrival.
std::optional<double> compute_p99(const std::vector<Attempt>& attempts, Interval interval) {
  const std::ranges::subrange range(std::ranges::lower_bound(attempts, interval.begin, {}, &Attempt::scheduled),
                                    std::ranges::lower_bound(attempts, interval.end, {}, &Attempt::scheduled));
  if (std::ssize(range) < kMinRequestCount) return std::nullopt;
  std::vector<double> latencies;
  for (const Attempt& attempt : range) {
    latencies.push_back(attempt.is_success() ? to_seconds(attempt.completed - attempt.scheduled) : HUGE_VAL);
  }
  const auto percentile = latencies.begin() + (((std::ssize(latencies) * 99) - 1) / 100);
  std::ranges::nth_element(latencies, percentile);
  return *percentile;
}

void check_connections(const RunView& view, std::size_t tenant, const std::vector<Interval>& faults, Verdict& verdict) {
  for (const Attempt& attempt : view.copy_attempts(tenant)) {
    if (attempt.outcome != history::Outcome::kDisconnected) continue;
    if (overlaps_any(faults, {.begin = attempt.completed - kWindow, .end = attempt.completed + 1ns})) continue;
    const history::TenantRecord& record = view.get_record().tenants[tenant];
    verdict.record_margin(-1, {.begin = attempt.sent, .end = attempt.completed}, record, [&] {
      return fmt::format("tenant {} could not connect to gateway {}", record.name, attempt.gateway);
    });
  }
}

void check_latency(const RunView& view, std::size_t tenant, const std::vector<Attempt>& attempts,
                   const std::vector<Interval>& faults, Verdict& verdict) {
  const history::RunRecord& record = view.get_record();
  Duration shared_from = kForever;
  for (const Attempt& attempt : record.clients.attempts) {
    if (attempt.tenant != tenant) shared_from = std::min(shared_from, attempt.scheduled);
  }
  Interval alone{.end = shared_from};
  for (const Interval fault : faults) alone.end = std::min(alone.end, fault.begin);
  const std::optional<double> baseline = compute_p99(attempts, alone);
  if (!baseline || std::isinf(*baseline)) return;
  const double bound = (kLatencyFactor * *baseline) + to_seconds(kLatencyAllowance + find_longest_io(record));
  const std::vector<Interval> backlogs = list_client_backlogs(view, record.tenants[tenant], attempts);
  for (std::size_t index = 0; index < count_windows(record.duration); ++index) {
    const Interval window = get_window(index);
    if (window.end <= shared_from || overlaps_any(faults, window) || overlaps_any(backlogs, window)) continue;
    const std::optional<double> p99 = compute_p99(attempts, window);
    if (!p99) continue;
    verdict.record_margin(std::isinf(*p99) ? -1 : 1 - (*p99 / bound), window, record.tenants[tenant], [&] {
      return fmt::format("tenant {} had a p99 of {:.1f} ms; alone it had {:.1f} ms, which allows {:.1f} ms",
                         record.tenants[tenant].name, 1000 * *p99, 1000 * *baseline, 1000 * bound);
    });
  }
}

}  // namespace

Verdict check_isolation(const RunView& view) {
  const history::RunRecord& record = view.get_record();
  const std::vector<Interval> faults = list_faults(record);
  const auto first = std::ranges::min_element(record.clients.attempts, {}, &Attempt::scheduled);
  Verdict verdict{.promise = "isolation"};
  for (std::size_t tenant = 0; tenant < record.tenants.size(); ++tenant) {
    std::vector<Attempt> attempts;
    for (const Request& request : view.build_requests(tenant)) attempts.push_back(request.last_attempt);
    if (attempts.empty() || !is_light(record.tenants[tenant], attempts)) continue;
    check_connections(view, tenant, faults, verdict);
    if (tenant != first->tenant) continue;
    std::ranges::sort(attempts, {}, &Attempt::scheduled);
    check_latency(view, tenant, attempts, faults, verdict);
  }
  verdict.set_default(PromiseStatus::kNotExercised,
                      "no tenant within 80% of its reservation had 1,000 requests alone, and then in a window with "
                      "other tenants and no fault");
  return verdict;
}

}  // namespace tierq::check
