#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>
#include <tuple>

#include "bench/report/report.h"
#include "bench/run/sim_run.h"
#include "bench/scenario/parser.h"
#include "scheduling/registry/policies.h"

namespace tierq {
namespace {

// Simulates 333 tenants, whose limits are about twice their loads.
double measure_calls_per_request(int gateway_count, bool has_limits) {
  std::string text = fmt::format(R"(duration = "16s"
seed = 1
cluster = {{ nodes = 12, disks_per_node = 24, clients = 2, gateways = {} }}
disk = {{ io_time = "24ms", bandwidth = "4166666B/s" }}
data.size_scale = 256
)",
                                 gateway_count);
  for (const auto& [tier, reservation, limit, load] :
       {std::tuple("gold", 30, 50, 28), std::tuple("silver", 18, 40, 21), std::tuple("bronze", 5, 30, 14)}) {
    text += fmt::format(R"([[tenants]]
name = "{0}"
tier = "{0}"
count = 111
tenant_skew = 1.0
keys = 2000
reservation = "{1}%"
load = "{2}%"
)",
                        tier, reservation, load);
    if (has_limits) text += fmt::format("limit = \"{}%\"\n", limit);
  }
  const scenario::Scenario scenario = scenario::parse_scenario(text, "test.toml").value();
  const history::RunRecord record = bench::run_in_simulator(scenario, **make_policy("tierq")).value();
  return report::analyze_run(record).calls_per_request.value();
}

TEST(LimitCost, TheCallsForLimitsDoNotGrowWithTheGatewayCount) {
  const auto measure_excess = [](int gateway_count) {
    return measure_calls_per_request(gateway_count, true) - measure_calls_per_request(gateway_count, false);
  };
  EXPECT_LT(measure_excess(128), measure_excess(8) + 1.5);
}

}  // namespace
}  // namespace tierq
