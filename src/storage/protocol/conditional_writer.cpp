#include "storage/protocol/conditional_writer.h"

#include <algorithm>

#include "base/codec.h"
#include "storage/protocol/abandoned_write.h"
#include "storage/protocol/consensus_key.h"
#include "storage/protocol/node_health.h"
#include "storage/protocol/proposal.h"
#include "storage/protocol/record_reader.h"
#include "storage/protocol/redundancy_check.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

// Leaves time for a ballot within the retries of a write if the higher ballot's writer has crashed.
constexpr Duration kMaxBallotDelay = 4s;

// Between two reads of a waiting writer, as a multiple of the last read's duration.
constexpr int kReadPauseFactor = 4;
constexpr Duration kMaxReadPause = 2s;

// For the shards of a proposal that may be replaced instead.
constexpr Duration kRestorationTimeout = 2s;

constexpr const char* kUnknownOutcome = "the key changed again before the conditional write learned its outcome";

}  // namespace

Status make_conflict_status() { return absl::AlreadyExistsError("another write has changed the key"); }

// One conditional write.
class ConditionalWriter::Proposer {
 public:
  Proposer(ConditionalWriter& writer, const Bytes& key, const Record& record, const Record& base, TimePoint deadline,
           const ShardRestorer* restore_shards)
      : writer_(writer),
        runtime_(writer.maps_.get_client().get_runtime()),
        key_(key),
        promise_key_(make_promise_key(key)),
        proposal_key_(make_proposal_key(key)),
        record_(record),
        base_(base),
        deadline_(deadline),
        restore_shards_(restore_shards) {}
  Proposer(const Proposer&) = delete;
  Proposer& operator=(const Proposer&) = delete;
  ~Proposer() {
    if (holds_key_) writer_.proposing_keys_.erase(key_);
  }

  // The ballots then commit only a proposal that they find, and end with a conflict once none is pending.
  void withhold_record() { is_record_withheld_ = true; }

  Task<Status> run_ballots() {
    std::optional<Backoff> backoff(std::in_place, runtime_, deadline_);
    Duration read_duration{};
    for (std::optional<Record> current;;) {
      holds_key_ = holds_key_ || writer_.proposing_keys_.insert(key_).second;
      std::optional<Status> outcome;
      // A write that has lost must not preempt the writes on the next base.
      if (current && !is_base(*current)) {
        outcome = co_await find_outcome(*current);
      } else if (holds_key_) {
        outcome = co_await run_ballot();
      }
      if (outcome) co_return outcome->ok() ? co_await check_fence() : *outcome;
      // A writer that has waited for a higher ballot has not used its retries.
      if (std::exchange(has_postponed_ballot_, false)) backoff.emplace(runtime_, deadline_);
      if (!co_await backoff->wait_for_retry()) co_return absl::UnavailableError(failure_);
      // The reads of hundreds of waiting writers must leave the members time for the ballot.
      const Duration pause =
          std::min({kReadPauseFactor * read_duration, kMaxReadPause, (deadline_ - runtime_.now()) / 2});
      if (pause > Duration::zero()) co_await sleep_for(runtime_, pause);
      const TimePoint read_time = runtime_.now();
      Result<Record> latest = co_await read_record(key_);
      read_duration = runtime_.now() - read_time;
      if (!latest.ok()) co_return latest.status();
      current = std::move(*latest);
    }
  }

  // Yields the proposal whose history is decided up to `current`, or no value if a higher ballot has preempted this
  // one.
  Task<Result<std::optional<WriteProposal>>> decide_history(const Record& current) {
    // The commit of a later conditional write shows that the history is decided up to it. Otherwise that takes a
    // ballot.
    const bool needs_ballot = !current.position;
    Result<Version> ballot = Version{};
    if (needs_ballot) ballot = co_await make_promise();
    if (!ballot.ok()) co_return ballot.status();
    Result<WriteProposal> proposal = co_await read_proposal();
    if (!proposal.ok()) co_return proposal.status();
    if (needs_ballot) {
      const Result<bool> is_decided = co_await decide_proposal(*ballot, *proposal);
      if (!is_decided.ok()) co_return is_decided.status();
      if (!*is_decided) co_return std::nullopt;
    }
    co_return std::move(*proposal);
  }

