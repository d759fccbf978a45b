#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>

namespace tierq::campaign {

// Calls `run_job` with each index below `job_count`, each time in a child process of its own, so that a failed
// assertion ends one job only. At most `process_count` run at once. `on_finished` runs in the caller, in the order of
// completion, with the job's result or with no value if the child failed. The caller must have only one thread.
void run_in_processes(std::uint64_t job_count, std::size_t process_count,
                      absl::FunctionRef<std::string(std::uint64_t)> run_job,
                      absl::FunctionRef<void(std::uint64_t, const std::optional<std::string>&)> on_finished);

}  // namespace tierq::campaign
