#include "scheduling/share/rate_limit/claim_writer.h"

#include <absl/container/inlined_vector.h>

#include "control/placement/quorums.h"

namespace tierq::share {
namespace {

// A member that is silent for the first of these is no longer a voter, and after the second it gets no requests.
constexpr Duration kSilenceTimeout = 20ms;
constexpr Duration kUnresponsiveTimeout = 500ms;

}  // namespace

void ClaimWriter::record_change(TenantId tenant, const LimitClaim& claim) {
  const auto last = tenant_changes_.find(tenant);
  if (last != tenant_changes_.end() && changes_.at(last->second).claim == claim) return;
  erase_change(std::exchange(tenant_changes_[tenant], ++sequence_));
  changes_[sequence_] = {tenant, sequence_, claim};
  if (claim.limit_share > 0) ++claim_count_;
}

void ClaimWriter::erase_change(std::uint64_t sequence) {
  if (const auto change = changes_.extract(sequence); change && change.mapped().claim.limit_share > 0) --claim_count_;
}

void ClaimWriter::remove_tenant(TenantId tenant) {
  // Dropping the change is enough for the arbiters that get a full copy later. The others keep a claim that nobody
  // reads, because tenant ids are never reused.
  if (const auto change = tenant_changes_.extract(tenant)) erase_change(change.mapped());
}

// Every gateway selects the same majority, so that its members see the same claims and their totals agree.
ClaimWriter::SlotSet ClaimWriter::select_voters() {
  SlotSet voters;
  for (std::uint32_t slot = 0; slot < kGroupSize && voters.count() < voter_count_; ++slot) {
    rpc::Peer& peer = maps_.get_node_peer(get_member(slot));
    voters[slot] = peer.check_responsive(kSilenceTimeout + (2 * round_trip_time_)) && !refusing_[slot];
  }
  return voters.count() < voter_count_ ? ~SlotSet() : voters;
}

void ClaimWriter::send_write(rpc::CallSet<WriteClaims>& calls, std::uint32_t tag, WriteClaims request,
                             TimePoint start_time) {
  const std::uint32_t slot = tag % kGroupSize;
  rpc::Peer& peer = maps_.get_node_peer(get_member(slot));
  if (!peer.check_responsive(kUnresponsiveTimeout)) return;
  request.changes = {.base_sequence = member_sequences_[slot], .sequence = sequence_};
  for (auto change = changes_.upper_bound(member_sequences_[slot]); change != changes_.end(); ++change) {
    request.changes.claims.push_back(change->second);
  }
  if (const std::optional<Duration> offset = clock_offsets_[slot])
    request.member_deadline = start_time.time_since_epoch() + *offset + round_timeout_;
  calls.start_call(tag, peer, request);
}

void ClaimWriter::record_outcome(const rpc::CallSet<WriteClaims>::Outcome& outcome, TimePoint start_time) {
  const auto& [tag, reply] = outcome;
  const std::uint32_t slot = tag % kGroupSize;
  refusing_[slot] = !reply.ok();
  if (reply.ok() && !reply->is_late) member_sequences_[slot] = reply->sequence;
  if (const std::optional<Duration> time = reply.ok() ? reply->member_time : std::nullopt)
    clock_offsets_[slot] = *time - start_time.time_since_epoch();
  if (absl::IsFailedPrecondition(reply.status())) maps_.synchronize_with(get_member(slot));
}

// Returns the voters. The other members get only the renewals.
ClaimWriter::SlotSet ClaimWriter::start_round(const WriteClaims& request, TimePoint start_time) {
  if (renewal_calls_) {
    while (const auto outcome = renewal_calls_->take_outcome()) record_outcome(*outcome, renewal_start_time_);
  }
  const SlotSet voters = select_voters();
  if (start_time < renewal_time_) return voters;
  renewal_time_ = start_time + runtime_.get_random().draw_duration(kRenewalInterval * 3 / 4, kRenewalInterval);
  renewal_start_time_ = start_time;
  renewal_calls_ = std::make_unique<rpc::CallSet<WriteClaims>>(maps_.get_client());
  const WriteClaims renewal{.header = request.header,
                            .policy_version = request.policy_version,
                            .active_tenants = request.active_tenants,
                            .lease = request.lease};
  for (std::uint32_t slot = 0; slot < kGroupSize; ++slot) {
    if (!voters[slot]) send_write(*renewal_calls_, slot, renewal, start_time);
  }
  return voters;
}

Task<std::vector<WriteClaims::Reply>> ClaimWriter::write_claims(WriteClaims request) {
  request.header = {group_, maps_.get_map().get_group_epoch(group_), gateway_};
  const TimePoint start_time = runtime_.now();
  const auto is_current = [&] {
    return runtime_.now() < start_time + round_timeout_ &&
           maps_.get_map().get_group_epoch(group_) == request.header.epoch;
  };
  SlotSet targets = start_round(request, start_time);
  rpc::CallSet<WriteClaims> calls(maps_.get_client());
  std::vector<WriteClaims::Reply> replies;
  absl::InlinedVector<TimePoint, 4> send_times;  // By attempt.
  for (SlotSet accepted; is_current(); targets = ~accepted) {
    for (std::uint32_t slot = 0; slot < kGroupSize; ++slot) {
      if (targets[slot])
        send_write(calls, static_cast<std::uint32_t>(send_times.size() * kGroupSize) + slot, request, start_time);
    }
    const TimePoint now = send_times.emplace_back(runtime_.now());
    const Duration timeout = std::max({kRetryDelay / 2, 2 * round_trip_time_, (now - start_time) / 4, backoff_});
    const TimePoint retransmission_time = std::min(now + timeout, start_time + round_timeout_);
    while (auto outcome = co_await calls.wait_for_outcome(retransmission_time)) {
      record_outcome(*outcome, start_time);
      if (!is_current()) co_return {};
      auto& [tag, reply] = *outcome;
      const std::uint32_t slot = tag % kGroupSize;
      if (!reply.ok() || reply->is_late || accepted[slot] || reply->sequence < sequence_) continue;
      if (reply->totals.size() != request.tenants.size()) continue;
      accepted.set(slot);
      reply->lacks_lease |= !maps_.trusts_lease(get_member(slot));
      replies.push_back(*std::move(reply));
      if (replies.size() == (kMajority + 1) / 2) {
        median_time_ = runtime_.now() - send_times[tag / kGroupSize];
        round_trip_time_ += (median_time_ - round_trip_time_) / 8;
      }
      if (replies.size() < kMajority) continue;
      voter_count_ = get_read_reply_count(std::ranges::count(replies, true, &WriteClaims::Reply::lacks_lease));
      if (replies.size() < voter_count_) continue;
      backoff_ = std::min(backoff_, 2 * median_time_);
      co_return replies;
    }
    backoff_ = calls.get_pending_count() > 0 ? std::min(2 * timeout, round_timeout_) : Duration{};
    // After the selected majority has failed, the other members are asked without a delay.
    if ((targets | accepted).all()) co_await sleep_until(runtime_, retransmission_time);
  }
  co_return {};
}

}  // namespace tierq::share
