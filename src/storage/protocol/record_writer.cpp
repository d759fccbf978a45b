#include "storage/protocol/record_writer.h"

#include <fmt/core.h>

#include <algorithm>

#include "storage/protocol/abandoned_write.h"
#include "storage/protocol/consensus_key.h"
#include "storage/protocol/loss_detector.h"
#include "storage/protocol/node_health.h"
#include "storage/store/key_location.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

constexpr Duration kRoundTimeout = 500ms;
constexpr Duration kLateVoteTimeout = 2s;
constexpr Duration kDiscardTimeout = 5s;

// A commit that is bound to fail would leave an unconfirmed record, which keeps the key from being read. The map alone
// does not decide, because the controllers may be down.
Status check_commit_quorum(MapClient& maps, GroupId group) {
  const auto live_count = std::ranges::count_if(maps.get_map().groups[group].disks, [&](DiskId disk) {
    return maps.get_map().nodes[disk.node].up || check_node_responsive(maps, disk.node);
  });
  if (std::cmp_greater_equal(live_count, kCommitQuorum)) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("only {} of the {} required members of group {} are up", live_count, kCommitQuorum, group));
}

Task<Status> skip_check() { co_return absl::OkStatus(); }

Task<Status> check_shards(const ShardRestorer* restore_shards) {
  return restore_shards != nullptr ? (*restore_shards)() : skip_check();
}

bool has_found_later_version(const CommitRound* round, const CommitRecord& request) {
  return round != nullptr && !request.record.is_confirmed &&
         round->get_later_version() > request.known_version.value_or(Version{});
}

bool needs_new_ballot(const ClusterMap& map, Epoch group_epoch, const CommitRecord& request, const Record& record,
                      const Fence* fence) {
  return fence != nullptr && !request.record.is_confirmed &&
         (group_epoch != fence->group_epoch || request.known_version != fence->ballot) &&
         is_outdated(map, request.key, record);
}

}  // namespace

RecordWriter::RecordWriter(MapClient& maps, AcknowledgedWrites* acknowledged_writes)
    : maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      acknowledged_writes_(acknowledged_writes),
      notices_(maps) {}

// The arguments of `commit_record`, and what its two phases share.
struct RecordWriter::Commit {
  CommitRecord request;
  const Record& record;
  TimePoint deadline;
  const ShardRestorer* restore_shards;
  const Cancellation* cancellation;
  const CommitPrecondition* precondition;
  const Fence* fence;
  std::unique_ptr<CommitRound> round;  // The last one.
  TimePoint first_vote_time;
  bool is_confirmation_next = false;  // Its first round includes the check of the shards that follows a commit.
};

Version RecordWriter::make_version(Version previous) const {
  return make_next_version(previous, maps_.get_map().epoch, runtime_.get_random().draw_bits());
}

Task<Status> RecordWriter::commit_record(const Bytes& key, const Record& record, const Record& previous,
                                         TimePoint deadline, const ShardRestorer* restore_shards,
                                         const Cancellation* cancellation, const CommitPrecondition* precondition,
                                         const Fence* fence) {
  // A tail stripe is read only after its head was committed. Only conditional writes read a consensus key, and they
  // need a commit quorum anyway.
  const bool is_object = !is_tail_stripe_key(key) && !is_consensus_record(key, record);
  CommitRecord request{.key = key, .record = record, .needs_confirmation = !is_tail_stripe_key(key)};
  if (fence != nullptr) request.known_version = fence->ballot;
  const ReplacedShards replaced_shards = list_replaced_shards(maps_.get_map(), key, record, previous);
  const bool informs_members = maps_.get_map().is_upgrade_finalized();  // A node of 0.7.0 needs a notice.
  // The shards of a tail stripe are garbage even before its tombstone is committed.
  if (informs_members && is_tail_stripe_key(key) && !record.exists) request.replaced_shards = replaced_shards;
  Commit commit{std::move(request), record, deadline, restore_shards, cancellation, precondition, fence};
  // A holder could otherwise not tell an acknowledged write from an interrupted one once the others are rolled back.
  commit.is_confirmation_next = is_object && !record.is_confirmed;
  Status status = co_await run_rounds(commit);
  const bool is_committed = status.ok();
  if (is_committed && commit.is_confirmation_next) {
    if (informs_members) commit.request.replaced_shards = replaced_shards;
    commit.request.record.is_confirmed = true;
    commit.request.needs_confirmation = false;
    commit.cancellation = nullptr;
    status = co_await run_rounds(commit);
  }
  while (status.ok() && is_object && acknowledged_writes_ != nullptr &&
         !acknowledged_writes_->try_add_write(key, commit.request.record, commit.request.group_epoch,
                                              commit.first_vote_time)) {
    status = co_await run_rounds(commit);
  }
  const GroupId group = KeyLocation(key, maps_.get_map().groups.size()).get_group();
  const bool are_members_informed = status.ok() && commit.request.replaced_shards;
  if (is_committed) {
    notices_.release_shards(key, record.version, replaced_shards,
                            are_members_informed ? commit.round->get_nodes() : std::span<const NodeId>());
  }
  if (commit.round) tasks_.spawn(watch_remaining_members(std::move(commit.round), group));
  if (!is_committed) co_return status;
  if (record.position) notices_.confirm_proposal(key, record.version);
  // A node of 0.6.0 ignores the confirmation in a record.
  const bool needs_notice = !is_object || !status.ok() || !maps_.get_map().has_format4();
  if (!is_tail_stripe_key(key) && (needs_notice || (!record.exists && !are_members_informed)))
    notices_.confirm_commit(key, record);
  co_return status;
}

