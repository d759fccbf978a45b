#pragma once

#include <array>
#include <bitset>
#include <vector>

#include "control/client/map_client.h"
#include "net/rpc/call.h"
#include "storage/protocol/messages.h"

namespace tierq {

// The error of a write for whose record a commit quorum has no space. Its code is kOutOfRange.
Status make_record_space_status();

// One attempt to store a record on the members of its group, in one group epoch.
class CommitRound {
 public:
  // Bit i stands for the member of shard index i.
  using Votes = std::bitset<kGroupSize>;

  // Sends `request` to every member that is not in `votes` yet.
  CommitRound(MapClient& maps, const CommitRecord& request, Votes votes);

  // Waits until `quorum` members have voted. Fails if too many refuse, or when `deadline` passes.
  Task<Status> collect_votes(std::size_t quorum, TimePoint deadline);

  // Waits for the remaining replies until `deadline`, then yields the nodes that have not voted.
  Task<std::vector<NodeId>> find_missing_members(TimePoint deadline);

  [[nodiscard]] Votes get_votes() const { return votes_; }
  [[nodiscard]] const std::array<NodeId, kGroupSize>& get_nodes() const { return nodes_; }

  // The highest `CommitRecord::Reply::later_version`.
  [[nodiscard]] Version get_later_version() const { return later_version_; }

  // Whether any reply `is_evicted_ballot`.
  [[nodiscard]] bool has_evicted_ballot() const { return has_evicted_ballot_; }

  // Whether the members that have refused for lack of space leave no commit quorum.
  [[nodiscard]] bool lacks_space() const { return space_refusal_count_ > kGroupSize - kCommitQuorum; }

 private:
  void count_outcome(const rpc::CallSet<CommitRecord>::Outcome& outcome);
  void request_last_votes();
  [[nodiscard]] bool can_reach_quorum(std::size_t quorum) const;

  MapClient& maps_;
  TenantId tenant_;
  std::array<NodeId, kGroupSize> nodes_{};
  Votes votes_;
  Version later_version_;
  bool has_evicted_ballot_ = false;
  std::size_t space_refusal_count_ = 0;
  Status last_error_;

  Votes awaited_members_;  // They are up, and have not answered.

  // Those of `find_last_voters` that have not been sent `last_vote_request_`, and those of them that have refused.
  Votes last_voters_;
  Votes refusing_last_voters_;
  CommitRecord last_vote_request_;

  rpc::CallSet<CommitRecord> calls_;
};

}  // namespace tierq
