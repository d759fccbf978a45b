#include "bench/run/demo_scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tierq::bench {
namespace {

// The scenario's tenants send this many requests per second for each reference disk.
constexpr double kRequestRatePerDisk = 280;

// A request takes about 0.5 ms of CPU time at high rates, and twice that at low ones, where few messages are batched.
// The remaining time is for programs that start later (journal/1835-sizing-the-demo.md).
constexpr double kRequestRatePerCore = 600;
constexpr double kOverheadCoreCount = 1;

// On still slower disks, the sudden start of the load breaks `reservation` whatever the CPU time.
constexpr double kMinCoreCount = 1;

// A reference disk at the repair floor rebuilds this much of a lost node in about 18 s.
constexpr double kColdMegabytesPerDisk = 50;

// The preload, the read-back and the repair of the tenants' keys take time in proportion to keys per request rate.
constexpr double kKeysPerRequestRate = 1.5;

}  // namespace

std::string make_demo_scenario(double core_count) {
  const bool is_large = core_count >= 16;
  const int node_count = is_large ? 18 : 12;
  const int disks_per_node = is_large ? 12 : 4;
  const double disk_count = node_count * disks_per_node;
  const double load_core_count = std::max(core_count - kOverheadCoreCount, std::max(core_count, kMinCoreCount) / 2);
  const double affordable_rate = load_core_count * kRequestRatePerCore;
  const double slowdown = std::max(1.0, disk_count * kRequestRatePerDisk / affordable_rate);
  const double key_count = std::min(is_large ? 20'000.0 : 4000.0, kKeysPerRequestRate * affordable_rate);
  std::string text = fmt::format(
      R"(# Sized for {cores:.1f} available cores: the disks are {slowdown:.1f} times slower than the reference disk.
name = "demo"
duration = "30s"

[cluster]
nodes = {nodes}
disks_per_node = {disks}
out_timeout = "2s"

[disk]
io_time = "{io_time:.0f}us"
bandwidth = "{bandwidth:.1f}MB/s"

[data]
cold_per_node = "{cold:.0f}MB"
size_scale = 256

# This tenant asks for twice its limit for 10 s. It alone reads objects of more than one stripe, so only the latency of
# large reads includes its waits.
[[tenants]]
name = "capped"
tier = "bronze"
limit = 40
load = 80
start = "5s"
stop = "15s"
timeout = "30s"
max_attempts = 100
read_fraction = 1
sizes = {{ "2MiB" = 1 }}
keys = 25

[[events]]
at = "8s"
action = "kill"
)",
      fmt::arg("cores", core_count), fmt::arg("slowdown", slowdown), fmt::arg("nodes", node_count),
      fmt::arg("disks", disks_per_node), fmt::arg("io_time", 500 * slowdown), fmt::arg("bandwidth", 200 / slowdown),
      fmt::arg("cold", kColdMegabytesPerDisk * disk_count / slowdown));
  const auto append_group = [&](std::string_view tier, int reservation, int load, int weight) {
    text += fmt::format(R"(
[[tenants]]
name = "{0}"
tier = "{0}"
count = {1}
tenant_skew = 1.0
reservation = "{2}%"
limit = "50%"
load = "{3}%"
weight = {4}
keys = {5:.0f}
)",
                        tier, is_large ? 100 : 20, reservation, load, weight, key_count);
  };
  append_group("gold", 30, 28, 4);
  append_group("silver", 18, 21, 2);
  append_group("bronze", 5, 13, 1);
  return text;
}

}  // namespace tierq::bench
