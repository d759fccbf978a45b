#pragma once

#include <chrono>
#include <string>

namespace tierq::bench {

// Shows a run's state on stderr: as one line that is rewritten on a terminal, and otherwise as a new line every few
// seconds.
class ProgressLine {
 public:
  explicit ProgressLine(std::string prefix);
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();  // Erases the line.

  void show_text(const std::string& text);

 private:
  std::string prefix_;
  bool is_terminal_;
  std::chrono::steady_clock::time_point next_update_time_;
};

}  // namespace tierq::bench
