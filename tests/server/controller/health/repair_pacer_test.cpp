#include "server/controller/health/repair_pacer.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <functional>
#include <numeric>
#include <span>
#include <vector>

namespace tierq {
namespace {

constexpr Duration kTick = 50ms;

// Returns the disks' load in each tick, if `get_waiting_fraction(time)` of them have repair I/O and the share takes
// effect half a second late.
std::vector<double> simulate_loads(const std::function<double(Duration)>& get_waiting_fraction) {
  RepairPacer pacer({});
  std::deque<double> shares(500ms / kTick, kRepairFloor);
  std::vector<double> loads;
  for (Duration time{}; time < 60s; time += kTick) {
    loads.push_back(get_waiting_fraction(time) * shares.front());
    pacer.record_progress({.backlog_bytes = 1, .repair_load = loads.back(), .unreserved_fraction = 0.2},
                          TimePoint(time));
    shares.pop_front();
    shares.push_back(pacer.get_share());
  }
  return loads;
}

TEST(RepairPacer, DisksWithRepairIoMakeUpForThoseWithoutInEveryWindow) {
  constexpr std::size_t kTickCount = 10s / kTick;
  for (const double fraction : {1.0, 0.7, 0.4, 0.2}) {
    const std::vector<double> loads = simulate_loads([&](Duration time) { return time < 20s ? 1 : fraction; });
    for (std::size_t first = 0; first + kTickCount <= loads.size(); ++first) {
      const auto window = std::span(loads).subspan(first, kTickCount);
      ASSERT_GE(std::reduce(window.begin(), window.end()) / kTickCount, kRepairFloor) << fraction << ", tick " << first;
    }
    EXPECT_LT(loads.back(), 1.2 * kRepairFloor);
  }
}

// In the last 3 s the fraction of disks with repair I/O decays to 15%. Of the I/O, 5% restores no shard and does not
// count.
TEST(RepairPacer, LastWindowOfARepairKeepsTheFloorInUsefulIo) {
  constexpr std::size_t kTickCount = 10s / kTick;
  const std::vector<double> loads =
      simulate_loads([](Duration time) { return std::min(1.0, std::pow(0.15, to_seconds(time - 57s) / 3)); });
  const auto window = std::span(loads).last(kTickCount);
  const double useful_load = 0.95 * std::reduce(window.begin(), window.end()) / kTickCount;
  EXPECT_GE(useful_load, kRepairFloor);
}

TEST(RepairPacer, IdleGapsAndUnreportedLoadsLeaveTheShareAtTheFloor) {
  for (const std::optional<double> load : {std::optional(0.3), std::optional<double>()}) {
    RepairPacer pacer({});
    for (Duration time{}; time < 5s; time += kTick)
      pacer.record_progress({.backlog_bytes = 1, .repair_load = load}, TimePoint(time));
    EXPECT_EQ(pacer.get_share(), kRepairFloor);
  }
}

TEST(KnownIssueLateRepair, ASlowStartIsNotReportedAsLate) {
  bool was_late = false;
  RepairPacer pacer(20s);
  std::uint64_t repaired_bytes = 0;
  for (Duration time{}; repaired_bytes < 1000; time += 1s) {
    pacer.record_progress(
        {.backlog_bytes = 1000 - repaired_bytes, .repaired_bytes = repaired_bytes, .unreserved_fraction = kRepairFloor},
        TimePoint(time));
    was_late = was_late || pacer.is_late();
    repaired_bytes += time < 2s ? 30 : 70;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(was_late), "was_late");
}

TEST(RepairPacerTest, SettingsChangeARunningRepair) {
  RepairPacer pacer(0s);
  TimePoint now;
  const auto run_repair = [&](const RepairSettings& settings) {
    pacer.set_settings(settings);
    for (int step = 0; step < 20; ++step) pacer.record_progress({.backlog_bytes = kGiB}, now += 1s);
    return pacer.get_share();
  };
  EXPECT_DOUBLE_EQ(run_repair({}), kRepairFloor);
  EXPECT_DOUBLE_EQ(run_repair({.rate = 0.4}), 0.4);
  EXPECT_DOUBLE_EQ(run_repair({.deadline = 30s, .ceiling = 0.6}), 0.6);
  EXPECT_TRUE(pacer.is_late());
  EXPECT_DOUBLE_EQ(run_repair({}), kRepairFloor);
  EXPECT_FALSE(pacer.is_late());
}

}  // namespace
}  // namespace tierq