  // See `ConditionalWriter::preempt_ballots`.
  Task<Result<Version>> preempt_ballots() {
    const Result<Version> ballot = co_await make_promise();
    if (!ballot.ok()) co_return ballot.status();
    const Result<WriteProposal> proposal = co_await read_proposal();
    if (!proposal.ok()) co_return proposal.status();
    if (proposal->record.get_rank() > base_.get_rank() &&
        proposal->record.version.epoch >= writer_.maps_.get_map().min_write_epoch)
      co_return absl::UnavailableError("a conditional write of the key is pending");
    const Result<bool> is_decided = co_await decide_proposal(*ballot, *proposal);
    if (!is_decided.ok()) co_return is_decided.status();
    if (!*is_decided) co_return absl::UnavailableError(failure_);
    co_return *ballot;
  }

 private:
  // Yields the default version instead if the promise is no longer `expected_promise`, and postpones the ballot.
  Task<Result<Version>> make_promise(std::optional<Version> expected_promise = std::nullopt) {
    ballot_start_time_ = runtime_.now();
    const Result<Record> promise = co_await read_record(promise_key_, LookupGoal::kVersion);
    if (!promise.ok()) co_return promise.status();
    if (expected_promise && *expected_promise != promise->version) {
      postpone_next_ballot(promise->version);
      co_return Version{};
    }
    higher_ballot_.reset();
    // The proposal is thus collected no earlier than its record expires. The write id tells whose fence it is.
    const Record ballot{.version = make_next_version(std::max({promise->version, record_.version, highest_fence_}),
                                                     writer_.maps_.get_map().epoch, record_.version.write_id)};
    if (Status status = co_await write_record(promise_key_, ballot); !status.ok()) co_return status;
    co_return ballot.version;
  }

  // Yields false if a higher ballot has preempted `ballot`.
  Task<Result<bool>> decide_proposal(Version ballot, const WriteProposal& proposal) {
    const Record accepted{.version = ballot, .metadata = wire::encode(proposal)};
    if (Status status = co_await write_record(proposal_key_, accepted); !status.ok()) co_return status;
    const Result<Record> promise = co_await read_record(promise_key_, LookupGoal::kVersion);
    if (!promise.ok()) co_return promise.status();
    if (promise->version != ballot) postpone_next_ballot(promise->version);
    co_return promise->version == ballot;
  }

  // The higher ballot needs about as long as the preempted one took, and a new ballot would preempt it in turn.
  void postpone_next_ballot(Version higher_ballot) {
    higher_ballot_ = higher_ballot;
    const TimePoint now = runtime_.now();
    ballot_delay_ = std::clamp(4 * (now - ballot_start_time_), ballot_delay_, kMaxBallotDelay);
    const Duration delay = std::clamp((deadline_ - now) / 2, Duration::zero(), ballot_delay_);
    next_ballot_time_ = now + runtime_.get_random().draw_duration(delay / 2, delay);
  }

  // Yields no value if a higher ballot has preempted this one.
  Task<std::optional<Status>> run_ballot() {
    // Only here is waiting safe from starvation: a higher ballot that ends changes the key, and so ends this write too.
    if (runtime_.now() < next_ballot_time_) co_return std::nullopt;
    has_postponed_ballot_ = higher_ballot_.has_value();
    const Result<Version> ballot = co_await make_promise(higher_ballot_);
    if (!ballot.ok()) co_return ballot.status();
    if (*ballot == Version{}) co_return std::nullopt;

    // In this order: a proposal on a later base implies that the key has moved on.
    Result<WriteProposal> proposal = co_await read_proposal();
    if (!proposal.ok()) co_return proposal.status();
    const Epoch tombstone_epoch = writer_.maps_.get_map().tombstone_epoch;
    const Result<Lookup> lookup = co_await set_fence(*ballot);
    if (!lookup.ok()) co_return lookup.status();
    highest_fence_ = lookup->highest_fence;
    const Record& current = lookup->record;
    const Fence fence{*ballot, lookup->group_epoch};
    if (!is_base(current)) co_return co_await find_outcome(current);

    Result<bool> is_pending = check_pending(proposal->record, *lookup, tombstone_epoch);
    if (!is_pending.ok()) co_return is_pending.status();
    if (is_record_withheld_ && !*is_pending) co_return make_conflict_status();
    // Repair knows only committed versions, so a proposal whose writer has crashed may have lost shards.
    Record other = proposal->record;
    RedundancyCheck other_check(writer_.restorer_, key_, other);
    other_check.discard_counts();
    if (*is_pending && other.version != record_.version) {
      is_pending = co_await restore_proposal(other_check, other, *lookup);
      if (!is_pending.ok()) co_return is_pending.status();
      proposal->record = other;
    }
    if (!*is_pending) {
      if (is_record_withheld_) co_return absl::UnavailableError("the shards of the proposal cannot be restored");
      if (!lookup->is_fenced) co_return co_await finish_plain_write(*ballot, *proposal);
      fence_ = fence;
      proposal->replace_record(record_, current);
    }
    const bool is_own = proposal->record.version == record_.version;
    const ShardRestorer restore_other = [&] { return other_check.restore_redundancy({.deadline = deadline_}); };
    was_proposed_ = was_proposed_ || is_own;
    const Result<bool> is_decided = co_await decide_proposal(*ballot, *proposal);
    if (!is_decided.ok()) co_return is_decided.status();
    if (!*is_decided) co_return std::nullopt;
    const Status status =
        co_await writer_.records_.commit_record(key_, is_own ? record_ : other, current, deadline_,
                                                is_own ? restore_shards_ : &restore_other, nullptr, nullptr, &fence);
    if (absl::IsAborted(status)) co_return std::nullopt;
    if (!status.ok()) co_return status;
    if (!is_own) co_return make_conflict_status();
    co_return co_await check_not_replaced();
  }

