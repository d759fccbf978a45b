#include "storage/protocol/shard_reader.h"

#include <fmt/core.h>

#include <bitset>

#include "net/rpc/call.h"
#include "storage/protocol/node_health.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

constexpr Duration kLocateTimeout = 500ms;

// Background work waits for further holders for the expected duration of its reads divided by this. Gateways avoid the
// nodes that answer late, so those often have the idlest disks.
constexpr int kLingerDivisor = 4;

// A tenant's read is overdue after kOverdueFactor times its expected duration plus kOverdueSlack.
constexpr int kOverdueFactor = 3;
constexpr Duration kOverdueSlack = 4ms;

// Tenants' I/O overtakes a repair's reads, so their quoted waits are inexact. The last active one is overdue after
// kRepairOverdueFactor times the duration of the others plus kRepairOverdueSlack.
constexpr int kRepairOverdueFactor = 10;
constexpr Duration kRepairOverdueSlack = 2s;

// A background read may be queued for seconds, and its replacement would take as long. So its node may be silent for
// the expected duration of the reads, up to this bound.
constexpr Duration kMaxBackgroundSilence = 2s;

// Without retry budget, a read that has no replacement for its silent nodes waits this long for the next reply. A frame
// may have been lost, or the shards may have moved.
constexpr Duration kMaxUnbudgetedWait = 2s;

// A read at a late node is repeated without the retry budget after this many suspect timeouts. Unlike a lookup, it
// costs disk time, which a merely distant node does not justify.
constexpr int kLateReadFactor = 10;

// On a slow link, the next reply may wait for the shards of two stripes.
constexpr int kMaxQueuedTransferCount = 2 * kGroupSize;

// A holder whose reply is corrupt is asked again: it then marks a corrupt shard, or resends an intact one.
constexpr int kMaxMismatchCount = 3;

Bytes trim_to_slice(Bytes data, ByteRange slice) {
  data.resize(slice.end);
  data.erase(0, slice.begin);
  return data;
}

// Returns no value if a shard of `span` is missing.
std::optional<Bytes> join_slice(const ShardViews& shards, ShardSpan span, ByteRange slice) {
  Bytes data;
  data.reserve(slice.get_size());
  for (const std::optional<std::string_view>& shard : std::span(shards).subspan(span.first, span.count)) {
    if (!shard) return std::nullopt;
    const std::string_view bytes = *shard;
    data.append(bytes.substr((slice.begin + data.size()) % bytes.size(), slice.get_size() - data.size()));
  }
  return data;
}

std::vector<ShardLocation> list_candidates(const ClusterMap& map, const StripeRef& stripe, bool has_spare_members) {
  const KeyLocation location(stripe.key, map.groups.size());
  const auto shard_count = static_cast<std::uint8_t>(stripe.record.layout.get_shard_count());
  std::vector<ShardLocation> candidates;
  const auto add_candidate = [&](ShardLocation candidate) {
    if (candidate.shard_index < shard_count && map.has_disk(candidate.disk) &&
        std::ranges::find(candidates, candidate) == candidates.end()) {
      candidates.push_back(candidate);
    }
  };
  for (std::uint8_t index = 0; index < shard_count; ++index) add_candidate({index, location.get_member(map, index)});
  for (const ShardLocation& written : stripe.record.locations) add_candidate(written);
  for (const Backfill& backfill : map.groups[location.get_group()].backfills) {
    add_candidate({location.get_shard_index(backfill.slot), backfill.source});
  }
  for (std::uint8_t index = 0; has_spare_members && index < shard_count; ++index)
    std::ranges::for_each(list_spare_members(map, stripe, index), add_candidate);
  return candidates;
}

using ShardMask = ShardSet::Mask;

ShardMask make_mask(ShardSpan span) { return ((1U << span.count) - 1) << span.first; }

bool contains_all(ShardMask shards, ShardMask subset) { return subset.any() && (subset & ~shards).none(); }

