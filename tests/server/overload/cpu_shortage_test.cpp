#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "bench/check/promises.h"
#include "bench/run/sim_run.h"
#include "bench/scenario/parser.h"
#include "bench/sim_cluster/cpu_costs.h"
#include "net/native/client.h"
#include "runtime/signal.h"
#include "scheduling/registry/policies.h"

// Simulated clusters whose disks could serve far more than their CPUs.
namespace tierq {
namespace {

using testing::ElementsAre;

constexpr double kMeanPrice = 1.2;  // Of nine reads and one write of 4 KiB.

struct LoadCase {
  std::string name;
  std::string cpu;  // The content of the scenario's [cpu] table.
  double saturating_rate = 0;
  std::optional<CpuCosts> gateway_cpu_costs;
};

history::RunRecord run_scenario(const std::string& text, const bench::SimRunOptions& options = {}) {
  return bench::run_in_simulator(scenario::parse_scenario(text, "test.toml").value(), **make_policy("tierq"), options)
      .value();
}

// Gold reads within its reservation. From 4 s on, bronze offers `flood_rate` units/s.
history::RunRecord run_flood(const LoadCase& load, double flood_rate, std::string_view events = "") {
  const std::string text = fmt::format(R"(duration = "15s"
cpu = {{ {} }}
data = {{ size_scale = 4096, cold_per_node = "2GB" }}
cluster = {{ nodes = 12, disks_per_node = 2, gateways = 1, out_timeout = "1s" }}
[[tenants]]
name = "gold"
tier = "gold"
reservation = 500
load = 300
read_fraction = 1
sizes = {{ "4KiB" = 1 }}
[[tenants]]
name = "bronze"
count = 4
tier = "bronze"
load = {}
start = "4s"
sizes = {{ "4KiB" = 1 }}
key_skew = 0
retry = "none"
{})",
                                       load.cpu, flood_rate, events);
  return run_scenario(text, {.gateway_cpu_costs = load.gateway_cpu_costs});
}

void expect_held(const history::RunRecord& record, const std::vector<std::string>& promises) {
  for (const check::Verdict& verdict : check::check_promises(record)) {
    if (std::ranges::count(promises, verdict.promise) > 0) {
      EXPECT_EQ(verdict.status, check::PromiseStatus::kHeld) << verdict.promise << ": " << verdict.message;
    }
  }
}

// Once the flood has settled.
double get_goodput(const history::RunRecord& record) {
  const auto count = std::ranges::count_if(record.clients.attempts, [](const history::Attempt& attempt) {
    return attempt.is_success() && attempt.completed >= 5s && attempt.completed < 15s;
  });
  return static_cast<double>(count) / 10;
}

class CpuShortageTest : public testing::TestWithParam<LoadCase> {};

TEST_P(CpuShortageTest, FourTimesTheLoadKeepsGoodputAnswersAndReservations) {
  const double peak = get_goodput(run_flood(GetParam(), GetParam().saturating_rate));
  ASSERT_LT(peak, 0.8 * GetParam().saturating_rate);
  const history::RunRecord record = run_flood(GetParam(), 4 * kMeanPrice * peak);
  EXPECT_GT(get_goodput(record), 0.85 * peak);
  expect_held(record, {"answered", "reservation"});
}

INSTANTIATE_TEST_SUITE_P(Roles, CpuShortageTest,
                         testing::Values(LoadCase{.name = "Gateway", .cpu = "gateway = 0.05", .saturating_rate = 3500},
                                         LoadCase{.name = "Nodes", .cpu = "node = 0.05", .saturating_rate = 12'000}),
                         [](const auto& info) { return info.param.name; });

// About the same total cost per call, with more of it in the frames, which a refusal pays too. The measurements of real
// gateways do not decide between the two models.
TEST(KnownIssueCpuShortage, FourTimesTheLoadKeepsGoodputIfFramesAreExpensive) {
  CpuCosts costs = kGatewayCpuCosts;
  costs.per_frame = 750ns;
  costs.per_call = {};
  const LoadCase load{.cpu = "gateway = 0.05", .gateway_cpu_costs = costs};
  const double peak = get_goodput(run_flood(load, 3500));
  const double goodput_fraction = get_goodput(run_flood(load, 4 * kMeanPrice * peak)) / peak;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(goodput_fraction, 0.85), "goodput_fraction");
  EXPECT_GT(goodput_fraction, 0.79);
  RecordProperty("goodput_fraction", fmt::format("{:.3f}", goodput_fraction));
}

TEST(CpuShortage, GoldKeepsItsLatencyBesideAFloodThatSaturatesTheGateway) {
  expect_held(run_flood({.cpu = "gateway = 0.3"}, 20'000), {"isolation"});
}

TEST(CpuShortage, GoldKeepsItsLatencyBesideAFloodThatSaturatesTheNodes) {
  expect_held(run_flood({.cpu = "node = 0.05"}, 20'000), {"isolation"});
}

TEST(CpuShortage, GoodputReturnsAfterAPauseOfAllNodes) {
  const char* const event = "[[events]]\nat = \"6s\"\naction = \"pause\"\ncount = \"all\"\nduration = \"5s\"";
  expect_held(run_flood({.cpu = "node = 0.05"}, 20'000, event), {"answered", "overload", "degraded"});
}

// The backlog makes the nodes' passes longer than the suspect timeout, so the gateway takes them for silent.
TEST(CpuShortage, GoodputReturnsAfterAShortStallOfBusyNodes) {
  const history::RunRecord record = run_scenario(R"(duration = "8s"
cpu = { node = 0.025 }
data = { size_scale = 4096 }
cluster = { nodes = 12, disks_per_node = 2, gateways = 1 }
[[tenants]]
name = "tenant"
count = 10
reservation = "16%"
load = "16%"
keys = 2000
[[events]]
at = "2s"
action = "pause"
count = "all"
duration = "300ms")");
  const auto count_successes = [&](Duration begin, Duration end) {
    return std::ranges::count_if(record.clients.attempts, [&](const history::Attempt& attempt) {
      return attempt.is_success() && attempt.completed >= begin && attempt.completed < end;
    });
  };
  EXPECT_GT(count_successes(6s, 8s), 0.9 * count_successes(0s, 2s));
  expect_held(record, {"answered", "saved"});
}

TEST(KnownIssueCpuShortage, WeightsDivideTheNodesTimeByPrice) {
  std::string text = R"(duration = "8s"
cpu = { node = 0.04 }
data = { size_scale = 4096 }
cluster = { nodes = 12, disks_per_node = 2, gateways = 2 }
)";
  const std::array<std::pair<int, const char*>, 3> tenants{{{1, "4KiB"}, {2, "512KiB"}, {4, "4KiB"}}};
  for (const auto& [weight, size] : tenants) {
    text += fmt::format(R"([[tenants]]
name = "weight{0}"
weight = {0}
load = 8000
sizes = {{ "{1}" = 1 }}
key_skew = 0
retry = "none"
)",
                        weight, size);
  }
  // The ratio of the weight 4 is close to its bound, so some seeds keep the promise.
  double max_relative_error = 0;
  for (int seed = 1; seed <= 6; ++seed) {
    const history::RunRecord record = run_scenario(fmt::format("seed = {}\n{}", seed, text));
    std::array<double, 3> units{};
    for (const history::Attempt& attempt : record.clients.attempts) {
      if (attempt.is_success() && attempt.completed >= 2s && attempt.completed < 8s)
        units.at(attempt.tenant) += attempt.price_units;
    }
    for (std::size_t index = 1; index < tenants.size(); ++index) {
      const int weight = tenants.at(index).first;
      const double relative_error = std::abs((units.at(index) / units[0] / weight) - 1);
      EXPECT_LE(relative_error, weight == 2 ? 0.1 : 0.175) << "seed " << seed << ", weight " << weight;
      max_relative_error = std::max(max_relative_error, relative_error);
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_relative_error, 0.1), "max_relative_error");
}

TEST(CpuShortage, RepairKeepsItsFloorWhenANodeIsLostAtThePeak) {
  expect_held(run_flood({.cpu = "node = 0.1"}, 15'000, "[[events]]\nat = \"4s\"\naction = \"kill\""),
              {"answered", "reservation", "repair_floor"});
}

// Every node then merges each of its 1,200 groups.
TEST(CpuShortage, MergesAfterTheLossOfANodeLeaveTheCpuTimeToAReservation) {
  expect_held(run_scenario(R"(duration = "15s"
cpu = { node = 0.02 }
data = { size_scale = 4096 }
cluster = { nodes = 12, disks_per_node = 12, gateways = 1, out_timeout = "1m" }
[[tenants]]
name = "gold"
tier = "gold"
reservation = 2000
load = 1000
read_fraction = 1
sizes = { "4KiB" = 1 }
[[events]]
at = "4s"
action = "kill")",
                           {.run = {.settle_timeout = 1s}}),
              {"answered", "reservation"});
}

class ReservedOverloadTest : public testing::TestWithParam<std::pair<double, double>> {
 protected:
  // Reads a missing key at `rate` per second.
  Task<> send_reads(native::Credentials credentials, int rate, std::size_t& success_count) {
    TaskScope reads;
    while (true) {
      reads.spawn(send_read(credentials, success_count));
      co_await sleep_for(process_, Duration(1s) / rate);
    }
  }

  Task<> send_read(native::Credentials credentials, std::size_t& success_count) {
    const auto ignore_stripe = [](const Layout&, std::uint32_t, std::string_view) {};
    const Bytes key = std::to_string(process_.get_random().draw_bits());
    const Status status = co_await client_.get_object({&credentials, key, process_.now() + 10s}, ignore_stripe);
    if (absl::IsNotFound(status)) ++success_count;
  }

  ClusterStatus get_status() { return simulator_.run_task(cluster_.get_admin().get_status()).value(); }

  std::unique_ptr<Policy> policy_ = *make_policy("tierq");
  SimCluster cluster_{{.gateway_cores = GetParam().first, .node_cores = GetParam().second, .node = {.disk_count = 2}},
                      *policy_};
  Simulator& simulator_ = cluster_.get_simulator();
  SimProcess& process_ = cluster_.add_client();
  rpc::Client rpc_client_{process_, ""};
  native::Client client_{rpc_client_.get_peer(cluster_.get_gateway_address(0))};
};

TEST_P(ReservedOverloadTest, ReportsDegradedAndShedsBronzeFirst) {
  ASSERT_EQ(cluster_.start(), absl::OkStatus());
  cluster_.get_gateway(0).start_usage_reports();
  const Tenant gold = cluster_.add_tenant("gold", {.tier = Tier::kGold, .reservation = 2000}).value();
  const Tenant bronze = cluster_.add_tenant("bronze", {.tier = Tier::kBronze, .reservation = 20'000}).value();
  std::size_t gold_count = 0;
  std::size_t bronze_count = 0;
  TaskScope load;
  load.spawn(send_reads({gold.access_key, gold.secret_key}, 1000, gold_count));
  load.spawn(send_reads({bronze.access_key, bronze.secret_key}, 16'000, bronze_count));
  simulator_.run_for(5s);
  const ClusterStatus status = get_status();
  EXPECT_TRUE(status.is_degraded);
  EXPECT_THAT(status.scarce_resources, ElementsAre(kCpuTime));
  EXPECT_THAT(status.shedding, ElementsAre("scrub", "rebalance", "unreserved", "bronze"));
  EXPECT_EQ(status.up_node_count, cluster_.get_node_count());
  EXPECT_GE(gold_count, 4900);
  EXPECT_GT(bronze_count, gold_count);

  load.cancel_all();
  simulator_.run_for(10s);
  EXPECT_FALSE(get_status().is_degraded);
}

INSTANTIATE_TEST_SUITE_P(GatewayOrNodes, ReservedOverloadTest,
                         testing::Values(std::pair(0.1, 1.0), std::pair(1.0, 0.05)));

}  // namespace
}  // namespace tierq