Task<Status> RecordWriter::run_rounds(Commit& commit) {
  auto& [request, record, deadline, restore_shards, cancellation, precondition, fence, round, first_vote_time,
         is_confirmation_next] = commit;
  CommitRound::Votes votes;
  Backoff backoff(runtime_, deadline);
  Status status;
  Duration timeout = kRoundTimeout;
  Duration min_timeout{};
  do {
    if (has_found_later_version(round.get(), request)) {
      status = co_await prepare_repetition(request.key, *round, precondition, deadline);
      if (!status.ok()) break;
      request.known_version = round->get_later_version();
    }
    const bool overlaps_check = request.record.is_confirmed && std::exchange(is_confirmation_next, false);
    if (!overlaps_check) {
      status = co_await check_shards(restore_shards);
      if (!status.ok()) break;
    }
    status = check_client_connected(cancellation);
    if (!status.ok()) break;
    const GroupId group = KeyLocation(request.key, maps_.get_map().groups.size()).get_group();
    status = check_commit_quorum(maps_, group);
    if (!status.ok()) continue;
    // A vote of an earlier group epoch or an old one may come from a member that has since lost its disk, and a vote
    // covers only the locations that it was asked for.
    const Epoch group_epoch = maps_.get_map().get_group_epoch(group);
    if (needs_new_ballot(maps_.get_map(), group_epoch, request, record, fence)) {
      status = absl::AbortedError("the conditional write needs a new ballot");
      break;
    }
    const bool has_new_locations = request.record.add_locations(record.locations);
    if (std::exchange(request.group_epoch, group_epoch) != group_epoch || has_new_locations || votes.none() ||
        !is_count_recent(maps_, first_vote_time)) {
      votes.reset();
      first_vote_time = runtime_.now();
    }
    round = std::make_unique<CommitRound>(maps_, request, votes);
    if (overlaps_check) status = co_await check_shards(restore_shards);
    if (!status.ok()) break;
    const TimePoint end_time = runtime_.now() + maps_.get_retry_budget().extend_timeout(timeout);
    status = co_await round->collect_votes(kCommitQuorum, std::min(deadline, end_time));
    if (!status.ok() && runtime_.now() >= end_time) {
      timeout = maps_.get_retry_budget().get_next_timeout(timeout);
      // A second timeout suggests slow syncs rather than a lost frame, and each round waits for a sync of its own.
      timeout = std::max(timeout, std::exchange(min_timeout, 2 * kRoundTimeout));
    }
    votes = round->get_votes();
    // Any record but a tail stripe may still take effect through a write-back.
    if (round->lacks_space() && is_tail_stripe_key(request.key)) {
      round.reset();
      co_return make_record_space_status();
    }
    if (!status.ok() || is_confirmation_next) continue;
    status = co_await check_shards(restore_shards);
    if (!status.ok()) break;
    if (record.locations.size() > request.record.locations.size())
      status = absl::UnavailableError("the write lost shards during its commit");
  } while (!status.ok() && co_await backoff.wait_for_retry());
  co_return status;
}

// `precondition` runs last, so that it covers every conditional write that the repetition can replace.
Task<Status> RecordWriter::prepare_repetition(const Bytes& key, const CommitRound& round,
                                              const CommitPrecondition* precondition, TimePoint deadline) {
  if (round.has_evicted_ballot()) {
    const Bytes promise_key = make_promise_key(key);
    const Record promise{.version = round.get_later_version()};
    const Record no_previous;
    if (Status status = co_await commit_record(promise_key, promise, no_previous, deadline); !status.ok())
      co_return status;
  }
  if (precondition == nullptr) co_return absl::OkStatus();
  co_return co_await (*precondition)();
}

Task<> RecordWriter::commit_discard_marker(Bytes key, Version version) {
  const Bytes marker_key = make_discard_marker_key(key, version);
  const Record marker{.version = make_version(version)};
  const Record no_previous;
  (co_await commit_record(marker_key, marker, no_previous, runtime_.now() + kDiscardTimeout)).IgnoreError();
}

Task<> RecordWriter::watch_remaining_members(std::unique_ptr<CommitRound> round, GroupId group) {
  for (const NodeId node : co_await round->find_missing_members(runtime_.now() + kLateVoteTimeout)) {
    notices_.report_stale_group(node, group);
  }
}

}  // namespace tierq
