#include <fmt/format.h>
#include <gtest/gtest.h>

#include "scheduling/scenarios/simulated_run.h"

// How reads, writes and repair react to faults.
namespace tierq {
namespace {

// The tenants' disk time over the price of what they completed.
double compute_work_ratio(const SimulatedRun& run, history::Interval interval) {
  const double price = run.get_completed_rate("", interval) * to_seconds(interval.get_length()) *
                       to_seconds(run.get_record().disk_profile.get_unit_cost());
  return run.get_usage().service_time[static_cast<std::size_t>(IoClass::kSilver)].get_sum(interval) / price;
}

TEST(SlowLink, ReadsAreNotRepeated) {
  const SimulatedRun run(make_scenario("8s", R"([[tenants]]
name = "reader"
load = "40%"
read_fraction = 1.0
key_skew = 0
[[events]]
at = "0s"
action = "slow_network"
count = 6
round_trip = "80ms"
loss = 0.02
)"));
  EXPECT_LT(compute_work_ratio(run, {3s, 8s}), 1.03);
  EXPECT_GT(run.get_disk_share(IoClass::kSilver, {3s, 8s}), 0.35);
}

// The disks' utilization by a saturating reader, once the distant nodes have emptied the gateways' retry budgets.
double measure_disk_share(int distant_node_count) {
  const SimulatedRun run(make_scenario("9s", fmt::format(R"([[tenants]]
name = "reader"
load = "saturate"
read_fraction = 1.0
keys = 2000
key_skew = 0
[[events]]
at = "0s"
action = "slow_network"
count = {}
round_trip = "80ms"
)",
                                                         distant_node_count)));
  return run.get_disk_share(IoClass::kSilver, {4s, 9s});
}

TEST(SlowLink, DisksStayBusyIfHalfOfTheNodesAreDistant) { EXPECT_GT(measure_disk_share(6), 0.81); }

TEST(SlowLink, DisksStayBusyIfAThirdOfTheNodesAreDistant) { EXPECT_GT(measure_disk_share(4), 0.9); }

// Each gateway sends too few writes to learn of the slow disks from its own overdue ones.
TEST(SlowDisks, WritesMoveToSubstitutesAtOnceAndAreNotDuplicated) {
  scenario::Scenario scenario = make_scenario("6s", R"([[tenants]]
name = "writer"
load = "30%"
read_fraction = 0.0
sizes = { "256KiB" = 1 }
key_skew = 0
[[events]]
at = "0s"
action = "slow_disk"
count = 3
factor = 20
)");
  scenario.gateway_count = 8;
  const SimulatedRun run(scenario);
  EXPECT_LT(run.get_usage().redundant_time.get_sum({1s, 6s}), 0.002 * run.get_usage().live_time.get_sum({1s, 6s}));
  EXPECT_LT(run.get_p99_latency("writer", {1s, 6s}), 10 * scenario.disk_profile.io_time);
}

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
