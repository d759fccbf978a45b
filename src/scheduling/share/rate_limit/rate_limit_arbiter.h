#pragma once

#include <functional>

#include "base/task.h"
#include "control/client/map_client.h"
#include "scheduling/share/activity_table.h"
#include "scheduling/share/rate_limit/claim_log.h"

namespace tierq::share {

// Records the claims of one group on one node. A member that joins or restarts cannot trust its own storage, so it
// copies the claims from other members. If too few answer, it tells the gateways since when its claims are complete.
class RateLimitArbiter {
 public:
  // `is_synced` is the storage protocol's: it implies that no majority of an earlier epoch is left.
  RateLimitArbiter(NodeId self, GroupId group, MapClient& maps, Storage& storage,
                   std::function<bool(GroupId)> is_synced);

  [[nodiscard]] GroupId get_group() const { return group_; }

  // The reply may be sent only from `call_when_durable`, even if the request changed nothing: it also acknowledges
  // earlier changes.
  Result<WriteClaims::Reply> write_claims(const WriteClaims& request);
  void call_when_durable(Storage::WriteCallback callback) { log_.call_when_durable(std::move(callback)); }

  Result<CopyClaims::Reply> copy_claims(const CopyClaims& request);

  // Call about every two `kRenewalInterval`.
  void run_maintenance();

 private:
  // Discards the state if this node's membership interval in the group has changed.
  void update_membership_interval();

  Status check_epoch(Epoch epoch);
  [[nodiscard]] Status make_not_voting_error() const;

  // For how long the table has covered all completions, if for less than a window. Negative while unknown leases last.
  [[nodiscard]] std::optional<Duration> get_history_duration() const;

  void start_voting();
  Task<> catch_up();
  Task<bool> copy_from_members();

  NodeId self_;
  GroupId group_;
  MapClient& maps_;
  Runtime& runtime_;
  std::function<bool(GroupId)> is_synced_;
  Duration max_lease_;
  std::optional<Epoch> join_epoch_;  // No value if this node is not a member.
  bool is_voting_ = false;
  ClaimTable table_;
  TimePoint history_start_ = TimePoint::min();
  std::optional<ClaimTable> stored_table_;  // From before a restart. Kept until this member votes.
  ActivityTable activity_;
  ClaimLog log_;
  std::optional<TaskScope> catch_up_task_;
};

}  // namespace tierq::share
