#pragma once

#include <array>
#include <limits>
#include <vector>

#include "bench/check/run_view.h"

namespace tierq::check {

// The nodes' samples, summed over the cluster. Times are in disk-seconds per tick.
struct DiskUsage {
  std::size_t tick_count = 0;  // Covers the measured run and all samples.
  TickSeries live_time;        // Sampled time of the disks that have not failed, on nodes without an outage.
  std::array<TickSeries, qos::kIoClassCount> service_time;
  TickSeries redundant_time;
  TickSeries expired_time;
  TickSeries repair_io_bytes;
  TickSeries repaired_bytes;
  TickSeries read_count;
  TickSeries merged_read_count;

  // Gauges. A silent process keeps its last value until it is killed.
  TickSeries repair_backlog_bytes;
  TickSeries queued_count;  // Nodes and gateways together.
};

// Of the nodes with ids below `node_count`.
DiskUsage compute_disk_usage(const RunView& view, std::size_t node_count = std::numeric_limits<std::size_t>::max());

// The part of the live disks' time in `interval` that went to `classes`.
double get_disk_share(const DiskUsage& usage, std::initializer_list<IoClass> classes, Interval interval);

Duration find_longest_io(const history::RunRecord& record);

// The tenant's I/O at the disks at the start of `tick`.
history::TenantSample get_tenant_sample(const history::RunRecord& record, TenantId tenant, std::size_t tick);

// The parts of the sampled interval in which `node` had no outage.
std::vector<Interval> find_running_parts(const Outages& outages, std::size_t node, const history::NodeSample& sample);

Duration sum_lengths(const std::vector<Interval>& intervals);

// Spreads `amount` evenly over `parts`.
void add_over_parts(TickSeries& series, const std::vector<Interval>& parts, double amount);

}  // namespace tierq::check
