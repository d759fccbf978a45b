#include <fmt/format.h>
#include <gmock/gmock.h>

#include "bench/check/promises.h"
#include "bench/run/sim_run.h"
#include "bench/scenario/parser.h"
#include "scheduling/registry/policies.h"
#include "scheduling/scenarios/simulated_run.h"

// Failures that operators have seen in other storage systems, and other loads that are hard on a scheduler.
namespace tierq {
namespace {

using testing::ElementsAre;

constexpr std::string_view kSteadyTenant = R"([[tenants]]
name = "steady"
reservation = "40%"
load = "25%"
key_skew = 0
)";

constexpr std::string_view kBulkTenant = R"([[tenants]]
name = "bulk"
load = "saturate"
key_skew = 0
)";

constexpr std::string_view kNodeLoss = "[[events]]\nat = \"0s\"\naction = \"kill\"\n";

std::string join_tables(std::initializer_list<std::string_view> tables) {
  std::string text;
  for (const std::string_view table : tables) text += table;
  return text;
}

void expect_no_failure(const SimulatedRun& run, std::string_view prefix) {
  EXPECT_TRUE(std::ranges::all_of(run.list_attempts(prefix), &history::Attempt::is_success));
}

// The largest part of `interval` that any one disk gave to repair.
double find_max_repair_share(const SimulatedRun& run, history::Interval interval) {
  double max_microseconds = 0;
  for (const std::vector<history::NodeSample>& samples : run.get_record().samples.nodes) {
    std::vector<double> microseconds(run.get_record().disks_per_node);
    for (const history::NodeSample& sample : samples) {
      if (!interval.contains(sample.time)) continue;
      for (std::size_t disk = 0; disk < sample.disks.size(); ++disk) microseconds[disk] += sample.disks[disk].repair_us;
    }
    max_microseconds = std::max(max_microseconds, std::ranges::max(microseconds));
  }
  return max_microseconds * 1e-6 / to_seconds(interval.get_length());
}

bool is_every_group_complete(const SimulatedRun& run, Duration time) {
  return std::ranges::all_of(run.get_record().samples.nodes, [&](const std::vector<history::NodeSample>& samples) {
    return std::prev(std::ranges::upper_bound(samples, time, {}, &history::NodeSample::time))->incomplete_group_count ==
           0;
  });
}

TEST(FieldFailure, RepairReadsAreScheduledAndSwampNoSourceDisk) {
  const SimulatedRun run(make_scenario("13s", join_tables({kSteadyTenant, kBulkTenant, kNodeLoss})));
  run.expect_exercised({"reservation", "repair_floor"});
  EXPECT_LT(run.get_disk_share(IoClass::kRepair, {2s, 12s}), 0.2);
  EXPECT_LT(find_max_repair_share(run, {2s, 12s}), 0.35);

  // The disks count six source reads and one write for each restored shard.
  EXPECT_NEAR(run.get_usage().repair_io_bytes.get_sum() / run.get_usage().repaired_bytes.get_sum(), 7, 0.2);
}

TEST(FieldFailure, RepairTakesAnIdleClusterAndOnlyItsFloorAtPeakLoad) {
  scenario::Scenario scenario = make_scenario("16s", join_tables({kBulkTenant, "start = \"4s\"\n", kNodeLoss}));
  scenario.cold_bytes_per_node *= 3;
  const SimulatedRun run(scenario);
  run.expect_exercised({"repair_floor"});
  EXPECT_GT(run.get_disk_share(IoClass::kRepair, {2s, 4s}), 0.9);
  EXPECT_LT(run.get_disk_share(IoClass::kRepair, {5s, 15s}), 0.2);
}

