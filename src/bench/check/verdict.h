#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/check/capacity.h"

namespace tierq::check {

enum class PromiseStatus : std::uint8_t { kNotExercised, kHeld, kBroken };

// Prices are recorded in single precision, so two sums of the same work can differ by this fraction.
inline constexpr double kRoundingError = 1e-6;

// A tenant for which a promise is broken. All but `windows` describes its worst window.
struct BrokenTenant {
  Tier tier{};
  double margin = 0;
  history::Interval worst_window;
  std::string message;
  std::vector<history::Interval> windows;
};

// The size of a violation. A tenant's I/O units count in its largest requests, or stripes of larger objects.
struct Miss {
  double request_count = 0;
  history::Interval window;
  std::string subject;  // A tenant, a tier or a queue.
};

struct Verdict {
  std::string promise;  // Its key, such as "reservation".
  PromiseStatus status = PromiseStatus::kNotExercised;
  std::optional<history::Interval> worst_window;

  // The distance from the bound in the worst window, as a fraction of the bound. Negative if the promise is broken.
  std::optional<double> margin;

  // Of `weight`: the worst margin without the allowance for work in flight.
  std::optional<double> uncorrected_margin;

  double excused_fraction = 0;
  std::string message;  // Who and when, or why the promise was not exercised.

  std::vector<history::Interval> broken_windows;       // In no order, and they may overlap.
  std::map<std::string, BrokenTenant> broken_tenants;  // By name.

  Miss largest_miss;  // Zero if no broken bound counts requests.

  // Keeps the largest miss among the comparisons whose `comparison_margin` is negative.
  void record_miss(double comparison_margin, double request_count, history::Interval window, std::string_view subject) {
    if (comparison_margin > -kRoundingError || request_count <= largest_miss.request_count) return;
    largest_miss = {.request_count = request_count, .window = window, .subject = std::string(subject)};
  }

  // Records one comparison with a bound, and keeps the worst. Calls `describe` only for a comparison that it keeps.
  template <typename Describe>
  void record_margin(double new_margin, history::Interval window, Describe describe) {
    if (new_margin < 0 && new_margin > -kRoundingError) new_margin = 0;
    if (new_margin < 0) append_interval(broken_windows, window);
    if (margin && *margin <= new_margin) return;
    status = new_margin < 0 ? PromiseStatus::kBroken : PromiseStatus::kHeld;
    margin = new_margin;
    worst_window = window;
    message = describe();
  }

  // The same for a bound on the service of one tenant.
  template <typename Describe>
  void record_margin(double new_margin, history::Interval window, const history::TenantRecord& tenant,
                     Describe describe) {
    record_margin(new_margin, window, describe);
    if (new_margin > -kRoundingError) return;
    BrokenTenant& broken = broken_tenants[tenant.name];
    append_interval(broken.windows, window);
    if (broken.margin <= new_margin) return;
    broken.tier = get_policy(tenant, window.begin).tier;
    broken.margin = new_margin;
    broken.worst_window = window;
    broken.message = describe();
  }

  // Records the violation of a condition that has no numeric bound. Its margin is -1.
  void record_violation(history::Interval window, const std::string& description) {
    record_margin(-1, window, [&] { return description; });
  }

  // Replaces the result by kNotExercised, unless the promise is broken.
  void mark_not_exercised(std::string reason) {
    if (status != PromiseStatus::kBroken) *this = {.promise = promise, .message = std::move(reason)};
  }

  // Sets a result without a margin, unless a comparison was recorded.
  void set_default(PromiseStatus default_status, std::string description) {
    if (margin) return;
    status = default_status;
    message = std::move(description);
  }
};

}  // namespace tierq::check
