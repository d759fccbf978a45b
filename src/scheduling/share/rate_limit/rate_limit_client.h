#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <list>

#include "control/placement/tenant.h"
#include "scheduling/share/rate_limit/rate_limit_session.h"
#include "scheduling/share/rate_limit/window_limit.h"

namespace tierq::share {

// Makes one gateway's completions stay within its claims, which keeps every tenant's limit whatever the sequencers do.
class RateLimitClient {
 public:
  // Counts an admitted request as one that will need limit share, until it is destroyed.
  using PendingRequest = std::shared_ptr<void>;

  // `maps` holds a map with groups, and outlives this object.
  RateLimitClient(GatewayId gateway, MapClient& maps);

  void set_tenant(TenantId tenant, const TenantPolicy& policy);
  void remove_tenant(TenantId tenant);
  void set_policy_version(std::uint64_t version);

  // For the group at `index` of `select_claim_groups`.
  void set_activity_hooks(std::size_t index, RateLimitSession::ActivityHooks hooks) {
    sessions_[index].set_activity_hooks(std::move(hooks));
  }

  // The gateways that hold a lease, or 0 before the first reply.
  [[nodiscard]] std::uint32_t get_gateway_count() const { return sessions_.front().get_gateway_count(); }

  // Counts a completion if the claim has room for it. The reply must follow without a suspension. `share` is this
  // gateway's part of the tenant's load, or 0 if the tenant uses about all of its limit. A reply that
  // `overtakes` waits only behind others that do.
  bool try_charge_limit_share(TenantId tenant, Cost price, double share, bool overtakes = false);

  // The same after the earlier waiters. Yields false at `deadline`.
  Task<bool> wait_for_limit_share(TenantId tenant, Cost price, TimePoint deadline, bool overtakes = false);

  // Call directly after one of these has succeeded. The reply then follows the destruction of the result instead.
  [[nodiscard]] std::shared_ptr<void> defer_reply(TenantId tenant);

  // Whether replies wait for limit share, and the pending requests need all that will leave the window in time for a
  // request with `deadline`. Until then new work goes on, so that a reply is ready whenever limit share is.
  [[nodiscard]] bool is_exhausted(TenantId tenant, TimePoint deadline);

  // Waits behind the earlier callers until that ends. Yields false at `refusal_time`.
  Task<bool> wait_for_admission(TenantId tenant, TimePoint deadline, TimePoint refusal_time);

  [[nodiscard]] PendingRequest add_pending_request(TenantId tenant, Cost price);

  // How long the disks have to hold the tenant's I/O back. It is positive only if this gateway alone has exceeded the
  // limit, so only if the claims fail.
  Duration get_limit_delay(TenantId tenant);

 private:
  using WaitQueue = std::list<Signal*>;

  struct Entry {
    RateLimitSession* session = nullptr;
    RateLimitAccount* account = nullptr;
    WindowLimit limit;
    double limit_share_nanoseconds = 0;  // The price that `kWholeLimitShare` stands for in the account.
    TimePoint limit_share_update_time;
    Duration reply_margin{};
    Cost reserved_price{};  // What the reservation may complete in one window.
    WaitQueue replies;
    std::ptrdiff_t overtaking_count = 0;  // They are the first of `replies`.
    WaitQueue admissions;
    Cost waiting_price{};  // Of `replies`.
    Cost pending_price{};
    double share = 1;
    bool is_active = false;  // In `active_`.

    [[nodiscard]] LimitShare to_limit_share(Cost price) const;
  };

  struct ActiveTenant {
    TenantId id = 0;
    TimePoint scan_time;
  };

  struct UnsentReply {
    TenantId tenant = 0;
    LimitShare amount = 0;
    TimePoint charge_time;
  };

  Entry* find_limited_entry(TenantId tenant);
  void update_limit_share(Entry& entry, TimePoint now) const;
  void accept_raise(const RateLimitSession& session, const LimitRaise& raise);
  bool check_resume(TenantId tenant);
  bool charge_limit_share(TenantId tenant, Entry& entry, Cost price);
  void add_unsent_reply(TenantId tenant, LimitShare amount);
  void record_sent_replies();
  [[nodiscard]] bool lacks_limit_share(const Entry& entry, TimePoint deadline) const;
  Task<bool> wait_in_queue(const Entry& entry, WaitQueue& queue, WaitQueue::iterator next, TimePoint deadline,
                           std::function<bool()> try_proceed);
  void notify_waiters(TenantId tenant);
  void set_headroom(Entry& entry, TimePoint now) const;
  void scan_tenants();

  MapClient& maps_;
  Runtime& runtime_;
  DiskProfile profile_;
  std::deque<RateLimitSession> sessions_;
  absl::node_hash_map<TenantId, std::shared_ptr<Entry>> entries_;  // A request keeps its entry alive.
  std::vector<ActiveTenant> active_;
  std::deque<UnsentReply> unsent_replies_;
  Timer scan_timer_;
  Timer reply_timer_;
};

}  // namespace tierq::share
