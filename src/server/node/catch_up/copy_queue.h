#pragma once

#include <functional>
#include <map>
#include <vector>

#include "server/node/catch_up/group_merger.h"

namespace tierq {

// Decides when joining members copy their further pages of records. Repair needs records only as fast as it restores
// their shards, so the copy stays just ahead of it. It is faster only for a group that has no vote to spare, or
// whose health depends on the merge.
class CopyQueue {
 public:
  // Runs when the member has copied its last page, or has failed to copy one.
  using FinishHandler = std::function<void(const MembershipPtr&, const Status&)>;

  CopyQueue(NodeState node, GroupMerger& merger, FinishHandler on_finished)
      : node_(node), merger_(merger), on_finished_(std::move(on_finished)) {}

  // Requires a `copy_cursor`.
  void enqueue_copy(MembershipPtr membership);

 private:
  using Queue = std::vector<MembershipPtr>;

  // Runs while `queue` has members.
  Task<> run_copies(Queue& queue);

  // Whether the next page of `membership` is awaited by a vote, by the status or by repair.
  [[nodiscard]] bool is_page_needed(const Membership& membership) const;

  NodeState node_;
  GroupMerger& merger_;
  FinishHandler on_finished_;
  std::map<std::uint8_t, Queue> queues_;             // By disk.
  TimePoint unneeded_page_time_ = TimePoint::min();  // When a page that nothing awaits is due.
  TaskScope tasks_;
};

}  // namespace tierq
