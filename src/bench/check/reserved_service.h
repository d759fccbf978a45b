#pragma once

#include <array>
#include <vector>

#include "bench/check/run_view.h"
#include "bench/check/verdict.h"

namespace tierq::check {

// The fraction of its reservation that each tier is owed, from `from` until the next step.
struct TierFractions {
  Duration from{};
  std::array<double, kTierCount> by_tier{1, 1, 1};
};

// Compares what every tenant completed with what it was owed, and records the margins and the excused fraction in
// `verdict`. `fractions` is in time order and starts at zero. Judges the windows that overlap an overcommitted period
// if `overcommitted` is true, and the other windows if it is false.
void check_reserved_service(const RunView& view, const std::vector<TierFractions>& fractions, bool overcommitted,
                            Verdict& verdict);

}  // namespace tierq::check
