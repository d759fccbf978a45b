#pragma once

#include <gtest/gtest.h>

#include "bench/check/promises.h"
#include "bench/scenario/parser.h"

namespace tierq::bench {

// Eleven nodes with two slow disks each under a light load, followed by `extra_text`.
inline scenario::Scenario make_small_scenario(const std::string& duration, const std::string& extra_text,
                                              scenario::Protocol protocol = scenario::Protocol::kNative) {
  scenario::Scenario scenario = scenario::parse_scenario("duration = \"" + duration + R"("
[cluster]
nodes = 11
disks_per_node = 2
controllers = 3
out_timeout = "1s"
[disk]
io_time = "4ms"
[data]
cold_per_node = "20MB"
size_scale = 4096
[[tenants]]
name = "web"
count = 4
reservation = "20%"
load = "15%"
read_fraction = 0.6
delete_fraction = 0.1
sizes = { "4KiB" = 0.7, "512KiB" = 0.28, "8MiB" = 0.02 }
keys = 100
)" + extra_text,
                                                         "small.toml")
                                    .value();
  scenario.protocol = protocol;
  return scenario;
}

inline constexpr const char* kSlowGateways =
    "[[events]]\nat = '1s'\naction = 'slow_network'\nrole = 'gateway'\ncount = 'all'\nround_trip = '80ms'\nloss = "
    "0.02\n"
    "duration = '1500ms'\n";

// Requires a run of 4 s with `kSlowGateways`. A request crosses its gateway's link once to reach it and at least once
// more to reach the nodes.
inline void expect_slow_gateways(const history::RunRecord& record) {
  const auto find_min_latency = [&](history::Interval interval) {
    Duration latency = history::kForever;
    for (const history::Attempt& attempt : record.clients.attempts) {
      if (attempt.is_success() && interval.contains(attempt.sent))
        latency = std::min(latency, attempt.completed - attempt.sent);
    }
    return latency;
  };
  const history::Interval fault = record.faults.at(0).interval;
  const Duration slow_latency = find_min_latency({.begin = fault.begin + 500ms, .end = fault.end - 500ms});
  EXPECT_GE(slow_latency, 160ms);
  EXPECT_LT(slow_latency, history::kForever);
  EXPECT_LT(find_min_latency({.begin = fault.end, .end = record.duration}), 160ms);
}

inline void expect_promise_held(const history::RunRecord& record, std::string_view promise) {
  const std::vector<check::Verdict> verdicts = check::check_promises(record);
  const auto verdict = std::ranges::find(verdicts, promise, &check::Verdict::promise);
  ASSERT_NE(verdict, verdicts.end());
  EXPECT_EQ(verdict->status, check::PromiseStatus::kHeld) << promise << ": " << verdict->message;
}

}  // namespace tierq::bench
