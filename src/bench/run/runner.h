#pragma once

#include <functional>

#include "bench/run/testbed.h"

namespace tierq::bench {

struct RunOptions {
  // The longest wait for repair and rebalancing after the measured time.
  Duration settle_timeout = 5min;

  // Gets a one-line description of the run's state about every 100 ms of the runner's clock.
  std::function<void(const std::string&)> show_progress;
};

// Creates the tenants, preloads their keys, runs the load and the events, waits for repair and reads every key back. An
// error means that the run could not be completed; a broken promise is no error. The caller fills in the runtime, the
// policy, the trace hash and the file system of the metadata.
Task<Result<history::RunRecord>> run_scenario(const scenario::Scenario& scenario, Testbed& testbed,
                                              const RunOptions& options);

}  // namespace tierq::bench