TEST(FieldFailure, UnreadableShardsDoNotStopRebalancing) {
  const SimulatedRun run(make_scenario("15s", join_tables({kSteadyTenant, R"([[events]]
at = "0s"
action = "corrupt"
count = 200
[[events]]
at = "1s"
action = "add_nodes"
count = 2
)"})));
  run.expect_exercised({"saved", "reservation"});
  EXPECT_FALSE(is_every_group_complete(run, 3s));
  EXPECT_TRUE(is_every_group_complete(run, 15s));

  // A copy that meets a corrupt shard is replaced by a rebuild.
  EXPECT_GT(run.get_usage().repaired_bytes.get_sum({1s, 15s}), 0);
}

// Without writes no shard becomes obsolete, so `repair_floor` requires the detection of every corrupt one.
TEST(FieldFailure, EveryCorruptShardIsDetectedAndRebuilt) {
  const SimulatedRun run(make_scenario(
      "3s",
      join_tables({kSteadyTenant, "read_fraction = 1\n[[events]]\nat = '0s'\naction = 'corrupt'\ncount = 200\n"})));
  run.expect_exercised({"answered"});
  EXPECT_TRUE(run.get_record().waited_for_repair);
  EXPECT_GT(run.get_usage().repaired_bytes.get_sum(), 0);
}

// Every disk of the new nodes has copies queued when repair starts, and repair leaves those copies little time.
TEST(FieldFailure, RebalancingDoesNotHoldTheWorkersOfRepair) {
  const std::string_view expansion = "[[events]]\nat = '0s'\naction = 'add_nodes'\ncount = 6\n";
  scenario::Scenario scenario = make_scenario("16s", join_tables({kBulkTenant, kNodeLoss, expansion}));
  scenario.out_timeout = 4s;
  const SimulatedRun run(scenario);
  run.expect_exercised({"repair_floor"});
  EXPECT_GT(run.get_disk_share(IoClass::kRebalance, {2s, 4s}), 0.1);
  EXPECT_GT(run.get_disk_share(IoClass::kRepair, {4500ms, 6500ms}), 0.15);
}

TEST(FieldFailure, RepairAvoidsASourceThatBecomesSlow) {
  scenario::Scenario scenario = scenario::parse_scenario(R"(duration = "30s"
cluster = { nodes = 12, disks_per_node = 4, gateways = 1, out_timeout = "1s" }
disk = { io_time = "8ms", bandwidth = "200MB/s" }
data = { size_scale = 1024, cold_per_node = "3GB", max_cold_objects = 4000 }
tenants = [{ name = "light", load = "5%", keys = 100 }]
events = [{ at = "1s", action = "kill" }, { at = "5s", action = "slow_disk", factor = 50 }]
)",
                                                         "test.toml")
                                    .value();
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    const SimulatedRun run(scenario);
    EXPECT_GT(run.get_disk_share(IoClass::kRepair, {4s, 6s}), 0.15);
    EXPECT_LE(run.get_repair_end(), 15s);
    // Writers may skip the slow disk, which then has a backlog of new shards.
    const history::RunRecord& record = run.get_record();
    const NodeId slow_node = record.faults.back().disks.at(0).node;
    for (std::size_t node = 0; node < record.samples.nodes.size(); ++node) {
      const auto has_backlog = [](const auto& sample) { return sample.time >= 15s && sample.repair_backlog_bytes > 0; };
      EXPECT_TRUE(node == slow_node || std::ranges::none_of(record.samples.nodes[node], has_backlog)) << node;
    }
  }
}

TEST(FieldFailure, MeasuredCapacityConvergesFromAProfileThatIsTenTimesWrong) {
  for (const double factor : {0.1, 10.0}) {
    scenario::Scenario scenario = make_scenario("8s", kBulkTenant);
    scenario.events.push_back({.action = scenario::Action::kSlowDisk, .count = std::nullopt, .factor = factor});
    if (factor < 1) scenario.disk_profile.io_time *= 10;
    const SimulatedRun run(scenario);
    const double capacity = scenario.get_capacity() / factor;
    EXPECT_NEAR(run.get_status(7s).capacity_units / capacity, 1, 0.03) << factor;
    EXPECT_GT(run.get_disk_share(IoClass::kSilver, {5s, 8s}), 0.9) << factor;
  }
}

TEST(FieldFailure, OneSlowDiskIsAvoidedAndNamedAndCausesNoBusyReply) {
  for (const int factor : {10, 100}) {
    SCOPED_TRACE(factor);
    const std::string event = fmt::format("[[events]]\nat = '4s'\naction = 'slow_disk'\nfactor = {}\n", factor);
    const SimulatedRun run(make_scenario("12s", join_tables({kSteadyTenant, event})));
    run.expect_exercised({"reservation"});
    expect_no_failure(run, "steady");
    EXPECT_LT(run.get_p99_latency("steady", {6s, 12s}), 2 * run.get_p99_latency("steady", {0s, 4s}));
    EXPECT_THAT(run.get_status(4s).slow_disks, testing::IsEmpty());
    EXPECT_EQ(run.get_status(6s).slow_disks, run.get_record().faults.at(0).disks);
  }
}

TEST(FieldFailure, CapacityIsMeasuredOnDisksThatGetNoRequests) {
  const scenario::Scenario scenario =
      make_scenario("12s", "[[events]]\nat = '1s'\naction = 'slow_disk'\ncount = 6\nfactor = 10\nduration = '5s'\n");
  const SimulatedRun run(scenario);
  EXPECT_NEAR(run.get_status(5s).capacity_units / scenario.get_capacity(), 0.775, 0.001);
  EXPECT_EQ(run.get_status(5s).slow_disks.size(), 6);
  EXPECT_NEAR(run.get_status(10s).capacity_units / scenario.get_capacity(), 1, 0.001);
}

TEST(FieldFailure, ABlackholedNodeHurtsNoMoreThanAStoppedOne) {
  const auto measure_p99_latency = [](std::string_view action) {
    const SimulatedRun run(make_scenario("12s", join_tables({kSteadyTenant, "[[events]]\nat = '4s'\n", action})));
    run.expect_exercised({"reservation"});
    expect_no_failure(run, "steady");
    const Duration latency = run.get_p99_latency("steady", {4s, 12s});
    EXPECT_LT(latency, 100ms);
    return latency;
  };
  const Duration stopped_latency = measure_p99_latency("action = 'kill'\n");
  EXPECT_LT(measure_p99_latency("action = 'partition'\n"), 1.2 * stopped_latency);
  EXPECT_LT(measure_p99_latency("action = 'partition'\none_way = true\n"), 1.2 * stopped_latency);
}

// The disks' queues stay full for ten times the `out_timeout`. A node that is down would be missing from the capacity.
TEST(FieldFailure, OverloadedNodesAreNotMarkedDown) {
  const std::string_view slowdown = "[[events]]\nat = '1s'\naction = 'slow_disk'\ncount = 'all'\nfactor = 20\n";
  const scenario::Scenario scenario = make_scenario("15s", join_tables({kSteadyTenant, kBulkTenant, slowdown}));
  const SimulatedRun run(scenario);
  for (const history::RepairSample& sample : run.get_record().samples.repair) EXPECT_EQ(sample.group_count, 0);
  for (const history::StatusSample& sample : run.get_record().samples.status) {
    if (sample.time < 8s || sample.time > scenario.duration) continue;
    ASSERT_NEAR(20 * sample.capacity_units / scenario.get_capacity(), 1, 0.03);
    ASSERT_TRUE(sample.degraded);
  }
}

// A write takes three round trips, which is more than the latency allowance.
TEST(FieldFailure, StatusNamesTheNetworkWhileItKeepsAReservationFromBeingServed) {
  const scenario::Scenario scenario = make_scenario("26s", R"([[tenants]]
name = "writer"
reservation = "20%"
load = "5%"
read_fraction = 0.0
[[events]]
at = "5s"
action = "slow_network"
count = 6
round_trip = "80ms"
duration = "10s"
)");
  const history::RunRecord record = bench::run_in_simulator(scenario, **make_policy("tierq")).value();
  for (const history::StatusSample& sample : record.samples.status) {
    if (sample.time < 5s || sample.time >= 25s) ASSERT_FALSE(sample.degraded) << to_seconds(sample.time);
    if (sample.time < 10s || sample.time > 15s) continue;
    ASSERT_THAT(sample.scarce_resources, ElementsAre("network")) << to_seconds(sample.time);
    ASSERT_EQ(sample.shedding.back(), "silver");
  }
  EXPECT_NE(check::check_degraded(check::RunView(record)).status, check::PromiseStatus::kBroken);
}

TEST(FieldFailure, StatusStaysOkOnASlowNetworkThroughAStallThatEarlierServiceCovers) {
  const SimulatedRun run(make_scenario("16s", R"([[tenants]]
name = "reader"
reservation = "75%"
load = "saturate"
key_skew = 0
[[events]]
at = "1s"
action = "slow_network"
count = 8
round_trip = "40ms"
[[events]]
at = "10s"
action = "pause"
count = "all"
duration = "400ms"
repeat = 3
interval = "500ms"
)"));
  const double reservation = run.get_record().tenants.front().policies.front().policy.reservation;
  EXPECT_LT(run.get_completed_rate("reader", {9s, 12s}), 0.9 * reservation);
  for (const history::StatusSample& sample : run.get_record().samples.status)
    ASSERT_FALSE(sample.degraded) << to_seconds(sample.time);
}

// Demand above the reservation waits or is refused, and then the rate falls only because the demand has ended.
TEST(FieldFailure, StatusStaysOkOnASlowNetworkWhenDemandAboveTheReservationEnds) {
  for (const std::string_view load : {"load = 'saturate'\nstop = '6s'", "load = '200%'\non_off = ['1s', '7s']"}) {
    const scenario::Scenario scenario = make_scenario("14s", fmt::format(R"([[tenants]]
name = "reader"
reservation = "50%"
key_skew = 0
read_fraction = 1.0
timeout = "2s"
retry = "none"
{}
[[events]]
at = "0s"
action = "slow_network"
count = 6
round_trip = "30ms"
)",
                                                                         load));
    const history::RunRecord record = bench::run_in_simulator(scenario, **make_policy("tierq")).value();
    ASSERT_EQ(check::check_reservation(check::RunView(record)).status, check::PromiseStatus::kHeld) << load;
    for (const history::StatusSample& sample : record.samples.status)
      ASSERT_FALSE(sample.degraded) << load << " at " << to_seconds(sample.time);
  }
}

TEST(FieldFailure, RetriesWithoutDelayHurtNoOtherTenant) {
  const SimulatedRun run(make_scenario("11s", join_tables({kSteadyTenant, R"([[tenants]]
name = "flood"
load = "150%"
retry = "immediate"
max_attempts = 3
)"})));
  run.expect_exercised({"reservation", "answered"});
  expect_no_failure(run, "steady");
  EXPECT_TRUE(std::ranges::any_of(run.list_attempts("flood"), &history::Attempt::is_busy));
  EXPECT_EQ(run.get_usage().repair_io_bytes.get_sum(), 0);
  for (const history::StatusSample& sample : run.get_record().samples.status) {
    ASSERT_EQ(sample.capacity_units, run.get_status(1s).capacity_units);
  }
}

// On slow disks a gateway queues seconds of work. Its clients close their connections during the pause.
TEST(GatewayPause, ReadsOfClosedConnectionsTakeNoDiskTime) {
  const std::string_view pause = "[[events]]\nat = '8s'\naction = 'pause'\nrole = 'gateway'\nduration = '5s'\n";
  scenario::Scenario scenario = make_scenario("17s", join_tables({kBulkTenant, "sizes = { 4KiB = 1 }\n", pause}));
  scenario.disk_profile.io_time = 24ms;
  const SimulatedRun run(scenario);
  run.expect_exercised({"overload"});
  EXPECT_GT(run.get_completed_rate("bulk", {14s, 15s}), 0.75 * run.get_completed_rate("bulk", {3s, 8s}));
}

// The requests that arrive during the pause exceed the limit, so most of them wait until the gateway refuses them.
TEST(GatewayPause, S3RequestsThatArriveDuringItAreAnsweredByTheirDeadlines) {
  const SimulatedRun run(make_scenario("14s", R"([[tenants]]
name = "reader"
limit = 20
load = 100
timeout = "6s"
retry = "none"
sizes = { "4KiB" = 1 }
[[events]]
at = "2s"
action = "pause"
role = "gateway"
count = "all"
duration = "3s"
)",
                                       "protocol = 's3'"));
  run.expect_exercised({"answered"});
}

TEST(GatewayPause, WritesOfClosedConnectionsTakeNoReservation) {
  const SimulatedRun run(make_scenario("24s", R"([[tenants]]
name = "writer"
reservation = 200
limit = 200
load = 300
read_fraction = 0.0
sizes = { "4KiB" = 1 }
[[events]]
at = "7s"
action = "pause"
role = "gateway"
duration = "4s"
)"));
  run.expect_exercised({"saved", "reservation", "limit"});
}

// The key's writes alone would need 32% of all disk time, and its four disks have 17%.
TEST(HotKey, GetsAReservationThatItsDisksCouldNotServe) {
  const SimulatedRun run(make_scenario("11s", join_tables({kBulkTenant, R"([[tenants]]
name = "hot"
reservation = "40%"
load = "saturate"
read_fraction = 0.5
sizes = { "4KiB" = 1 }
keys = 1
)"})));
  run.expect_exercised({"saved", "reservation"});
}

TEST(HotKey, ReadsBeyondItsMembersCpuTimeLeaveOtherTenantsTheirReservations) {
  const SimulatedRun run(load_shipped_scenario("hot-object.toml", {}));
  run.expect_exercised({"saved", "reservation"});
}

// A merge finds the shards that a new member lacks, so the work found so far shows how many have run.
TEST(NodeLoss, MergesAreSpreadOverThreeSecondsWithoutDelayingRepair) {
  scenario::Scenario scenario = make_scenario("6s", kNodeLoss);
  scenario.cold_bytes_per_node *= 3;
  const SimulatedRun run(scenario);
  const auto get_found_bytes = [&](Duration time) {
    return run.get_usage().repair_backlog_bytes.get_value(check::get_tick_index(time)) +
           run.get_usage().repaired_bytes.get_sum({.end = time});
  };
  EXPECT_LT(get_found_bytes(1500ms), 0.5 * get_found_bytes(5500ms));
  EXPECT_GT(get_found_bytes(4500ms), 0.99 * get_found_bytes(5500ms));
  EXPECT_GT(run.get_disk_share(IoClass::kRepair, {1200ms, 2s}), 0.85);
}

TEST(RepairDeadline, StatusSaysWhenTheUnreservedCapacityIsTooSmall) {
  const SimulatedRun run(make_scenario(
      "12s",
      join_tables(
          {"[[tenants]]\nname = \"reserved\"\nreservation = \"65%\"\nload = \"saturate\"\nkey_skew = 0\n", kNodeLoss}),
      "repair_deadline = \"8s\""));
  run.expect_exercised({"reservation", "repair_floor"});
  EXPECT_TRUE(run.get_status(6s).is_repair_late);
  EXPECT_GT(run.get_disk_share(IoClass::kRepair, {4s, 10s}), 0.2);
}

TEST(Shedding, BronzeGetsNothingWhileSilverIsShed) {
  std::string tables = "[[events]]\nat = \"0s\"\naction = \"slow_disk\"\ncount = \"all\"\nfactor = 2.5\n";
  for (const std::string_view tier : {"gold", "silver", "bronze"}) {
    tables += fmt::format(
        "[[tenants]]\nname = '{0}'\ntier = '{0}'\nreservation = '25%'\nload = 'saturate'\nkey_skew = 0\n", tier);
  }
  const SimulatedRun run(make_scenario("15s", tables));
  run.expect_exercised({"degraded"});
  EXPECT_THAT(run.get_status(14s).shedding, ElementsAre("scrub", "rebalance", "unreserved", "bronze", "silver"));
  EXPECT_LT(run.get_completed_rate("bronze", {5s, 15s}), 0.05 * run.get_completed_rate("silver", {5s, 15s}));
}

}  // namespace
}  // namespace tierq
