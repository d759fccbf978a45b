#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "control/placement/tenant.h"
#include "scheduling/share/rate_limit/claim_holder.h"
#include "scheduling/share/rate_limit/token_client.h"

namespace tierq::share {

// Pays for each of one gateway's completions with a broker's tokens or, among few gateways, with its own claim. That
// keeps every tenant's limit whatever the sequencers do.
class RateLimitClient {
  struct Entry;

 public:
  // Counts an admitted request as one that will need limit share, until it is destroyed.
  class PendingRequest {
   public:
    PendingRequest() = default;
    PendingRequest(const PendingRequest&) = delete;
    PendingRequest& operator=(const PendingRequest&) = delete;
    ~PendingRequest();

    // The gateway acquires tokens for `price` while the request runs. Set it to zero before the request's charge.
    void set_expected_price(Cost price);

   private:
    friend class RateLimitClient;

    RateLimitClient* client_ = nullptr;
    std::shared_ptr<Entry> entry_;
    Cost admitted_price_{};
    Cost expected_price_{};
  };

  // `maps` holds a map with groups, and outlives this object.
  RateLimitClient(GatewayId gateway, MapClient& maps);

  // These include the accounts of the tenant's classes, which the later methods take as tenants.
  void set_tenant(TenantId tenant, const TenantPolicy& policy);
  void remove_tenant(TenantId tenant);
  void set_policy_version(std::uint64_t version);

  // For the group at `index` of `select_claim_groups`.
  void set_activity_hooks(std::size_t index, RateLimitSession::ActivityHooks hooks);

  // The gateways that hold a lease, or 0 before the first reply.
  [[nodiscard]] std::uint32_t get_gateway_count() const { return claims_.get_session(0).get_gateway_count(); }

  // Counts a completion if the tokens or the claim have room for it. The reply must follow without a suspension.
  // `share` is this gateway's part of the tenant's load, or 0 if the tenant uses about all of its limit. A reply that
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

  // `request` is unused, and is destroyed before this object.
  void add_pending_request(TenantId tenant, Cost price, PendingRequest& request);

  // How long the disks have to hold the tenant's I/O back. It is positive only if this gateway alone has exceeded the
  // limit, so only if the claims fail.
  Duration get_limit_delay(TenantId tenant);

 private:
  using WaitQueue = std::list<Signal*>;

  struct Entry {
    std::shared_ptr<ClaimHolder::Entry> claim;
    std::optional<double> limit;
    Duration burst{};
    WaitQueue replies;
    std::ptrdiff_t overtaking_count = 0;  // They are the first of `replies`.
    WaitQueue admissions;
    Cost first_price{};     // Of the first of `replies`, once it has lacked tokens.
    Cost pending_price{};   // The admitted prices of the pending requests.
    Cost expected_price{};  // Their expected prices.
  };

  struct UnsentReply {
    TenantId tenant = 0;
    LimitShare amount = 0;  // Of the gateway's own claim.
    Cost token_price{};
    TimePoint charge_time;
  };

  void set_account(TenantId account, const TenantPolicy& policy);
  void remove_account(TenantId account);
  Entry* find_limited_entry(TenantId tenant);
  void update_gateway_count();
  bool check_resume(TenantId tenant);
  void update_demand(const Entry& entry);
  bool charge_limit_share(Entry& entry, Cost price);
  void add_unsent_reply(UnsentReply reply);
  void record_sent_replies();
  [[nodiscard]] bool lacks_limit_share(const Entry& entry, TimePoint deadline) const;
  Task<bool> wait_in_queue(const Entry& entry, WaitQueue& queue, WaitQueue::iterator next, TimePoint deadline,
                           std::function<bool()> try_proceed);
  void notify_waiters(TenantId tenant);

  MapClient& maps_;
  Runtime& runtime_;
  ClaimHolder claims_;
  TokenClient tokens_;
  std::uint32_t max_gateway_count_ = 0;
  bool uses_brokers_ = false;
  absl::flat_hash_map<TenantId, std::shared_ptr<Entry>> entries_;  // A request keeps its entry alive.
  std::deque<UnsentReply> unsent_replies_;
  Timer reply_timer_;
};

}  // namespace tierq::share
