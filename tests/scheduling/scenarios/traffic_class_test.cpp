#include <fmt/format.h>
#include <gtest/gtest.h>

#include "bench/history/class_records.h"
#include "bench/scenario/parser.h"
#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

using history::Interval;

// The figures of a run's classes, whose names are "TENANT/CLASS".
class ClassFigures {
 public:
  explicit ClassFigures(const SimulatedRun& run) : record_(history::split_classes(run.get_record())) {}

  // In I/O units per second.
  [[nodiscard]] double get_rate(std::string_view name, Interval interval) const {
    double units = 0;
    for (const history::Attempt& attempt : record_.clients.attempts) {
      if (record_.tenants[attempt.tenant].name == name && attempt.is_success() && interval.contains(attempt.completed))
        units += attempt.price_units;
    }
    return units / to_seconds(interval.get_length());
  }

  // In milliseconds, over all attempts. A failure counts as slow.
  [[nodiscard]] double get_p99(std::string_view name, Interval interval) const {
    std::vector<Duration> latencies;
    for (const history::Attempt& attempt : record_.clients.attempts) {
      if (record_.tenants[attempt.tenant].name != name || !interval.contains(attempt.scheduled)) continue;
      latencies.push_back(attempt.is_success() ? attempt.completed - attempt.scheduled : history::kForever);
    }
    std::ranges::sort(latencies);
    return 1000 * to_seconds(latencies.at(latencies.size() * 99 / 100));
  }

 private:
  history::RunRecord record_;
};

// Small reads at 120 per second, and from 10 s on a batch job that saturates the tenant.
std::string make_tenant_tables(std::string_view policy, std::string_view interactive_policy,
                               std::string_view batch_size = "1MiB") {
  return fmt::format(R"(
[[tenants]]
name = "web"
{}
[[tenants.classes]]
name = "interactive"
{}
load = 120
read_fraction = 1.0
sizes = {{ "4KiB" = 1 }}
key_skew = 0.0
[[tenants.classes]]
name = "batch"
load = "saturate"
start = "10s"
read_fraction = 0.8
sizes = {{ "{}" = 1 }}
key_skew = 0.0
)",
                     policy, interactive_policy, batch_size);
}

constexpr std::string_view kSaturatingNeighbor = R"(
[[tenants]]
name = "neighbor"
weight = 4
load = "saturate"
start = "10s"
key_skew = 0.0
)";

void expect_isolated(const SimulatedRun& run, Interval interval = {10s, 25s}) {
  const ClassFigures figures(run);
  const double alone = figures.get_p99("web-0/interactive", {1s, 10s});
  const double shared = figures.get_p99("web-0/interactive", interval);
  testing::Test::RecordProperty("p99_ms", fmt::format("{:.1f} alone, {:.1f} shared", alone, shared));
  EXPECT_LE(shared, (2 * alone) + 10);
}

TEST(TrafficClass, IsolatesInteractiveReadsUnderTheTenantsLimit) {
  const SimulatedRun run(make_scenario("25s", make_tenant_tables("limit = 600", "")));
  run.expect_exercised({"limit"});
  expect_isolated(run);
  EXPECT_GT(run.get_completed_rate("web", {14s, 24s}), 0.95 * 600);
}

TEST(TrafficClass, IsolatesInteractiveReadsFromObjectsOfSeveralStripes) {
  const SimulatedRun run(make_scenario("25s", make_tenant_tables("limit = 600", "", "8MiB")));
  run.expect_exercised({"limit"});
  expect_isolated(run);
}

TEST(TrafficClass, IsolatesInteractiveReadsWhenTheReservationIsTheLimit) {
  const SimulatedRun run(
      make_scenario("25s", make_tenant_tables("reservation = 600\nlimit = 600", "reservation = \"50%\"")));
  run.expect_exercised({"limit", "reservation", "isolation"});
  expect_isolated(run);
}

TEST(TrafficClass, IsolatesInteractiveReadsWhileTheBatchSaturatesTheDisks) {
  const SimulatedRun run(make_scenario("25s", make_tenant_tables("reservation = 600", "reservation = \"50%\"")));
  run.expect_exercised({"reservation", "isolation"});
  expect_isolated(run);
}

TEST(TrafficClass, IsolatesInteractiveReadsInACongestedCluster) {
  const SimulatedRun run(make_scenario(
      "25s", make_tenant_tables("reservation = 600", "reservation = \"50%\"") + std::string(kSaturatingNeighbor)));
  run.expect_exercised({"reservation", "isolation"});
  expect_isolated(run);
}

TEST(TrafficClass, IsolatesInteractiveReadsWithoutASequencer) {
  const SimulatedRun run(
      make_scenario("25s", make_tenant_tables("reservation = 600\nlimit = 900", "reservation = \"50%\"") + R"(
[[events]]
at = "12s"
action = "drop_feedback"
count = "all"
probability = 1.0
duration = "12s"
)"));
  expect_isolated(run, {14s, 24s});
  run.expect_exercised({"reservation", "limit"});
}

class TrafficClassIsolation : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seed, TrafficClassIsolation, testing::Range(1, 4), testing::PrintToStringParamName());

