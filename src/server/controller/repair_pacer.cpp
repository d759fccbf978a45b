#include "server/controller/repair_pacer.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace tierq {
namespace {

// Several heartbeats long, because they carry both the share and the progress.
constexpr Duration kUpdateInterval = 1s;

// Repair aims to end this fraction of the deadline early, because its last stripes keep only a few disks busy.
constexpr double kSlackFraction = 0.1;

constexpr double kMaxStepFactor = 2;
constexpr double kMaxFloorFactor = 3;

// A rebuild waits for the slowest of its sources, so a disk that serves few groups often has no repair I/O waiting, and
// the others have to make up for that. The factor is 2.25 if every disk serves one group, and tends to 1. It is higher
// while many disks are seen without repair I/O, as at the end of a repair.
double compute_floor_factor(const ClusterMap& map, std::size_t repairing_disk_count) {
  std::vector<DiskId> disks;
  for (const Group& group : map.groups) {
    const auto needs_rebuild = [&](const Backfill& backfill) {
      return !backfill.is_source_complete || !map.is_disk_up(backfill.source);
    };
    if (std::ranges::any_of(group.backfills, needs_rebuild))
      disks.insert(disks.end(), group.disks.begin(), group.disks.end());
  }
  std::ranges::sort(disks);
  const auto slot_count = static_cast<double>(std::max<std::size_t>(disks.size(), 1));
  const auto disk_count = static_cast<double>(std::ranges::unique(disks).begin() - disks.begin());
  const double ratio = disk_count / static_cast<double>(std::max<std::size_t>(repairing_disk_count, 1));

  // The square covers the delay until a new share takes effect, in which more disks run out of repair I/O.
  return std::max(1 + (1.25 * disk_count / slot_count), std::min(ratio * ratio, kMaxFloorFactor));
}

}  // namespace

void RepairPacer::record_progress(const ClusterMap& map, const Progress& progress, TimePoint now) {
  if (progress.backlog_bytes == 0) {
    settings_ = std::exchange(*this, RepairPacer(settings_.deadline)).settings_;
    return;
  }
  if (update_time_ > now - kUpdateInterval) return;
  // The first sample follows the first report of a backlog, when most nodes have not reported any repair I/O yet.
  const std::size_t repairing_disk_count =
      update_time_ == TimePoint::min() ? std::numeric_limits<std::size_t>::max() : progress.repairing_disk_count;
  min_share_ = std::min(std::max(kRepairFloor * compute_floor_factor(map, repairing_disk_count), settings_.rate),
                        progress.unreserved_fraction);
  if (start_time_ == kNever || settings_.deadline == Duration::zero()) {
    start_time_ = std::min(start_time_, now);
    share_ = kRepairFloor;
    is_late_ = false;
  } else {
    follow_deadline(progress, now);
  }
  update_time_ = now;
  repaired_bytes_ = progress.repaired_bytes;
}

void RepairPacer::follow_deadline(const Progress& progress, TimePoint now) {
  const double rate = static_cast<double>(progress.repaired_bytes - repaired_bytes_) / to_seconds(now - update_time_);
  const double required_seconds = static_cast<double>(progress.backlog_bytes) / std::max(rate, 1.0);
  const double remaining_seconds = to_seconds(settings_.deadline - (now - start_time_));
  const double planned_seconds = remaining_seconds - (kSlackFraction * to_seconds(settings_.deadline));
  const double max_share = std::clamp(progress.unreserved_fraction, kRepairFloor, settings_.ceiling);
  is_late_ = remaining_seconds <= 0 || (share_ >= max_share && required_seconds > remaining_seconds);

  // The square root damps the correction, because a new share shows in the progress only after a delay.
  const double factor = planned_seconds > 0 ? std::sqrt(required_seconds / planned_seconds) : kMaxStepFactor;
  share_ = std::clamp(share_ * std::clamp(factor, 1 / kMaxStepFactor, kMaxStepFactor), kRepairFloor, max_share);
}

}  // namespace tierq
