#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "bench/check/disk_usage.h"
#include "bench/check/verdict.h"
#include "bench/scenario/scenario.h"
#include "scheduling/expected_failures/promise_expectations.h"

namespace tierq {

using Replacements = std::vector<std::pair<std::string, std::string>>;

// Parses the shipped scenario `name` after replacing every occurrence of each text.
scenario::Scenario load_shipped_scenario(const std::string& name, const Replacements& replacements);

// Twelve nodes with two slow disks each and two gateways. `cluster_keys` go into [cluster], and `tables` follow.
scenario::Scenario make_scenario(std::string_view duration, std::string_view tables,
                                 std::string_view cluster_keys = "");

// Runs the file at `path`, relative to this directory, without checking it or waiting for repair.
history::RunRecord run_scenario_file(const std::string& path, int seed, const Replacements& replacements = {});

// One run of a scenario in the simulator, and figures from its record. Construction checks every promise against the
// list of expected failures.
class SimulatedRun {
 public:
  explicit SimulatedRun(const scenario::Scenario& scenario);

  void expect_exercised(const std::vector<std::string_view>& promises) const {
    tierq::expect_exercised(verdicts_, promises);
  }

  [[nodiscard]] const history::RunRecord& get_record() const { return record_; }
  [[nodiscard]] const check::DiskUsage& get_usage() const { return usage_; }

  // Of the live disks' time.
  [[nodiscard]] double get_disk_share(IoClass io_class, history::Interval interval) const;

  // The attempts of the tenants whose names start with `prefix`.
  [[nodiscard]] std::vector<history::Attempt> list_attempts(std::string_view prefix) const;

  // In I/O units per second.
  [[nodiscard]] double get_completed_rate(std::string_view prefix, history::Interval interval) const;

  // Of the successful requests that arrived in `interval`.
  [[nodiscard]] std::vector<Duration> list_latencies(std::string_view prefix, history::Interval interval) const;

  // Over the same requests. Requires at least one.
  [[nodiscard]] Duration get_p99_latency(std::string_view prefix, history::Interval interval) const;

  // Over the same requests.
  [[nodiscard]] Duration get_mean_latency(std::string_view prefix, history::Interval interval) const;

  // The last status sample at or before `time`.
  [[nodiscard]] const history::StatusSample& get_status(Duration time) const;

  // When the first repair ended.
  [[nodiscard]] Duration get_repair_end() const;

 private:
  history::RunRecord record_;
  std::vector<check::Verdict> verdicts_;
  check::DiskUsage usage_;
};

}  // namespace tierq