// The batch starts with thousands of small reads at once.
TEST_P(TrafficClassIsolation, HoldsWhileTheBatchSaturatesAGatewaysCpu) {
  const SimulatedRun run(scenario::parse_scenario("seed = " + std::to_string(GetParam()) + R"(
duration = "20s"
cluster = { nodes = 9, disks_per_node = 2, gateways = 1, protocol = "s3" }
cpu = { gateway = 0.3 }
disk = { io_time = "500us", bandwidth = "500MB/s" }
[[tenants]]
name = "web"
reservation = 600
[[tenants.classes]]
name = "interactive"
reservation = "50%"
load = 120
read_fraction = 1.0
sizes = { "4KiB" = 1 }
[[tenants.classes]]
name = "batch"
load = "saturate"
start = "10s"
read_fraction = 1.0
sizes = { "4KiB" = 1 }
)",
                                                  "test.toml")
                             .value());
  run.expect_exercised({"reservation", "isolation"});
}

// Each class uses a gateway of its own, so only the sequencer can divide the tenant's limit.
TEST(TrafficClass, DividesByReservationWeightAndLimitAndLendsAnIdleRate) {
  const SimulatedRun run(make_scenario("46s", R"(
[[tenants]]
name = "web"
reservation = 500
limit = 1000
[[tenants.classes]]
name = "reserved"
reservation = 400
load = "saturate"
stop = "33s"
gateways = 1
key_skew = 0.0
[[tenants.classes]]
name = "heavy"
weight = 3
load = "saturate"
gateways = 1
key_skew = 0.0
[[tenants.classes]]
name = "limited"
weight = 100
limit = "10%"
load = "saturate"
sizes = { "4KiB" = 1 }
key_skew = 0.0
)"));
  run.expect_exercised({"reservation", "weight", "limit"});
  const ClassFigures figures(run);
  EXPECT_NEAR(figures.get_rate("web-0/limited", {3s, 33s}), 100, 3);
  EXPECT_NEAR(figures.get_rate("web-0/reserved", {3s, 33s}), 412 + (488.0 / 4), 15);
  EXPECT_NEAR(figures.get_rate("web-0/heavy", {3s, 33s}), 488.0 * 3 / 4, 15);
  EXPECT_NEAR(figures.get_rate("web-0/heavy", {36s, 46s}), 900, 30);
}

TEST(TrafficClass, LimitsEveryStripeOfAnObject) {
  for (const std::string_view read_fraction : {"0.0", "1.0"}) {
    SCOPED_TRACE(read_fraction);
    const SimulatedRun run(make_scenario("25s", fmt::format(R"(
[[tenants]]
name = "web"
limit = 1000
[[tenants.classes]]
name = "limited"
limit = 200
load = "saturate"
read_fraction = {}
sizes = {{ "8MiB" = 1 }}
key_skew = 0.0
)",
                                                            read_fraction)));
    run.expect_exercised({"limit"});
    EXPECT_NEAR(ClassFigures(run).get_rate("web-0/limited", {5s, 25s}), 200, 20);
  }
}

// The tenant's reservation goes on releasing requests during the pause. Ten gateways use brokers.
TEST(TrafficClass, KeepsItsLimitAfterAPauseOfTheNodes) {
  for (const int gateway_count : {2, 10}) {
    SCOPED_TRACE(gateway_count);
    scenario::Scenario scenario = make_scenario("30s", R"(
[[tenants]]
name = "web"
reservation = 400
timeout = "20s"
[[tenants.classes]]
name = "limited"
limit = 50
load = 100
read_fraction = 1.0
sizes = { "4KiB" = 1 }
key_skew = 0.0
[[events]]
at = "12s"
action = "pause"
count = "all"
duration = "5s"
)");
    scenario.gateway_count = gateway_count;
    const SimulatedRun run(scenario);
    run.expect_exercised({"limit"});
    EXPECT_GT(ClassFigures(run).get_rate("web-0/limited", {2s, 12s}), 0.95 * 50);
    EXPECT_GT(ClassFigures(run).get_rate("web-0/limited", {18s, 28s}), 0.95 * 50);
  }
}

// Each class uses a gateway of its own.
TEST(TrafficClass, ALimitedClassKeepsItsRateWithoutASequencer) {
  const SimulatedRun run(make_scenario("26s", R"(
[[tenants]]
name = "web"
reservation = 600
[[tenants.classes]]
name = "limited"
reservation = 40
limit = 50
load = 45
read_fraction = 1.0
sizes = { "4KiB" = 1 }
gateways = 1
key_skew = 0.0
[[tenants.classes]]
name = "batch"
load = "saturate"
gateways = 1
key_skew = 0.0
[[events]]
at = "8s"
action = "drop_feedback"
count = "all"
probability = 1.0
duration = "18s"
)"));
  run.expect_exercised({"reservation"});
  EXPECT_GE(ClassFigures(run).get_rate("web-0/limited", {10s, 26s}), 40);
}

TEST(TrafficClass, GivesItsTenantNoMoreThanItsWeight) {
  const SimulatedRun run(
      make_scenario("25s", make_tenant_tables("weight = 4", "weight = 100") + std::string(kSaturatingNeighbor)));
  EXPECT_NEAR(run.get_completed_rate("web", {14s, 24s}) / run.get_completed_rate("neighbor", {14s, 24s}), 1, 0.05);
}

}  // namespace
}  // namespace tierq
