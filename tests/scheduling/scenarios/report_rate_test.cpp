#include <fmt/format.h>
#include <gtest/gtest.h>

#include "bench/report/report.h"
#include "bench/run/sim_run.h"
#include "bench/scenario/parser.h"
#include "scheduling/registry/policies.h"

namespace tierq {
namespace {

double measure_calls_per_request(std::string_view load) {
  const std::string text = fmt::format(R"(duration = "4s"
cluster = {{ nodes = 12, disks_per_node = 6, gateways = 24 }}
disk = {{ io_time = "16ms", bandwidth = "6.25MB/s" }}
data.size_scale = 4096
tenants = [{{ name = "bulk", load = "{}", key_skew = 0 }}]
)",
                                       load);
  const scenario::Scenario scenario = scenario::parse_scenario(text, "test.toml").value();
  const history::RunRecord record = bench::run_in_simulator(scenario, **make_policy("tierq")).value();
  return report::analyze_run(record).calls_per_request.value();
}

// The reports of all gateways go to one node, so their rate must not rise much when the cluster becomes congested.
TEST(ReportRate, CongestionOfSlowDisksAddsLessThanOneCallPerRequest) {
  EXPECT_LT(measure_calls_per_request("saturate"), measure_calls_per_request("70%") + 1);
}

}  // namespace
}  // namespace tierq
