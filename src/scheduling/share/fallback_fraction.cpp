#include "scheduling/share/fallback_fraction.h"

#include <cmath>
#include <utility>

namespace tierq::share {
namespace {

constexpr double kLongTermSeconds = 4;

// A rise of the own arrivals by this factor means that load has moved here. Following smaller ones would inflate every
// gateway's fraction, because refused requests are retried.
constexpr double kMovedLoadFactor = 4;

}  // namespace

void FallbackFraction::record_summary(double arrival_rate, qos::Rate peer_arrival_rate, TimePoint now) {
  const double total_rate = arrival_rate + static_cast<double>(peer_arrival_rate.nanoseconds_per_second);
  const Duration elapsed = now - std::min(std::exchange(summary_time_, now), now);
  const double decay = std::exp(-to_seconds(elapsed) / kLongTermSeconds);
  const double covered_seconds = std::min(to_seconds(elapsed), kDemandSeconds);
  latest_ = {.own_cost = arrival_rate * kDemandSeconds, .total_cost = total_rate * kDemandSeconds};
  long_term_ = {.own_cost = (long_term_.own_cost * decay) + (arrival_rate * covered_seconds),
                .total_cost = (long_term_.total_cost * decay) + (total_rate * covered_seconds)};
  peak_total_rate_ = std::max(peak_total_rate_ * decay, total_rate);
  lowest_rate_ = arrival_rate;
}

// The bound is at least two standard deviations of Poisson arrivals.
double FallbackFraction::Arrivals::correct_fraction(double fraction, double largest_cost) const {
  const double expected_cost = fraction * total_cost;
  const bool is_significant =
      std::abs(own_cost - expected_cost) > largest_cost + (2 * std::sqrt(expected_cost * largest_cost));
  return is_significant ? (own_cost + 1) / (total_cost + 1) : fraction;
}

double FallbackFraction::estimate_fraction(double arrival_rate, double even_part, double largest_cost) const {
  const double fraction = latest_.correct_fraction(long_term_.correct_fraction(even_part, largest_cost), largest_cost);
  if (arrival_rate <= kMovedLoadFactor * lowest_rate_) return fraction;
  // The total is assumed to be as before.
  const Arrivals current{.own_cost = arrival_rate * kDemandSeconds,
                         .total_cost = std::max(peak_total_rate_, arrival_rate) * kDemandSeconds};
  return std::max(fraction, current.correct_fraction(fraction, largest_cost));
}

}  // namespace tierq::share