  // A member with a later record answers a commit like one that stores it. So the votes do not show that no other
  // ballot has replaced `record_`, which is possible once it is outdated. Yields no value to try again.
  Task<std::optional<Status>> check_not_replaced() {
    if (!is_outdated(writer_.maps_.get_map(), key_, record_)) co_return absl::OkStatus();
    const Result<Record> current = co_await read_record(key_);
    if (!current.ok()) co_return current.status();
    if (current->version == record_.version) co_return absl::OkStatus();
    if (is_base(*current)) co_return std::nullopt;
    co_return co_await find_outcome(*current);
  }

  // Yields false if the proposal `other` cannot be restored, and can no longer take effect: the members of `lookup`
  // refuse an outdated record from every lower ballot, and the others are too few to spread it.
  Task<Result<bool>> restore_proposal(RedundancyCheck& check, const Record& other, const Lookup& lookup) {
    const ClusterMap& map = writer_.maps_.get_map();
    const bool is_replaceable = lookup.is_fenced && get_group_epoch() == lookup.group_epoch && other.exists &&
                                other.version.epoch < std::ranges::max(map.groups[get_group()].join_epochs);
    const TimePoint now = runtime_.now();
    const TimePoint deadline = is_replaceable ? now + std::min(kRestorationTimeout, (deadline_ - now) / 2) : deadline_;
    const Status status = co_await check.restore_redundancy({.deadline = deadline});
    if (!status.ok() && !is_replaceable) co_return status;
    co_return status.ok();
  }

  [[nodiscard]] GroupId get_group() const {
    return KeyLocation(key_, writer_.maps_.get_map().groups.size()).get_group();
  }
  [[nodiscard]] Epoch get_group_epoch() const { return writer_.maps_.get_map().get_group_epoch(get_group()); }

  Task<Result<Lookup>> set_fence(Version ballot, bool passes_fences = false) {
    return look_up_record(
        writer_.maps_, key_,
        {.goal = LookupGoal::kFence, .deadline = deadline_, .fence = ballot, .passes_fences = passes_fences});
  }

  // A plain write is on too few of the members that answer for a read to finish it, and the silent ones may have it
  // too. Once `proposal` is decided again, no lower ballot relies on its fence. Yields no value unless it fails.
  Task<std::optional<Status>> finish_plain_write(Version ballot, const WriteProposal& proposal) {
    const Result<bool> is_decided = co_await decide_proposal(ballot, proposal);
    if (!is_decided.ok()) co_return is_decided.status();
    if (!*is_decided || highest_fence_ > ballot) co_return std::nullopt;
    const Result<Lookup> lookup = co_await set_fence(ballot, /*passes_fences=*/true);
    if (!lookup.ok()) co_return lookup.status();
    failure_ = "too few members answer to tell whether an interrupted write of the key can still take effect";
    co_return std::nullopt;
  }

  // The write has applied. If members have lost their fences before that, an earlier plain write may have replaced it.
  Task<Status> check_fence() {
    if (get_group_epoch() == fence_.group_epoch) co_return absl::OkStatus();
    const Result<Lookup> lookup = co_await set_fence(fence_.ballot);
    if (!lookup.ok()) co_return lookup.status();
    const Version base = lookup->record.get_rank().position.base;
    // A write that had its claim before this one began has a lower epoch or counter. The write ids only break ties.
    const bool is_earlier =
        std::tie(base.epoch, base.counter) < std::tie(record_.version.epoch, record_.version.counter);
    if (!is_earlier || (base == record_.get_rank().position.base && lookup->is_fenced)) co_return absl::OkStatus();
    co_return absl::UnavailableError(
        "the group changed during the conditional write, and an earlier write overtook it");
  }

