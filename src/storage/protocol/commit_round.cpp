#include "storage/protocol/commit_round.h"

#include <fmt/core.h>

#include "storage/protocol/moving_slot.h"
#include "storage/protocol/node_health.h"

namespace tierq {

Status make_record_space_status() {
  return absl::OutOfRangeError("three or more members of a group have no space for the record of a new key");
}

CommitRound::CommitRound(MapClient& maps, const CommitRecord& request, Votes votes)
    : maps_(maps), votes_(votes), calls_(maps.get_client()) {
  const KeyLocation location(request.key, maps.get_map().groups.size());
  for (std::uint32_t index = 0; index < kGroupSize; ++index) {
    nodes_[index] = location.get_member(maps.get_map(), index).node;
    if (!votes_[index]) calls_.start_call(index, maps.get_node_peer(nodes_[index]), request);
  }
  if (const std::optional<std::uint8_t> index = find_moving_shard_index(maps.get_map(), location)) {
    moving_index_ = *index;
    last_vote_request_.emplace(request).is_last_vote = true;
  }
}

bool CommitRound::can_reach_quorum(std::size_t quorum) const {
  const bool has_last_vote = quorum == kCommitQuorum && has_moving_member_refused_ && last_vote_request_;
  return votes_.count() + calls_.get_pending_count() + (has_last_vote ? 1 : 0) >= quorum;
}

Task<Status> CommitRound::collect_votes(std::size_t quorum, TimePoint deadline) {
  Runtime& runtime = maps_.get_client().get_runtime();
  while (votes_.count() < quorum && can_reach_quorum(quorum)) {
    // The pending members get a moment first, so that a move alone causes no further request.
    const bool may_ask_again = votes_.count() + 1 == kCommitQuorum && has_moving_member_refused_ && last_vote_request_;
    const auto outcome = co_await calls_.wait_for_outcome(
        may_ask_again ? std::min(deadline, runtime.now() + kSuspectTimeout) : deadline);
    if (!outcome && may_ask_again && runtime.now() < deadline) {
      calls_.start_call(moving_index_, maps_.get_node_peer(nodes_[moving_index_]), *last_vote_request_);
      last_vote_request_.reset();
      continue;
    }
    if (!outcome) break;
    count_outcome(*outcome);

    // The refusing member may vote once the maps agree, while a pending one may be dead.
    if (absl::IsFailedPrecondition(outcome->result.status())) {
      deadline = std::min(deadline, runtime.now() + 5ms);
    }
  }
  if (votes_.count() >= quorum) co_return absl::OkStatus();
  co_return absl::UnavailableError(fmt::format("only {} of the {} required members stored the record: {}",
                                               votes_.count(), quorum,
                                               last_error_.ok() ? "no reply" : get_message(last_error_)));
}

Task<std::vector<NodeId>> CommitRound::find_missing_members(TimePoint deadline) {
  while (const auto outcome = co_await calls_.wait_for_outcome(deadline)) count_outcome(*outcome);
  std::vector<NodeId> missing;
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    if (!votes_[index]) missing.push_back(nodes_[index]);
  }
  co_return missing;
}

void CommitRound::count_outcome(const rpc::CallSet<CommitRecord>::Outcome& outcome) {
  if (outcome.result.ok() && outcome.result->later_version) {
    later_version_ = std::max(later_version_, *outcome.result->later_version);
    has_evicted_ballot_ = has_evicted_ballot_ || outcome.result->is_evicted_ballot;
    last_error_ = absl::UnavailableError("conditional writes keep passing the write");
    return;
  }
  if (outcome.result.ok()) {
    maps_.record_node_time(nodes_[outcome.tag], outcome.result->node_time);
    votes_.set(outcome.tag);
    return;
  }
  last_error_ = outcome.result.status();
  if (absl::IsOutOfRange(last_error_)) ++space_refusal_count_;
  if (outcome.tag == moving_index_ && absl::IsUnavailable(last_error_)) has_moving_member_refused_ = true;
  if (absl::IsFailedPrecondition(last_error_) || absl::IsAborted(last_error_))
    maps_.synchronize_with(nodes_[outcome.tag]);
}

}  // namespace tierq
