#include "bench/check/corruption.h"

#include <fmt/format.h>

#include "bench/check/terms.h"

namespace tierq::check {
namespace {

using history::Action;
using history::Fault;
using history::NodeSample;
using history::Role;

// The record does not name the sources of a corrupt shard. Its repair involves at least one, and the target.
constexpr double kMinRepairDiskCount = 2;

// Whether a rebuild had its sources throughout `interval`, and a target for each shard.
bool is_repair_feasible(const RunView& view, Interval interval) {
  return view.get_outages().count_unavailable_members(std::nullopt, interval) <= kToleratedLossCount &&
         view.get_capacity_period(interval.end).live_node_count >= kWrittenShardCount;
}

// Judges each window in which `node` has had a backlog ever since it detected a corrupt shard.
void check_backlog(const RunView& view, const DiskUsage& usage, const RepairUsage& repair, NodeId node,
                   Verdict& verdict) {
  const history::RunRecord& record = view.get_record();
  std::optional<Duration> pending_since;
  for (const NodeSample& sample : record.samples.nodes[node]) {
    if (sample.corrupt_shard_count > 0 && !pending_since) {
      pending_since = sample.time;
    } else if (sample.corrupt_shard_count == 0 && sample.repair_backlog_bytes == 0) {
      pending_since.reset();
    }
    const Interval window{.begin = sample.time - kWindow, .end = sample.time};
    if (!pending_since || *pending_since > window.begin || !is_repair_feasible(view, window) ||
        overlaps_any(view.get_outages().get_intervals(Role::kNode, node), window)) {
      continue;
    }
    const double received =
        repair.useful_fraction * usage.service_time[static_cast<std::size_t>(IoClass::kRepair)].get_sum(window);
    const double required = kRepairFloor * kMinRepairDiskCount * to_seconds(kWindow);
    verdict.record_margin((received / required) - 1, window, [&] {
      return fmt::format("repair got {:.2f} s of disk time in a window in which node {} had corrupt shards", received,
                         node);
    });
  }
}

// Whether a corrupt shard may vanish without a repair: by a write of its key, a move of its slot or a lost disk.
bool may_discard_shards(const history::RunRecord& record) {
  const auto is_move = [](const history::GroupChange& change) { return change.time > Duration{}; };
  const auto is_loss = [](const Fault& fault) {
    return fault.action == Action::kFailDisk || (is_outage(fault) && fault.role == Role::kNode);
  };
  return std::ranges::any_of(record.clients.attempts, &history::Attempt::is_write) ||
         std::ranges::any_of(record.samples.groups, is_move) || std::ranges::any_of(record.faults, is_loss);
}

// Requires that the final scrub left no shard of `fault` on `node` undetected, and that a rebuild followed the last.
void check_detection(const history::RunRecord& record, const Fault& fault, NodeId node, Verdict& verdict) {
  const std::int64_t injected_count = std::ranges::count(fault.targets, node);
  std::int64_t detected_count = 0;
  bool is_rebuilt = true;
  for (const NodeSample& sample : record.samples.nodes[node]) {
    if (sample.time < fault.interval.begin) continue;
    detected_count += sample.corrupt_shard_count;
    is_rebuilt = sample.repaired_bytes > 0 || (is_rebuilt && sample.corrupt_shard_count == 0);
  }
  const Interval interval{.begin = fault.interval.begin, .end = record.samples.nodes[node].back().time};
  if (detected_count < injected_count) {
    verdict.record_violation(
        interval, fmt::format("node {} detected {} of its {} corrupt shards", node, detected_count, injected_count));
  } else if (injected_count > 0 && !is_rebuilt) {
    verdict.record_violation(interval, fmt::format("node {} rebuilt nothing after it detected a corrupt shard", node));
  }
}

}  // namespace

void check_shard_repair(const RunView& view, const DiskUsage& usage, const RepairUsage& repair, Verdict& verdict) {
  const history::RunRecord& record = view.get_record();
  const bool keeps_shards = !may_discard_shards(record);
  const Duration end_time = get_window(usage.tick_count).begin;
  for (std::size_t index = 0; index < record.samples.nodes.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    check_backlog(view, usage, repair, node, verdict);
    if (!record.waited_for_repair || record.samples.nodes[node].empty()) continue;
    const NodeSample& last = record.samples.nodes[node].back();
    const Interval ending{.begin = last.time - last.elapsed, .end = end_time};
    if (last.incomplete_group_count > 0 && is_repair_feasible(view, ending) &&
        !overlaps_any(view.get_outages().get_intervals(Role::kNode, node), ending)) {
      verdict.record_violation(ending, fmt::format("repair stopped while node {} lacked shards of {} groups", node,
                                                   last.incomplete_group_count));
    }
    for (const Fault& fault : record.faults) {
      if (keeps_shards && fault.action == Action::kCorrupt) check_detection(record, fault, node, verdict);
    }
  }
}

}  // namespace tierq::check