// The reads of one stripe.
class ReadRound {
 public:
  ReadRound(MapClient& maps, const StripeRef& stripe, const ShardHolders& holders, const IoContext& context,
            bool verify_sources, ShardSet& shards)
      : maps_(maps),
        runtime_(maps.get_client().get_runtime()),
        stripe_(stripe),
        context_(context),
        verify_sources_(verify_sources),
        modeled_size_(stripe.record.layout.get_modeled_shard_size(stripe.stripe)),
        cost_(maps.get_map().disk_profile.get_io_cost(modeled_size_)),
        shards_(shards),
        outcome_signal_(runtime_),
        calls_(maps.get_client(), *this) {
    for (const bool is_late : {false, true}) {
      for (const ShardHolder& holder : holders) {
        if (is_node_late(maps_, holder.location.disk.node) == is_late) reads_.push_back({holder, is_late});
      }
    }
  }

  // Adds any `required_count` shards. If `sufficient` is not empty, it adds just those while their holders answer.
  Task<Status> run_round(std::size_t required_count, ShardMask sufficient = {}) {
    sufficient_ = sufficient;
    TimePoint check_time = kNever;
    while (shards_.get_mask().count() < required_count && !contains_all(shards_.get_mask(), sufficient_)) {
      const std::size_t previous_count = outcome_count_;
      check_time = std::min(check_time, start_reads(required_count));
      while (outcome_count_ == previous_count && calls_.get_outstanding_count() > 0) {
        if (!co_await outcome_signal_.wait_until(std::min(check_time, context_.deadline))) break;
      }
      if (outcome_count_ != previous_count) continue;
      if (runtime_.now() >= context_.deadline)
        co_return absl::DeadlineExceededError("the shard reads did not finish by the deadline");
      check_time = mark_stalled_reads();
      // Repair retries at once. If it left its reads in the disks' queues, they would cause further refusals.
      const bool must_drain = qos::is_background(context_.io_class) &&
                              std::ranges::any_of(reads_, [this](const Read& read) { return may_finish(read); });
      const ShardMask reachable = find_reachable_shards();
      if (reachable.count() < required_count && !contains_all(reachable, sufficient_) && !must_drain &&
          !may_await_slow_link() && !must_await_silent_nodes(required_count))
        co_return make_shortage_status(required_count);
    }
    co_return absl::OkStatus();
  }

 private:
  // The data of a reply is copied from its frame straight into `shards_`.
  using Calls = rpc::CallScope<ReadShard, ReadRound, ReadShard::ReplyView>;
  friend Calls;

  enum class State : std::uint8_t { kUnused, kActive, kOverdue, kAbandoned, kFinished };

  struct Read {
    ShardHolder holder;
    bool is_late = false;  // At the start of the round. A range is then decoded instead.
    State state = State::kUnused;
    TimePoint start_time;
    TimePoint first_check_time;
    TimePoint overdue_time = kNever;
    int mismatch_count = 0;
  };

