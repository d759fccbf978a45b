#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "control/client/tenant_table.h"
#include "net/rpc/server.h"
#include "scheduling/share/rate_limit/claim_holder.h"

namespace tierq::share {

// Holds the claims on one group's tenants, and grants them to the gateways as tokens (spec/tokens.pml). A token counts
// in every interval from its grant until the gateway reports its reply or returns it, or the session's lease ends.
// That lease never outlasts the broker's own. A broker stores nothing, and needs no election.
class LimitBroker {
 public:
  // `group` is one of `select_claim_groups`. `maps` and `tenants` outlive this object.
  LimitBroker(GroupId group, MapClient& maps, const TenantTable& tenants);

  void exchange_tokens(const ExchangeTokens& request, const rpc::Responder<ExchangeTokens>& responder);

  // Applies the tenant table if its version has changed.
  void update_tenants();

 private:
  struct Flow {
    TokenFlow report;  // The latest one.
    Cost granted_total{};
    Cost replied_total{};    // `granted_total` in the latest reply.
    Cost unsettled_price{};  // Charged to the claim, and neither sent nor returned.
    LimitShare unsettled_share = 0;
    Cost queued_price{};  // Its part of the tenant's `waiting_price`.
    bool is_queued = false;
  };

  struct Call {
    rpc::Responder<ExchangeTokens> responder;
    TimePoint arrival_time;
    std::vector<TenantId> tenants;
  };

  struct Session {
    Session(LimitBroker& broker, std::uint64_t session_id);

    [[nodiscard]] bool has_expired(TimePoint now) const {
      return lease_expiry != TimePoint::min() && now >= lease_expiry;
    }

    std::uint64_t id;
    std::uint64_t incarnation;
    std::uint64_t sequence = 0;
    std::uint64_t policy_version = 0;
    Duration lease = kLeaseDuration;            // What the gateway's round trip needs.
    TimePoint arrival_time;                     // Of the latest request.
    TimePoint lease_expiry = TimePoint::min();  // Before the first lease, the session has no token to spend.
    absl::node_hash_map<TenantId, Flow> flows;
    std::optional<Call> held_call;
    Timer reply_timer;
    Timer expiry_timer;
  };

  struct TenantEntry {
    TenantPolicy policy;
    std::shared_ptr<ClaimHolder::Entry> claim;
    std::deque<std::uint64_t> queue;  // The sessions that wait for a grant.
  };

  TenantEntry* find_limited_tenant(TenantId tenant);
  Session* find_session(std::uint64_t id);
  void end_session(Session& session);
  void extend_lease(Session& session);
  void lower_limit(TenantEntry& tenant, const TokenFlow& report);
  void apply_report(Session& session, const TokenFlow& report);
  void settle_tokens(TenantEntry* tenant, Flow& flow, Cost price, std::optional<TimePoint> completion_time) const;
  bool try_grant(TenantEntry& tenant, Session& session, Flow& flow, Cost price);
  void grant_spare_tokens(TenantEntry& tenant, Session& session, Flow& flow, Cost total, std::size_t divisor);
  void serve_queue(TenantEntry& tenant);
  void schedule_retry(const TenantEntry& tenant);
  void serve_queues();
  void send_reply(Session& session, const Call& call);
  void send_held_reply(Session& session);

  Runtime& runtime_;
  const TenantTable& table_;
  std::size_t group_index_;
  Duration max_lease_;
  std::optional<std::uint64_t> policy_version_;
  ClaimHolder claims_;
  RateLimitSession& claim_session_;
  absl::btree_map<TenantId, TenantEntry> tenants_;
  absl::btree_set<TenantId> waiting_tenants_;  // Includes all that have a queue.
  absl::node_hash_map<std::uint64_t, Session> sessions_;
  TimePoint retry_time_ = kNever;
  Timer retry_timer_;
};

}  // namespace tierq::share
