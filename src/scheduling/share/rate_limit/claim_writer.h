#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <bitset>

#include "control/client/map_client.h"
#include "net/rpc/call.h"
#include "scheduling/share/messages.h"

namespace tierq::share {

// Replicates one gateway's claims to the members of one group.
class ClaimWriter {
 public:
  ClaimWriter(GatewayId gateway, GroupId group, MapClient& maps)
      : gateway_(gateway), group_(group), maps_(maps), runtime_(maps.get_client().get_runtime()) {}

  // Does nothing if the claim is unchanged. Must not be called during `write_claims`.
  void record_change(TenantId tenant, const LimitClaim& claim);

  void remove_tenant(TenantId tenant);

  void set_round_timeout(Duration timeout) { round_timeout_ = timeout; }
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }

  // The time that the next round should allow for.
  [[nodiscard]] Duration estimate_delay() const { return std::max({round_trip_time_, median_time_, backoff_ / 2}); }

  [[nodiscard]] bool has_claims() const { return claim_count_ > 0; }

  // When the next write is due even without a change, to renew the lease at every member.
  [[nodiscard]] TimePoint get_renewal_time() const { return renewal_time_; }

  // Returns the replies of a majority that holds every recorded change, at one group epoch, each with a total for every
  // one of `request.tenants`. Returns none if that takes longer than the round timeout. It takes more replies if
  // members lack their membership lease, because the group may have gone on without them. Sets the request's header and
  // changes. One call runs at a time.
  Task<std::vector<WriteClaims::Reply>> write_claims(WriteClaims request);

 private:
  using SlotSet = std::bitset<kGroupSize>;

  [[nodiscard]] NodeId get_member(std::uint32_t slot) const { return maps_.get_map().groups[group_].disks[slot].node; }
  void erase_change(std::uint64_t sequence);
  SlotSet select_voters();
  SlotSet start_round(const WriteClaims& request, TimePoint start_time);

  // `tag` is the slot, plus `kGroupSize` for each earlier attempt of the round.
  void send_write(rpc::CallSet<WriteClaims>& calls, std::uint32_t tag, WriteClaims request, TimePoint start_time);
  void record_outcome(const rpc::CallSet<WriteClaims>::Outcome& outcome, TimePoint start_time);

  GatewayId gateway_;
  GroupId group_;
  MapClient& maps_;
  Runtime& runtime_;
  absl::btree_map<std::uint64_t, TenantClaim> changes_;      // Each tenant's latest change, by sequence.
  absl::btree_map<TenantId, std::uint64_t> tenant_changes_;  // The keys of `changes_`.
  std::size_t claim_count_ = 0;                              // The entries of `changes_` that have limit share.
  std::uint64_t sequence_ = 0;
  std::array<std::uint64_t, kGroupSize> member_sequences_{};  // What each member is assumed to hold.
  SlotSet refusing_;                                          // The members whose last outcome was an error.
  std::size_t voter_count_ = kMajority;                       // The replies that the last round needed.
  TimePoint renewal_time_ = TimePoint::min();
  Duration round_trip_time_{};  // Smoothed, and including the members' syncs.
  Duration median_time_{};      // Of the calls of the latest majority.
  Duration round_timeout_ = kRoundTimeout;
  Duration backoff_{};  // The least wait for a retransmission. It doubles while members are silent, across rounds too.

  // Each member's clock when it received the latest answered write, less the start of that round.
  std::array<std::optional<Duration>, kGroupSize> clock_offsets_;

  // Of the latest renewal. They outlive it, because the replies after the majority tell what those members hold.
  std::unique_ptr<rpc::CallSet<WriteClaims>> renewal_calls_;
  TimePoint renewal_start_time_;
};

}  // namespace tierq::share
