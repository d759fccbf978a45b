#include "bench/check/disk_usage.h"

namespace tierq::check {
namespace {

using history::Action;
using history::NodeSample;
using history::Role;

// Adds to each tick the value of the process's last sample in or before that tick.
template <typename Sample, typename Value>
void add_gauge(const history::RunRecord& record, Role role, std::size_t process, const std::vector<Sample>& samples,
               Value Sample::* field, TickSeries& series) {
  std::vector<Duration> kill_times;
  for (const history::Fault& fault : record.faults) {
    if (fault.action == Action::kKill && fault.role == role && std::ranges::count(fault.targets, process) > 0) {
      kill_times.push_back(fault.interval.begin);
    }
  }
  for (std::size_t index = 0; index < samples.size(); ++index) {
    const Sample& sample = samples[index];
    Duration until = index + 1 < samples.size() ? samples[index + 1].time : kForever;
    for (const Duration kill_time : kill_times) {
      // A reply that was sent before the kill may arrive just after it.
      if (kill_time + kTick > sample.time) until = std::min(until, kill_time);
    }
    const std::size_t end = std::min(get_tick_index(until), series.get_tick_count());
    for (std::size_t tick = get_tick_index(sample.time); tick < end; ++tick) {
      series.add_at(get_window(tick).begin, static_cast<double>(sample.*field));
    }
  }
}

void add_node(const RunView& view, std::size_t node, DiskUsage& usage) {
  const history::RunRecord& record = view.get_record();
  std::vector<Interval> disk_failures;
  for (const history::Fault& fault : record.faults) {
    for (const DiskId disk : fault.disks) {
      if (fault.action == Action::kFailDisk && disk.node == node) disk_failures.push_back(fault.interval);
    }
  }
  const std::vector<NodeSample>& samples = record.samples.nodes[node];
  for (const NodeSample& sample : samples) {
    const std::vector<Interval> parts = find_running_parts(view.get_outages(), node, sample);
    for (const Interval part : parts) {
      Duration live_time = part.get_length() * record.disks_per_node;
      for (const Interval failure : disk_failures) live_time -= get_overlap(part, failure);
      usage.live_time.add_over(part, to_seconds(live_time));
    }
    for (std::size_t io_class = 0; io_class < qos::kIoClassCount; ++io_class) {
      add_over_parts(usage.service_time[io_class], parts, to_seconds(sample.service_time[io_class]));
    }
    add_over_parts(usage.redundant_time, parts, to_seconds(sample.redundant_time));
    add_over_parts(usage.repair_io_bytes, parts, static_cast<double>(sample.repair_io_bytes));
    add_over_parts(usage.repaired_bytes, parts, static_cast<double>(sample.repaired_bytes));
    add_over_parts(usage.read_count, parts, sample.read_count);
    add_over_parts(usage.merged_read_count, parts, sample.merged_read_count);
    usage.expired_time.add_at(sample.time, to_seconds(sample.expired_time));
  }
  add_gauge(record, Role::kNode, node, samples, &NodeSample::repair_backlog_bytes, usage.repair_backlog_bytes);
  add_gauge(record, Role::kNode, node, samples, &NodeSample::queued_count, usage.queued_count);
}

}  // namespace

DiskUsage compute_disk_usage(const RunView& view, std::size_t node_count) {
  const history::RunRecord& record = view.get_record();
  std::size_t tick_count = count_ticks(record.duration);
  for (const auto& samples : record.samples.nodes) {
    if (!samples.empty()) tick_count = std::max(tick_count, get_tick_index(samples.back().time) + 1);
  }
  const TickSeries zeros(tick_count);
  DiskUsage usage{.tick_count = tick_count,
                  .live_time = zeros,
                  .redundant_time = zeros,
                  .expired_time = zeros,
                  .repair_io_bytes = zeros,
                  .repaired_bytes = zeros,
                  .read_count = zeros,
                  .merged_read_count = zeros,
                  .repair_backlog_bytes = zeros,
                  .queued_count = zeros};
  usage.service_time.fill(zeros);
  for (std::size_t node = 0; node < std::min(node_count, record.samples.nodes.size()); ++node)
    add_node(view, node, usage);
  for (std::size_t gateway = 0; gateway < record.samples.gateways.size(); ++gateway) {
    add_gauge(record, Role::kGateway, gateway, record.samples.gateways[gateway], &history::GatewaySample::queued_count,
              usage.queued_count);
  }
  return usage;
}

double get_disk_share(const DiskUsage& usage, std::initializer_list<IoClass> classes, Interval interval) {
  double service_time = 0;
  for (const IoClass io_class : classes) {
    service_time += usage.service_time[static_cast<std::size_t>(io_class)].get_sum(interval);
  }
  const double live_time = usage.live_time.get_sum(interval);
  return live_time > 0 ? service_time / live_time : 0;
}

Duration find_longest_io(const history::RunRecord& record) {
  Duration longest{};
  for (const std::vector<NodeSample>& samples : record.samples.nodes) {
    for (const NodeSample& sample : samples) longest = std::max(longest, sample.longest_io);
  }
  return longest;
}

history::TenantSample get_tenant_sample(const history::RunRecord& record, TenantId tenant, std::size_t tick) {
  static_assert(history::kSampleInterval == kTick);
  const auto series = record.samples.tenants.find(tenant);
  return series != record.samples.tenants.end() && tick < series->second.size() ? series->second[tick]
                                                                                : history::TenantSample{};
}

std::vector<Interval> find_running_parts(const Outages& outages, std::size_t node, const NodeSample& sample) {
  std::vector<Interval> parts;
  Interval rest{.begin = sample.time - sample.elapsed, .end = sample.time};
  for (const Interval outage : outages.get_intervals(Role::kNode, node)) {
    if (!outage.overlaps(rest)) continue;
    if (rest.begin < outage.begin) parts.push_back({.begin = rest.begin, .end = outage.begin});
    rest.begin = outage.end;
  }
  if (rest.begin < rest.end) parts.push_back(rest);
  return parts;
}

Duration sum_lengths(const std::vector<Interval>& intervals) {
  Duration sum{};
  for (const Interval interval : intervals) sum += interval.get_length();
  return sum;
}

void add_over_parts(TickSeries& series, const std::vector<Interval>& parts, double amount) {
  const double total_seconds = to_seconds(sum_lengths(parts));
  for (const Interval part : parts) series.add_over(part, amount * to_seconds(part.get_length()) / total_seconds);
}

}  // namespace tierq::check
