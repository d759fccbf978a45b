#pragma once

#include "net/rpc/server.h"
#include "server/node/gc/tombstone_purger.h"
#include "server/node/node_state.h"
#include "server/node/startup/voted_epoch_table.h"
#include "storage/protocol/merge_messages.h"

namespace tierq {

// A member's side of the other members' merges.
class MergeService {
 public:
  MergeService(NodeState node, const TombstonePurger& purger, VotedEpochTable& voted_epochs, rpc::Server& server);

  // Retains the logs of changed keys of the groups that have a member down. A merge with that member ends it.
  void handle_map_change(const MapChanges& changes);

 private:
  // Waits for the records of `request.keys` to be cached.
  template <typename Request>
  void serve_keys(Request request, rpc::Responder<Request> responder);

  void serve_changes(const ListChanges& request, rpc::Responder<ListChanges> responder);
  Result<ChangeList> list_changes(const ListChanges& request);

  template <typename Request>
  Result<MergeReply> answer_request(const Request& request);

  // The membership interval whose records answer for the node, and their state. It has ended if the node represents a
  // moving slot.
  Result<std::pair<MembershipInterval, MemberState>> find_source(GroupId group_id, Epoch group_epoch);

  Status fill_reply(MembershipInterval membership_interval, const ScanRecords& request, MergeReply& reply);
  Status fill_reply(MembershipInterval membership_interval, const CompareRecords& request, MergeReply& reply);
  Status fill_reply(MembershipInterval membership_interval, const FetchRecords& request, MergeReply& reply);

  NodeState node_;
  const TombstonePurger& purger_;
  VotedEpochTable& voted_epochs_;
};

}  // namespace tierq
