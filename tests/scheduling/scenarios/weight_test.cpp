#include <fmt/format.h>
#include <gtest/gtest.h>

#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

// Two saturating tenants with weights 1 and 16, each at a gateway of its own.
std::string make_tables(std::string_view rest) {
  std::string tables;
  for (const auto& [name, weight] : {std::pair{"light", 1}, {"heavy", 16}}) {
    tables += fmt::format("[[tenants]]\nname = '{}'\nweight = {}\nload = 'saturate'\ngateways = 1\nkey_skew = 0\n",
                          name, weight);
  }
  return tables.append(rest);
}

void expect_weights_within_five_percent(const SimulatedRun& run) {
  run.expect_exercised({"weight"});
  EXPECT_NEAR(run.get_completed_rate("heavy", {0s, 30s}) / run.get_completed_rate("light", {0s, 30s}), 16, 0.8);
}

TEST(Weight, HoldsAcrossGatewaysFromTheFirstRequestAndWithoutFeedback) {
  expect_weights_within_five_percent(SimulatedRun(make_scenario("31s", make_tables(R"([[events]]
    at = "5s"
    action = "drop_feedback"
    count = "all"
    probability = 1
    duration = "15s")"))));
}

TEST(Weight, HoldsBesideAHeavierTenantThatStartsAndStops) {
  expect_weights_within_five_percent(SimulatedRun(make_scenario("31s", make_tables(R"([[tenants]]
    name = "on-off"
    weight = 50
    load = "saturate"
    on_off = ["2s", "2s"]
    key_skew = 0)"))));
}

TEST(Weight, AGatewayThatWaitsForHotDisksThrottlesNoOther) {
  const SimulatedRun run(make_scenario("8s", R"([[tenants]]
    name = "hot"
    weight = 50
    load = "saturate"
    gateways = 1
    keys = 1
    read_fraction = 0
    sizes = { "8MiB" = 1 }
    [[tenants]]
    name = "even"
    load = "saturate"
    gateways = 1
    read_fraction = 1
    sizes = { "4KiB" = 1 }
    key_skew = 0)"));
  EXPECT_GT(run.get_disk_share(IoClass::kSilver, {4s, 8s}), 0.9);
}

}  // namespace
}  // namespace tierq
