#include <gmock/gmock.h>

#include <map>
#include <set>

#include "scheduling/scenarios/simulated_run.h"

// The shipped scenarios with one disk per node, and as many tenants and bytes per disk.
namespace tierq {
namespace {

using testing::ElementsAre;

scenario::Scenario load_sold_out() {
  return load_shipped_scenario("sold-out.toml", {{"disks_per_node = 12", "disks_per_node = 1"},
                                                 {"count = 1000", "count = 83"},
                                                 {"keys = 24000", "keys = 2000"},
                                                 {"\"3GB\"", "\"250MB\""}});
}

scenario::Scenario make_idle_form(scenario::Scenario scenario) {
  scenario.events.clear();
  std::erase_if(scenario.groups, [](const scenario::TenantGroup& group) { return group.name != "modest"; });
  return scenario;
}

// One run has only about 250 requests of the tenant during repair, so the percentile is over three seeds.
TEST(ShippedScenario, SoldOutKeepsTheLatencyOfATenantInsideItsReservationDuringRepair) {
  const history::Interval interval{10s, 40s};
  const auto measure_p99_latency = [&](scenario::Scenario scenario) {
    scenario.duration = interval.end;
    std::vector<Duration> latencies;
    for (scenario.seed = 2; scenario.seed <= 4; ++scenario.seed) {
      const SimulatedRun run(scenario);
      std::ranges::copy(run.list_latencies("modest", interval), std::back_inserter(latencies));
      if (scenario.events.empty()) continue;
      run.expect_promise_held("weight");
      EXPECT_GT(run.get_disk_share(IoClass::kRepair, interval), 0.1);
    }
    std::ranges::sort(latencies);
    return latencies.at(latencies.size() * 99 / 100);
  };
  EXPECT_LE(measure_p99_latency(load_sold_out()), 2 * measure_p99_latency(make_idle_form(load_sold_out())));
}

TEST(ShippedScenario, SoldOutKeepsTheLatencyOfATenantInsideItsReservation) {
  scenario::Scenario scenario = load_sold_out();
  scenario.events.clear();
  scenario.duration = 20s;
  const history::Interval interval{4s, scenario.duration};
  EXPECT_LE(SimulatedRun(scenario).get_p99_latency("modest", interval),
            2 * SimulatedRun(make_idle_form(scenario)).get_p99_latency("modest", interval));
}

TEST(ShippedScenario, SoldOutKeepsEveryPromise) {
  const SimulatedRun run(load_sold_out());
  run.expect_promises_held({"saved", "answered", "reservation", "limit", "repair_floor", "weight"});

  // The moving tenant uses one gateway at a time, and all four in turn.
  std::map<std::int64_t, std::set<std::uint16_t>> gateways;
  for (const history::Attempt& attempt : run.list_attempts("moving")) {
    if (attempt.sent == attempt.scheduled) gateways[attempt.scheduled / 3s].insert(attempt.gateway);
  }
  for (std::int64_t period = 0; period < 8; ++period) {
    EXPECT_THAT(gateways[period], ElementsAre((*gateways[0].begin() + period) % 4));
  }
}

// With these seeds, the lost node makes the gateways change the owner of the tenants' token pools.
TEST(ShippedScenario, SoldOutKeepsReservationsAfterTheLossOfTheLedgers) {
  scenario::Scenario scenario = load_sold_out();
  scenario.duration = 31s;
  for (const std::uint64_t seed : {101, 115}) {
    scenario.seed = seed;
    SimulatedRun(scenario).expect_promise_held("reservation");
  }
}

}  // namespace
}  // namespace tierq
