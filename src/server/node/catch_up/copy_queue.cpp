#include "server/node/catch_up/copy_queue.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "runtime/signal.h"

namespace tierq {
namespace {

// A node copies a page at least this often, so that its members come to vote while repair is slow or paused. A page
// takes about 2 ms of CPU time, with its source's scan and its compactions.
constexpr Duration kMaxPageInterval = 100ms;

constexpr Duration kPollInterval = 20ms;

// Missing shards that keep the repair of a disk busy until the next page has arrived.
constexpr std::size_t kMinDiskBacklog = 2 * kStepSize;

}  // namespace

void CopyQueue::enqueue_copy(MembershipPtr membership) {
  Queue& queue = queues_[membership->disk_index];
  queue.push_back(std::move(membership));
  if (queue.size() == 1) tasks_.spawn(run_copies(queue));
}

Task<> CopyQueue::run_copies(Queue& queue) {
  const auto get_rank = [](const MembershipPtr& membership) {
    return std::tuple(!membership->is_vote_urgent(), !membership->is_merge_pending(), membership->missing.size());
  };
  for (Duration delay = kStepInterval; !queue.empty();) {
    co_await sleep_for(node_.runtime, delay);
    std::erase_if(queue, [](const MembershipPtr& membership) { return !membership->is_current; });
    if (queue.empty()) break;
    const MembershipPtr membership = std::ranges::min(queue, {}, get_rank);
    const bool is_due = is_page_needed(*membership) || node_.runtime.now() >= unneeded_page_time_;
    delay = is_due ? kStepInterval : kPollInterval;
    if (!is_due) continue;
    unneeded_page_time_ = node_.runtime.now() + kMaxPageInterval;
    const Status status = co_await merger_.copy_page(*membership);
    if (status.ok() && membership->copy_cursor) continue;
    on_finished_(membership, status);
    std::erase(queue, membership);
  }
}

bool CopyQueue::is_page_needed(const Membership& membership) const {
  return membership.is_vote_urgent() || membership.is_merge_pending() ||
         membership.missing.size() < kMinRepairBacklog ||
         node_.memberships.count_missing_keys(membership.disk_index) < kMinDiskBacklog;
}

}  // namespace tierq
