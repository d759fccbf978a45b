#include <fmt/format.h>

#include "bench/check/promises.h"

namespace tierq::check {
namespace {

// A change of policy reaches all gateways within this time of its acknowledgment. From the sending of its command
// until then, the higher of the two limits applies.
constexpr Duration kPropagationTime = 1s;

struct WindowLimit {
  double rate_units = 0;
  double burst_units = 0;  // The largest allowance in force during the window.
};

// Returns no value if the tenant has no limit in some part of `window`.
std::optional<WindowLimit> get_window_limit(const history::TenantRecord& tenant, double min_burst_units,
                                            Interval window) {
  const auto get_validity = [&](std::size_t index) {
    const bool is_last = index + 1 == tenant.policies.size();
    return Interval{.begin = tenant.policies[index].from - tenant.policies[index].command_latency,
                    .end = is_last ? kForever : tenant.policies[index + 1].from + kPropagationTime};
  };
  WindowLimit limit;
  for (Duration time = window.begin; time < window.end;) {
    Duration next_time = window.end;
    double rate = 0;
    for (std::size_t index = 0; index < tenant.policies.size(); ++index) {
      const Interval validity = get_validity(index);
      if (validity.end <= time) continue;
      next_time = std::min(next_time, validity.contains(time) ? validity.end : validity.begin);
      if (!validity.contains(time)) break;
      const TenantPolicy& policy = tenant.policies[index].policy;
      if (!policy.limit) return std::nullopt;
      rate = std::max(rate, *policy.limit);
      limit.burst_units = std::max({limit.burst_units, *policy.limit * to_seconds(policy.burst), min_burst_units});
    }
    limit.rate_units += rate * to_seconds(next_time - time);
    time = next_time;
  }
  return limit;
}

// The allowance covers one stripe, and the dearest page of a listing.
double find_min_burst_units(const RunView& view, std::size_t tenant) {
  double units = get_stripe_write_units(view.get_record().disk_profile);
  for (const history::Attempt& attempt : view.copy_attempts(tenant)) {
    if (attempt.operation == history::Operation::kList) units = std::max<double>(units, attempt.price_units);
  }
  return units;
}

}  // namespace

Verdict check_limit(const RunView& view) {
  const history::RunRecord& record = view.get_record();
  Verdict verdict{.promise = "limit"};
  bool exercised = false;
  for (std::size_t tenant_index = 0; tenant_index < record.tenants.size(); ++tenant_index) {
    const history::TenantRecord& tenant = record.tenants[tenant_index];
    if (std::ranges::all_of(tenant.policies, [](const auto& change) { return !change.policy.limit; })) continue;
    const std::vector<WorkItem> items = view.build_work_items(tenant_index);
    if (items.empty()) continue;
    const Duration end = std::max(kWindow, std::ranges::max(items, {}, &WorkItem::finished).finished + kTick);
    const std::vector<double> completed = sum_completed_units(items, count_windows(end));
    const double min_burst_units = find_min_burst_units(view, tenant_index);
    const double max_price_units = find_max_price_units(items);
    TickSeries demand(count_ticks(end));
    for (const WorkItem& item : items) demand.add_at(item.scheduled, item.price_units);

    for (std::size_t index = 0; index < completed.size(); ++index) {
      const Interval window = get_window(index);
      const std::optional<WindowLimit> limit = get_window_limit(tenant, min_burst_units, window);
      if (!limit) continue;
      exercised = exercised || overlaps_any(tenant.saturated, window) || demand.get_sum(window) > limit->rate_units;
      const double allowed = limit->rate_units + limit->burst_units;
      const double margin = 1 - (completed[index] / allowed);
      verdict.record_miss(margin, (completed[index] - allowed) / max_price_units, window, tenant.name);
      verdict.record_margin(margin, window, tenant, [&] {
        return fmt::format("tenant {} completed {:.1f} units and was allowed {:.1f}", tenant.name, completed[index],
                           allowed);
      });
    }
  }
  if (!exercised) verdict.mark_not_exercised("no tenant asked for more than its limit");
  return verdict;
}

}  // namespace tierq::check
