#include "server/node/catch_up/merge_queue.h"

#include "control/placement/salvage.h"
#include "runtime/signal.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxWorkerCount = 4;

// The merges of a restarted node mostly wait for round trips.
constexpr std::size_t kMaxRestartWorkerCount = 32;

// A merge is retried after a quarter of the time for which it has failed, within these bounds.
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 2s;

// The loss of a node gives every other node many new groups at once. Merging them back to back would take the CPU time
// of the tenants' requests, so a merge that delays no repair may start this long after the member joined.
constexpr Duration kSpreadTime = 3s;

// Between the merges for disks that have nothing to restore. A merge takes about a tenth of this in CPU time, and all
// nodes start theirs at the same moment.
constexpr Duration kShortInterval = 20ms;

}  // namespace

MergeQueue::MergeQueue(NodeState node, GroupMerger& merger, std::function<void()> on_idle)
    : node_(node),
      merger_(merger),
      on_idle_(std::move(on_idle)),
      copies_(node, merger, [this](const MembershipPtr& membership, const Status& status) {
        status.ok() ? enqueue_merge(membership) : handle_failure(membership);
      }) {}

void MergeQueue::enqueue_merge(const MembershipPtr& membership) {
  membership->is_synced() ? queue_.push_back(membership) : queue_.push_front(membership);
  if (worker_count_ < (membership->state == MemberState::kRestarted ? kMaxRestartWorkerCount : kMaxWorkerCount)) {
    ++worker_count_;
    tasks_.spawn(run_worker());
  }
}

Task<> MergeQueue::run_worker() {
  co_await sleep_for(node_.runtime, 0s);  // The caller may be updating the membership table.
  while (!queue_.empty()) {
    const auto [position, start_time] = find_next_merge();
    if (start_time > node_.runtime.now()) {
      co_await sleep_until(node_.runtime, std::min(start_time, node_.runtime.now() + kShortInterval));
      continue;
    }
    const MembershipPtr membership = std::move(*position);
    queue_.erase(position);
    last_start_time_ = node_.runtime.now();
    if (!membership->is_current) continue;
    // An abandoned group may have no member to copy from.
    if (is_abandoned(node_.maps.get_map().groups[membership->membership_interval.group])) {
      membership->copy_cursor.reset();
      membership->uncopied_bytes = 0;
    }
    if (membership->copy_cursor && !(co_await merger_.copy_page(*membership)).ok()) {
      handle_failure(membership);
      continue;
    }
    if (membership->copy_cursor) {
      copies_.enqueue_copy(membership);
      continue;
    }
    membership->needs_merge = false;
    ++membership->requested_merge_count;
    const Status status = co_await merger_.merge_group(membership);
    --membership->requested_merge_count;
    if (status.ok()) {
      membership->merge_failure_time = kNever;
    } else if (!std::exchange(membership->needs_merge, true)) {
      handle_failure(membership);
    }
  }
  if (--worker_count_ == 0) on_idle_();
}

void MergeQueue::handle_failure(const MembershipPtr& membership) {
  const TimePoint now = node_.runtime.now();
  membership->merge_failure_time = std::min(membership->merge_failure_time, now);
  Duration delay = std::clamp((now - membership->merge_failure_time) / 4, kRetryDelay, kMaxRetryDelay);
  // The next merge may succeed just because one of these timeouts has passed.
  const auto retry_at_timeout = [&](TimePoint start_time, Duration timeout) {
    if (start_time != kNever && now - start_time < timeout + kRetryDelay)
      delay = std::clamp(start_time + timeout - now, kRetryDelay, delay);
  };
  retry_at_timeout(membership->quorum_time, kStartTimeout);
  if (!membership->is_synced()) retry_at_timeout(membership->start_time, kLeaseWaitTime);
  tasks_.spawn(retry_later(membership, delay));
}

std::pair<MergeQueue::Queue::iterator, TimePoint> MergeQueue::find_next_merge() {
  std::vector<std::optional<std::size_t>> backlogs(node_.disks.get_disk_count());
  const auto count_missing_keys = [&](std::uint8_t disk_index) {
    std::optional<std::size_t>& count = backlogs[disk_index];
    if (!count) count = node_.memberships.count_missing_keys(disk_index);
    return *count;
  };
  const TimePoint now = node_.runtime.now();
  const auto urgent = std::ranges::find_if(queue_, [&](const MembershipPtr& membership) {
    // A group that has lost a second member needs the new member's vote and its repair first.
    return membership->state != MemberState::kJoining || membership->is_vote_urgent() ||
           now >= membership->start_time + kSpreadTime;
  });
  // A member that votes already has at most missed some commits.
  if (urgent != queue_.end() && (*urgent)->is_synced()) {
    return {urgent, last_start_time_ + node_.disks.get_cpu_pressure().get_background_pause()};
  }
  if (urgent != queue_.end()) return {urgent, now};

  const auto oldest = std::prev(queue_.end());
  const Duration interval = ((*oldest)->start_time + kSpreadTime - now) / std::ssize(queue_);
  const auto idle = std::ranges::find_if(queue_, [&](const MembershipPtr& membership) {
    return count_missing_keys(membership->disk_index) < kMinRepairBacklog;
  });
  if (idle != queue_.end()) return {idle, last_start_time_ + std::min(interval, kShortInterval)};
  return {oldest, last_start_time_ + interval};
}

Task<> MergeQueue::retry_later(MembershipPtr membership, Duration delay) {
  co_await sleep_for(node_.runtime, node_.runtime.get_random().draw_duration(delay / 2, delay));
  enqueue_merge(membership);
}

}  // namespace tierq
