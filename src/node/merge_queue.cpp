#include "node/merge_queue.h"

#include "runtime/signal.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxWorkerCount = 4;

// A merge is retried after a quarter of the time for which it has failed, within these bounds.
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 2s;

// The loss of a node gives every other node many new groups at once. Merging them back to back would take the CPU time
// of the tenants' requests, so a merge that delays no repair may start this long after the member joined.
constexpr Duration kSpreadTime = 3s;
constexpr Duration kDeferralCheckInterval = 20ms;

// Missing shards that keep the repair workers of one disk busy until the next check.
constexpr std::size_t kMinRepairBacklog = 8;

}  // namespace

void MergeQueue::enqueue_merge(const MembershipPtr& membership) {
  membership->is_synced() ? queue_.push_back(membership) : queue_.push_front(membership);
  if (worker_count_ < kMaxWorkerCount) {
    ++worker_count_;
    tasks_.spawn(run_worker());
  }
}

Task<> MergeQueue::run_worker() {
  co_await sleep_for(node_.runtime, 0s);  // The caller may be updating the membership table.
  while (!queue_.empty()) {
    auto position = find_urgent_merge();
    if (position == queue_.end()) {
      const TimePoint now = node_.runtime.now();
      if (now < next_start_time_) {
        co_await sleep_until(node_.runtime, std::min(next_start_time_, now + kDeferralCheckInterval));
        continue;
      }
      position = std::prev(queue_.end());
      next_start_time_ = now + ((*position)->start_time + kSpreadTime - now) / std::ssize(queue_);
    }
    const MembershipPtr membership = std::move(*position);
    queue_.erase(position);
    if (!membership->is_current) continue;
    membership->needs_merge = false;
    ++membership->requested_merge_count;
    const Status status = co_await merger_.merge_group(membership, !membership->is_inventory_complete);
    --membership->requested_merge_count;
    const TimePoint now = node_.runtime.now();
    membership->merge_failure_time = status.ok() ? kNever : std::min(membership->merge_failure_time, now);
    if (!status.ok() && !std::exchange(membership->needs_merge, true)) {
      tasks_.spawn(
          retry_later(membership, std::clamp((now - membership->merge_failure_time) / 4, kRetryDelay, kMaxRetryDelay)));
    }
  }
  if (--worker_count_ == 0) on_idle_();
}

MergeQueue::Queue::iterator MergeQueue::find_urgent_merge() {
  std::vector<std::optional<std::size_t>> backlogs(node_.disks.get_disk_count());
  const auto count_missing_keys = [&](std::uint8_t disk_index) {
    std::optional<std::size_t>& count = backlogs[disk_index];
    if (count) return *count;
    count = 0;
    for (const MembershipPtr& other : node_.memberships.get_disk_memberships(disk_index))
      *count += other->missing.size();
    return *count;
  };
  const TimePoint now = node_.runtime.now();
  return std::ranges::find_if(queue_, [&](const MembershipPtr& membership) {
    // A group that has lost a second member needs the new member's vote and its repair first.
    return membership->state != MemberState::kJoining || membership->lost_slot_count > 1 ||
           now >= membership->start_time + kSpreadTime ||
           count_missing_keys(membership->disk_index) < kMinRepairBacklog;
  });
}

Task<> MergeQueue::retry_later(MembershipPtr membership, Duration delay) {
  co_await sleep_for(node_.runtime, node_.runtime.get_random().draw_duration(delay / 2, delay));
  enqueue_merge(membership);
}

}  // namespace tierq
