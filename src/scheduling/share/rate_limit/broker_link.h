#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "control/client/map_client.h"
#include "net/rpc/call.h"
#include "scheduling/share/messages.h"

namespace tierq::share {

// What a gateway needs of one tenant's tokens.
struct TokenDemand {
  Cost first_price{};     // Of the first waiting reply.
  Cost waiting_price{};   // Of all waiting replies.
  Cost expected_price{};  // Of the requests that are running.
  Cost prefetch_price{};  // Of the requests that are likely to arrive soon.
  bool is_under_limit = false;
  double limit = 0;
  Duration burst{};
};

// One gateway's session with the broker in one slot of a claim group. It holds the tokens of all tenants under one
// lease, and sends their changes in batches. It sends less often the longer the broker takes to answer.
class BrokerLink {
 public:
  // The hooks may call any function of any link.
  struct Hooks {
    std::function<void(TenantId)> on_grant;

    // The session has ended, and the broker no longer counts these prices. They go to `add_debt` of some link.
    std::function<void(TenantId, Cost unsent_price, Cost sent_price)> on_debt;
  };

  // `maps`, `policy_version` and `hooks` outlive this object.
  BrokerLink(GroupId group, std::size_t slot, MapClient& maps, const std::uint64_t& policy_version, const Hooks& hooks);

  // Whether the broker answers and can change its claims. Pings it as needed.
  bool check_usable(TimePoint now);

  // Since when `check_usable` has returned false, or `kNever`.
  [[nodiscard]] TimePoint get_unusable_time() const { return unusable_time_; }

  // Whether the broker has answered a request that was sent at `time` or later. If not, sends one as needed.
  bool check_answered_since(TimePoint time, TimePoint now);

  // Starts a new session if the lease has expired. Call before `try_spend` and `record_sent`.
  void check_lease(TimePoint now) {
    if (now >= session_expiry_) [[unlikely]] {
      end_session(now);
    }
  }

  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }
  [[nodiscard]] bool has_lease(TimePoint now) const { return now < lease_expiry_; }

  // Replaces the tenant's demand. Tokens beyond it are returned.
  void set_demand(TenantId tenant, const TokenDemand& demand, TimePoint now);

  // The tokens count at the broker until `record_sent`.
  [[nodiscard]] bool try_spend(TenantId tenant, Cost price, TimePoint now);

  // Returns the part of `price` that exceeds the unsent replies of this link.
  Cost record_sent(TenantId tenant, Cost price, TimePoint now);

  void add_debt(TenantId tenant, Cost unsent_price, Cost sent_price, TimePoint now);

  // Returns the unspent tokens.
  void return_tokens(TenantId tenant, TimePoint now);

  // Whether the broker has lately reported that the tenant is at its limit.
  [[nodiscard]] bool is_exhausted(TenantId tenant, TimePoint now) const;

 private:
  friend class rpc::CallScope<ExchangeTokens, BrokerLink>;

  static constexpr std::uint32_t kCallCount = 8;

  struct Flow {
    TokenFlow report;
    Cost granted_total{};
    TokenDemand demand;
    TimePoint demand_expiry;  // Of the expected price and the prefetch.
    TimePoint sent_time;
    TimePoint exhaustion_time = TimePoint::min();
    std::uint64_t change_sequence = 0;  // The first request that has the latest change.
    bool is_active = false;             // In `active_flows_`.

    // Negative for a debt.
    [[nodiscard]] Cost get_balance() const { return granted_total - report.returned_total - report.spent_total; }
    [[nodiscard]] bool is_exhausted(TimePoint now) const { return exhaustion_time > now - kRenewalInterval; }

    // At the limit, the tokens of a running request would be missing from the window for as long as it runs.
    [[nodiscard]] bool may_acquire_early(TimePoint now) const { return !is_exhausted(now) && now < demand_expiry; }
    [[nodiscard]] Cost get_required_price(TimePoint now) const {
      return demand.waiting_price + (may_acquire_early(now) ? demand.expected_price : Cost{});
    }
  };

  struct Call {
    std::optional<rpc::CallScope<ExchangeTokens, BrokerLink>> scope;
    std::uint64_t sequence = 0;
    TimePoint send_time = TimePoint::min();
    std::vector<TenantId> tenants;
  };

  [[nodiscard]] rpc::Peer& get_peer() const {
    return maps_.get_node_peer(maps_.get_map().groups[group_].disks[slot_].node);
  }
  Flow& activate_flow(TenantId tenant, TimePoint now);
  void record_change(Flow& flow, TimePoint now);
  void end_session(TimePoint now);
  bool update_report(Flow& flow, TimePoint now);
  void schedule_demand(const Flow& flow, TimePoint now);
  void schedule_exchange(TimePoint time);
  [[nodiscard]] Duration get_max_wait() const;
  [[nodiscard]] bool is_slower_than_group() const;
  void update_timer();
  void send_exchange();
  void accept_grants(const Call& call, const ExchangeTokens::Reply& reply, TimePoint now);
  void accept_outcome(std::uint32_t index, Result<ExchangeTokens::Reply>&& reply);

  GroupId group_;
  std::size_t slot_;
  MapClient& maps_;
  Runtime& runtime_;
  const std::uint64_t& policy_version_;
  const Hooks& hooks_;
  Cost stripe_price_;
  Duration io_time_;
  Duration max_lease_;

  std::uint64_t session_ = 0;  // 0 if there is none.
  std::uint64_t incarnation_ = 0;
  TimePoint lease_expiry_ = TimePoint::min();
  TimePoint session_expiry_ = kNever;  // The same as `lease_expiry_` from the first lease on.
  absl::node_hash_map<TenantId, Flow> flows_;
  std::vector<Flow*> active_flows_;  // All with tokens, a demand or an unacknowledged change.

  std::uint64_t sequence_ = 0;
  std::uint64_t first_sequence_ = 1;  // Of the session.
  std::uint64_t answered_sequence_ = 0;
  std::uint64_t acknowledged_sequence_ = 0;
  std::array<Call, kCallCount + 1> calls_;      // By sequence, and then that of `check_answered_since`.
  TimePoint answered_time_ = TimePoint::min();  // The latest send time of a call that has succeeded.
  TimePoint unusable_time_ = kNever;
  TimePoint slow_time_ = kNever;  // Since when `is_slower_than_group`.
  TimePoint send_time_ = TimePoint::min();
  TimePoint due_time_ = kNever;
  TimePoint usable_time_ = TimePoint::min();  // The gateway prefers other brokers before this.
  int failure_count_ = 0;                     // Since the last useful reply.
  Duration round_trip_time_{};                // Smoothed, without the time for which the broker has held a request.
  Timer timer_;
};

}  // namespace tierq::share
