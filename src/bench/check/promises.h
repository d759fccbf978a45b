#pragma once

#include <vector>

#include "bench/check/run_view.h"
#include "bench/check/verdict.h"

// One checker for each promise of docs/promises.md, which also says how each is checked.
namespace tierq::check {

Verdict check_saved(const RunView& view);
Verdict check_answered(const RunView& view);
Verdict check_reservation(const RunView& view);
Verdict check_limit(const RunView& view);
Verdict check_repair_floor(const RunView& view);
Verdict check_degraded(const RunView& view);
Verdict check_weight(const RunView& view);
Verdict check_overload(const RunView& view);
Verdict check_isolation(const RunView& view);

// The shares of each tenant's traffic classes. `view` is of the result of `history::split_classes`.
Verdict check_class_weight(const RunView& view);

// Runs all checkers, each on its own thread, and returns their verdicts in the order above. Those of
// `reservation`, `limit`, `weight` and `isolation` cover the traffic classes too.
std::vector<Verdict> check_promises(const RunView& view);

inline std::vector<Verdict> check_promises(const history::RunRecord& record) { return check_promises(RunView(record)); }

}  // namespace tierq::check
