#include <gtest/gtest.h>

#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

// The tenants ask for 10% of the disks' time above their reservations, and repair fills the idle time.
TEST(Stall, AtTheStartOfRepairDoesNotKeepTheDisksSaturated) {
  const SimulatedRun run(load_shipped_scenario(
      "node-loss.toml",
      {{"disks_per_node = 12", "disks_per_node = 2"},
       {"000\n", "00\n"},
       {"\"30GB\"", "\"2GB\""},
       {"\"65s\"", "\"10s\""},
       {"at = \"10s\"",
        "at = \"4.1s\"\naction = \"pause\"\ncount = \"all\"\nduration = \"50ms\"\n[[events]]\nat = \"2s\""}}));
  const history::Interval interval{5500ms, 9s};
  EXPECT_GT(run.get_disk_share(IoClass::kRepair, interval), 0.25);
  EXPECT_LT(run.get_p99_latency("bronze", interval), 20ms);
}

}  // namespace
}  // namespace tierq
