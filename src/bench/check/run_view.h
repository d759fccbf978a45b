#pragma once

#include <vector>

#include "bench/check/capacity.h"

namespace tierq::check {

// An outage excuses the requests that it affects until this long after it ends.
inline constexpr Duration kExcuseDelay = 2s;

// A request, with its attempts folded together.
struct Request {
  history::Attempt last_attempt;
  Duration first_sent{};

  // The end of the last excuse: its client or gateway had an outage, or its group had too few live members.
  Duration excused_until = -kForever;
};

// What rates count: a request, or one stripe of a request that is larger than a stripe.
struct WorkItem {
  Duration scheduled{};  // When it arrived or, if it outlasted an excuse, when that ended.
  Duration finished{};   // When it completed or was abandoned.
  Duration deadline{};   // When the client would stop waiting if every attempt timed out. kForever if it waited longer.

  // A window counts the item only if it contains both this time and `finished`. The two differ only if the client was
  // paused, because then the gateway may have replied at any time after the request was sent.
  Duration earliest_finish{};

  double price_units = 0;
  std::uint16_t gateway = 0;
  bool served = false;
  bool excused = false;  // It finished before its excuse ended, or its traffic class has a limit of its own.
};

// A record with the indexes that the checkers share. Per-tenant data is built on demand, to bound memory use.
class RunView {
 public:
  // `record` must outlive the view. Every row's tenant and key must be in range.
  explicit RunView(const history::RunRecord& record);

  [[nodiscard]] const history::RunRecord& get_record() const { return record_; }
  [[nodiscard]] const Outages& get_outages() const { return outages_; }
  [[nodiscard]] const std::vector<CapacityPeriod>& get_capacity_periods() const { return capacity_periods_; }
  [[nodiscard]] const CapacityPeriod& get_capacity_period(Duration time) const;

  // When the reservations totalled more than 80% of the capacity. Disjoint and in time order.
  [[nodiscard]] const std::vector<Interval>& get_overcommitted_intervals() const { return overcommitted_; }

  [[nodiscard]] std::vector<history::Attempt> copy_attempts(std::size_t tenant) const;
  [[nodiscard]] std::vector<Request> build_requests(std::size_t tenant) const;

  // In the order of `scheduled`.
  [[nodiscard]] std::vector<WorkItem> build_work_items(std::size_t tenant) const;

  // Whether the client or the gateway of `attempt` had an outage during it, or at most `delay` before it.
  [[nodiscard]] bool has_endpoint_outage(const history::Attempt& attempt, Duration delay) const;

  // The most members of the key's group that were unavailable during `attempt` or `kExcuseDelay` before it.
  [[nodiscard]] std::size_t count_unavailable_members(const history::Attempt& attempt) const;

 private:
  // The end of the excuses that `attempt` has, or -kForever.
  [[nodiscard]] Duration find_excuse_end(const history::Attempt& attempt) const;

  const history::RunRecord& record_;
  Outages outages_;
  std::vector<CapacityPeriod> capacity_periods_;
  std::vector<Interval> overcommitted_;
  std::vector<std::vector<std::uint32_t>> attempt_indexes_;      // By tenant.
  std::vector<std::vector<history::StripeCompletion>> stripes_;  // By tenant, in the order of `request`.
};

// The units that each of the first `window_count` windows counts as completed.
std::vector<double> sum_completed_units(const std::vector<WorkItem>& items, std::size_t window_count,
                                        Duration length = kWindow);

double find_max_price_units(const std::vector<WorkItem>& items);

// When the excused items were outstanding. Disjoint and in time order.
std::vector<Interval> find_excused_intervals(const std::vector<WorkItem>& items);

}  // namespace tierq::check
