#include "server/monitoring/service_view.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include "control/placement/price.h"

namespace tierq::monitoring {
namespace {

Json describe_range(TimeRange range) { return {{"from", format_time(range.begin)}, {"to", format_time(range.end)}}; }

Json describe_window(const std::optional<ServiceWindow>& window) {
  if (!window) return nullptr;
  Json result = describe_range(window->range);
  result.update({{"served_units", window->service}, {"bound_units", window->bound}, {"ratio", window->get_ratio()}});
  return result;
}

}  // namespace

std::string format_time(Duration time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixNanos(time.count()), absl::UTCTimeZone());
}

Json describe_service(TimeRange range, Duration covered_time, const TenantService& service,
                      const DiskProfile& profile) {
  Json result = describe_range(range);
  result.update({{"covered_seconds", to_seconds(covered_time)},
                 {"demand_units", to_io_units(profile, service.demand)},
                 {"served_units", to_io_units(profile, service.service)},
                 {"operations", service.latencies.get_count()},
                 {"busy_replies", service.busy_count}});
  for (const auto& [name, quantile] : kQuantiles) {
    const std::optional<Duration> latency = service.latencies.estimate_quantile(quantile);
    result[fmt::format("{}_seconds", name)] = latency ? Json(to_seconds(*latency)) : Json();
  }
  result["reservation_window"] = describe_window(service.reservation_window);
  result["limit_window"] = describe_window(service.limit_window);
  return result;
}

Duration sum_lengths(const std::vector<TimeRange>& ranges) {
  Duration total{};
  for (const TimeRange range : ranges) total += range.end - range.begin;
  return total;
}

Json describe_periods(const ServiceHistory& history) {
  Json periods = Json::array();
  for (const auto& [range, covered_ranges, service] : history.periods) {
    periods.push_back(describe_service(range, sum_lengths(covered_ranges), service, history.disk_profile));
  }
  return periods;
}

TenantService sum_service(const ServiceHistory& history) {
  TenantService total;
  for (const ServicePeriod& period : history.periods) total.add_service(period.service);
  return total;
}

Json describe_service_history(const std::string& name, const ServiceHistory& history) {
  const std::vector<TimeRange> gaps = find_gaps(history);
  const Duration covered_time = history.range.end - history.range.begin - sum_lengths(gaps);
  Json result = {{"name", name}};
  result.update(describe_service(history.range, covered_time, sum_service(history), history.disk_profile));
  std::ranges::transform(gaps, std::back_inserter(result["gaps"] = Json::array()), describe_range);
  result["periods"] = describe_periods(history);
  return result;
}

}  // namespace tierq::monitoring