  // Members erase a tombstone at different times, so reads may alternate between it and no record.
  [[nodiscard]] bool is_base(const Record& current) const {
    return current.version == base_.version ||
           (!current.exists && !base_.exists && current.get_rank().position < *record_.position);
  }

  // Whether `proposed` may have been decided as the successor of the record of `lookup`, and can still be committed.
  // `tombstone_epoch` is from before `lookup`.
  [[nodiscard]] Result<bool> check_pending(const Record& proposed, const Lookup& lookup, Epoch tombstone_epoch) const {
    if (proposed.get_rank() <= lookup.record.get_rank() || proposed.version.epoch < tombstone_epoch) return false;
    if (proposed.version == record_.version || proposed.version.epoch >= writer_.maps_.get_map().min_write_epoch)
      return true;
    // A commit quorum lacks it and takes it for abandoned.
    if (lookup.is_fenced && proposed.version.epoch < lookup.settled_epoch) return false;
    return absl::UnavailableError("too few members are known to lack an expired conditional write");
  }

  // `current` has replaced the base. Yields no value if a higher ballot has preempted the search.
  Task<std::optional<Status>> find_outcome(const Record& current) {
    if (!was_proposed_) co_return make_conflict_status();
    std::optional<Version> winner = current.version;
    if (current.get_rank().position != record_.position) {
      const Result<WriteProposal> proposal = co_await read_proposal();
      if (!proposal.ok()) co_return proposal.status();
      winner = proposal->find_committed_version(*record_.position);
    }
    if (!winner) co_return co_await decide_outcome(current);
    co_return *winner == record_.version ? co_await acknowledge_write(current) : make_conflict_status();
  }

  // A plain write has overtaken this one, which may have been visible before. If it is the decided successor of its
  // base, it counts as applied directly before that write, whether or not it was committed. Yields no value to try
  // again.
  Task<std::optional<Status>> decide_outcome(const Record& current) {
    const Status unknown = absl::UnavailableError(kUnknownOutcome);
    if (current.get_rank() < record_.get_rank()) co_return unknown;
    const Result<std::optional<WriteProposal>> proposal = co_await decide_history(current);
    if (!proposal.ok()) co_return proposal.status();
    if (!proposal->has_value()) co_return std::nullopt;
    // No ballot of `record_` is from an earlier epoch. A member erases one only after every member has a map whose
    // `tombstone_epoch` has passed it, so a map that is as new as the members' tells whether that can have happened.
    const ClusterMap& map = writer_.maps_.get_map();
    const bool is_map_current = std::max(map.epoch, record_.version.epoch) >= proposal_map_epoch_;
    const std::optional<bool> is_successor =
        (*proposal)->is_successor(record_, is_map_current && map.tombstone_epoch <= record_.version.epoch);
    if (!is_successor && !is_map_current) {
      failure_ = kUnknownOutcome;
      co_return std::nullopt;
    }
    if (!is_successor) co_return unknown;
    co_return *is_successor ? co_await acknowledge_write(current) : make_conflict_status();
  }

  // A read quorum holds `current`, but an acknowledgement needs a commit quorum, and a current count of the shards.
  Task<Status> acknowledge_write(const Record& current) {
    if (current.version != record_.version) co_return co_await write_record(key_, current);
    co_return co_await writer_.records_.commit_record(key_, record_, base_, deadline_, restore_shards_);
  }

  Task<Result<WriteProposal>> read_proposal() {
    const Result<Lookup> lookup =
        co_await look_up_record(writer_.maps_, proposal_key_, {.goal = LookupGoal::kRecord, .deadline = deadline_});
    if (!lookup.ok()) co_return lookup.status();
    proposal_map_epoch_ = lookup->map_epoch;
    co_return WriteProposal::decode(lookup->record);
  }

  Task<Result<Record>> read_record(const Bytes& key, LookupGoal goal = LookupGoal::kRecord) {
    Result<Lookup> lookup = co_await look_up_record(writer_.maps_, key, {.goal = goal, .deadline = deadline_});
    if (!lookup.ok()) co_return lookup.status();
    co_return std::move(lookup->record);
  }

  Task<Status> write_record(const Bytes& key, const Record& record) {
    const Record no_previous;
    co_return co_await writer_.records_.commit_record(key, record, no_previous, deadline_);
  }

