#pragma once

#include "scheduling/share/messages.h"

namespace tierq::share {

// Estimates one gateway's part of a tenant's arrivals while the owner does not answer. A client with a bounded number
// of requests gets no more from any gateway than from the one whose estimate is lowest, so noise costs service. A
// measurement therefore replaces a steadier estimate only if it differs by more than its sampling error.
//
// Rates and costs are in nanoseconds of disk time.
class FallbackFraction {
 public:
  // Call with each summary of the owner.
  void record_summary(double arrival_rate, qos::Rate peer_arrival_rate, TimePoint now);

  // Call whenever this gateway's arrival rate has decayed.
  void record_arrival_rate(double arrival_rate) { lowest_rate_ = std::min(lowest_rate_, arrival_rate); }

  // Returns a value in (0, 1]. Requires a summary, and an `even_part` in that range.
  [[nodiscard]] double estimate_fraction(double arrival_rate, double even_part, double largest_cost) const;

  // The long-term measurement, noise included. It is 0 before the second summary.
  [[nodiscard]] double get_measured_fraction() const { return long_term_.own_cost / (long_term_.total_cost + 1); }

 private:
  struct Arrivals {
    double own_cost = 0;
    double total_cost = 0;

    [[nodiscard]] double correct_fraction(double fraction, double largest_cost) const;
  };

  Arrivals latest_;     // In about `kDemandSeconds` before the last summary.
  Arrivals long_term_;  // In several times as long.
  TimePoint summary_time_ = kNever;
  double peak_total_rate_ = 0;
  double lowest_rate_ = 0;  // Since the last summary.
};

}  // namespace tierq::share
