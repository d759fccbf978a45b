#include "cli/commands/exit_reports.h"

#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/stacktrace.h>
#include <absl/debugging/symbolize.h>
#include <execinfo.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <exception>

#include "cli/commands/command.h"

namespace tierq::cli {
namespace {

// Abseil's own unwinder follows frame pointers, which the C library omits. It would so end in `abort`.
int unwind_stack(void** addresses, int* frame_sizes, int max_depth, int /*skip_count*/, const void* /*context*/,
                 int* dropped_count) {
  const int depth = backtrace(addresses, max_depth);
  if (frame_sizes != nullptr) std::fill_n(frame_sizes, depth, 0);
  if (dropped_count != nullptr) *dropped_count = 0;
  return depth;
}

}  // namespace

void install_exit_reports(const char* program_path) {
  absl::InitializeSymbolizer(program_path);
  void* address = nullptr;
  backtrace(&address, 1);  // The first call loads libgcc, which a signal handler must not do.
  absl::SetStackUnwinder(unwind_stack);
  absl::InstallFailureSignalHandler({});
  (void)std::signal(SIGTERM, SIG_DFL);  // Abseil counts it as a failure.
  // `fmt::print` throws if its write fails, and an exception in a task terminates the process.
  static const std::terminate_handler kDefaultHandler = std::set_terminate([] {
    if (report_lost_output()) std::_Exit(kExitFailure);
    kDefaultHandler();
  });
}

bool report_lost_output() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return false;
  std::perror("tierq: the command has run, but its output could not be written");
  return true;
}

}  // namespace tierq::cli
