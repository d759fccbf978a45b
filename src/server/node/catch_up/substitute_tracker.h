#pragma once

#include <functional>

#include "net/rpc/server.h"
#include "server/node/node_state.h"
#include "storage/protocol/merge_messages.h"

namespace tierq {

// A member that has missed a commit and its notice does not know that a substitute has its shard. The commit's voters
// do, so they require that member to merge when the substitute changes. See "Health" in docs/protocol.md.
//
// The state is in memory, because all members of a group merge after one of them has restarted.
class SubstituteTracker {
 public:
  // `on_merge_required` runs when another node has raised a `Membership::required_merge_epoch` of this one.
  SubstituteTracker(NodeState node, rpc::Server& server, std::function<void()> on_merge_required,
                    std::function<void()> request_heartbeat);

  // Call before voting for `record`.
  void record_commit(const Bytes& key, const Record& record);

  void handle_map_change(const MapChanges& changes);

  // Whether the leader may still count a member as merged whose substitute has changed.
  [[nodiscard]] bool has_open_requests() const { return is_sending_; }

 private:
  using Slot = std::pair<GroupId, std::uint8_t>;

  Task<> send_requests();
  Task<> send_round();
  Task<> serve_request(RequireMerge request, rpc::Responder<RequireMerge> responder);

  NodeState node_;
  std::function<void()> on_merge_required_;
  std::function<void()> request_heartbeat_;

  // By substitute and slot: the map's epoch at the last such commit.
  absl::btree_map<NodeId, absl::btree_map<Slot, Epoch>> commit_epochs_;
  Epoch tombstone_epoch_ = 0;  // No entry of `commit_epochs_` is older.

  absl::btree_set<Slot> queued_slots_;  // Their members must merge in `change_epoch_` or later.
  Epoch change_epoch_ = 0;
  bool is_sending_ = false;
  TaskScope tasks_;
};

}  // namespace tierq
