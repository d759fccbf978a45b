#include "bench/check/ideal_server.h"

#include <deque>
#include <queue>

#include "bench/check/verdict.h"

// With A(t) the work that arrives before t and V(t) the integral of the rate, a server that starts at b with the
// backlog B has been idle by e for max(0, max over t in [b, e] of V(t) - V(b) - B - A(t) + A(b)) units. So each window
// needs only the minimum of A - V over its arrivals, which a sliding minimum gives in constant amortized time.
namespace tierq::check {
namespace {

struct Arrival {
  Duration time{};
  double prior_units = 0;  // A(time)
  double surplus = 0;      // A(time) - V(time)
};

// Follows windows whose ends never move back.
class ArrivalWindow {
 public:
  // The last of `arrivals` must be a sentinel at kForever.
  ArrivalWindow(const std::vector<Arrival>& arrivals, const StepRate& rate) : arrivals_(arrivals), rate_(rate) {}

  void advance_to(Interval window) {
    window_ = window;
    for (; arrivals_[end_].time < window.end; ++end_) {
      while (!minima_.empty() && arrivals_[minima_.back()].surplus >= arrivals_[end_].surplus) minima_.pop_back();
      minima_.push_back(end_);
    }
    while (arrivals_[begin_].time < window.begin) ++begin_;
    while (!minima_.empty() && minima_.front() < begin_) minima_.pop_front();
  }

  [[nodiscard]] double get_prior_units() const { return arrivals_[begin_].prior_units; }
  [[nodiscard]] double get_arrived_units() const { return arrivals_[end_].prior_units - get_prior_units(); }
  [[nodiscard]] double get_capacity() const {
    return rate_.get_integral(window_.end) - rate_.get_integral(window_.begin);
  }

  // The work that a server does in the window if it starts with `backlog`, unfinished items included.
  [[nodiscard]] double get_service(double backlog) const {
    const double service = std::min(get_capacity(), backlog + get_arrived_units());
    if (minima_.empty()) return service;
    return std::min(service,
                    backlog + arrivals_[minima_.front()].surplus - get_prior_units() + rate_.get_integral(window_.end));
  }

  // The same, in whole items.
  [[nodiscard]] double get_completed_units(double backlog) const {
    const double service = get_service(backlog);
    if (service <= backlog) return service;
    const double position = get_prior_units() + service - backlog + kRoundingError;
    const auto last = std::prev(std::ranges::upper_bound(arrivals_, position, {}, &Arrival::prior_units));
    return backlog + last->prior_units - get_prior_units();
  }

 private:
  const std::vector<Arrival>& arrivals_;
  const StepRate& rate_;
  Interval window_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::deque<std::size_t> minima_;
};

// The part of each item that the server works off until `lead_time` before the item's deadline, whether or not the real
// system served it.
std::vector<WorkItem> select_timely_items(const std::vector<WorkItem>& items, const StepRate& rate,
                                          Duration lead_time) {
  using Completion = std::pair<Duration, double>;
  std::priority_queue<Completion, std::vector<Completion>, std::greater<>> completions;
  std::vector<WorkItem> timely_items;
  double unserved_units = 0;
  double finish_position = 0;  // The value of V at which the server has finished `timely_items`.
  for (const WorkItem& item : items) {
    if (item.excused || item.finished < Duration{}) continue;
    for (; !completions.empty() && completions.top().first <= item.scheduled; completions.pop()) {
      unserved_units -= completions.top().second;
    }
    const double position = rate.get_integral(std::max(item.scheduled, Duration{}));
    const double start_position = position + std::min(std::max(finish_position - position, 0.0), unserved_units);
    const double units = std::min(item.price_units, rate.get_integral(item.deadline - lead_time) - start_position);
    if (units <= 0) continue;
    finish_position = start_position + units;
    unserved_units += units;
    if (item.served) completions.emplace(item.finished, units);
    timely_items.emplace_back(item).price_units = units;
  }
  return timely_items;
}

std::vector<Obligation> run_ideal_server(const std::vector<WorkItem>& items, const StepRate& rate,
                                         std::size_t window_count, Duration allowance) {
  std::vector<Arrival> arrivals;
  arrivals.reserve(items.size() + 1);
  TickSeries finished(window_count);
  TickSeries served(window_count);
  double total_units = 0;
  for (const WorkItem& item : items) {
    if (item.excused || item.finished < Duration{}) continue;
    const Duration time = std::max(item.scheduled, Duration{});
    arrivals.push_back({.time = time, .prior_units = total_units, .surplus = total_units - rate.get_integral(time)});
    total_units += item.price_units;
    finished.add_at(item.finished, item.price_units);
    if (item.served) served.add_at(item.finished, item.price_units);
  }
  arrivals.push_back({.time = kForever, .prior_units = total_units});

  ArrivalWindow whole(arrivals, rate);
  ArrivalWindow due(arrivals, rate);
  ArrivalWindow tick(arrivals, rate);
  double finished_units = 0;
  double served_units = 0;
  double ideal_backlog = 0;
  std::vector<Obligation> obligations(window_count);
  for (std::size_t index = 0; index < window_count; ++index) {
    whole.advance_to(get_window(index));
    due.advance_to(get_window(index, std::max(kWindow - allowance, Duration{})));
    tick.advance_to(get_window(index, kTick));
    const double outstanding = whole.get_prior_units() - finished_units;
    ideal_backlog = std::min(ideal_backlog, whole.get_prior_units() - served_units);

    Obligation& obligation = obligations[index];
    obligation.backlogged = whole.get_service(ideal_backlog) >= whole.get_capacity() * (1 - kRoundingError);
    obligation.units = obligation.backlogged ? std::min(whole.get_capacity(), outstanding + due.get_arrived_units())
                                             : due.get_completed_units(outstanding);

    ideal_backlog += tick.get_arrived_units() - tick.get_service(ideal_backlog);
    finished_units += finished.get_value(index);
    served_units += served.get_value(index);
  }
  return obligations;
}

}  // namespace

std::vector<Obligation> compute_obligations(const std::vector<WorkItem>& items, const StepRate& rate,
                                            std::size_t window_count, Duration allowance) {
  std::vector<Obligation> obligations = run_ideal_server(items, rate, window_count, allowance);
  const auto run_with_timeouts = [&](Duration lead_time) {
    return run_ideal_server(select_timely_items(items, rate, lead_time), rate, window_count, allowance);
  };
  const std::vector<Obligation> timely_obligations = run_with_timeouts(allowance);
  std::vector<Obligation> exact_obligations;
  for (std::size_t index = 0; index < window_count; ++index) {
    const Obligation& timely = timely_obligations[index];
    if (timely.backlogged || timely.units >= obligations[index].units) continue;
    // A backlogged tenant has no allowance, so the allowance must not decide whether a tenant is backlogged.
    if (exact_obligations.empty()) exact_obligations = run_with_timeouts(Duration{});
    if (!exact_obligations[index].backlogged) obligations[index] = timely;
  }
  return obligations;
}

}  // namespace tierq::check
