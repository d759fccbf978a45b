#pragma once

#include <spdlog/logger.h>

#include "base/types.h"

namespace tierq {

// Logs the passes of the calling thread's event loop that take over `kMaxPassDuration`, with their CPU time. Little CPU
// time means that the thread has waited for a device or a core, or was paused.
class StallDetector {
 public:
  static constexpr Duration kMaxPassDuration = 50ms;

  explicit StallDetector(spdlog::logger& logger) : logger_(logger) {}

  // Call after each pass, with its duration.
  void record_pass(Duration duration);

 private:
  static Duration read_cpu_time();

  spdlog::logger& logger_;
  Duration cpu_time_ = read_cpu_time();
  Duration unsampled_duration_{};  // Of the passes since `cpu_time_` was read.
  TimePoint quiet_end_time_ = TimePoint::min();
  Duration logged_cpu_time_{};
};

}  // namespace tierq
