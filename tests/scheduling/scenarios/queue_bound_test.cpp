#include <gtest/gtest.h>

#include "bench/check/promises.h"
#include "bench/scenario/parser.h"
#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

// The disks' queues are full when the nodes pause, and each of those reads has three more copies to try.
TEST(QueueBound, HoldsThroughAPauseOfSaturatedNodes) {
  const Result<scenario::Scenario> scenario = scenario::parse_scenario(R"(
    duration = "13s"
    cluster = { nodes = 18, disks_per_node = 12, gateways = 4 }
    disk = { io_time = "16ms" }
    data = { size_scale = 4096 }
    events = [{ at = "4s", action = "pause", count = "all", duration = "5s" }]
    [[tenants]]
    name = "web"
    count = 100
    reservation = "70%"
    load = "saturate"
    sizes = { "4KiB" = 1 }
    keys = 20000
    key_skew = 0)",
                                                                       "pause.toml");
  ASSERT_EQ(scenario.status(), absl::OkStatus());
  SimulatedRun(*scenario).expect_exercised({"overload"});
}

TEST(QueueBound, HoldsWhileEveryDiskRebuildsShards) {
  const history::RunRecord record = run_scenario_file("overload/repair-queues.toml", 1);
  const check::Verdict verdict = check::check_overload(check::RunView(record));
  EXPECT_NE(verdict.status, check::PromiseStatus::kBroken) << verdict.message;  // Only a pause exercises it.
}

}  // namespace
}  // namespace tierq
