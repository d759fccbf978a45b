#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "control/placement/cluster_map.h"

// What the servers reported, about every 100 ms. `SampleRecorder` builds these.
namespace tierq::history {

inline constexpr Duration kSampleInterval = 100ms;

struct DiskSample {
  std::uint32_t repair_us = 0;
  std::uint32_t repair_waiting_us = 0;  // Repair I/O was queued or in service.
};

// A node's activity in (time - elapsed, time]. Durations and counts are increments, summed over the node's disks.
struct NodeSample {
  Duration time{};
  Duration elapsed{};
  std::array<Duration, qos::kIoClassCount> service_time{};
  Duration redundant_time{};
  Duration expired_time{};
  Duration longest_io{};  // Since the node started.
  std::uint64_t repair_io_bytes = 0;
  std::uint64_t repaired_bytes = 0;
  std::uint32_t read_count = 0;
  std::uint32_t merged_read_count = 0;
  std::uint32_t corrupt_shard_count = 0;  // Detected.

  // Gauges.
  std::uint64_t repair_backlog_bytes = 0;
  std::uint32_t queued_count = 0;
  std::uint32_t max_queued_count = 0;
  std::uint32_t incomplete_group_count = 0;

  std::vector<DiskSample> disks;  // Empty if no disk had repair I/O.
};

// A tenant's I/O at all disks, at the start of one sample interval.
struct TenantSample {
  float queued_seconds = 0;  // Nominal disk time, queued or in service.
  bool has_active_read = false;
};

struct GatewaySample {
  Duration time{};
  std::uint32_t queued_count = 0;
  std::uint64_t call_count = 0;  // Since the gateway started.
};

struct StatusSample {
  Duration time{};
  bool degraded = false;
  std::vector<std::string> shedding;  // Of "scrub", "rebalance", "unreserved", "bronze", "silver" and "gold".
  double capacity_units = 0;          // Measured by the cluster, in I/O units per second.
  bool is_repair_late = false;
  std::vector<DiskId> slow_disks;
  std::vector<std::string> scarce_resources;  // Of "disk_time", "cpu_time" and "network".
};

// The repair that the cluster map asks for, from `time` until the next sample.
struct RepairSample {
  Duration time{};
  std::uint32_t group_count = 0;  // Groups that have a slot to rebuild.
  std::vector<DiskId> disks;      // The live sources and targets of the groups that can be rebuilt, sorted.
};

// The members of a group from `time` on.
struct GroupChange {
  Duration time{};
  GroupId group = 0;
  std::array<DiskId, kGroupSize> disks{};
};

// Every sequence is in time order. A process that does not answer has a gap.
struct Samples {
  std::vector<std::vector<NodeSample>> nodes;        // By NodeId.
  std::vector<std::vector<GatewaySample>> gateways;  // By gateway index.
  std::vector<StatusSample> status;
  std::vector<RepairSample> repair;
  std::vector<GroupChange> groups;

  // By sample interval from time zero, up to the last in which the tenant had I/O.
  std::map<TenantId, std::vector<TenantSample>> tenants;
};

}  // namespace tierq::history
