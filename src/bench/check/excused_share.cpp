#include "bench/check/excused_share.h"

namespace tierq::check {

ExcusedShare::ExcusedShare(const RunView& view, const history::TenantRecord& tenant, const std::vector<WorkItem>& items)
    : total_outages_(view.get_outages().find_total_outages(tenant)) {
  if (std::ranges::none_of(items, &WorkItem::excused)) return;
  outstanding_ = excused_ = TickSeries(count_ticks(view.get_record().duration));
  for (const WorkItem& item : items) {
    const Interval interval{.begin = item.scheduled, .end = item.finished};
    const double amount = item.price_units * to_seconds(interval.get_length());
    outstanding_.add_over(interval, amount);
    if (item.excused) excused_.add_over(interval, amount);
  }
}

// An excused share that could use up the whole tolerance would leave nothing to judge.
bool ExcusedShare::is_substantial(Interval period) const {
  return overlaps_any(total_outages_, period) ||
         excused_.get_sum(period) > kShareTolerance * outstanding_.get_sum(period);
}

}  // namespace tierq::check
