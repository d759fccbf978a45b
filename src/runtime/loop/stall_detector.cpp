#include "runtime/loop/stall_detector.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include "runtime/real/boot_clock.h"

namespace tierq {
namespace {

// Reading the CPU time is a system call, so short passes share one.
constexpr Duration kSampleDuration = 2ms;

// Within this time after a message, only a pass with more CPU time gets another.
constexpr Duration kQuietDuration = 10s;

}  // namespace

Duration StallDetector::read_cpu_time() {
  timespec time{};
  (void)clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void StallDetector::record_pass(Duration duration) {
  unsampled_duration_ += duration;
  if (unsampled_duration_ < kSampleDuration) return;
  unsampled_duration_ = {};
  const Duration earlier_cpu_time = std::exchange(cpu_time_, read_cpu_time());
  if (duration <= kMaxPassDuration) return;
  const Duration pass_cpu_time = std::min(cpu_time_ - earlier_cpu_time, duration);
  const TimePoint now = read_boot_clock();
  if (now < quiet_end_time_ && pass_cpu_time <= std::max(logged_cpu_time_, kMaxPassDuration)) return;
  quiet_end_time_ = now + kQuietDuration;
  logged_cpu_time_ = pass_cpu_time;
  logger_.info("one pass of the event loop took {} ms, with {} ms of CPU time", duration / 1ms, pass_cpu_time / 1ms);
}

}  // namespace tierq
