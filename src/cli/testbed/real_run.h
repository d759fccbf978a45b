#pragma once

#include <filesystem>

#include "bench/run/runner.h"

namespace tierq::bench {

struct RealRunOptions {
  RunOptions run;
  std::filesystem::path program = "/proc/self/exe";  // The tierq program.

  // The processes' data goes into a new directory below this one. The default is /dev/shm if it has room, and
  // otherwise the directory for temporary files.
  std::filesystem::path data_directory;

  std::filesystem::path log_directory;  // If set, it receives the processes' logs.

  // Gives each gateway and client a CPU of its own if there are enough.
  bool pin_cpus = true;
};

// Runs `scenario` on processes of this machine, and leaves none of them and no data behind. SIGINT and SIGTERM make it
// fail with kCancelled. The caller names the policy in the metadata.
Result<history::RunRecord> run_on_processes(const scenario::Scenario& scenario, const std::string& policy,
                                            const RealRunOptions& options = {});

}  // namespace tierq::bench
