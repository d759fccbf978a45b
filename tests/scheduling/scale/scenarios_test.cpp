// Smaller forms of the 600-node scenarios, under tierq and under a baseline that shows the failure.

#include <gtest/gtest.h>

#include "bench/check/promises.h"
#include "bench/run/sim_run.h"
#include "bench/scenario/parser.h"
#include "scheduling/expected_failures/promise_expectations.h"
#include "scheduling/registry/policies.h"

namespace tierq {
namespace {

using check::PromiseStatus;
using scenario::Scenario;

// Keeps the disks, the relative rates and the schedule. Tenants, keys and concurrent node faults shrink with the
// cluster.
Scenario read_small_form(const std::string& name, std::uint32_t node_count) {
  Scenario scenario = scenario::read_scenario_file(SCENARIO_DIRECTORY "/" + name + ".toml").value();
  const double full_capacity = scenario.get_capacity();
  scenario.node_count = node_count;
  scenario.gateway_count = 3;
  scenario.client_count = 2;
  scenario.controller_count = 3;
  scenario.cold_bytes_per_node = std::min<std::uint64_t>(scenario.cold_bytes_per_node / 2, 100'000'000);
  const double factor = scenario.get_capacity() / full_capacity;
  for (scenario::TenantGroup& group : scenario.groups) {
    group.count = (group.count + 7) / 8;
    group.key_count /= 40;
    group.load *= factor;
    group.policy.reservation *= factor;
    if (group.policy.limit) *group.policy.limit *= factor;
  }
  for (scenario::Event& event : scenario.events) {
    if (event.count) event.count = 1;
  }
  return scenario;
}

history::RunRecord run_policy(const Scenario& scenario, std::string_view policy, Duration settle_timeout = 15s) {
  return bench::run_in_simulator(scenario, **make_policy(policy), {.run = {.settle_timeout = settle_timeout}}).value();
}

// Checks every promise against the list of expected failures.
history::RunRecord run_tierq(const Scenario& scenario, const std::vector<std::string_view>& exercised) {
  history::RunRecord record = run_policy(scenario, "tierq");
  expect_exercised(expect_listed_verdicts(record), exercised);
  return record;
}

// Over the stripe reads that arrive in `interval`. A failed attempt is infinitely slow.
double compute_stripe_p99(const history::RunRecord& record, history::Interval interval) {
  std::vector<double> latencies;
  for (const history::Attempt& attempt : record.clients.attempts) {
    if (attempt.operation != history::Operation::kGet || attempt.modeled_bytes <= 64 * kKiB ||
        !interval.contains(attempt.scheduled)) {
      continue;
    }
    latencies.push_back(attempt.is_success() ? to_seconds(attempt.completed - attempt.scheduled) : HUGE_VAL);
  }
  std::ranges::sort(latencies);
  return latencies.at(latencies.size() * 99 / 100);
}

// One node in 15 takes part in the repair, as at full size. Each takes over a larger part of the lost node's load.
Scenario make_lockstep_repair(std::uint64_t cold_bytes_per_node) {
  Scenario scenario = read_small_form("lockstep-repair", 180);
  scenario.scatter_width = 12;
  scenario.events.at(0).at = 8s;
  scenario.duration = 22s;
  scenario.cold_bytes_per_node = cold_bytes_per_node;
  return scenario;
}

// The worst 10 s window after the fault over the time before it.
double compute_p99_ratio(const history::RunRecord& record) {
  const Duration fault_time = record.faults.at(0).interval.begin;
  double worst = 0;
  for (Duration begin = fault_time; begin + 10s <= record.duration; begin += 1s) {
    worst = std::max(worst, compute_stripe_p99(record, {.begin = begin, .end = begin + 10s}));
  }
  return worst / compute_stripe_p99(record, {.end = fault_time});
}

// With the shipped data, the unpaced ratio of so short a run is 7 to 10 by seed. More data makes the shards longer.
constexpr std::uint64_t kShippedColdBytes = 600'000'000;
constexpr std::uint64_t kLongShardColdBytes = 1'000'000'000;

TEST(LockstepRepair, UnpacedRepairMultipliesTheTailByTen) {
  EXPECT_GT(compute_p99_ratio(run_policy(make_lockstep_repair(kLongShardColdBytes), "fifo:slice=1MiB", 1s)), 10);
}

class LockstepRepairData : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(ColdBytes, LockstepRepairData, testing::Values(kShippedColdBytes, kLongShardColdBytes));

TEST_P(LockstepRepairData, TierqKeepsTheTailAndTheFloor) {
  const history::RunRecord record =
      run_tierq(make_lockstep_repair(GetParam()), {"saved", "answered", "reservation", "repair_floor"});
  EXPECT_LE(compute_p99_ratio(record), 1.5);
}

TEST(DoubleDip, DmclockBreaksReservationsAndLimits) {
  const history::RunRecord record = run_policy(read_small_form("double-dip", 14), "dmclock");
  EXPECT_EQ(check::check_reservation(check::RunView(record)).status, PromiseStatus::kBroken);
  EXPECT_EQ(check::check_limit(check::RunView(record)).status, PromiseStatus::kBroken);
}

class DoubleDipSize : public testing::TestWithParam<std::uint32_t> {};
INSTANTIATE_TEST_SUITE_P(NodeCount, DoubleDipSize, testing::Values(14, 40), testing::PrintToStringParamName());

TEST_P(DoubleDipSize, TierqKeepsEveryPromise) {
  run_tierq(read_small_form("double-dip", GetParam()),
            {"saved", "answered", "reservation", "limit", "repair_floor", "weight"});
}

TEST(DoubleDip, TierqKeepsEveryPromiseThroughTheRestartsAlone) {
  Scenario scenario = read_small_form("double-dip", 14);
  std::erase_if(scenario.events,
                [](const scenario::Event& event) { return event.action == scenario::Action::kDropFeedback; });
  run_tierq(scenario, {"saved", "answered", "reservation", "limit", "repair_floor", "weight"});
}

// The units per second that the tenants whose names start with `prefix` completed in `interval`.
double compute_goodput(const history::RunRecord& record, std::string_view prefix, history::Interval interval) {
  double units = 0;
  for (const history::Attempt& attempt : record.clients.attempts) {
    if (attempt.is_success() && interval.contains(attempt.completed) &&
        record.tenants[attempt.tenant].name.starts_with(prefix)) {
      units += attempt.price_units;
    }
  }
  return units / to_seconds(interval.get_length());
}

constexpr std::uint32_t kPauseStormNodeCount = 40;

TEST(PauseStorm, FifoBreaksTheLimitAndTheReservations) {
  const history::RunRecord record = run_policy(read_small_form("pause-storm", 14), "fifo");
  EXPECT_EQ(check::check_reservation(check::RunView(record)).status, PromiseStatus::kBroken);
  EXPECT_EQ(check::check_limit(check::RunView(record)).status, PromiseStatus::kBroken);
}

TEST(PauseStorm, TierqKeepsEveryPromiseAndRebuildsNoNode) {
  const history::RunRecord record = run_tierq(read_small_form("pause-storm", kPauseStormNodeCount),
                                              {"saved", "answered", "reservation", "limit", "degraded", "overload"});
  ASSERT_GT(record.tenants.back().policies.front().policy.reservation, 0);
  for (const history::RepairSample& sample : record.samples.repair) EXPECT_EQ(sample.group_count, 0);

  // Goodput is back within 1 s of each resume, and not only for the replies that waited in the sockets.
  const double goodput = compute_goodput(record, "", {0s, 10s});
  for (const history::Fault& pause : record.faults) {
    for (const Duration delay : {0s, 1s}) {
      const Duration begin = pause.interval.end + delay;
      EXPECT_GT(compute_goodput(record, "", {begin, begin + 1s}), 0.9 * goodput) << to_seconds(begin);
    }
  }
}

TEST(PauseStorm, ATenantThatIgnoresBusyRepliesDelaysNoOther) {
  Scenario scenario = read_small_form("pause-storm", kPauseStormNodeCount);
  scenario.events.clear();
  scenario.duration = 15s;
  const auto measure_p99_latency = [&] {
    history::RunRecord record = run_tierq(scenario, {"reservation"});
    std::erase_if(record.clients.attempts, [&](const history::Attempt& attempt) {
      return !record.tenants[attempt.tenant].name.starts_with("silver");
    });
    return compute_stripe_p99(record, {.end = scenario.duration});
  };
  const double greedy_latency = measure_p99_latency();
  scenario.groups.back().load = scenario.groups.back().policy.reservation;
  EXPECT_LT(greedy_latency, 1.2 * measure_p99_latency());
}

// The bound on queued requests follows the node count, so it is tightest with many disks per node or many gateways.
TEST(QueueBudgetTest, HoldsThroughAPauseWithManyDisksAndGateways) {
  const Result<Scenario> scenario = scenario::parse_scenario(R"(
    duration = "12s"
    cluster = { nodes = 30, disks_per_node = 12, gateways = 8 }
    disk = { io_time = "30ms" }
    data = { size_scale = 1024 }
    tenants = [{ name = "web", count = 50, tier = "gold", reservation = "70%", load = "65%", keys = 10000, key_skew = 0.0 }]
    events = [{ at = "3s", action = "pause", count = "all", duration = "5s" }])",
                                                             "pause.toml");
  ASSERT_EQ(scenario.status(), absl::OkStatus());
  run_tierq(*scenario, {"overload"});
}

}  // namespace
}  // namespace tierq
