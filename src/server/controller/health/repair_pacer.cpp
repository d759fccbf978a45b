#include "server/controller/health/repair_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tierq/qos/tags.h"

namespace tierq {
namespace {

// Several heartbeats long, because they carry both the share and the progress.
constexpr Duration kUpdateInterval = 1s;

// Repair aims to end this fraction of the deadline early, because its last stripes keep only a few disks busy.
constexpr double kSlackFraction = 0.1;

constexpr double kMaxStepFactor = 2;

// The floor is an average over the sources and targets, although many of them have no repair I/O waiting at times. The
// share that makes up for those grows by the factor e for each `kUpdateInterval` of the floor that the disks lack of
// the load returned here. So they lack at most ln(1 / floor) of those before the share is 1, and the load exceeds the
// floor by that much per window.
double get_target_load() {
  return kRepairFloor * (1 - (std::log(kRepairFloor) * to_seconds(kUpdateInterval) / to_seconds(qos::kPromiseWindow)));
}

// That bound leaves nothing for the delay of the reports or for I/O that restores no shard. So the part of a shortfall
// that is below the floor itself counts this many more times. A load between the floor and the target is unaffected.
constexpr double kBelowFloorGain = 2;

}  // namespace

void RepairPacer::record_progress(const Progress& progress, TimePoint now) {
  if (progress.backlog_bytes == 0) {
    settings_ = std::exchange(*this, RepairPacer(settings_.deadline)).settings_;
    return;
  }
  follow_floor(progress.repair_load, now);
  if (update_time_ > now - kUpdateInterval) return;
  min_share_ = std::min(settings_.rate, progress.unreserved_fraction);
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

void RepairPacer::follow_floor(std::optional<double> repair_load, TimePoint now) {
  const Duration elapsed = now - std::min(std::exchange(sample_time_, now), now);
  const double load = repair_load.value_or(0);
  const double error = (get_target_load() - load) + (kBelowFloorGain * std::max(kRepairFloor - load, 0.0));
  const double shortfall = error * to_seconds(std::min(elapsed, kUpdateInterval));
  const double factor = std::exp(shortfall / (kRepairFloor * to_seconds(kUpdateInterval)));
  floor_share_ = repair_load ? std::clamp(floor_share_ * factor, kRepairFloor, 1.0) : kRepairFloor;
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
