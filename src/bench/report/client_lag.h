#pragma once

#include "bench/check/run_view.h"
#include "bench/report/run_report.h"

namespace tierq::report {

// How late the load generators sent first attempts. Requests that arrived during an outage of their client, or within
// `check::kExcuseDelay` after it, are left out.
ClientLag measure_client_lag(const check::RunView& view);

}  // namespace tierq::report
