#include "scheduling/tierq_policy/queue_budget.h"

#include <algorithm>

#include "control/placement/cluster_map.h"

namespace tierq {
namespace {

// The bound of `overload` in docs/promises.md.
constexpr std::size_t kMinClusterBound = 10'000;
constexpr std::size_t kMaxClusterBound = 100'000;
constexpr std::size_t kFullScaleNodeCount = 600;

// The rest of the bound is for the requests that an admission queue accepts beyond its own bound.
constexpr std::size_t kGatewayPercentage = 41;
constexpr std::size_t kDiskPercentage = 35;
constexpr std::size_t kTotalPercentage = kGatewayPercentage + kDiskPercentage;

constexpr std::size_t kMinQueueBound = 128;
constexpr std::size_t kMaxQueueBound = 1024;
constexpr std::size_t kMinIoCount = 64;

// A stall is a time without receipts that exceeds both of these.
constexpr Duration kMinStallTime = 500ms;
constexpr int kMinStallIoCount = 16;

// A time without receipts that exceeds both of these may be the start of a stall.
constexpr Duration kMinSilenceTime = 10ms;
constexpr int kMinSilenceIoCount = 4;

// After a stall, the backlog arrives within `kRecoveryTime`, and tenants catch up for `kCatchUpTime` longer.
constexpr Duration kRecoveryTime = 4s;
constexpr Duration kCatchUpTime = 6s;

}  // namespace

void QueueBudget::set_cluster_size(std::size_t node_count, std::size_t gateway_count) {
  budget_ = std::clamp(kMaxClusterBound * node_count / kFullScaleNodeCount, kMinClusterBound, kMaxClusterBound) /
            std::max<std::size_t>(gateway_count, 1);
}

std::size_t QueueBudget::get_remainder(std::size_t count) const {
  return std::max(budget_ * kTotalPercentage / 100, count) - count;
}

std::size_t QueueBudget::get_min_queue_bound() const {
  return std::clamp(budget_ * kGatewayPercentage / 100, kMinQueueBound, kMaxQueueBound);
}

bool QueueBudget::needs_short_queue(TimePoint now) const {
  // A backlog of reserved tenants fills an admission queue to twice its bound.
  return is_stalled(now) || now + (kRecoveryTime / 2) < recovery_end_ ||
         get_remainder(io_count_) < get_min_queue_bound() / 2;
}

std::size_t QueueBudget::estimate_io_count(Cost price) const {
  return std::min(static_cast<std::size_t>(price / unit_cost_), std::size_t{kGroupSize});
}

bool QueueBudget::is_overdue(TimePoint time, TimePoint now) const {
  return time < now - std::max<Duration>(kMinStallTime, kMinStallIoCount * unit_cost_);
}

void QueueBudget::record_receipt(TimePoint now) {
  if (is_stalled(now)) recovery_end_ = now + kRecoveryTime;
  receipt_time_ = now;
}

void QueueBudget::record_arrival(TimePoint start_time, TimePoint now) {
  if (is_overdue(start_time, now)) recovery_end_ = now + kRecoveryTime;
}

bool QueueBudget::allows_admission(std::size_t queued_count, TimePoint now) const {
  if (io_count_ < std::max(kMinIoCount, budget_ * kDiskPercentage / 100)) return true;
  if (now < recovery_end_ ||
      receipt_time_ < now - std::max<Duration>(kMinSilenceTime, kMinSilenceIoCount * unit_cost_)) {
    return false;
  }
  return now - kCatchUpTime >= recovery_end_ || io_count_ < get_remainder(queued_count);
}

}  // namespace tierq
