#include <fmt/format.h>
#include <gtest/gtest.h>

#include "scheduling/scenarios/simulated_run.h"

// How reads, writes and repair react to faults.
namespace tierq {
namespace {

TEST(RepairCpuTime, RepairFallsToItsFloorWhileTheNodesLackCpuTime) {
  scenario::Scenario scenario = make_scenario("15s", R"([[tenants]]
name = "flood"
count = 4
load = 15000
stop = "12s"
sizes = { "4KiB" = 1 }
key_skew = 0
timeout = "1s"
retry = "none"
[[events]]
at = "0s"
action = "kill"
)");
  scenario.disk_profile.io_time = 500us;
  scenario.node_cores = 0.05;
  scenario.cold_bytes_per_node *= 12;
  const SimulatedRun run(scenario);
  run.expect_exercised({"repair_floor"});
  EXPECT_LT(run.get_disk_share(IoClass::kRepair, {3s, 12s}), 0.25);
  EXPECT_GT(run.get_disk_share(IoClass::kRepair, {14s, 15s}), 0.6);
}

}  // namespace
}  // namespace tierq
