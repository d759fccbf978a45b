#include <fmt/format.h>

#include "bench/check/corruption.h"
#include "bench/check/promises.h"
#include "bench/check/repair_usage.h"

namespace tierq::check {
namespace {

// Judges the windows that start while repair is pending.
void check_average_share(const RepairUsage& repair, Interval pending, Verdict& verdict) {
  const std::size_t first = count_ticks(pending.begin);
  const std::size_t end = std::min(repair.repair_time.get_tick_count(), count_ticks(pending.end));
  const bool finished = pending.end < kForever;
  double remaining = repair.repair_time.get_sum(pending);
  for (std::size_t tick = first; tick < end; remaining -= repair.repair_time.get_value(tick++)) {
    const Interval window = get_window(tick);
    const Interval judged{.begin = window.begin, .end = std::min(window.end, pending.end)};
    const double eligible = repair.eligible_time.get_sum(judged);
    const double received = repair.repair_time.get_sum(judged);
    if (eligible <= 0 || (!finished && get_tick_index(window.end) > end)) continue;

    // Once less work remains than the floor provides, the promise is only that it is done within the window.
    const double floor = kRepairFloor * eligible;
    const bool is_ending = finished && (remaining < floor || (window.end > pending.end && tick > first));
    const double required = finished ? std::min(floor, remaining) : floor;
    if (is_ending && received >= required - (kRoundingError * eligible)) continue;
    verdict.record_margin((received / required) - 1, window, [&] {
      return fmt::format("the sources and targets of pending repair gave it {:.1f}% of their time",
                         100 * received / eligible);
    });
  }
}

}  // namespace

Verdict check_repair_floor(const RunView& view) {
  const DiskUsage usage = compute_disk_usage(view);
  const RepairUsage repair = compute_repair_usage(view, usage);
  Verdict verdict{.promise = "repair_floor"};
  for (const Interval window : repair.missed) {
    verdict.record_violation(window, "repair was due, but the cluster map never asked for it");
  }
  for (const Interval pending : repair.pending) check_average_share(repair, pending, verdict);
  if (const auto& worst = repair.worst_disk) {
    verdict.record_margin((worst->share / kRepairFloor) - 1, worst->window, [&] {
      return fmt::format("disk {} of node {} gave repair {:.1f}% of the time in which repair I/O was waiting",
                         worst->disk.index, worst->disk.node, 100 * worst->share);
    });
  }
  if (verdict.margin && repair.useful_fraction < 0.99) {
    verdict.message +=
        fmt::format("; only {:.0f}% of repair I/O restored data and counts", 100 * repair.useful_fraction);
  }

  const bool unfinished = !repair.pending.empty() && repair.pending.back().end == kForever;
  if (unfinished && view.get_record().waited_for_repair) {
    verdict.record_violation(
        {.begin = repair.pending.back().begin, .end = get_window(usage.tick_count).begin},
        fmt::format("repair stopped with {} groups not whole", view.get_record().samples.repair.back().group_count));
  } else if (unfinished && verdict.margin) {
    verdict.message += "; repair was still running when the record ended";
  }
  check_shard_repair(view, usage, repair, verdict);
  if (repair.pending.empty() || repair.pending.front().end == kForever) {
    verdict.set_default(PromiseStatus::kNotExercised,
                        unfinished ? "the record ends before the first window of repair" : "no repair was pending");
  } else {
    verdict.set_default(PromiseStatus::kNotExercised, "repair finished, with too little work to need the floor");
  }
  return verdict;
}

}  // namespace tierq::check
