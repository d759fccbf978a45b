#include "storage/protocol/record_reader.h"

#include <fmt/core.h>

#include <bitset>

#include "control/client/read_barrier.h"
#include "net/rpc/call.h"
#include "storage/protocol/abandoned_write.h"
#include "storage/protocol/commit_round.h"
#include "storage/protocol/moving_slot.h"
#include "storage/protocol/node_health.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

// A member is replaced if it answers this much later than the fastest, or takes twice as long. A delay that all share
// means overload, which more messages would deepen.
constexpr Duration kMinWidenDelay = 3ms;

// That needs no retry budget once it has taken this many times as long as all that have answered, and the suspect
// timeout.
constexpr int kLateFactor = 4;

// An attempt is repeated after this long, because a frame may have been lost with its connection.
constexpr Duration kAttemptTimeout = 500ms;

constexpr Duration kProbeTimeout = 2s;

Task<Status> send_probe(rpc::Peer& peer) {
  co_return (co_await rpc::call(peer, ProbeDisks{}, peer.get_client().get_runtime().now() + kProbeTimeout)).status();
}

// One attempt to read a record, in one group epoch. Members are identified by shard index.
class LookupRound {
 public:
  LookupRound(MapClient& maps, const Bytes& key, const LookupOptions& options, std::optional<Version> claim)
      : maps_(maps),
        runtime_(maps.get_client().get_runtime()),
        options_(options),
        location_(key, maps.get_map().groups.size()),
        request_{.key = key,
                 .group_epoch = maps.get_map().get_group_epoch(location_.get_group()),
                 .io_class = options.io_class,
                 .verify = options.goal == LookupGoal::kAllMembers,
                 .prefetch = options.prefetch,
                 .is_spare = options.is_spare,
                 .gateway_lateness = runtime_.get_loop_meter().get_lateness(),
                 .claim = claim,
                 .fence = options.goal == LookupGoal::kFence ? std::optional(options.fence) : std::nullopt,
                 .accepts_joining = options.goal == LookupGoal::kFence},
        highest_claim_(options.known_version),
        last_voters_(find_last_voters(maps.get_map(), location_)),
        signal_(runtime_),
        calls_(maps.get_client(), *this) {}

  Task<Result<Lookup>> run_round(Duration timeout) {
    const TimePoint start = runtime_.now();
    const TimePoint deadline = std::min(options_.deadline, start + maps_.get_retry_budget().extend_timeout(timeout));
    ask_members(get_initial_count());

    TimePoint end_time = deadline;
    while (!is_complete()) {
      if (needs_more_waits()) ask_for_waits();
      if (needs_more_members()) ask_members(get_required_count());
      if (is_complete()) break;
      // A member with another group epoch may vote once the maps agree, while an outstanding one may be dead.
      if (synchronize_maps())
        end_time = std::min(end_time, runtime_.now() + std::max(get_widen_delay(), runtime_.now() - start));
      if (can_finish() && !std::exchange(is_lingering_, true))
        end_time = std::min(deadline, runtime_.now() + get_linger_duration());
      const bool can_widen = !asked_.all() && !can_finish() && !is_map_changed();
      const bool is_waiting = calls_.get_outstanding_count() > 0;
      if (is_waiting && co_await signal_.wait_until(can_widen ? std::min(end_time, get_widen_time(start)) : end_time))
        continue;
      if (!can_widen || runtime_.now() >= end_time) break;
      if (may_widen(start)) {
        // The first time, each outstanding member gets one replacement.
        const std::size_t count = get_expected_count() + calls_.get_outstanding_count();
        const bool asks_all = std::exchange(has_replaced_members_, true) || !is_waiting;
        ask_members(asks_all ? kGroupSize : std::min(count, kGroupSize), /*include_unusable=*/true);
        next_check_time_ = runtime_.now() + std::max(get_widen_delay(), second_round_trip_);
      } else {
        next_check_time_ = runtime_.now() + get_health_check_interval(maps_);
      }
    }
    synchronize_maps();
    is_finished_ = true;
    record_round_trip(start);
    record_delays();

    if (reply_count_ < get_min_reply_count()) {
      has_timed_out_ = runtime_.now() >= deadline;
      co_return absl::UnavailableError(fmt::format(
          "only {} of the {} required members of group {} answered{}", reply_count_, get_min_reply_count(),
          location_.get_group(), unleased_count_ > 0 ? ", and some have no lease from a leading controller" : ""));
    }
    if (options_.goal == LookupGoal::kVersion) co_return make_lookup(candidates_[newest_index_], start);
    // Of the members that refused a commit, up to two may never get its repetition.
    if (options_.goal == LookupGoal::kLatest && awaiting_count_ > kGroupSize - kCommitQuorum)
      co_return absl::UnavailableError("an earlier write of the key is about to repeat its commit");
    Candidate& candidate = confirmed_index_ && !may_miss_commit() ? candidates_[*confirmed_index_] : select_candidate();
    if (is_suspect(candidate)) {
      co_return absl::UnavailableError(fmt::format(
          "too few members of group {} answered to tell whether a record is abandoned", location_.get_group()));
    }
    if (!candidate.is_confirmed()) {
      if (Status status = co_await write_back(candidate, deadline); !status.ok()) co_return status;
    }
    co_return make_lookup(candidate, start);
  }

