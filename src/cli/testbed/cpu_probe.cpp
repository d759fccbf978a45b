#include "cli/testbed/cpu_probe.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ctime>
#include <numeric>
#include <thread>
#include <tuple>
#include <vector>

#include "cli/cluster/cpu_affinity.h"

namespace tierq::bench {
namespace {

using Clock = std::chrono::steady_clock;

// Several periods of a control group's quota, which are 100 ms by default.
constexpr std::chrono::duration<double> kSampleDuration(0.5);
constexpr int kSampleCount = 4;

// Without idle cores, each message waits for a time slice, so a larger share carries no more load.
constexpr double kMaxContendedCoreCount = 2;

double read_thread_cpu_seconds() {
  timespec time{};
  std::ignore = clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

// Returns the CPU time per second that `thread_count` spinning threads obtain together.
double measure_obtained_cores(std::size_t thread_count) {
  const auto end_time = Clock::now() + kSampleDuration;
  std::vector<double> cpu_seconds(thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (double& seconds : cpu_seconds) {
    threads.emplace_back([&seconds, end_time] {
      while (Clock::now() < end_time) {
      }
      seconds = read_thread_cpu_seconds();
    });
  }
  threads.clear();
  return std::reduce(cpu_seconds.begin(), cpu_seconds.end()) / kSampleDuration.count();
}

}  // namespace

// Beside k other busy threads, n threads on n cores obtain n * n / (n + k) of them.
double CpuAvailability::get_available_core_count() const {
  const double other_thread_count = usable_core_count * ((usable_core_count / obtained_core_count) - 1);
  return std::max(usable_core_count - other_thread_count, std::min(obtained_core_count, kMaxContendedCoreCount));
}

CpuAvailability measure_cpu_availability() {
  const double usable_count = count_usable_cores();
  double obtained_count = usable_count;
  for (int sample = 0; sample < kSampleCount; ++sample)
    obtained_count =
        std::min(obtained_count, measure_obtained_cores(static_cast<std::size_t>(std::ceil(usable_count))));
  return {.usable_core_count = usable_count, .obtained_core_count = obtained_count};
}

}  // namespace tierq::bench
