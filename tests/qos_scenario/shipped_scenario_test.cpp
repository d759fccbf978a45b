#include <gmock/gmock.h>

#include <map>
#include <set>

#include "qos_scenario/simulated_run.h"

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

// Without the loss of a node: during repair on so few disks, the bound does not hold.
TEST(ShippedScenario, SoldOutKeepsTheLatencyOfATenantInsideItsReservation) {
  scenario::Scenario scenario = load_sold_out();
  scenario.events.clear();
  scenario.duration = 20s;
  const history::Interval interval{4s, scenario.duration};
  const Duration saturated = SimulatedRun(scenario).get_p99_latency("modest", interval);
  std::erase_if(scenario.groups, [](const scenario::TenantGroup& group) { return group.name != "modest"; });
  EXPECT_LE(saturated, 2 * SimulatedRun(scenario).get_p99_latency("modest", interval));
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

}  // namespace
}  // namespace tierq