  // The version for `claim`, and whether the members of a read quorum have all chosen it. Requires a reply.
  [[nodiscard]] Version get_allocated_version() const {
    const Version claim = request_.claim.value_or(Version{});
    return highest_version_.write_id == claim.write_id
               ? highest_version_
               : make_next_version(highest_version_, claim.epoch, claim.write_id);
  }
  [[nodiscard]] bool is_claim_complete() const {
    return std::cmp_greater_equal(std::ranges::count(claims_, get_allocated_version()), kReadQuorum);
  }

  [[nodiscard]] bool has_timed_out() const { return has_timed_out_; }

  // Keeps one copy of each distinct record, and wakes the coroutine only if it has something to decide.
  void accept_outcome(std::uint32_t index, Result<ReadRecord::Reply>&& reply) {
    if (is_finished_) return;
    answered_.set(index);
    if (!reply.ok()) {
      mismatched_[index] = absl::IsFailedPrecondition(reply.status());
      signal_.notify();
      return;
    }
    settled_epoch_ = std::min(settled_epoch_, reply->settled_epoch);
    if (reply->is_joining) {
      accept_joining_reply(index, *reply);
      return;
    }
    if (reply_count_++ == 0) first_reply_time_ = runtime_.now();
    last_reply_time_ = runtime_.get_recent_time();
    round_trips_[index] = last_reply_time_ - send_times_[index];
    if (reply_count_ == 2) second_round_trip_ = round_trips_[index];
    maps_.record_node_time(nodes_[index], reply->node_time);
    if (const std::optional<Duration> wall_time = reply->wall_time)
      maps_.get_node_wall_clock().record_sample(nodes_[index], *wall_time, creation_time_, last_reply_time_);
    unleased_count_ += reply->lacks_lease || !trusted_[index] ? 1 : 0;
    shards_[index] = reply->shard;
    members_without_space_[index] = reply->refuses_new_keys;
    cpu_delay_.merge_maximum(reply->cpu_delay);
    const Version version = reply->record.version;
    claims_[index] = reply->claim.value_or(Version{});
    highest_version_ = std::max({highest_version_, version, claims_[index]});
    highest_stored_version_ = std::max(highest_stored_version_, version);
    highest_claim_ = std::max(highest_claim_, claims_[index]);
    highest_fence_ = std::max(highest_fence_, reply->fence.value_or(Version{}));
    awaiting_count_ += reply->awaits_commit ? 1 : 0;
    map_epoch_ = std::max(map_epoch_, reply->map_epoch);
    const std::size_t position = add_candidate(*reply);
    candidates_[position].holders.set(index);
    candidates_[position].unconfirmed_holders[index] = reply->is_unconfirmed;
    if (candidates_[position].is_confirmed()) confirmed_index_ = position;
    // A quorum lacks a confirmed record if it was rolled back and has caught up without the holders.
    if (get_newest().is_confirmed && confirmed_index_ != newest_index_) confirmed_index_.reset();
    if (reply_count_ == 1 || calls_.get_outstanding_count() == 0 || is_complete() || needs_more_members() ||
        needs_more_waits() || (!is_lingering_ && can_finish()))
      signal_.notify();
  }

