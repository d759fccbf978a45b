#pragma once

#include <deque>
#include <functional>

#include "net/rpc/server.h"
#include "server/node/node_state.h"
#include "storage/protocol/merge_messages.h"

namespace tierq {

// The slots that have a shard of a record, but whose members are not its only locations.
struct SubstitutedSlots {
  std::bitset<kGroupSize> slots;
  bool has_deficit = false;  // Some failure domain is protected worse by the record's shards than by its members.
};

SubstitutedSlots find_substituted_slots(const ClusterMap& map, const KeyLocation& key_location, const Record& record);

// A member that has missed a commit and its notice does not know that it lacks a shard. The commit's voters do, so they
// require that member to merge: after any change of a node, before a stop check, or at once if a failure domain needs
// the shard. See "Health" in docs/developers/protocol.md.
//
// The state is in memory, because all members of a group merge after one of them has restarted.
class SubstituteTracker {
 public:
  // `on_merge_required` runs when a request has raised a `Membership::required_merge_count` of this node.
  SubstituteTracker(NodeState node, rpc::Server& server, std::function<void()> on_merge_required);

  // Call after `MembershipTable::update_memberships`.
  void handle_map_change(const MapChanges& changes);

  // Sends the requests for `Membership::unprotected_slots`. Called a few times per second.
  void run_maintenance();

  // Adds the requests that the leader must not overlook.
  void describe_requests(NodeReport& report) const;

 private:
  using Slot = std::pair<GroupId, std::uint8_t>;

  struct PendingReply {
    TimePoint request_time;
    rpc::Responder<RequireMerge> responder;
  };

  Task<> serve_flush(rpc::Responder<RequireMerge> responder);
  void flush_marks();
  void queue_requests(Membership& membership, std::bitset<kGroupSize> slots);
  Task<> send_requests();
  Task<> send_round();
  Task<Status> send_request(NodeId receiver, RequireMerge request);
  NodeId select_receiver(NodeId member, GroupId group);
  Task<> forward_request(RequireMerge request, rpc::Responder<RequireMerge> responder);
  void serve_request(const RequireMerge& request, rpc::Responder<RequireMerge> responder);
  void add_write_barrier();
  void send_due_replies();
  [[nodiscard]] std::optional<RecordDigests> compute_digests(GroupId group) const;

  NodeState node_;
  std::function<void()> on_merge_required_;
  absl::btree_set<Slot> queued_slots_;
  absl::btree_set<Slot> uncertain_slots_;   // Queued or in flight.
  absl::btree_set<NodeId> failed_members_;  // In the last round.
  bool is_sending_ = false;
  std::size_t barrier_count_ = 0;
  std::deque<PendingReply> pending_replies_;
  Timer reply_timer_;
  TaskScope tasks_;
};

}  // namespace tierq
