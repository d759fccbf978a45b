#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "control/placement/tenant.h"
#include "scheduling/share/rate_limit/broker_placement.h"
#include "scheduling/share/rate_limit/rate_limit_session.h"
#include "scheduling/share/rate_limit/window_limit.h"

namespace tierq::share {

// The claims of one gateway or broker. It converts prices to limit share, and keeps headroom in advance of charges.
class ClaimHolder {
 public:
  struct Entry {
    TenantId tenant = 0;
    RateLimitSession* session = nullptr;
    RateLimitAccount* account = nullptr;  // Null at a gateway before its first charge. Invalid after `remove_tenant`.
    WindowLimit limit;
    double limit_share_nanoseconds = 0;  // The price that `kWholeLimitShare` stands for in the account.
    TimePoint limit_share_update_time;
    Duration reply_margin{};  // A completion stays in the window for this much longer.
    Cost reserved_price{};    // What the reservation may complete in one window.
    BrokerPlacement brokers;
    TimePoint charge_time;   // Of the latest attempt.
    bool is_active = false;  // In `active_`.

    // The owner sets these.
    Cost waiting_price{};  // Of the charges that wait for limit share.
    double share = 1;      // The holder's part of the tenant's load, or 0 if the tenant uses about all of its limit.

    [[nodiscard]] LimitShare to_limit_share(Cost price) const;
  };

  // `maps` holds a map with groups, and outlives this object. `on_confirmed` runs after a tenant's claim took effect,
  // and must not change this object.
  ClaimHolder(GatewayId id, MapClient& maps, const std::function<void(TenantId)>& on_confirmed);

  std::shared_ptr<Entry> set_tenant(TenantId tenant, const TenantPolicy& policy);
  void remove_tenant(TenantId tenant);
  void set_policy_version(std::uint64_t version);

  // For the group at `index` of `select_claim_groups`.
  RateLimitSession& get_session(std::size_t index) { return sessions_[index]; }
  [[nodiscard]] const RateLimitSession& get_session(std::size_t index) const { return sessions_[index]; }
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.size(); }

  // Charges `price` to the account if the claim has room for it, and otherwise asks for a larger claim. Returns the
  // amount that was charged. `entry` has a limit.
  std::optional<LimitShare> try_charge(Entry& entry, Cost price);

  // Charges `price` even if it exceeds the claim, which is then announced at once.
  LimitShare force_charge(Entry& entry, Cost price);

 private:
  struct ActiveTenant {
    TenantId id = 0;
    TimePoint scan_time;
  };

  Entry* find_limited_entry(TenantId tenant);
  void update_limit_share(Entry& entry, TimePoint now) const;
  void accept_raise(const RateLimitSession& session, const LimitRaise& raise);
  void prepare_charge(Entry& entry, TimePoint now);
  void set_headroom(Entry& entry, TimePoint now) const;
  void set_standing_claim(Entry& entry, TimePoint now) const;
  void scan_tenants();

  MapClient& maps_;
  Runtime& runtime_;
  DiskProfile profile_;
  bool is_broker_;
  std::deque<RateLimitSession> sessions_;
  absl::flat_hash_map<TenantId, std::shared_ptr<Entry>> entries_;
  std::vector<ActiveTenant> active_;
  Timer scan_timer_;
};

}  // namespace tierq::share