 private:
  struct Candidate {
    Record record;
    CommitRound::Votes holders;
    CommitRound::Votes unconfirmed_holders;
    absl::InlinedVector<std::uint64_t, 2> known_write_ids;  // Of the conditional writes whose fences it has passed.

    [[nodiscard]] std::size_t get_quorum() const {
      return unconfirmed_holders.any() && !record.is_confirmed ? kCommitQuorum : kReadQuorum;
    }
    [[nodiscard]] bool is_confirmed() const {
      return holders.count() >= get_quorum() || (holders & ~unconfirmed_holders).count() >= kReadQuorum;
    }
  };

  // The late replies to an earlier attempt make their senders responsive, whereas a partition does not.
  void record_round_trip(TimePoint start) {
    std::size_t late_count = 0;
    for (std::size_t index = 0; reply_count_ == 0 && index < kGroupSize; ++index)
      late_count += asked_[index] && !answered_[index] && check_node_responsive(maps_, nodes_[index]) ? 1 : 0;
    if (reply_count_ > 0 || late_count >= kReadQuorum)
      maps_.get_retry_budget().record_round_trip((reply_count_ > 0 ? first_reply_time_ : runtime_.now()) - start);
  }

  // Takes the record of `reply`, and returns its index in `candidates_`.
  std::size_t add_candidate(ReadRecord::Reply& reply) {
    std::size_t position = 0;
    while (position < candidates_.size() && candidates_[position].record.version != reply.record.version) ++position;
    if (position == candidates_.size()) {
      candidates_.push_back({std::move(reply.record)});
    } else {
      candidates_[position].record.add_locations(reply.record.locations);
      candidates_[position].record.is_confirmed |= reply.record.is_confirmed;
    }
    if (candidates_[position].record.get_rank() > get_newest().get_rank()) newest_index_ = position;
    if (reply.known_version) candidates_[position].known_write_ids.push_back(reply.known_version->write_id);
    return position;
  }

  // The member counts as no holder, but a plain write that only it has reported may have to be finished.
  void accept_joining_reply(std::uint32_t index, ReadRecord::Reply& reply) {
    joining_rank_ = std::min(joining_rank_.value_or(reply.record.get_rank()), reply.record.get_rank());
    if (options_.passes_fences) candidates_[add_candidate(reply)].unconfirmed_holders.set(index);
    signal_.notify();
  }

  [[nodiscard]] bool is_suspect(const Candidate& candidate) const {
    Version later_version = highest_stored_version_;
    if (options_.passes_fences) {
      // Its writer still ran after the later write had started.
      if (std::ranges::count(candidate.known_write_ids, later_version.write_id) > 0) later_version = {};
    } else if (is_subject_to_fences(maps_.get_map(), request_.key, candidate.record)) {
      later_version = std::max(later_version, highest_fence_);
    }
    return may_be_abandoned(maps_.get_map(), request_.key, candidate.record, candidate.holders.count(), later_version);
  }

  [[nodiscard]] std::size_t get_min_reply_count() const {
    if (!request_.fence) return get_read_reply_count(unleased_count_);
    return joining_rank_ ? kCommitQuorum - 1 : kCommitQuorum;
  }

  [[nodiscard]] bool is_fenced(const Record& record) const {
    std::size_t count = joining_rank_ && *joining_rank_ <= record.get_rank() ? 1 : 0;
    for (const Candidate& candidate : candidates_)
      count += candidate.record.get_rank() <= record.get_rank() ? candidate.holders.count() : 0;
    return request_.fence && count >= kCommitQuorum;
  }

  // Whether `candidate` was neither acknowledged nor read, if `other_count` replies have it or a lower record. That
  // takes a commit quorum, or a read quorum of holders that await no confirmation.
  [[nodiscard]] bool is_abandoned(const Candidate& candidate, std::size_t other_count) const {
    return is_suspect(candidate) && other_count - candidate.holders.count() > kMaxFaultCount &&
           other_count - (candidate.holders & ~candidate.unconfirmed_holders).count() >= kReadQuorum;
  }

