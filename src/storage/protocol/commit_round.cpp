#include "storage/protocol/commit_round.h"

#include <fmt/core.h>

#include "storage/store/key_location.h"

namespace tierq {

CommitRound::CommitRound(MapClient& maps, const CommitRecord& request, Votes votes)
    : maps_(maps), votes_(votes), calls_(maps.get_client()) {
  const KeyLocation location(request.key, maps.get_map().groups.size());
  for (std::uint32_t index = 0; index < kGroupSize; ++index) {
    nodes_[index] = location.get_member(maps.get_map(), index).node;
    if (!votes_[index]) calls_.start_call(index, maps.get_node_peer(nodes_[index]), request);
  }
}

Task<Status> CommitRound::collect_votes(std::size_t quorum, TimePoint deadline) {
  while (votes_.count() < quorum && votes_.count() + calls_.get_pending_count() >= quorum) {
    const auto outcome = co_await calls_.wait_for_outcome(deadline);
    if (!outcome) break;
    count_outcome(*outcome);

    // The refusing member may vote once the maps agree, while a pending one may be dead.
    if (absl::IsFailedPrecondition(outcome->result.status())) {
      deadline = std::min(deadline, maps_.get_client().get_runtime().now() + 5ms);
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
    votes_.set(outcome.tag);
    return;
  }
  last_error_ = outcome.result.status();
  if (absl::IsFailedPrecondition(last_error_)) maps_.synchronize_with(nodes_[outcome.tag]);
}

}  // namespace tierq
