#include "scheduling/scenarios/simulated_run.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <numeric>
#include <sstream>

#include "bench/run/sim_run.h"
#include "bench/scenario/parser.h"
#include "scheduling/registry/policies.h"

namespace tierq {

scenario::Scenario load_shipped_scenario(const std::string& name, const Replacements& replacements) {
  std::ostringstream stream;
  stream << std::ifstream(SCENARIO_DIRECTORY "/" + name).rdbuf();
  std::string text = stream.str();
  for (const auto& [before, after] : replacements) {
    EXPECT_GT(absl::StrReplaceAll({{before, after}}, &text), 0) << name << " does not contain " << before;
  }
  return scenario::parse_scenario(text, name).value();
}

scenario::Scenario make_scenario(std::string_view duration, std::string_view tables, std::string_view cluster_keys) {
  return scenario::parse_scenario(fmt::format(R"(duration = "{}"
disk.io_time = "4ms"
data = {{ size_scale = 4096, cold_per_node = "400MB" }}
[cluster]
nodes = 12
disks_per_node = 2
gateways = 2
out_timeout = "1s"
{}
{})",
                                              duration, cluster_keys, tables),
                                  "test.toml")
      .value();
}

history::RunRecord run_scenario_file(const std::string& path, int seed, const Replacements& replacements) {
  scenario::Scenario scenario = load_shipped_scenario("../tests/scheduling/scenarios/" + path, replacements);
  scenario.seed = seed;
  return bench::run_in_simulator(scenario, **make_policy("tierq"), {.run = {.settle_timeout = 1s}}).value();
}

SimulatedRun::SimulatedRun(const scenario::Scenario& scenario)
    : record_(bench::run_in_simulator(scenario, **make_policy("tierq")).value()),
      verdicts_(expect_listed_verdicts(record_)),
      usage_(check::compute_disk_usage(check::RunView(record_))) {}

double SimulatedRun::get_disk_share(IoClass io_class, history::Interval interval) const {
  return usage_.service_time.at(static_cast<std::size_t>(io_class)).get_sum(interval) /
         usage_.live_time.get_sum(interval);
}

std::vector<history::Attempt> SimulatedRun::list_attempts(std::string_view prefix) const {
  std::vector<history::Attempt> attempts = record_.clients.attempts;
  std::erase_if(attempts,
                [&](const auto& attempt) { return !record_.tenants[attempt.tenant].name.starts_with(prefix); });
  return attempts;
}

double SimulatedRun::get_completed_rate(std::string_view prefix, history::Interval interval) const {
  double units = 0;
  for (const history::Attempt& attempt : list_attempts(prefix)) {
    if (attempt.is_success() && interval.contains(attempt.completed)) units += attempt.price_units;
  }
  return units / to_seconds(interval.get_length());
}

std::vector<Duration> SimulatedRun::list_latencies(std::string_view prefix, history::Interval interval) const {
  std::vector<Duration> latencies;
  for (const history::Attempt& attempt : list_attempts(prefix)) {
    if (attempt.is_success() && interval.contains(attempt.scheduled))
      latencies.push_back(attempt.completed - attempt.scheduled);
  }
  return latencies;
}

Duration SimulatedRun::get_mean_latency(std::string_view prefix, history::Interval interval) const {
  const std::vector<Duration> latencies = list_latencies(prefix, interval);
  return std::reduce(latencies.begin(), latencies.end()) / std::ssize(latencies);
}

Duration SimulatedRun::get_p99_latency(std::string_view prefix, history::Interval interval) const {
  std::vector<Duration> latencies = list_latencies(prefix, interval);
  std::ranges::sort(latencies);
  return latencies.at(latencies.size() * 99 / 100);
}

const history::StatusSample& SimulatedRun::get_status(Duration time) const {
  const auto& samples = record_.samples.status;
  return samples.at(std::ranges::upper_bound(samples, time, {}, &history::StatusSample::time) - samples.begin() - 1);
}

Duration SimulatedRun::get_repair_end() const {
  const auto& samples = record_.samples.repair;
  const auto is_pending = [](const history::RepairSample& sample) { return sample.group_count > 0; };
  const auto end = std::find_if_not(std::ranges::find_if(samples, is_pending), samples.end(), is_pending);
  return end == samples.end() ? Duration::max() : end->time;
}

}  // namespace tierq
