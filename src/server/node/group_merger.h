#pragma once

#include "server/node/node_state.h"
#include "server/node/purge_fence.h"
#include "storage/protocol/messages.h"

namespace tierq {

// Brings a member's records up to date from the other members, and finds the shards that it lacks. This is how a member
// catches up before it votes; see docs/protocol.md.
class GroupMerger {
 public:
  explicit GroupMerger(NodeState node) : node_(node) {}

  void handle_map_change() { purge_fence_.observe_map(node_.maps.get_map()); }

  // Merges once, after any running merge of the group: a slower merge could restore a record that a faster one erased.
  // If all nine members answer, it advances the membership's `swept_epoch`.
  Task<Status> merge_group(MembershipPtr membership, bool check_all_shards);

  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  struct PageSet {
    std::vector<RecordPage> pages;             // The member's own page is the last.
    std::size_t max_deleted_holder_count = 0;  // An old record with at most this many holders was deleted.
    Epoch settled_epoch = 0;
    // From before the scans were sent: only then does the absence of a record mean that it was collected.
    Epoch tombstone_epoch = 0;
    Epoch purge_epoch = 0;
  };

  Task<Status> merge_pages(Membership& membership, bool check_all_shards);
  Task<Result<PageSet>> fetch_pages(const Membership& membership, const Bytes& begin);

  // Stages the newest record of each key before `end`. Returns the keys whose shards should be checked.
  Result<std::vector<Bytes>> stage_merge(RecordStore::Batch& batch, const Membership& membership, const PageSet& pages,
                                         const std::optional<Bytes>& end, bool check_all_shards);

  NodeState node_;
  PurgeFence purge_fence_;
  std::uint64_t failure_count_ = 0;
};

}  // namespace tierq
