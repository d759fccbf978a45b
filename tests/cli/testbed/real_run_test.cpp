#include "cli/testbed/real_run.h"

#include "bench/run/demo_scenario.h"
#include "bench/run/small_scenario.h"
#include "bench/scenario/workload.h"
#include "cli/testbed/host.h"

namespace tierq::bench {
namespace {

TEST(RealRun, LosesNothingAndLeavesNoData) {
  const scenario::Scenario scenario = make_small_scenario("3s", R"(
[[events]]
at = "1s"
action = "kill"
[[events]]
at = "1s"
action = "kill"
role = "client"
duration = "500ms"
)");
  const auto directory = ScratchDirectory::create({std::filesystem::temp_directory_path()}, 0);
  ASSERT_TRUE(directory.ok()) << directory.status();
  const auto record =
      run_on_processes(scenario, "tierq", {.program = TIERQ_PROGRAM, .data_directory = directory->get_path()});
  ASSERT_TRUE(record.ok()) << record.status();
  EXPECT_EQ(record->faults.size(), 2);
  EXPECT_GT(record->cpu_time->nodes, Duration::zero());
  EXPECT_GT(record->metadata.packet_count, record->clients.attempts.size());
  EXPECT_GT(record->metadata.wakeup_count, 0);
  EXPECT_GT(record->metadata.startup_seconds, 0);
  EXPECT_GT(record->metadata.max_node_resident_bytes, kMiB);
  expect_promise_held(*record, "saved");
  EXPECT_TRUE(std::filesystem::is_empty(directory->get_path()));
}

TEST(RealRun, MeasuresBlockDevicesWhoseSpeedItIsNotTold) {
  if (geteuid() != 0 || access("/dev/fuse", W_OK) != 0 || access("/dev/loop-control", W_OK) != 0)
    GTEST_SKIP() << "block devices need root, FUSE and loop devices";
  scenario::Scenario scenario = make_small_scenario("3s", R"(
[[events]]
at = "1s"
action = "kill"
duration = "1s"
disk_state = "empty"
)");
  scenario.disks_per_node = 1;
  scenario.size_scale = 1;
  scenario.cold_bytes_per_node = 0;
  scenario.groups[0].sizes = {{4 * kKiB, 0.7}, {512 * kKiB, 0.3}};
  scenario.groups[0].load /= 2;
  scenario.groups[0].policy.reservation = 0;
  scenario.device = {.speed = scenario.disk_profile};
  scenario.disk_profile.io_time /= 10;
  const auto directory = ScratchDirectory::create({std::filesystem::temp_directory_path()}, 0);
  ASSERT_TRUE(directory.ok()) << directory.status();
  const auto record =
      run_on_processes(scenario, "tierq", {.program = TIERQ_PROGRAM, .data_directory = directory->get_path()});
  if (absl::IsPermissionDenied(record.status())) GTEST_SKIP() << record.status();
  ASSERT_TRUE(record.ok()) << record.status();
  expect_promise_held(*record, "saved");
  EXPECT_GT(record->metadata.device_activity.value_or(history::DeviceActivity{}).read_count, 0);
  // A lack of CPU time can only lower the measurement.
  EXPECT_LT(record->samples.status.back().capacity_units, 2 * scenario.get_capacity());
  EXPECT_TRUE(std::filesystem::is_empty(directory->get_path()));
}

TEST(RealRun, VerifiesRealBytesThroughS3) {
  scenario::Scenario scenario = make_small_scenario("3s", R"(
[[tenants]]
name = "lister"
load = "2%"
read_fraction = 0.5
list_fraction = 0.5
keys = 50
[[events]]
at = "500ms"
action = "kill"
role = "gateway"
duration = "500ms"
[[events]]
at = "1s"
action = "partition"
role = "client"
duration = "500ms"
)",
                                                    scenario::Protocol::kS3);
  scenario.size_scale = 1;
  scenario.cold_size_scale = 1;
  scenario.cold_bytes_per_node = 2 * kMiB;
  const auto record = run_on_processes(scenario, "tierq", {.program = TIERQ_PROGRAM});
  ASSERT_TRUE(record.ok()) << record.status();
  expect_promise_held(*record, "saved");
  EXPECT_TRUE(std::ranges::any_of(record->clients.attempts, [](const history::Attempt& attempt) {
    return attempt.operation == history::Operation::kList && attempt.is_success();
  }));
}

TEST(RealRun, VerifiesRealBytesThroughHttps) {
  scenario::Scenario scenario = make_small_scenario("2s", "", scenario::Protocol::kS3);
  scenario.size_scale = 1;
  scenario.cold_bytes_per_node = 0;
  scenario.is_encrypted = true;
  const auto record = run_on_processes(scenario, "tierq", {.program = TIERQ_PROGRAM});
  ASSERT_TRUE(record.ok()) << record.status();
  expect_promise_held(*record, "saved");
  EXPECT_TRUE(std::ranges::any_of(record->clients.attempts, &history::Attempt::is_success));
}

TEST(RealRun, SlowNetworkDelaysRequestsUntilItIsUndone) {
  const auto record = run_on_processes(make_small_scenario("4s", kSlowGateways), "tierq", {.program = TIERQ_PROGRAM});
  ASSERT_TRUE(record.ok()) << record.status();
  expect_slow_gateways(*record);
  expect_promise_held(*record, "saved");
}

TEST(DemoScenario, AsksForMoreRequestsOnMoreCores) {
  double previous_rate = 0;
  for (const double core_count : {1, 2, 8, 16, 64}) {
    const auto scenario = scenario::parse_scenario(make_demo_scenario(core_count), "demo.toml");
    ASSERT_TRUE(scenario.ok()) << scenario.status();
    EXPECT_GT(estimate_stripe_rate(*scenario), previous_rate);
    previous_rate = estimate_stripe_rate(*scenario);
  }
}

TEST(DemoScenario, KeepsTheDisksEquallyBusyOnAnyNumberOfCores) {
  const auto compute_load = [](double core_count) {
    const scenario::Scenario scenario = scenario::parse_scenario(make_demo_scenario(core_count), "demo.toml").value();
    return estimate_stripe_rate(scenario) * to_seconds(scenario.disk_profile.io_time) /
           (scenario.node_count * scenario.disks_per_node);
  };
  // The rate of the tenant "capped" is fixed, and is 2% of the smallest load.
  for (const double core_count : {0.1, 1.5, 2.0, 8.0, 16.0, 32.0})
    EXPECT_NEAR(compute_load(core_count) / compute_load(64), 1, 0.03) << core_count << " cores";
}

TEST(DemoScenario, HasNoMoreKeysThanFiveSecondsOfRequests) {
  for (const double core_count : {0, 1, 2, 3, 4, 8, 16, 64}) {
    const auto scenario = scenario::parse_scenario(make_demo_scenario(core_count), "demo.toml");
    ASSERT_TRUE(scenario.ok()) << scenario.status();
    double key_count = 0;
    for (const auto& group : scenario->groups) key_count += group.key_count;
    EXPECT_LT(key_count, 5 * estimate_stripe_rate(*scenario)) << core_count << " cores";
  }
}

}  // namespace
}  // namespace tierq::bench