  // Starts reads until the received and the active shards suffice. Returns when the new reads should be checked.
  TimePoint start_reads(std::size_t required_count) {
    ShardMask covered = shards_.get_mask();
    ShardMask unused;
    bool has_overdue = false;
    bool has_abandoned = false;
    for (const Read& read : reads_) {
      if (read.state == State::kActive) covered.set(read.holder.location.shard_index);
      if (read.state == State::kUnused && !read.is_late) unused.set(read.holder.location.shard_index);
      has_overdue = has_overdue || read.state == State::kOverdue;
      has_abandoned = has_abandoned || read.state == State::kAbandoned;
    }
    const ShardMask eligible = contains_all(covered | unused, sufficient_) ? sufficient_ : ~ShardMask();
    TimePoint check_time = kNever;
    for (std::uint32_t tag = 0; tag < reads_.size() && covered.count() < required_count; ++tag) {
      Read& read = reads_[tag];
      const auto [shard_index, disk] = read.holder.location;
      if (read.state != State::kUnused || covered[shard_index] || !eligible[shard_index]) continue;
      // If many nodes are paused, a read of every shard would multiply their queues when they resume.
      if (has_abandoned && !check_node_responsive(maps_, disk.node)) {
        read.state = State::kFinished;
        continue;
      }
      const TimePoint now = runtime_.now();
      covered.set(shard_index);
      read.state = State::kActive;
      read.start_time = now;
      if (qos::is_background(context_.io_class))
        min_silence_ = std::clamp(read.holder.wait + cost_, min_silence_, kMaxBackgroundSilence);
      rpc::Peer& peer = maps_.get_node_peer(disk.node);
      if (context_.ticket != nullptr)
        read.overdue_time =
            now + peer.get_round_trip_time() + kOverdueFactor * (read.holder.wait + cost_) + kOverdueSlack;
      read.first_check_time = now + get_first_check_delay(maps_, read.holder.wait + cost_);
      check_time = std::min({check_time, read.overdue_time, read.first_check_time});
      ReadShard request{stripe_.get_shard_id(shard_index), disk.index,
                        context_.make_tags(read.holder.prefetch_id == kNoPrefetch ? std::optional(disk) : std::nullopt,
                                           modeled_size_, cost_, now)};
      request.prefetch_id = read.holder.prefetch_id;
      request.tags.redundant = has_overdue;
      request.verify = verify_sources_ || read.mismatch_count > 0;
      maps_.get_retry_budget().record_operation();
      calls_.start_call(tag, peer, request);
    }
    return check_time;
  }

  void accept_outcome(std::uint32_t tag, Result<ReadShard::ReplyView>&& reply) {
    ++outcome_count_;
    outcome_time_ = runtime_.get_recent_time();
    outcome_signal_.notify();
    Read& read = reads_[tag];
    read.state = State::kFinished;
    if (!reply.ok()) {
      if (!is_busy(last_error_)) last_error_ = reply.status();
      return;
    }
    const auto [shard_index, disk] = read.holder.location;
    const Layout& layout = stripe_.record.layout;
    if (reply->data.bytes.size() != layout.get_shard_size(stripe_.stripe)) {
      last_error_ = absl::DataLossError("a shard has the wrong size");
      return;
    }
    context_.record_receipt(disk, cost_, reply->receipt);
    const bool is_verified_later =
        !verify_sources_ && sufficient_.none() && !layout.is_small() && reply->checksums.size() == kGroupSize;
    if (!is_verified_later && !verify_shard(reply->data.bytes, shard_index, reply->checksums)) {
      if (!is_busy(last_error_)) last_error_ = absl::DataLossError("a received shard does not match its checksum");
      if (++read.mismatch_count < kMaxMismatchCount) read.state = State::kUnused;
      return;
    }
    shards_.add_shard(shard_index, reply->data.bytes, std::move(reply->checksums));
    if (context_.io_class == IoClass::kRepair && std::ranges::count(reads_, State::kActive, &Read::state) == 1) {
      Read& last_read = *std::ranges::find(reads_, State::kActive, &Read::state);
      last_read.overdue_time =
          last_read.start_time + kRepairOverdueFactor * (runtime_.now() - read.start_time) + kRepairOverdueSlack;
    }
  }

  // Stalled reads stay outstanding, and still count if they finish first. Returns the time of the next check.
  TimePoint mark_stalled_reads() {
    const TimePoint now = runtime_.now();
    TimePoint check_time =
        now + (context_.ticket == nullptr ? get_suspect_timeout(maps_) : get_health_check_interval(maps_));
    for (Read& read : reads_) {
      const NodeId node = read.holder.location.disk.node;
      // The pings replace the connection if the node stays silent, which ends the call.
      if (read.state == State::kAbandoned && qos::is_background(context_.io_class)) check_node_responsive(maps_, node);
      if (read.state != State::kActive && read.state != State::kOverdue) continue;
      // The disks may have become congested since the read started.
      read.overdue_time = std::max(read.overdue_time, read.start_time + context_.get_min_hedge_delay());
      const bool is_up = maps_.get_map().nodes[node].up;
      if ((!is_up || now >= std::min(read.first_check_time, read.overdue_time)) &&
          !check_node_responsive(maps_, node, is_up ? min_silence_ : Duration::zero())) {
        // The check may have replaced the connection, which ends the call.
        if (read.state != State::kFinished) read.state = State::kAbandoned;
      } else if (read.overdue_time > now) {
        check_time = std::min(check_time, read.overdue_time);
      } else if (read.state == State::kActive &&
                 (is_stalled_at_late_node(read, now) || maps_.get_retry_budget().try_spend())) {
        read.state = State::kOverdue;
      }
    }
    return check_time;
  }

