#include "bench/history/sample_recorder.h"

#include <algorithm>
#include <limits>

#include "base/layout.h"

namespace tierq::history {
namespace {

// A counter of a replaced disk may restart from zero within one boot.
template <typename T>
T get_increment(T current, T previous) {
  return current >= previous ? current - previous : current;
}

std::uint32_t to_microseconds(Duration duration) {
  return static_cast<std::uint32_t>(std::min<std::int64_t>(
      std::chrono::round<std::chrono::microseconds>(duration).count(), std::numeric_limits<std::uint32_t>::max()));
}

NodeSample make_node_sample(Duration time, const NodeStats& current, const NodeStats& previous) {
  NodeSample sample{
      .time = time,
      .elapsed = current.uptime - previous.uptime,
      .repaired_bytes = get_increment(current.repaired_bytes, previous.repaired_bytes),
      .read_count = static_cast<std::uint32_t>(get_increment(current.read_count, previous.read_count)),
      .merged_read_count =
          static_cast<std::uint32_t>(get_increment(current.merged_read_count, previous.merged_read_count)),
      .corrupt_shard_count =
          static_cast<std::uint32_t>(get_increment(current.corrupt_shard_count, previous.corrupt_shard_count)),
      .repair_backlog_bytes = current.repair_backlog_bytes,
      .queued_count = current.queued_count,
      .max_queued_count = current.max_queued_count,
      .incomplete_group_count = current.incomplete_group_count,
  };
  for (std::size_t index = 0; index < current.disks.size(); ++index) {
    const DiskStats& disk = current.disks[index];
    const DiskStats before = index < previous.disks.size() ? previous.disks[index] : DiskStats{};
    std::array<Duration, qos::kIoClassCount> service_time{};
    for (std::size_t io_class = 0; io_class < qos::kIoClassCount; ++io_class) {
      service_time[io_class] = get_increment(disk.service_time[io_class], before.service_time[io_class]);
      sample.service_time[io_class] += service_time[io_class];
    }
    sample.redundant_time += get_increment(disk.redundant_time, before.redundant_time);
    sample.expired_time += get_increment(disk.expired_time, before.expired_time);
    sample.longest_io = std::max(sample.longest_io, disk.longest_io);
    sample.repair_io_bytes += get_increment(disk.repair_bytes, before.repair_bytes);
    const DiskSample disk_sample{
        .repair_us = to_microseconds(service_time[static_cast<std::size_t>(IoClass::kRepair)]),
        .repair_waiting_us = to_microseconds(get_increment(disk.repair_pending_time, before.repair_pending_time))};
    if (disk_sample.repair_us > 0 || disk_sample.repair_waiting_us > 0) {
      sample.disks.resize(current.disks.size());
      sample.disks[index] = disk_sample;
    }
  }
  return sample;
}

void add_tenant_io(std::size_t period, const NodeStats& stats, Samples& samples) {
  for (const DiskStats& disk : stats.disks) {
    for (const TenantIo& io : disk.tenant_io) {
      std::vector<TenantSample>& series = samples.tenants[io.tenant];
      if (period >= series.size()) series.resize(period + 1);
      series[period].queued_seconds += static_cast<float>(to_seconds(io.cost));
      series[period].has_active_read |= io.is_active_read;
    }
  }
}

// A backfill from another live disk is rebalancing, because no redundancy is missing.
bool is_repair(const ClusterMap& map, const Group& group, const Backfill& backfill) {
  return !map.is_disk_up(backfill.source) || backfill.source == group.disks[backfill.slot];
}

RepairSample make_repair_sample(Duration time, const ClusterMap& map) {
  RepairSample sample{.time = time};
  for (const Group& group : map.groups) {
    std::array<bool, kGroupSize> is_target{};
    for (const Backfill& backfill : group.backfills) is_target[backfill.slot] |= is_repair(map, group, backfill);
    if (std::ranges::count(is_target, true) == 0) continue;
    ++sample.group_count;

    std::vector<DiskId> live_disks;
    std::size_t source_count = 0;
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      if (!map.is_disk_up(group.disks[slot])) continue;
      live_disks.push_back(group.disks[slot]);
      source_count += is_target[slot] ? 0 : 1;
    }
    if (source_count >= kDataShardCount && live_disks.size() > source_count) {
      sample.disks.insert(sample.disks.end(), live_disks.begin(), live_disks.end());
    }
  }
  std::ranges::sort(sample.disks);
  sample.disks.erase(std::ranges::unique(sample.disks).begin(), sample.disks.end());
  sample.disks.shrink_to_fit();
  return sample;
}

}  // namespace

void SampleRecorder::record_node(Duration time, NodeId node, const NodeStats& stats) {
  if (node >= previous_stats_.size()) {
    previous_stats_.resize(node + 1);
    samples_.nodes.resize(node + 1);
  }
  std::optional<NodeStats>& previous = previous_stats_[node];
  if (!previous) {
    previous = stats;
  } else if (previous->boot_id != stats.boot_id) {
    previous = NodeStats{};
  } else if (stats.uptime <= previous->uptime) {
    return;
  }
  samples_.nodes[node].push_back(make_node_sample(time, stats, *previous));
  if (time >= Duration{}) add_tenant_io(time / kSampleInterval, stats, samples_);
  previous = stats;
}

void SampleRecorder::record_gateway(Duration time, std::size_t gateway, const GatewayStats& stats) {
  if (gateway >= samples_.gateways.size()) samples_.gateways.resize(gateway + 1);
  samples_.gateways[gateway].push_back(
      {.time = time, .queued_count = stats.queued_count, .call_count = stats.call_count});
}

void SampleRecorder::record_status(StatusSample status) { samples_.status.push_back(std::move(status)); }

void SampleRecorder::record_map(Duration time, const ClusterMap& map) {
  if (map.epoch <= epoch_) return;
  epoch_ = map.epoch;
  group_disks_.resize(std::max(group_disks_.size(), map.groups.size()));
  for (GroupId group = 0; group < map.groups.size(); ++group) {
    if (group_disks_[group] == map.groups[group].disks) continue;
    group_disks_[group] = map.groups[group].disks;
    samples_.groups.push_back({.time = time, .group = group, .disks = group_disks_[group]});
  }
  samples_.repair.push_back(make_repair_sample(time, map));
}

}  // namespace tierq::history
