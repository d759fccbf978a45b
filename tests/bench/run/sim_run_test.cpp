#include "bench/run/sim_run.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <set>

#include "bench/report/report.h"
#include "bench/run/small_scenario.h"
#include "bench/scenario/workload.h"
#include "scheduling/registry/policies.h"

namespace tierq::bench {
namespace {

constexpr const char* kNodeLoss = "[[events]]\nat = \"1s\"\naction = \"kill\"\n";

history::RunRecord run_policy(const scenario::Scenario& scenario, std::string_view policy = "tierq") {
  return run_in_simulator(scenario, **make_policy(policy)).value();
}

auto list_arrivals(const history::RunRecord& record) {
  std::set<std::tuple<Duration, std::uint32_t, std::uint32_t, history::Operation>> arrivals;
  for (const history::Attempt& attempt : record.clients.attempts) {
    arrivals.emplace(attempt.scheduled, attempt.tenant, attempt.key, attempt.operation);
  }
  return arrivals;
}

TEST(SimRun, TheSeedDeterminesTheTrace) {
  scenario::Scenario scenario = make_small_scenario("3s", kNodeLoss);
  const history::RunRecord record = run_policy(scenario);
  EXPECT_EQ(run_policy(scenario).metadata.trace_hash, record.metadata.trace_hash);
  ++scenario.seed;
  EXPECT_NE(run_policy(scenario).metadata.trace_hash, record.metadata.trace_hash);
  EXPECT_TRUE(record.waited_for_repair);
  expect_promise_held(record, "saved");
}

TEST(SimRun, TheTraceDoesNotDependOnTheThreadCount) {
  const scenario::Scenario scenario = make_small_scenario("3s", R"(
    [[events]]
    at = "0.2s"
    action = "kill"
    role = "controller"
    duration = "1s"
    [[events]]
    at = "0.5s"
    action = "pause"
    role = "gateway"
    duration = "0.7s"
    [[events]]
    at = "1s"
    action = "kill"
    duration = "1s"
    [[events]]
    at = "1.5s"
    action = "partition"
    duration = "1s"
    [[events]]
    at = "2s"
    action = "add_nodes"
  )");
  const auto compute_trace_hash = [&](std::optional<std::size_t> thread_count) {
    const SimRunOptions options{
        .measured_network = {.loss_probability = 0.001, .reorder_probability = 0.01, .reset_probability = 0.0001},
        .cluster = {.simulator = {.thread_count = thread_count}}};
    return run_in_simulator(scenario, **make_policy("tierq"), options).value().metadata.trace_hash;
  };
  const auto expected_hash = compute_trace_hash(std::nullopt);
  for (const std::size_t thread_count : {1, 4})
    EXPECT_EQ(compute_trace_hash(thread_count), expected_hash) << thread_count;
}

TEST(SimRun, AllPoliciesGetTheSameArrivalsAndTargets) {
  const scenario::Scenario scenario = make_small_scenario("3s", kNodeLoss);
  const history::RunRecord first = run_policy(scenario);
  const history::RunRecord second = run_policy(scenario, "fifo");
  EXPECT_GT(first.clients.attempts.size(), 100);
  EXPECT_EQ(list_arrivals(first), list_arrivals(second));
  EXPECT_EQ(first.faults.at(0).targets, second.faults.at(0).targets);
}

TEST(SimRun, ASaturatingTenantKeepsTheDisksBusy) {
  const history::RunRecord record = run_policy(
      make_small_scenario("6s", "[[tenants]]\nname = \"bulk\"\nload = \"saturate\"\nkey_skew = 0\nkeys = 3000\n"),
      "fifo");
  Duration service_time{};
  Duration elapsed{};
  for (const auto& samples : record.samples.nodes) {
    for (const history::NodeSample& sample : samples) {
      if (sample.time < 2s || sample.time > 6s) continue;
      service_time += sample.service_time[static_cast<std::size_t>(IoClass::kSilver)];
      elapsed += sample.elapsed * record.disks_per_node;
    }
  }
  EXPECT_GT(to_seconds(service_time) / to_seconds(elapsed), 0.95);
}

TEST(SimRun, BothProtocolsCompleteTheSameRequestsAndStripes) {
  std::vector<history::RunRecord> records;
  for (const scenario::Protocol protocol : {scenario::Protocol::kNative, scenario::Protocol::kS3}) {
    const history::RunRecord& record = records.emplace_back(run_policy(make_small_scenario("3s", R"(
      [[tenants]]
      name = "mixed"
      load = "20%"
      read_fraction = 0.3
      list_fraction = 0.4
      sizes = { "4KiB" = 0.9, "5MiB" = 0.1 }
      keys = 1500)",
                                                                                           protocol)));
    EXPECT_TRUE(std::ranges::all_of(record.clients.attempts, &history::Attempt::is_success));
    EXPECT_GT(std::ranges::count(record.clients.attempts, history::Operation::kList, &history::Attempt::operation), 50);
    expect_promise_held(record, "saved");
  }
  EXPECT_EQ(list_arrivals(records[0]), list_arrivals(records[1]));
  EXPECT_GT(records[0].clients.stripes.size(), 50);
  EXPECT_EQ(records[0].clients.stripes.size(), records[1].clients.stripes.size());
}

TEST(SimRun, S3RequestsFollowASkewedClock) {
  const history::RunRecord record = run_policy(make_small_scenario(
      "3s", "[[events]]\nat = '1s'\naction = 'clock_skew'\nrole = 'gateway'\noffset = '1h'", scenario::Protocol::kS3));
  EXPECT_TRUE(std::ranges::all_of(record.clients.attempts, &history::Attempt::is_success));
}

TEST(SimRun, RepairRestoresRealColdData) {
  scenario::Scenario scenario = make_small_scenario("3s", kNodeLoss);
  scenario.cold_bytes_per_node = 4 * kMiB;
  scenario.cold_size_scale = 1;
  const scenario::KeyRange cold = plan_tenants(scenario).back().key_ranges.at(0);
  EXPECT_EQ(cold.layout.size, cold.layout.modeled_size);
  const history::RunRecord record = run_policy(scenario);
  EXPECT_TRUE(record.waited_for_repair);
  expect_promise_held(record, "saved");
}

TEST(SimRun, SlowNetworkDelaysRequestsUntilItIsUndone) {
  const history::RunRecord record = run_policy(make_small_scenario("4s", kSlowGateways));
  expect_slow_gateways(record);
  expect_promise_held(record, "saved");
  expect_promise_held(record, "answered");
}

// The checkers of `weight`, `overload` and `isolation` are blind without these.
TEST(SimRun, RecordsTheTenantsIoAndTheLongestIo) {
  const history::RunRecord record = run_policy(make_small_scenario("3s", R"([[tenants]]
    name = "writer"
    load = "saturate"
    read_fraction = 0.0
    sizes = { "1536KiB" = 1 }
    keys = 100)"));
  const std::vector<history::TenantSample>& reader = record.samples.tenants.at(record.tenants.at(0).id);
  const std::vector<history::TenantSample>& writer = record.samples.tenants.at(record.tenants.at(4).id);
  EXPECT_TRUE(std::ranges::any_of(reader, &history::TenantSample::has_active_read));
  EXPECT_TRUE(std::ranges::none_of(writer, &history::TenantSample::has_active_read));
  EXPECT_GT(writer.at(20).queued_seconds, 22 * 0.004);
  EXPECT_EQ(record.samples.nodes.at(0).back().longest_io, record.disk_profile.get_io_cost(256 * kKiB));
}

TEST(SimRun, ASampleStandsForTerabytesOfColdData) {
  scenario::Scenario scenario = make_small_scenario("15s", kNodeLoss);
  scenario.node_count = 20;
  scenario.cold_bytes_per_node = 67'000'000'000'000;
  scenario.max_cold_object_count = 6000;
  const history::RunRecord record = run_policy(scenario);
  expect_promise_held(record, "saved");
  expect_promise_held(record, "repair_floor");

  // A restored shard takes seven I/Os, and repair has most of the 38 live disks' time.
  const double shard_count = 67e12 / (256 * kKiB);
  const double least_seconds = shard_count * 7 * to_seconds(scenario.disk_profile.get_io_cost(256 * kKiB)) / 38;
  const double projected_seconds = report::analyze_run(record).repair.projected_seconds.value_or(0);
  EXPECT_GT(projected_seconds, least_seconds);
  EXPECT_LT(projected_seconds, 2 * least_seconds);
}

// The groups are merged over three seconds, in which repair already restores a large part of the sample.
TEST(SimRun, TheProjectionCoversAllLostBytesIfTheRunEndsDuringRepair) {
  scenario::Scenario scenario = make_small_scenario("7s", kNodeLoss);
  scenario.node_count = 20;
  scenario.cold_bytes_per_node = 67'000'000'000'000;
  scenario.max_cold_object_count = 12'000;
  const report::RepairSummary repair = report::analyze_run(run_policy(scenario)).repair;
  EXPECT_NEAR(repair.projected_seconds.value_or(0) * repair.restored_bytes_per_second, 67e12, 4e12);
}

class ActionTest : public testing::TestWithParam<const char*> {};

// Turns "action = 'kill'" into "action_kill".
std::string make_test_name(const testing::TestParamInfo<const char*>& parameter) {
  return absl::StrJoin(absl::StrSplit(parameter.param, absl::ByAnyChar(" ='\n-%"), absl::SkipEmpty()), "_");
}

TEST_P(ActionTest, LosesNothing) {
  const history::RunRecord record =
      run_policy(make_small_scenario("6s", std::string("[[events]]\nat = \"1s\"\n") + GetParam()));
  EXPECT_FALSE(record.faults.empty());
  EXPECT_TRUE(record.waited_for_repair);
  expect_promise_held(record, "saved");
  expect_promise_held(record, "answered");
}

TEST_P(ActionTest, LosesNothingThroughS3) {
  const history::RunRecord record = run_policy(
      make_small_scenario("6s", std::string("[[events]]\nat = \"1s\"\n") + GetParam(), scenario::Protocol::kS3));
  expect_promise_held(record, "saved");
  expect_promise_held(record, "answered");
}

INSTANTIATE_TEST_SUITE_P(
    SimRun, ActionTest,
    testing::Values("action = 'kill'\ncount = 2\nduration = '1s'\ndisk_state = 'stale'",
                    "action = 'kill'\ncount = 2\nduration = '1s'\ndisk_state = 'empty'",
                    "action = 'kill'\ncount = 'all'\nduration = '1s'",
                    "action = 'kill'\nrole = 'gateway'\nduration = '1s'",
                    "action = 'kill'\nrole = 'controller'\ncount = 'all'",
                    "action = 'kill'\nrole = 'controller'\nduration = '1s'\ndisk_state = 'empty'",
                    "action = 'kill'\nrole = 'client'\nduration = '1s'\nrepeat = 2\ninterval = '2s'",
                    "action = 'pause'\ncount = 2\nduration = '3s'",
                    "action = 'pause'\nrole = 'client'\nduration = '2s'",
                    "action = 'partition'\ncount = 2\none_way = true\nduration = '3s'",
                    "action = 'partition'\nrole = 'gateway'\nduration = '2s'", "action = 'slow_disk'\ncount = 2",
                    "action = 'fail_disk'\ncount = 2\nduration = '2s'", "action = 'corrupt'\ncount = 2",
                    "action = 'drop_feedback'\ncount = 'all'\nprobability = 1\nduration = '2s'",
                    "action = 'clock_skew'\nrole = 'gateway'\noffset = '-1h'", "action = 'add_nodes'\ncount = 2",
                    "action = 'set_tenants'\nname = 'web'\nreservation = '10%'\ntier = 'gold'"),
    make_test_name);

}  // namespace
}  // namespace tierq::bench