  [[nodiscard]] bool may_finish(const Read& read) const {
    return read.state == State::kActive ||
           (read.state == State::kAbandoned && maps_.get_map().is_disk_up(read.holder.location.disk));
  }

  [[nodiscard]] bool is_stalled_at_late_node(const Read& read, TimePoint now) const {
    const Duration duration = now - read.start_time;
    if (duration < kLateReadFactor * get_suspect_timeout(maps_)) return false;
    // A congested node may have answered its last lookups promptly.
    const bool are_others_done =
        shards_.get_mask().any() && outcome_time_ > read.start_time && outcome_time_ - read.start_time < duration / 4;
    return are_others_done || is_node_late(maps_, read.holder.location.disk.node);
  }

  // On a slow link, the abandoned replies are probably queued behind the others. Another attempt would queue behind
  // them all, and discard what has arrived. But a frame may have been lost, so the wait ends if no read finishes.
  [[nodiscard]] bool may_await_slow_link() const {
    if (std::ranges::count(reads_, State::kAbandoned, &Read::state) == 0) return false;
    Duration transfer_time{};
    for (const Read& read : reads_) {
      if (read.state == State::kUnused) continue;
      transfer_time = std::max(transfer_time, maps_.get_node_peer(read.holder.location.disk.node).get_transfer_time());
    }
    return transfer_time >= get_health_check_interval(maps_) &&
           runtime_.now() - outcome_time_ < kMaxQueuedTransferCount * transfer_time;
  }

  // Another attempt costs three rounds, and discards the replies that are on their way. If the nodes are silent because
  // their passes are long, such attempts would keep them so.
  bool must_await_silent_nodes(std::size_t required_count) {
    ShardMask expected = shards_.get_mask();
    for (const Read& read : reads_) {
      if (may_finish(read)) expected.set(read.holder.location.shard_index);
    }
    return (expected.count() >= required_count || contains_all(expected, sufficient_)) &&
           runtime_.now() - outcome_time_ < kMaxUnbudgetedWait && !maps_.get_retry_budget().try_spend();
  }

  [[nodiscard]] ShardMask find_reachable_shards() const {
    ShardMask reachable = shards_.get_mask();
    for (const Read& read : reads_) {
      if (read.state != State::kAbandoned && read.state != State::kFinished)
        reachable.set(read.holder.location.shard_index);
    }
    return reachable;
  }

  [[nodiscard]] Status make_shortage_status(std::size_t required_count) const {
    if (is_busy(last_error_)) return last_error_;
    return absl::UnavailableError(fmt::format("only {} of the {} required shards are readable{}{}",
                                              find_reachable_shards().count(), required_count,
                                              last_error_.ok() ? "" : ": ", get_message(last_error_)));
  }

  MapClient& maps_;
  Runtime& runtime_;
  const StripeRef& stripe_;
  const IoContext& context_;
  bool verify_sources_;
  std::uint64_t modeled_size_;
  Cost cost_;
  absl::InlinedVector<Read, kGroupSize> reads_;
  ShardMask sufficient_;
  ShardSet& shards_;
  Status last_error_;
  Duration min_silence_{};  // A node that has been silent for less keeps its read.
  std::size_t outcome_count_ = 0;
  TimePoint outcome_time_ = runtime_.get_recent_time();  // Of the last outcome, or the start.
  Signal outcome_signal_;
  Calls calls_;
};

}  // namespace

