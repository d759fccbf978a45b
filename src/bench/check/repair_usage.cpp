#include "bench/check/repair_usage.h"

#include "bench/check/terms.h"

namespace tierq::check {
namespace {

using history::NodeSample;
using history::RepairSample;

// Rebuilding a shard reads six shards and writes one.
constexpr double kIoBytesPerRestoredByte = kReadShardCount + 1;

// I/O is indivisible, so a share of a shorter time has no meaning.
constexpr double kMinWaitingSeconds = 1;

// No scheduler can end an I/O early, so the share of a slowed disk is judged only if its longest one leaves room for
// the floor. A whole window of waiting is always judged.
double get_min_waiting_seconds(const history::RunRecord& record, DiskId disk, Interval window, Duration longest_io) {
  const double nominal_seconds =
      get_io_seconds(record.get_actual_profile(), static_cast<double>(kPricedStripeSize) / kReadShardCount);
  double factor = 1;
  for (const history::Fault& fault : record.faults) {
    const Interval affected{.begin = fault.interval.begin, .end = fault.interval.end + longest_io};
    if (fault.action == history::Action::kSlowDisk && affected.overlaps(window) &&
        std::ranges::count(fault.disks, disk) > 0) {
      factor *= fault.factor;
    }
  }
  return std::clamp(std::min(factor * nominal_seconds, to_seconds(longest_io)) / (1 - kRepairFloor), kMinWaitingSeconds,
                    to_seconds(kWindow - kTick));
}

// When each lost node or disk was due for repair. Repair cannot be done while too many nodes are unavailable.
std::vector<Interval> find_due_intervals(const RunView& view) {
  const history::RunRecord& record = view.get_record();
  const Outages& outages = view.get_outages();
  std::vector<Interval> intervals;
  for (const history::Fault& fault : record.faults) {
    Interval due = fault.interval;
    if (is_outage(fault) && fault.role == history::Role::kNode) {
      const auto holds_data = [&](NodeId node) { return outages.holds_data(node, fault.interval.begin); };
      if (std::ranges::none_of(fault.targets, holds_data)) continue;
      due.begin += record.out_timeout;
    } else if (fault.action != history::Action::kFailDisk) {
      continue;
    }
    if (due.begin < due.end && view.get_capacity_period(due.begin).live_node_count >= kWrittenShardCount &&
        outages.count_unavailable_nodes({.begin = due.begin, .end = due.begin}) <= kToleratedLossCount) {
      intervals.push_back(due);
    }
  }
  return intervals;
}

// Returns the map's repair samples. Where the map asked for a repair late, the sample moves back to when it was due.
std::vector<RepairSample> build_schedule(const RunView& view, Duration end, std::vector<Interval>& missed) {
  std::vector<RepairSample> schedule = view.get_record().samples.repair;
  for (const Interval due : find_due_intervals(view)) {
    const auto next = std::ranges::upper_bound(schedule, due.begin, {}, &RepairSample::time);
    const auto is_pending = [](const RepairSample& sample) { return sample.group_count > 0; };
    const auto since_loss =
        std::ranges::lower_bound(schedule, due.begin - view.get_record().out_timeout, {}, &RepairSample::time);
    if (std::any_of(since_loss, next, is_pending) || (next != schedule.begin() && is_pending(*std::prev(next))))
      continue;
    const auto first_pending = std::find_if(next, schedule.end(), is_pending);
    if (first_pending != schedule.end() && first_pending->time < due.end) {
      schedule.erase(next, first_pending)->time = due.begin;
    } else if (std::min(due.end, end) - due.begin >= kWindow) {
      missed.push_back({.begin = due.begin, .end = due.begin + kWindow});
    }
  }
  return schedule;
}

// `schedule_by_tick` holds the sample in force during each tick, or null if no repair is pending.
void add_node(const RunView& view, NodeId node, const std::vector<const RepairSample*>& schedule_by_tick,
              RepairUsage& repair) {
  const std::size_t tick_count = schedule_by_tick.size();
  const std::size_t disk_count = view.get_record().disks_per_node;
  TickSeries running(tick_count);
  std::vector<TickSeries> service(disk_count, running);
  std::vector<TickSeries> waiting(disk_count, running);
  Duration longest_io{};
  for (const NodeSample& sample : view.get_record().samples.nodes[node]) {
    longest_io = std::max(longest_io, sample.longest_io);
    const std::vector<Interval> parts = find_running_parts(view.get_outages(), node, sample);
    const double running_seconds = to_seconds(sum_lengths(parts));
    add_over_parts(running, parts, running_seconds);
    for (std::size_t disk = 0; disk < std::min(disk_count, sample.disks.size()); ++disk) {
      const double stopped_seconds = to_seconds(sample.elapsed) - running_seconds;
      add_over_parts(service[disk], parts, sample.disks[disk].repair_us * 1e-6 * repair.useful_fraction);
      add_over_parts(waiting[disk], parts,
                     std::max(0.0, (sample.disks[disk].repair_waiting_us * 1e-6) - stopped_seconds));
    }
  }
  for (std::size_t index = 0; index < disk_count; ++index) {
    const DiskId disk{.node = node, .index = static_cast<std::uint8_t>(index)};
    double window_service = 0;
    double window_waiting = 0;
    for (std::size_t tick = tick_count; tick-- > 0;) {
      const Interval window = get_window(tick);
      if (schedule_by_tick[tick] != nullptr && std::ranges::binary_search(schedule_by_tick[tick]->disks, disk)) {
        repair.eligible_time.add_at(window.begin, running.get_value(tick));
        repair.repair_time.add_at(window.begin, service[index].get_value(tick));
      }
      window_service += service[index].get_value(tick);
      window_waiting += waiting[index].get_value(tick);
      if (const std::size_t expired = get_tick_index(window.end); expired < tick_count) {
        window_service -= service[index].get_value(expired);
        window_waiting -= waiting[index].get_value(expired);
      }
      if (window_waiting < kMinWaitingSeconds ||
          window_waiting < get_min_waiting_seconds(view.get_record(), disk, window, longest_io))
        continue;
      const double share = window_service / window_waiting;
      if (!repair.worst_disk || share < repair.worst_disk->share) {
        repair.worst_disk = {.disk = disk, .window = window, .share = share};
      }
    }
  }
}

}  // namespace

RepairUsage compute_repair_usage(const RunView& view, const DiskUsage& usage) {
  RepairUsage repair{.eligible_time = TickSeries(usage.tick_count), .repair_time = TickSeries(usage.tick_count)};
  if (const double io_bytes = usage.repair_io_bytes.get_sum(); io_bytes > 0) {
    repair.useful_fraction = std::min(1.0, kIoBytesPerRestoredByte * usage.repaired_bytes.get_sum() / io_bytes);
  }
  const std::vector<RepairSample> schedule = build_schedule(view, get_window(usage.tick_count).begin, repair.missed);
  std::vector<const RepairSample*> schedule_by_tick(usage.tick_count);
  for (std::size_t index = 0; index < schedule.size(); ++index) {
    if (schedule[index].disks.empty()) continue;
    const Interval interval{.begin = schedule[index].time,
                            .end = index + 1 < schedule.size() ? schedule[index + 1].time : kForever};
    repair.pending.push_back(interval);
    const std::size_t end = std::min(usage.tick_count, count_ticks(interval.end));
    for (std::size_t tick = count_ticks(interval.begin); tick < end; ++tick) schedule_by_tick[tick] = &schedule[index];
  }
  repair.pending = merge_intervals(std::move(repair.pending));
  for (std::size_t node = 0; node < view.get_record().samples.nodes.size(); ++node) {
    add_node(view, static_cast<NodeId>(node), schedule_by_tick, repair);
  }
  return repair;
}

}  // namespace tierq::check
