#include "control/client/service_record.h"

namespace tierq {
namespace {

void keep_extreme(std::optional<ServiceWindow>& kept, const std::optional<ServiceWindow>& other, auto is_worse) {
  if (other && (!kept || is_worse(other->get_ratio(), kept->get_ratio()))) kept = other;
}

}  // namespace

void TenantService::add_service(const TenantService& other) {
  demand += other.demand;
  service += other.service;
  busy_count += other.busy_count;
  latencies.add_histogram(other.latencies);
  keep_extreme(reservation_window, other.reservation_window, std::less());
  keep_extreme(limit_window, other.limit_window, std::greater());
}

void insert_range(std::vector<TimeRange>& ranges, TimeRange range) {
  const auto first = std::ranges::lower_bound(ranges, range.begin, {}, &TimeRange::end);
  const auto last = std::ranges::upper_bound(ranges, range.end, {}, &TimeRange::begin);
  if (first < last) range = {std::min(range.begin, first->begin), std::max(range.end, std::prev(last)->end)};
  ranges.insert(ranges.erase(first, last), range);
}

std::vector<TimeRange> find_gaps(const ServiceHistory& history) {
  std::vector<TimeRange> gaps;
  Duration begin = history.range.begin;
  for (const ServicePeriod& period : history.periods) {
    for (const TimeRange& covered : period.covered_ranges) {
      if (covered.begin > begin) gaps.push_back({begin, covered.begin});
      begin = std::max(begin, covered.end);
    }
  }
  if (begin < history.range.end) gaps.push_back({begin, history.range.end});
  for (const TimeRange& lost : history.lost_ranges) {
    const TimeRange gap{std::max(lost.begin, history.range.begin), std::min(lost.end, history.range.end)};
    if (gap.begin < gap.end) insert_range(gaps, gap);
  }
  return gaps;
}

}  // namespace tierq