  // The newest record that is not known to be abandoned.
  Candidate& select_candidate() {
    std::size_t other_count = reply_count_;
    Candidate* selected = &candidates_[newest_index_];
    while (is_abandoned(*selected, other_count)) {
      other_count -= selected->holders.count();
      selected =
          &*std::ranges::max_element(candidates_, {}, [bound = selected->record.get_rank()](const Candidate& other) {
            return std::pair(other.record.get_rank() < bound, other.record.get_rank());
          });
    }
    return *selected;
  }

  // Whether a write that ranks above the confirmed record may have begun its commit.
  [[nodiscard]] bool may_miss_commit() const {
    if (request_.fence) return confirmed_index_ && !is_fenced(candidates_[*confirmed_index_].record);
    return options_.goal == LookupGoal::kLatest && confirmed_index_ &&
           (newest_index_ != *confirmed_index_ || highest_claim_ > get_newest().get_rank().position.base);
  }

  // Asks members until `target_count` have answered or are outstanding. It prefers the shard order, so that the first
  // five include all copies of a small object, and takes avoided members last.
  void ask_members(std::size_t target_count, bool include_unusable = false) {
    is_widened_ = is_widened_ || target_count == kGroupSize;
    if (asked_.any() && is_map_changed()) return;
    ask_preferred_members(target_count);
    while (get_expected_count() < target_count) {
      const std::optional<std::uint32_t> index = find_fastest_unasked_member(include_unusable);
      if (!index) break;
      if (!ask_member(*index)) ++target_count;
    }
  }

  // The same without avoided members, which are only probed.
  void ask_preferred_members(std::size_t& target_count) {
    NodeDelayTable& delays = maps_.get_node_delays();
    for (std::uint32_t index = 0; index < kGroupSize && get_expected_count() < target_count; ++index) {
      const DiskId disk = location_.get_member(maps_.get_map(), index);
      if (asked_[index]) continue;
      if (delays.is_probe_due(disk.node) && maps_.get_map().nodes[disk.node].up)
        delays.start_probe(disk.node, send_probe(maps_.get_node_peer(disk.node)));
      if (!delays.is_avoided(disk.node) && check_disk_usable(maps_, disk) && !ask_member(index)) ++target_count;
    }
  }

  void ask_for_waits() {
    has_asked_for_waits_ = true;
    std::size_t target_count = get_stripe_member_count();
    if (!is_map_changed()) ask_preferred_members(target_count);
  }

  [[nodiscard]] std::optional<std::uint32_t> find_fastest_unasked_member(bool include_unusable) const {
    std::optional<std::uint32_t> best_index;
    std::pair<bool, Duration> best_rank;
    for (std::uint32_t index = 0; index < kGroupSize; ++index) {
      if (asked_[index]) continue;
      const DiskId disk = location_.get_member(maps_.get_map(), index);
      const std::pair rank(!check_disk_usable(maps_, disk), maps_.get_node_delays().get_delay(disk.node));
      if ((rank.first && !include_unusable) || (best_index && rank >= best_rank)) continue;
      best_index = index;
      best_rank = rank;
    }
    return best_index;
  }

  // Returns false if the member is new. It may not vote yet, and its refusal would cost a second round trip.
  bool ask_member(std::uint32_t index) {
    const NodeId node = location_.get_member(maps_.get_map(), index).node;
    asked_.set(index);
    nodes_[index] = node;
    send_times_[index] = runtime_.get_recent_time();
    trusted_[index] = maps_.trusts_lease(node);
    request_.notice = index < options_.notified_count ? options_.notice : IoNotice{};
    calls_.start_call(index, maps_.get_node_peer(node), request_);
    return !maps_.get_map().groups[location_.get_group(maps_.get_map())].has_backfill(location_.get_slot(index));
  }

  [[nodiscard]] std::size_t get_expected_count() const { return reply_count_ + calls_.get_outstanding_count(); }