  ConditionalWriter& writer_;
  Runtime& runtime_;
  const Bytes& key_;
  Bytes promise_key_;
  Bytes proposal_key_;
  const Record& record_;
  const Record& base_;
  TimePoint deadline_;
  const ShardRestorer* restore_shards_;
  TimePoint ballot_start_time_;
  std::optional<Version> higher_ballot_;  // The last that was seen since a preemption.
  Version highest_fence_;         // Of the last ballot's lookup. After an eviction, it can be above the promise.
  Epoch proposal_map_epoch_ = 0;  // `Lookup::map_epoch` of the last read of the proposal.
  TimePoint next_ballot_time_ = TimePoint::min();
  Duration ballot_delay_{};
  bool has_postponed_ballot_ = false;  // The last attempt followed a wait for `next_ballot_time_`.
  Fence fence_;                        // Of the ballot in which `record_` last replaced another proposal.
  const char* failure_ = "other conditional writes of the key kept preempting this one";
  bool is_record_withheld_ = false;
  bool holds_key_ = false;     // Owns the entry of `key_` in `proposing_keys_`.
  bool was_proposed_ = false;  // Another proposer may then commit `record_`.
};

Task<Result<Lookup>> ConditionalWriter::read_base(const Bytes& key, Version expected_version, TimePoint deadline) {
  const ClusterMap& map = maps_.get_map();
  Backoff backoff(maps_.get_client().get_runtime(), deadline);
  do {
    const Epoch start_epoch = map.epoch;
    const Epoch start_tombstone_epoch = map.tombstone_epoch;
    Result<Lookup> lookup = co_await look_up_record(maps_, key, {.goal = LookupGoal::kLatest, .deadline = deadline});
    if (!lookup.ok()) co_return lookup.status();
    if ((lookup->record.exists ? lookup->record.version : Version{}) != expected_version)
      co_return make_conflict_status();
    const bool is_map_current = lookup->map_epoch <= map.epoch;
    lookup->map_epoch = std::max(lookup->map_epoch, map.epoch);
    // A ballot cannot tell a missing key from one whose later tombstone is partly purged. So no map before that of the
    // version's epoch may have a `tombstone_epoch` above `start_tombstone_epoch`. See `PurgeFence`.
    if (lookup->record.exists || lookup->map_epoch <= start_epoch + 1 ||
        (is_map_current && map.tombstone_epoch == start_tombstone_epoch))
      co_return lookup;
    const KeyLocation location(key, map.groups.size());
    for (std::size_t index = 0; index < kGroupSize && !is_map_current; ++index) {
      if (lookup->shards[index]) maps_.synchronize_with(location.get_member(map, index).node);
    }
  } while (co_await backoff.wait_for_retry());
  co_return absl::UnavailableError("the gateway's cluster map is older than that of the key's members");
}

Record ConditionalWriter::make_successor(const Lookup& base) const {
  Position position = base.record.get_rank().position;
  // This is above every tombstone that some members have erased, and below every write that a quorum can have missed.
  if (base.record.version == Version{}) position.base.epoch = maps_.get_map().tombstone_epoch;
  ++position.step;
  // A version above the claims shows that this write started later than theirs. See `may_be_abandoned`.
  Version version = records_.make_version(base.highest_version);
  // The position is as old as the read, so the write must expire before any tombstone that followed the read is purged.
  if (base.record.is_tombstone()) version.epoch = base.highest_version.epoch;
  version.epoch = std::max(version.epoch, base.map_epoch);
  return {.version = version, .position = position};
}

Task<Status> ConditionalWriter::finish_proposal(const Bytes& key, Rank proposed, TimePoint deadline) {
  const Result<Lookup> base = co_await look_up_record(maps_, key, {.deadline = deadline});
  if (!base.ok()) co_return base.status();
  if (base->record.get_rank().position >= proposed.position) co_return absl::OkStatus();
  const Record record{.version = records_.make_version(proposed.version), .position = proposed.position};
  Proposer proposer(*this, key, record, base->record, deadline, nullptr);
  proposer.withhold_record();
  const Status status = co_await proposer.run_ballots();
  co_return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

Task<Result<Version>> ConditionalWriter::preempt_ballots(const Bytes& key, const Lookup& base, TimePoint deadline) {
  const Record record{.version = records_.make_version(std::max(base.highest_fence, base.highest_version))};
  Proposer proposer(*this, key, record, base.record, deadline, nullptr);
  co_return co_await proposer.preempt_ballots();
}

Task<Status> ConditionalWriter::commit_record(const Bytes& key, const Record& record, const Record& base,
                                              TimePoint deadline, const ShardRestorer* restore_shards) {
  Proposer proposer(*this, key, record, base, deadline, restore_shards);
  const Status status = co_await proposer.run_ballots();
  if (absl::IsAlreadyExists(status)) records_.discard_record(key, record);
  co_return status;
}

}  // namespace tierq
