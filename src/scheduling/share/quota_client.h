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
  // `maps` holds a map with groups, and outlives this object.
  QuotaClient(GatewayId gateway, MapClient& maps);

  void set_tenant(TenantId tenant, const TenantPolicy& policy);
  void remove_tenant(TenantId tenant);
  void set_policy_version(std::uint64_t version);

  // The gateways that hold a lease, or 0 before the first reply.
  [[nodiscard]] std::uint32_t get_gateway_count() const { return sessions_.front().get_gateway_count(); }

  // Counts a completion if the claim has room for it. The reply must follow without a suspension. `share` is this
  // gateway's part of the tenant's load, or 0 if the tenant uses about all of its limit.
  bool try_charge_quota(TenantId tenant, Cost price, double share);

  // The same after the earlier waiters. Yields false at `deadline`.
  Task<bool> wait_for_quota(TenantId tenant, Cost price, TimePoint deadline);

  // Whether replies wait for quota that other gateways or earlier completions hold. New work would only join them.
  [[nodiscard]] bool is_exhausted(TenantId tenant);

  // How long the disks have to hold the tenant's I/O back. It is positive only if this gateway alone has exceeded the
  // limit, so only if the claims fail.
  Duration get_limit_delay(TenantId tenant);

 private:
  struct Entry {
    QuotaSession* session = nullptr;
    QuotaAccount* account = nullptr;
    double quota_per_nanosecond = 0;  // Zero without a limit.
    Cost reserved_price{};            // What the reservation may complete in one window.
    std::list<Signal*> waiters;
    Cost waiting_price{};
    double share = 1;
    bool is_active = false;  // In `active_`.
  };

  struct ActiveTenant {
    TenantId id = 0;
    TimePoint scan_time;
  };

  Entry* find_limited_entry(TenantId tenant);
  bool charge_quota(TenantId tenant, Entry& entry, Cost price);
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
