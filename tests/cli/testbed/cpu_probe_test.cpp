#include "cli/testbed/cpu_probe.h"

#include <gtest/gtest.h>

#include <thread>

#include "cli/cluster/cpu_affinity.h"

namespace tierq::bench {
namespace {

TEST(CpuProbe, CountsIdleCoresOrASmallShareOfBusyOnes) {
  EXPECT_DOUBLE_EQ((CpuAvailability{32, 32}.get_available_core_count()), 32);
  EXPECT_DOUBLE_EQ((CpuAvailability{32, 32.0 * 32 / (32 + 8)}.get_available_core_count()), 24);
  EXPECT_DOUBLE_EQ((CpuAvailability{32, 10}.get_available_core_count()), 2);
  EXPECT_DOUBLE_EQ((CpuAvailability{2, 1}.get_available_core_count()), 1);
}

// Threads inherit the affinity. Other programs can only lower the result further.
TEST(CpuProbe, SeesOtherThreadsOnItsOnlyCpu) {
  CpuAvailability availability;
  std::jthread([&] {
    const cpu_set_t cpus = make_cpu_set({list_allowed_cpus().front()});
    ASSERT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    const auto spin_until_stopped = [](const std::stop_token& token) {
      while (!token.stop_requested()) {
      }
    };
    const std::jthread first(spin_until_stopped);
    const std::jthread second(spin_until_stopped);
    availability = measure_cpu_availability();
  }).join();
  EXPECT_EQ(availability.usable_core_count, 1);
  EXPECT_LT(availability.get_available_core_count(), 0.5);
}

}  // namespace
}  // namespace tierq::bench
