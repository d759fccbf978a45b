#pragma once

#include <functional>
#include <memory>

#include "control/client/map_client.h"
#include "control/placement/tenant.h"
#include "tierq/qos/spare_ledger.h"

namespace tierq {

// This gateway's part of a tenant's policy. It follows demand, and the parts of all gateways sum to about the whole.
struct Share {
  qos::Rate reservation;              // Includes the published margin.
  double weight = 1;                  // Positive.
  bool is_below_reservation = false;  // The tenant asks for less than its reservation.
};

// The outcome of an attempt to acquire tokens.
struct Acquisition {
  bool granted = false;

  // If not granted: when to try again, unless the listener runs first. `kNever` means only after the listener.
  TimePoint retry_time = kNever;
};

// The limit tokens of one request in flight.
struct LimitPermit {
  TenantId tenant = 0;
  Cost cost{};
  std::uint64_t generation = 0;  // Set by `ShareClient`; 0 while the permit holds no tokens.
  bool is_reserved = false;      // Set by `ShareClient`: the reservation paid for the permit.
};

// Gives one gateway its part of each tenant's reservation, weight and limit; docs/shares.md describes the protocol.
// Every method is synchronous and takes constant time. No cost may exceed `get_max_stripe_price`. Methods that take a
// tenant require an earlier `set_tenant`, except those that take a permit, which also work after `remove_tenant`.
class ShareClient {
 public:
  // `maps` holds a map with groups, and outlives this object.
  ShareClient(MapClient& maps, Runtime& runtime);
  ShareClient(const ShareClient&) = delete;
  ShareClient& operator=(const ShareClient&) = delete;
  ~ShareClient();

  // `listener` runs from the event loop, never inside a method of this class, when a refused acquisition of the tenant
  // may succeed earlier than its `retry_time`. It may call any method.
  void set_listener(std::function<void(TenantId)> listener);

  // `source` adds to each report what the tenant's `qos::SpareLedger` needs. It must not call this object.
  void set_spare_source(std::function<std::optional<qos::SpareReport>(TenantId)> source);

  // Reports the tenant soon, unless a report is outstanding. The listener runs after the reply in either case.
  void request_report(TenantId tenant, bool is_urgent);

  // The reply to the tenant's latest `qos::SpareReport`, once. The listener runs when there is one.
  std::optional<qos::SpareReply> take_spare_reply(TenantId tenant);

  // The node that runs the `qos::SpareCoordinator`.
  NodeId select_coordinator();

  // The gateways that hold a lease in the claim group of `tenant`, whether or not they serve it. 0 before the first
  // reply.
  [[nodiscard]] std::uint32_t get_gateway_count(TenantId tenant) const;

  // Adds a tenant or changes its policy.
  void set_tenant(TenantId tenant, const TenantPolicy& policy);
  void remove_tenant(TenantId tenant);

  // Call with each change of the tenants. `version` orders the gateways' copies of the tenant table.
  void set_policy_version(std::uint64_t version);

  // Call once for every request that arrives, whether it is then admitted, queued or refused.
  void record_demand(TenantId tenant, Cost cost);

  // Call whenever the total cost of the tenant's requests that wait for admission changes.
  void set_backlog(TenantId tenant, Cost queued_cost);

  [[nodiscard]] Share get_share(TenantId tenant) const;

  // Decides whether a request is served under the reservation, and charges `cost` to it if so. Use this instead of a
  // bucket filled at `Share::reservation`: it also covers a tenant's first request, load that moves between gateways,
  // and reservations too small to divide. Call it after `try_acquire_limit` succeeded for the same
  // request, and before that is called for the tenant's next one.
  Acquisition try_acquire_reservation(TenantId tenant, Cost cost);

  // Makes the tenant's reservation tokens come from its pool for a while, and not on credit.
  void suspend_credit(TenantId tenant);

  // Returns tokens from `try_acquire_reservation` that bought no service.
  void refund_reservation(TenantId tenant, Cost cost);

  // Succeeds if `permit` holds valid limit tokens for `permit.cost` or can take them now. Call it until it succeeds
  // before admitting a request, and again directly before the successful reply: tokens become invalid when the lease
  // expires. Always succeeds for a tenant without a limit.
  Acquisition try_acquire_limit(LimitPermit& permit);

  // Ends the request, after its reply. The tokens are refunded unless `completed`. Does nothing if `permit` holds none.
  void release_limit(LimitPermit& permit, bool completed);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tierq
