#include <gtest/gtest.h>

#include "bench/run/sim_run.h"
#include "bench/scenario/parser.h"
#include "scheduling/expected_failures/promise_expectations.h"
#include "scheduling/registry/policies.h"

namespace tierq {
namespace {

// Scaled, so that the simulator moves few real bytes.
scenario::Scenario load_device_scenario() {
  scenario::Scenario scenario = scenario::read_scenario_file(SCENARIO_DIRECTORY "/devices.toml").value();
  scenario.size_scale = 256;
  scenario.cold_size_scale = 256;
  return scenario;
}

history::RunRecord simulate_scenario(const scenario::Scenario& scenario) {
  return bench::run_in_simulator(scenario, **make_policy("tierq")).value();
}

// Of the tenant `name`.
std::ptrdiff_t count_attempts(const history::RunRecord& record, std::string_view name, bool is_success) {
  return std::ranges::count_if(record.clients.attempts, [&](const history::Attempt& attempt) {
    return record.tenants[attempt.tenant].name == name && attempt.is_success() == is_success;
  });
}

class DeviceScenario : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seed, DeviceScenario, testing::Range(1, 3), testing::PrintToStringParamName());

TEST_P(DeviceScenario, AFloodAndANodeLossKeepThePromisesAndTheGoodput) {
  scenario::Scenario scenario = load_device_scenario();
  scenario.seed = GetParam();
  scenario.device = {.speed = scenario.disk_profile, .sync_time = 2ms, .jitter = 0.5};
  const history::RunRecord record = simulate_scenario(scenario);
  expect_exercised(expect_listed_verdicts(record), {"saved", "answered", "reservation", "limit", "repair_floor"});
  EXPECT_EQ(count_attempts(record, "gold-0", /*is_success=*/false), 0);

  scenario.device.reset();
  EXPECT_GE(10 * count_attempts(record, "flood-0", /*is_success=*/true),
            8 * count_attempts(simulate_scenario(scenario), "flood-0", /*is_success=*/true));
}

}  // namespace
}  // namespace tierq
