#pragma once

#include "bench/check/run_view.h"

namespace tierq::check {

// Decides whether outages kept a tenant from competing for service in a period.
class ExcusedShare {
 public:
  // `items` are the work items of `tenant`.
  ExcusedShare(const RunView& view, const history::TenantRecord& tenant, const std::vector<WorkItem>& items);

  // False if only a few of the tenant's requests in `period` were excused.
  [[nodiscard]] bool is_substantial(Interval period) const;

 private:
  std::vector<Interval> total_outages_;

  // Price times the time for which a request was outstanding. A count would miss the few requests that hold up a closed
  // loop for seconds.
  TickSeries outstanding_;
  TickSeries excused_;
};

}  // namespace tierq::check
