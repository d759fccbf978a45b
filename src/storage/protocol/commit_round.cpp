#include "storage/protocol/commit_round.h"

#include <fmt/core.h>

#include <utility>

#include "runtime/storage_keys.h"
#include "storage/protocol/moving_slot.h"
#include "storage/protocol/node_health.h"

namespace tierq {

Status make_record_space_status() {
  return absl::OutOfRangeError("three or more members of a group have no space for the record of a new key");
}

CommitRound::CommitRound(MapClient& maps, const CommitRecord& request, Votes votes)
    : maps_(maps), tenant_(get_key_tenant(request.key)), votes_(votes), calls_(maps.get_client()) {
  const KeyLocation location(request.key, maps.get_map().groups.size());
  for (std::uint32_t index = 0; index < kGroupSize; ++index) {
    nodes_[index] = location.get_member(maps.get_map(), index).node;
    if (votes_[index]) continue;
    awaited_members_[index] = maps.get_map().nodes[nodes_[index]].up;
    calls_.start_call(index, maps.get_node_peer(nodes_[index]), request);
  }
  last_voters_ = find_last_voters(maps.get_map(), location);
  if (last_voters_.none()) return;
  last_vote_request_ = request;
  last_vote_request_.is_last_vote = true;
}

void CommitRound::request_last_votes() {
  last_voters_ &= ~refusing_last_voters_;
  const Votes members = std::exchange(refusing_last_voters_, {});
  for (std::uint32_t index = 0; index < kGroupSize; ++index) {
    if (members[index]) calls_.start_call(index, maps_.get_node_peer(nodes_[index]), last_vote_request_);
  }
}

bool CommitRound::can_reach_quorum(std::size_t quorum) const {
  const bool has_last_vote = quorum == kCommitQuorum && refusing_last_voters_.any();
  return votes_.count() + calls_.get_pending_count() + (has_last_vote ? 1 : 0) >= quorum;
}

Task<Status> CommitRound::collect_votes(std::size_t quorum, TimePoint deadline) {
  Runtime& runtime = maps_.get_client().get_runtime();
  while (votes_.count() < quorum && can_reach_quorum(quorum)) {
    // The pending members that are up get a moment first, so that a joining member alone causes no further request.
    const bool may_ask_again = votes_.count() + 1 == kCommitQuorum && refusing_last_voters_.any();
    if (may_ask_again && awaited_members_.none()) {
      request_last_votes();
      continue;
    }
    const auto outcome = co_await calls_.wait_for_outcome(
        may_ask_again ? std::min(deadline, runtime.now() + kSuspectTimeout) : deadline);
    if (!outcome && may_ask_again && runtime.now() < deadline) {
      request_last_votes();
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
  awaited_members_.reset(outcome.tag);
  if (outcome.result.ok() && outcome.result->later_version) {
    later_version_ = std::max(later_version_, *outcome.result->later_version);
    has_evicted_ballot_ = has_evicted_ballot_ || outcome.result->is_evicted_ballot;
    last_error_ = absl::UnavailableError("conditional writes keep passing the write");
    return;
  }
  if (outcome.result.ok()) {
    maps_.record_node_time(nodes_[outcome.tag], outcome.result->node_time);
    if (outcome.result->revokes_leases) maps_.record_lease_revocation(tenant_);
    votes_.set(outcome.tag);
    return;
  }
  last_error_ = outcome.result.status();
  if (absl::IsOutOfRange(last_error_)) ++space_refusal_count_;
  if (last_voters_[outcome.tag] && absl::IsUnavailable(last_error_)) refusing_last_voters_.set(outcome.tag);
  if (absl::IsFailedPrecondition(last_error_) || absl::IsAborted(last_error_))
    maps_.synchronize_with(nodes_[outcome.tag]);
}

}  // namespace tierq