  // A reply to a fence or a verification also waits for the member's storage.
  void record_delays() {
    if (reply_count_ < 2 || request_.fence || request_.verify) return;
    NodeDelayTable& delays = maps_.get_node_delays();
    const TimePoint now = runtime_.get_recent_time();
    Duration wait_sum{};
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      if (const std::optional<ShardStatus>& shard = shards_[index]) {
        delays.record_delay(nodes_[index], round_trips_[index] - second_round_trip_);
        wait_sum += shard->wait;
      } else if (asked_[index] && !answered_[index]) {
        delays.record_missing_reply(nodes_[index], now - send_times_[index] - second_round_trip_);
      }
    }
    if (options_.goal == LookupGoal::kShardLoad || options_.goal == LookupGoal::kVersion)
      delays.record_lookup(second_round_trip_, wait_sum / static_cast<int>(reply_count_));
  }

  // Returns true if a member has newly reported another group epoch.
  bool synchronize_maps() {
    if (mismatched_.none()) return false;
    const std::bitset<kGroupSize> members = std::exchange(mismatched_, {});
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      if (members[index]) maps_.synchronize_with(nodes_[index]);
    }
    return true;
  }

  // Requires a reply.
  [[nodiscard]] const Record& get_newest() const { return candidates_[newest_index_].record; }

  [[nodiscard]] bool is_map_changed() const {
    return maps_.get_map().get_group_epoch(location_.get_group(maps_.get_map())) != request_.group_epoch;
  }

  [[nodiscard]] bool needs_shard_load() const {
    return options_.goal == LookupGoal::kShardLoad && reply_count_ > 0 && get_newest().exists;
  }

  [[nodiscard]] std::size_t get_stripe_member_count() const {
    return options_.expect_waits ? kGroupSize : kDataShardCount;
  }

  [[nodiscard]] std::size_t get_initial_count() const {
    if (request_.verify || request_.fence) return kGroupSize;
    return maps_.trusts_leases() ? kReadQuorum : kCommitQuorum;
  }

  // Whether the lookup is for a stripe, and has not asked the members beyond its quorum for their disks' waits yet.
  [[nodiscard]] bool needs_more_waits() const {
    if (has_asked_for_waits_) return false;
    if (options_.goal == LookupGoal::kShardLoad)
      return !options_.expect_small || (needs_shard_load() && !get_newest().layout.is_small());
    return options_.notice.write_cost > Cost{} && options_.notified_count == kGroupSize && options_.expect_waits;
  }

  [[nodiscard]] std::size_t get_required_count() const {
    const std::size_t quorum = get_required_vote_count();
    const bool is_disputed = reply_count_ >= quorum && !confirmed_index_;
    return get_expected_count() < kReadQuorum || is_disputed || may_miss_commit() ? kGroupSize : quorum;
  }

  [[nodiscard]] std::size_t get_required_vote_count() const {
    const bool needs_no_more = reply_count_ == 0 || confirmed_index_ || options_.goal == LookupGoal::kVersion ||
                               is_abandoned(candidates_[newest_index_], reply_count_);
    const std::size_t quorum = needs_no_more ? kReadQuorum : candidates_[newest_index_].get_quorum();
    // A joining member may give the last vote of a write-back.
    bool has_last_vote = false;
    for (std::size_t index = 0; index < kGroupSize && last_voters_.any(); ++index)
      has_last_vote = has_last_vote || (last_voters_[index] && answered_[index] && !shards_[index]);
    return std::max(get_min_reply_count(), has_last_vote ? quorum - 1 : quorum);
  }

  [[nodiscard]] bool needs_more_members() const { return !is_widened_ && get_expected_count() < get_required_count(); }

  // True if no further reply can improve the result.
  [[nodiscard]] bool is_complete() const {
    if (reply_count_ < get_min_reply_count()) return false;
    if (options_.goal == LookupGoal::kVersion) return true;
    if (!confirmed_index_) return false;
    if (may_miss_commit()) return is_widened_ && calls_.get_outstanding_count() == 0;
    if (request_.verify) return calls_.get_outstanding_count() == 0;
    if (!needs_shard_load()) return true;
    const Layout& layout = candidates_[*confirmed_index_].record.layout;
    if (needs_more_waits()) return false;
    const std::bitset<kGroupSize> holders((1U << layout.get_shard_count()) - 1);
    return (asked_ & ~answered_ & holders).none();
  }

  // True if the replies so far suffice, though more would help.
  [[nodiscard]] bool can_finish() const {
    return reply_count_ >= get_required_vote_count() &&
           (!needs_shard_load() || get_newest().layout.is_small() || reply_count_ >= kDataShardCount);
  }

  // Members batch their replies for up to half an I/O time.
  [[nodiscard]] Duration get_widen_delay() const {
    return std::max(kMinWidenDelay, maps_.get_map().disk_profile.io_time);
  }

  [[nodiscard]] TimePoint get_widen_time(TimePoint start) const {
    return std::max(next_check_time_, reply_count_ == 0
                                          ? start + kSuspectTimeout
                                          : first_reply_time_ + std::max(get_widen_delay(), first_reply_time_ - start));
  }

  // Members that are merely slow are replaced only within the retry budget, unless they are much later than all others.
  bool may_widen(TimePoint start) {
    const std::bitset<kGroupSize> awaited = asked_ & ~answered_;
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      if (awaited[index] && !check_node_responsive(maps_, nodes_[index])) return true;
    }
    if (awaited.none()) return true;
    const Duration duration = runtime_.now() - start;
    const std::optional<std::uint32_t> next_index = find_fastest_unasked_member(/*include_unusable=*/false);
    if (next_index &&
        maps_.get_node_delays().get_delay(location_.get_member(maps_.get_map(), *next_index).node) >= duration)
      return false;
    // One prompt member, which may share this machine, shows nothing.
    return maps_.get_retry_budget().try_spend() ||
           (reply_count_ >= 2 &&
            duration >= std::max(get_suspect_timeout(maps_), kLateFactor * (last_reply_time_ - start)));
  }

  // How long to wait for the slowest members. One that answers later than an I/O takes is a poor choice for a read.
  [[nodiscard]] Duration get_linger_duration() const {
    if (request_.verify) return kAttemptTimeout;
    const bool is_outcome_open = may_miss_commit() || (!confirmed_index_ && is_suspect(candidates_[newest_index_]));
    return is_outcome_open ? kAttemptTimeout / 2 : maps_.get_map().disk_profile.io_time;
  }

  Task<Status> write_back(const Candidate& candidate, TimePoint deadline) {
    if (is_map_changed()) co_return absl::UnavailableError("the group changed during the read");
    // With more holders, no fence of this group epoch has kept or will keep the record from taking effect.
    std::optional<Version> known_version;
    if (candidate.holders.count() <= kMaxFaultCount && !candidate.record.is_confirmed)
      known_version = options_.passes_fences ? options_.fence : Version{};
    CommitRound round(maps_,
                      {.key = request_.key,
                       .group_epoch = request_.group_epoch,
                       .record = candidate.record,
                       .is_write_back = true,
                       .needs_confirmation = candidate.unconfirmed_holders.any(),
                       .known_version = known_version},
                      candidate.holders);
    co_return co_await round.collect_votes(candidate.get_quorum(), deadline);
  }

  Lookup make_lookup(Candidate& candidate, TimePoint start) {
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      std::optional<ShardStatus>& shard = shards_[index];
      if (shard && !candidate.holders[index]) shard->present = shard->is_prefetched = false;
    }
    const bool has_fence = is_fenced(candidate.record);
    const Rank highest_rank = get_newest().get_rank();
    return {.record = std::move(candidate.record),
            .highest_version = request_.claim ? get_allocated_version() : highest_version_,
            .map_epoch = map_epoch_,
            .group_epoch = request_.group_epoch,
            .shards = shards_,
            .members_without_space = members_without_space_,
            .settled_epoch = candidate.holders.all() || has_fence ? settled_epoch_ : 0,
            .is_fenced = has_fence,
            .highest_fence = highest_fence_,
            .highest_rank = highest_rank,
            .cpu_delay = cpu_delay_,
            .prefetch_id = options_.prefetch ? options_.prefetch->id : kNoPrefetch,
            .duration = runtime_.now() - start};
  }

  MapClient& maps_;
  Runtime& runtime_;
  const LookupOptions& options_;
  KeyLocation location_;
  ReadRecord request_;
  Version highest_claim_;
  Version highest_version_;
  Version highest_stored_version_;
  Version highest_fence_;
  Epoch map_epoch_ = 0;
  std::size_t awaiting_count_ = 0;
  std::array<Version, kGroupSize> claims_{};
  std::bitset<kGroupSize> asked_;
  std::bitset<kGroupSize> trusted_;  // Their leases count.
  std::bitset<kGroupSize> answered_;
  std::bitset<kGroupSize> mismatched_;
  std::bitset<kGroupSize> members_without_space_;
  bool is_widened_ = false;
  bool has_asked_for_waits_ = false;
  bool has_replaced_members_ = false;
  bool is_lingering_ = false;
  bool is_finished_ = false;
  bool has_timed_out_ = false;
  std::array<NodeId, kGroupSize> nodes_{};
  std::array<TimePoint, kGroupSize> send_times_{};
  std::array<Duration, kGroupSize> round_trips_{};
  Duration second_round_trip_{};  // Of the second reply to arrive.
  std::array<std::optional<ShardStatus>, kGroupSize> shards_;
  CpuDelay cpu_delay_;
  std::size_t reply_count_ = 0;
  std::size_t unleased_count_ = 0;
  TimePoint creation_time_ = runtime_.get_recent_time();
  TimePoint first_reply_time_;
  TimePoint last_reply_time_;
  TimePoint next_check_time_ = TimePoint::min();
  Epoch settled_epoch_ = std::numeric_limits<Epoch>::max();
  absl::InlinedVector<Candidate, 1> candidates_;
  std::size_t newest_index_ = 0;

  // A quorum of equal replies decides, even if another member has a newer record: that write is not complete.
  std::optional<std::size_t> confirmed_index_;
  std::bitset<kGroupSize> last_voters_;
  std::optional<Rank> joining_rank_;  // The lowest among the records of the joining members that have set the fence.
  Signal signal_;
  rpc::CallScope<ReadRecord, LookupRound> calls_;
};

