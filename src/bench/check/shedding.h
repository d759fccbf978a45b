#pragma once

#include "bench/check/run_view.h"
#include "bench/check/verdict.h"

namespace tierq::check {

// Checks that the service actually withheld follows the shedding order and is proportional within each tier. Judges
// the overcommitted windows in which capacity and reservations have been constant since the detection time before.
void check_shed_service(const RunView& view, Verdict& verdict);

}  // namespace tierq::check