void sort_by_wait(ShardHolders& holders) {
  std::ranges::sort(holders, {}, [](const ShardHolder& holder) {
    return std::tuple(holder.prefetch_id == kNoPrefetch, holder.wait, holder.location.shard_index,
                      holder.location.disk);
  });
}

ShardLocations select_independent_shards(const ClusterMap& map, std::string_view key, const ShardHolders& holders) {
  const KeyLocation key_location(key, map.groups.size());
  ShardLocations selected;
  for (const bool is_member : {true, false}) {
    for (const ShardHolder& holder : holders) {
      const ShardLocation location = holder.location;
      const auto has_conflict = [&](ShardLocation other) {
        return other.shard_index == location.shard_index || other.disk.node == location.disk.node;
      };
      if ((key_location.get_member(map, location.shard_index) == location.disk) == is_member &&
          std::ranges::none_of(selected, has_conflict)) {
        selected.push_back(location);
      }
    }
  }
  return selected;
}

std::vector<ShardLocation> list_spare_members(const ClusterMap& map, const StripeRef& stripe,
                                              std::uint8_t shard_index) {
  const KeyLocation location(stripe.key, map.groups.size());
  const std::size_t shard_count = stripe.record.layout.get_shard_count();
  const std::size_t spare_count = kGroupSize - shard_count;
  std::vector<ShardLocation> members;
  members.reserve(spare_count);
  for (std::size_t offset = 0; offset < spare_count; ++offset)
    members.push_back({shard_index, location.get_member(map, shard_count + ((shard_index + offset) % spare_count))});
  return members;
}

Task<ShardHolders> ShardReader::locate_shards(StripeRef stripe, IoClass io_class, TimePoint deadline) {
  const Duration linger_duration =
      qos::is_background(io_class) ? kSuspectTimeout : maps_.get_map().disk_profile.io_time;
  for (bool has_spare_members = false;; has_spare_members = true) {
    ShardSurvey survey = co_await ask_candidates(stripe, list_candidates(maps_.get_map(), stripe, has_spare_members),
                                                 io_class, deadline, linger_duration);
    if (!survey.holders.empty() || !stripe.record.layout.is_small() || has_spare_members)
      co_return std::move(survey.holders);
  }
}

Task<ShardSurvey> ShardReader::survey_shards(StripeRef stripe) {
  return ask_candidates(stripe, list_candidates(maps_.get_map(), stripe, /*has_spare_members=*/true), IoClass::kRepair,
                        kNever, kLocateTimeout);
}