Task<Result<Lookup>> run_lookup(MapClient& maps, const Bytes& key, LookupOptions options,
                                std::optional<Version> claim) {
  Runtime& runtime = maps.get_client().get_runtime();
  Backoff backoff(runtime, options.deadline);
  maps.get_retry_budget().record_operation();
  for (Duration timeout = kAttemptTimeout;;) {
    if (ReadBarrier* barrier = maps.get_read_barrier()) {
      const GroupId group = KeyLocation(key, maps.get_map().groups.size()).get_group();
      const Status status = co_await barrier->try_pass(group, options.deadline);
      if (!status.ok()) {
        if (!co_await backoff.wait_for_retry()) co_return status;
        continue;
      }
    }
    LookupRound round(maps, key, options, claim);
    Result<Lookup> lookup = co_await round.run_round(timeout);
    if (!lookup.ok() && round.has_timed_out()) timeout = maps.get_retry_budget().get_next_timeout(timeout);
    // The members have chosen different versions, so the highest needs a second round.
    if (lookup.ok() && claim && claim->counter == 0 && !round.is_claim_complete()) {
      const Result<Lookup> second = co_await run_lookup(
          maps, key, {.goal = LookupGoal::kVersion, .deadline = options.deadline}, lookup->highest_version);
      if (!second.ok()) co_return second.status();
    }
    if (lookup.ok() || !co_await backoff.wait_for_retry()) co_return lookup;
    options.prefetch.reset();
  }
}

}  // namespace

Task<Result<Lookup>> look_up_record(MapClient& maps, const Bytes& key, LookupOptions options) {
  std::optional<Version> claim;
  if (options.write_id) claim = Version{.epoch = maps.get_map().epoch, .write_id = *options.write_id};
  return run_lookup(maps, key, options, claim);
}

}  // namespace tierq
