#include <gmock/gmock.h>

#include <map>
#include <set>

#include "scheduling/scenarios/simulated_run.h"

// The shipped scenarios with one disk per node, and as many tenants and bytes per disk.
namespace tierq {
namespace {

using testing::ElementsAre;

scenario::Scenario load_sold_out(const std::string& io_time = "4ms") {
  return load_shipped_scenario("sold-out.toml", {{"disks_per_node = 12", "disks_per_node = 1"},
                                                 {"4ms", io_time},
                                                 {"count = 1000", "count = 83"},
                                                 {"keys = 24000", "keys = 2000"},
                                                 {"\"3GB\"", "\"250MB\""}});
}

scenario::Scenario make_idle_form(scenario::Scenario scenario) {
  scenario.events.clear();
  std::erase_if(scenario.groups, [](const scenario::TenantGroup& group) { return group.name != "modest"; });
  return scenario;
}

TEST(ShippedScenario, SoldOutKeepsTheLatencyOfATenantInsideItsReservation) {
  scenario::Scenario scenario = load_sold_out();
  scenario.events.clear();
  scenario.duration = 20s;
  const history::Interval interval{4s, scenario.duration};
  EXPECT_LE(SimulatedRun(scenario).get_p99_latency("modest", interval),
            2 * SimulatedRun(make_idle_form(scenario)).get_p99_latency("modest", interval));
}

// The moving tenant uses one gateway at a time, and all four in turn.
void expect_moving_tenant_to_move(const SimulatedRun& run) {
  std::map<std::int64_t, std::set<std::uint16_t>> gateways;
  for (const history::Attempt& attempt : run.list_attempts("moving")) {
    if (attempt.sent == attempt.scheduled) gateways[attempt.scheduled / 3s].insert(attempt.gateway);
  }
  for (std::int64_t period = 0; period < 8; ++period) {
    EXPECT_THAT(gateways[period], ElementsAre((*gateways[0].begin() + period) % 4));
  }
}

class SoldOut : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seed, SoldOut, testing::Range(1, 5), testing::PrintToStringParamName());

TEST_P(SoldOut, KeepsEveryPromiseAndTheLatencyOfATenantInsideItsReservation) {
  scenario::Scenario scenario = load_sold_out();
  scenario.seed = GetParam();
  const SimulatedRun run(scenario);
  run.expect_exercised({"saved", "answered", "reservation", "limit", "repair_floor", "weight"});
  expect_moving_tenant_to_move(run);

  const history::Interval interval{10s, 40s};
  EXPECT_GT(run.get_disk_share(IoClass::kRepair, interval), 0.1);
  expect_listed_target("p99_during_repair", to_seconds(run.get_p99_latency("modest", interval)),
                       2 * to_seconds(SimulatedRun(make_idle_form(scenario)).get_p99_latency("modest", interval)));
}

// Whole requests are then a larger part of the small tenants' reservations.
TEST(ShippedScenario, SoldOutKeepsEveryPromiseOnDisksOfEightMilliseconds) {
  SimulatedRun(load_sold_out("8ms"))
      .expect_exercised({"saved", "answered", "reservation", "limit", "repair_floor", "weight"});
}

// These two are small enough to run unchanged.
TEST(ShippedScenario, WriteOnlyLossKeepsEveryPromise) {
  SimulatedRun(load_shipped_scenario("write-only-loss.toml", {}))
      .expect_exercised({"saved", "answered", "reservation", "repair_floor", "weight"});
}

TEST(ShippedScenario, LargeObjectsKeepsEveryPromise) {
  SimulatedRun(load_shipped_scenario("large-objects.toml", {}))
      .expect_exercised({"answered", "reservation", "repair_floor"});
}

TEST(ShippedScenario, LargeObjectsKeepsEveryPromiseThroughS3) {
  SimulatedRun(load_shipped_scenario("large-objects.toml", {{"[cluster]", "[cluster]\nprotocol = \"s3\""}}))
      .expect_exercised({"answered", "reservation", "repair_floor"});
}

TEST(ShippedScenario, RemoteSiteKeepsEveryPromise) {
  SimulatedRun(load_shipped_scenario("remote-site.toml", {}))
      .expect_exercised({"saved", "answered", "reservation", "weight"});
}

}  // namespace
}  // namespace tierq
