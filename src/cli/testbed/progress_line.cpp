#include "cli/testbed/progress_line.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/types.h"

namespace tierq::bench {

ProgressLine::ProgressLine(std::string prefix) : prefix_(std::move(prefix)), is_terminal_(isatty(STDERR_FILENO) == 1) {}

ProgressLine::~ProgressLine() {
  if (is_terminal_) fmt::print(stderr, "\r\x1b[K");
}

void ProgressLine::show_text(const std::string& text) {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_update_time_) return;
  next_update_time_ = now + (is_terminal_ ? 200ms : 5s);
  if (is_terminal_) {
    // Line wrapping is off meanwhile, because a carriage return cannot undo it.
    fmt::print(stderr, "\r\x1b[K\x1b[?7l{}: {}\x1b[?7h", prefix_, text);
  } else {
    fmt::print(stderr, "{}: {}\n", prefix_, text);
  }
}

}  // namespace tierq::bench
