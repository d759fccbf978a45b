#pragma once

#include <deque>

#include "server/node/catch_up/copy_queue.h"

namespace tierq {

// Decides when a node's requested merges run.
class MergeQueue {
 public:
  // `on_idle` runs when the last queued merge has finished.
  MergeQueue(NodeState node, GroupMerger& merger, std::function<void()> on_idle);

  // Merges in the background, and retries until the merge succeeds. Members that cannot vote go first. The merges of
  // new members are spread over a few seconds, as far as their disks already have shards to restore.
  void enqueue_merge(const MembershipPtr& membership);

 private:
  using Queue = std::deque<MembershipPtr>;

  Task<> run_worker();

  // Returns the merge that is due first, and its start time. Requires a queued merge.
  std::pair<Queue::iterator, TimePoint> find_next_merge();

  void handle_failure(const MembershipPtr& membership);
  Task<> retry_later(MembershipPtr membership, Duration delay);

  NodeState node_;
  GroupMerger& merger_;
  std::function<void()> on_idle_;
  CopyQueue copies_;
  Queue queue_;
  TimePoint last_start_time_ = TimePoint::min();
  std::size_t worker_count_ = 0;
  TaskScope tasks_;
};

}  // namespace tierq
