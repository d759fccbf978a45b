#include "cli/commands/exit_reports.h"

#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <exception>

#include "cli/commands/command.h"

namespace tierq::cli {

void install_exit_reports(const char* program_path) {
  absl::InitializeSymbolizer(program_path);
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
