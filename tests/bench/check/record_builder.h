#pragma once

#include <gmock/gmock.h>

#include <functional>

#include "bench/check/promises.h"

namespace tierq::check {

// Builds run records by hand. The cluster has 12 nodes with 2 disks of 1,000 units/s each, and 2 gateways.
class RecordBuilder {
 public:
  static constexpr std::uint32_t kNodeCount = 12;
  static constexpr std::uint32_t kKeyCount = 100;
  static constexpr double kCapacity = 24'000;

  explicit RecordBuilder(Duration duration = 40s) {
    record.duration = duration;
    record.node_count = kNodeCount;
    record.disks_per_node = 2;
    record.gateway_count = 2;
    record.disk_profile = {.io_time = 500us, .bytes_per_second = 8'192'000};
    record.out_timeout = 2s;
  }

  std::uint32_t add_tenant(const TenantPolicy& policy = {}) {
    record.tenants.push_back({.name = "tenant-" + std::to_string(record.tenants.size()),
                              .id = static_cast<TenantId>(record.tenants.size()),
                              .policies = {{.policy = policy}},
                              .gateways = {0, 1},
                              .keys = std::vector<history::KeyRecord>(kKeyCount, {.initial_value = 1})});
    return record.tenants.size() - 1;
  }

  // Adds a successful get of the preloaded value. The reference is valid until the next call.
  history::Attempt& add_request(std::uint32_t tenant, Duration scheduled, Duration latency, float price_units = 1) {
    const auto request = static_cast<std::uint32_t>(record.clients.attempts.size());
    return record.clients.attempts.emplace_back(history::Attempt{.scheduled = scheduled,
                                                                 .sent = scheduled,
                                                                 .completed = scheduled + latency,
                                                                 .value_id = 1,
                                                                 .modeled_bytes = 4 * kKiB,
                                                                 .price_units = price_units,
                                                                 .tenant = tenant,
                                                                 .request = request,
                                                                 .key = request % kKeyCount});
  }

  // Adds evenly spaced gets of one unit that take 1 ms, and lets `edit` change each.
  void add_load(std::uint32_t tenant, double rate, Interval interval,
                const std::function<void(history::Attempt&)>& edit = {}) {
    for (int index = 0; from_seconds(index / rate) < interval.get_length(); ++index) {
      history::Attempt& attempt = add_request(tenant, interval.begin + from_seconds(index / rate), 1ms);
      if (edit) edit(attempt);
    }
  }

  // Adds a tenant that is backlogged through the run and completes `rate` units per second.
  std::uint32_t add_saturating_tenant(const TenantPolicy& policy, double rate) {
    const std::uint32_t tenant = add_tenant(policy);
    record.tenants[tenant].saturated = {{.end = record.duration}};
    add_load(tenant, rate, {.end = record.duration});
    return tenant;
  }

  history::Fault& add_fault(history::Action action, history::Role role, std::vector<std::uint16_t> targets,
                            Interval interval) {
    return record.faults.emplace_back(
        history::Fault{.action = action, .role = role, .targets = std::move(targets), .interval = interval});
  }

  // Samples every node that has no outage every 100 ms, and lets `edit` fill in each sample. Add the faults first.
  void sample_nodes(const std::function<void(NodeId, history::NodeSample&)>& edit) {
    const Outages outages(record);
    record.samples.nodes.assign(kNodeCount, {});
    for (NodeId node = 0; node < kNodeCount; ++node) {
      Duration previous{};
      for (Duration time = kTick; time <= record.duration; time += kTick) {
        if (overlaps_any(outages.get_intervals(history::Role::kNode, node), {time - 1ns, time})) continue;
        history::NodeSample sample{.time = time, .elapsed = time - previous};
        edit(node, sample);
        record.samples.nodes[node].push_back(sample);
        previous = time;
      }
    }
  }

  // Makes the map ask for repair on every disk but those of node 0.
  void add_pending_repair(Interval interval) {
    history::RepairSample sample{.time = interval.begin, .group_count = 5};
    for (NodeId node = 1; node < kNodeCount; ++node) sample.disks.insert(sample.disks.end(), {{node, 0}, {node, 1}});
    record.samples.repair.push_back(sample);
    if (interval.end < kForever) record.samples.repair.push_back({.time = interval.end});
  }

  // Gives repair `share` of both disks in one tick, with repair I/O waiting for `waiting_share` of it.
  static void set_repair_share(history::NodeSample& sample, double share, double waiting_share) {
    sample.service_time[static_cast<std::size_t>(IoClass::kRepair)] = from_seconds(0.2 * share);
    sample.disks.assign(2, {.repair_us = static_cast<std::uint32_t>(std::lround(1e5 * share)),
                            .repair_waiting_us = static_cast<std::uint32_t>(std::lround(1e5 * waiting_share))});
    sample.repaired_bytes = std::lround(1e6 * share);
    sample.repair_io_bytes = 7 * sample.repaired_bytes;
  }

  [[nodiscard]] Verdict run_checker(Verdict (*checker)(const RunView&)) const { return checker(RunView(record)); }

  history::RunRecord record;
};

inline void PrintTo(const Verdict& verdict, std::ostream* output) {
  *output << "status " << static_cast<int>(verdict.status) << ", margin " << verdict.margin.value_or(0) << ": "
          << verdict.message;
}

MATCHER(is_held, "") { return arg.status == PromiseStatus::kHeld; }
MATCHER(is_not_exercised, "") { return arg.status == PromiseStatus::kNotExercised; }
MATCHER_P(is_broken, text, "") {
  return arg.status == PromiseStatus::kBroken && arg.margin < 0 && arg.message.find(text) != std::string::npos;
}

}  // namespace tierq::check
