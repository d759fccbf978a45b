#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <list>

#include "control/placement/tenant.h"
#include "scheduling/share/quota_session.h"

namespace tierq::share {

// Makes one gateway's completions stay within its claims, which keeps every tenant's limit whatever the sequencers do.
class QuotaClient {
 public:
  // The quota of one request in flight.
  struct Permit {
    TenantId tenant = 0;
    Quota amount = 0;
    std::uint64_t generation = 0;  // Of the account when `amount` was acquired, or 0.
  };

  // `maps` holds a map with groups, and outlives this object.
  QuotaClient(GatewayId gateway, MapClient& maps);

  void set_tenant(TenantId tenant, const TenantPolicy& policy);
  void remove_tenant(TenantId tenant);
  void set_policy_version(std::uint64_t version);

  // The gateways that hold a lease, or 0 before the first reply.
  [[nodiscard]] std::uint32_t get_gateway_count() const { return sessions_.front().get_gateway_count(); }

  // Makes `permit` cover `price` if that needs no wait. A permit lapses with the lease, so a request calls this before
  // it starts and again directly before its reply. `is_throttled`: the tenant uses about all of its limit.
  bool try_acquire_quota(Permit& permit, Cost price, bool is_throttled);

  // Waits until `try_acquire_quota` succeeds, and yields false at `deadline`. Requests that have started go first.
  Task<bool> wait_for_quota(Permit& permit, Cost price, bool has_started, TimePoint deadline);

  void release_quota(Permit& permit, bool is_completed);

  // How long the disks have to hold the tenant's I/O back. It is positive only if this gateway alone has exceeded the
  // limit, so only if the claims fail.
  Duration get_limit_delay(TenantId tenant);

 private:
  struct Waiter {
    Signal signal;
    Cost price{};
  };

  struct Entry {
    QuotaSession* session = nullptr;
    QuotaAccount* account = nullptr;
    double quota_per_nanosecond = 0;  // Zero without a limit.
    Cost reserved_price{};            // What the reservation may complete in one window.
    std::list<Waiter*> waiters;
    Cost waiting_price{};
    bool is_throttled = false;
    bool is_active = false;  // In `active_`.
  };

  struct ActiveTenant {
    TenantId id = 0;
    TimePoint scan_time;
  };

  Entry* find_limited_entry(TenantId tenant);
  bool acquire_quota(Entry& entry, Permit& permit, Cost price);
  void notify_waiter(TenantId tenant);
  void set_headroom(Entry& entry, TimePoint now) const;
  void scan_tenants();

  Runtime& runtime_;
  DiskProfile profile_;
  std::deque<QuotaSession> sessions_;
  absl::node_hash_map<TenantId, std::shared_ptr<Entry>> entries_;  // A waiter keeps its entry alive.
  std::vector<ActiveTenant> active_;
  Timer scan_timer_;
};

}  // namespace tierq::share