Task<ShardSurvey> ShardReader::ask_candidates(StripeRef stripe, std::vector<ShardLocation> candidates, IoClass io_class,
                                              TimePoint deadline, Duration linger_duration) {
  const std::uint64_t modeled_size = stripe.record.layout.get_modeled_shard_size(stripe.stripe);
  const Cost cost = maps_.get_map().disk_profile.get_io_cost(modeled_size);
  rpc::CallSet<LocateShard> calls(maps_.get_client());
  std::vector<bool> is_awaited(candidates.size());
  for (std::uint32_t tag = 0; tag < candidates.size(); ++tag) {
    // A node that the map lists as down is asked too, because the controllers may be down themselves.
    const auto [shard_index, disk] = candidates[tag];
    is_awaited[tag] = maps_.get_map().is_disk_up(disk);
    if (check_node_responsive(maps_, disk.node))
      calls.start_call(tag, maps_.get_node_peer(disk.node),
                       {stripe.get_shard_id(shard_index), disk.index, io_class, modeled_size});
  }

  deadline = std::min(deadline,
                      runtime_.now() + calls.extend_timeout(maps_.get_retry_budget().extend_timeout(kLocateTimeout)));
  ShardHolders holders;
  bool is_pinned = false;
  bool has_suspect = false;
  ShardLocations recoverable;
  std::bitset<kGroupSize> found;
  while (const auto outcome = co_await calls.wait_for_outcome(deadline)) {
    if (!outcome->result.ok()) continue;
    is_awaited[outcome->tag] = false;
    has_suspect = has_suspect || outcome->result->is_suspect;
    if (outcome->result->is_suspect && !outcome->result->is_unrecoverable)
      recoverable.push_back(candidates[outcome->tag]);
    is_pinned = is_pinned || outcome->result->is_pinned;
    if (!outcome->result->present) continue;
    holders.push_back({candidates[outcome->tag], outcome->result->wait});
    if (found.set(candidates[outcome->tag].shard_index).count() >= stripe.record.layout.get_required_shard_count()) {
      const Duration read_duration = std::ranges::max(holders, {}, &ShardHolder::wait).wait + cost;
      const Duration background_linger = qos::is_background(io_class) ? read_duration / kLingerDivisor : Duration{};
      deadline = std::min(deadline, runtime_.now() + std::max(linger_duration, background_linger));
    }
  }
  std::ranges::sort(holders, {}, [](const ShardHolder& holder) {
    return std::pair(holder.location.shard_index, holder.location.disk);
  });
  const bool has_all_answers = std::ranges::none_of(is_awaited, std::identity());
  co_return ShardSurvey{.holders = std::move(holders),
                        .is_exhaustive = has_all_answers && !has_suspect,
                        .is_pinned = is_pinned,
                        .has_all_answers = has_all_answers,
                        .recoverable = std::move(recoverable)};
}

// The first round checks only its result, in one pass. If that is wrong, the second finds the corrupt source.
Task<Result<Bytes>> ShardReader::read_slice(StripeRef stripe, ByteRange slice, ShardHolders holders,
                                            IoContext context) {
  const Layout& layout = stripe.record.layout;
  const ShardSpan span = layout.find_shards(stripe.stripe, slice);
  const bool is_partial = span.count < layout.get_required_shard_count();
  for (bool verify_sources = false;; verify_sources = true) {
    ShardSet shards(/*is_for_stripe=*/!layout.is_small() && !is_partial);
    ReadRound round(maps_, stripe, holders, context, verify_sources, shards);
    const Status status =
        co_await round.run_round(layout.get_required_shard_count(), is_partial ? make_mask(span) : ShardMask());
    if (!status.ok()) co_return status;
    if (layout.is_small()) co_return trim_to_slice(std::move(shards).take_any_shard().data, slice);
    if (is_partial) {
      if (std::optional<Bytes> data = join_slice(shards.get_views(), span, slice)) co_return std::move(*data);
      const Cost cost = maps_.get_map().disk_profile.get_io_cost(layout.get_modeled_shard_size(stripe.stripe));
      if (context.ticket != nullptr)
        context.ticket->record_reconstruction(cost * static_cast<int>(layout.get_required_shard_count() - span.count));
    }
    Result<Bytes> data = std::move(shards).take_stripe(code_, layout.get_stripe_size(stripe.stripe));
    if (data.ok()) co_return trim_to_slice(std::move(*data), slice);
    if (verify_sources) co_return data;
  }
}

Task<Result<Shard>> ShardReader::read_shard(StripeRef stripe, std::size_t shard_index, ShardHolders holders,
                                            IoContext context) {
  const Layout& layout = stripe.record.layout;
  const bool is_copy = std::ranges::all_of(
      holders, [&](const ShardHolder& holder) { return holder.location.shard_index == shard_index; });
  for (bool verify_sources = false;; verify_sources = true) {
    ShardSet shards(/*is_for_stripe=*/false);
    ReadRound round(maps_, stripe, holders, context, verify_sources, shards);
    const Status status = co_await round.run_round(is_copy ? 1 : layout.get_required_shard_count());
    if (!status.ok()) co_return status;
    if (layout.is_small()) co_return std::move(shards).take_any_shard();
    Result<Shard> shard = std::move(shards).take_shard(code_, shard_index);
    if (shard.ok() || verify_sources) co_return shard;
  }
}

}  // namespace tierq
