#pragma once

#include <array>
#include <vector>

#include "bench/check/ideal_server.h"
#include "bench/check/verdict.h"

namespace tierq::check {

// The fraction of its reservation that each tier is owed, from `from` until the next step.
struct TierFractions {
  Duration from{};
  std::array<double, kTierCount> by_tier{1, 1, 1};
};

// What one tenant was owed and what it completed, by window.
struct ReservedService {
  std::vector<WorkItem> items;
  std::vector<Obligation> obligations;
  std::vector<double> completed;
  double max_price_units = 0;
  double lease_excused_units = 0;  // What the limit withheld while lost gateways' leases ran out.
};

// `fractions` is in time order and starts at zero.
ReservedService compute_reserved_service(const RunView& view, std::size_t tenant_index,
                                         const std::vector<TierFractions>& fractions);

// The units that `reservation` and the record's declared margin come to in `length`.
double add_declared_margin(const history::RunRecord& record, double reservation, double max_price_units,
                           Duration length);

// Compares what every tenant completed with what it was owed, and records the margins and the excused fraction in
// `verdict`. Judges the windows that overlap an overcommitted period
// if `overcommitted` is true, and the other windows if it is false.
void check_reserved_service(const RunView& view, const std::vector<TierFractions>& fractions, bool overcommitted,
                            Verdict& verdict);

}  // namespace tierq::check
