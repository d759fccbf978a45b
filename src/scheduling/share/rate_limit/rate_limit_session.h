#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <span>

#include "runtime/signal.h"
#include "scheduling/share/rate_limit/claim_writer.h"
#include "scheduling/share/rate_limit/rate_limit_account.h"

namespace tierq::share {

// One gateway's claims in one group, under one lease. It writes changes in batches, confirms increases against the
// other gateways' claims, and renews the lease.
class RateLimitSession {
 public:
  // `on_confirmed` runs after a tenant's claim took effect. Before the first one does, `on_raise` runs for each recent
  // raise that a member knows. `update_account` sets the capacities of an account before its claim is announced or
  // confirmed. They must not change this object.
  RateLimitSession(GatewayId gateway, GroupId group, MapClient& maps, std::function<void(TenantId)> on_confirmed,
                   std::function<void(const LimitRaise&)> on_raise, std::function<void(TenantId)> update_account);

  // The renewals carry the lists of active tenants, as `qos::SequencerClient` gives and takes them.
  struct ActivityHooks {
    std::function<std::optional<std::vector<qos::TenantDemand>>()> list_tenants;
    std::function<void(std::span<const qos::TenantDemand>)> accept_counts;
  };
  void set_activity_hooks(ActivityHooks hooks) { activity_hooks_ = std::move(hooks); }

  // `hook` runs after each write that has renewed the lease.
  void set_renewal_hook(std::function<void()> hook) { on_renewal_ = std::move(hook); }

  // The session sends nothing before the first call.
  void start_renewals();

  // If not, the session renews its lease only while it has a claim or a list of active tenants.
  void set_needs_lease(bool needs_lease);

  // Lets a round take most of a lease. A delayed write may then prolong the claims of a dead holder by that much.
  void allow_slow_rounds() { allows_slow_rounds_ = true; }

  // Of a broker: the round trip to one of its gateways, whose tokens need a part of the lease.
  void record_gateway_round_trip(Duration time, TimePoint now);

  // What the next write asks for.
  [[nodiscard]] Duration get_lease_duration(TimePoint now) const;

  void set_policy_version(std::uint64_t version) { policy_version_ = version; }

  // Creates the account on first use. The reference is valid until `remove_tenant`.
  RateLimitAccount& get_account(TenantId tenant) { return entries_[tenant].account; }
  void remove_tenant(TenantId tenant);

  // The gateways that hold a lease in this group, or 0 before the first reply.
  [[nodiscard]] std::uint32_t get_gateway_count() const { return gateway_count_; }

  // The members may lack the claims on completions before this time.
  [[nodiscard]] TimePoint get_history_start() const { return history_start_; }

  [[nodiscard]] bool has_lease() const { return lease_expiry_ != kNever; }

  // In the past if there is no lease.
  [[nodiscard]] TimePoint get_lease_expiry() const { return has_lease() ? lease_expiry_ : TimePoint::min(); }

  // Whether a write is taking much longer than usual, or `is_stale`.
  [[nodiscard]] bool is_failing(TimePoint now) const {
    return write_start_time_ < now - kRoundTimeout - (4 * writer_.get_round_trip_time()) || is_stale(now);
  }

  // Whether a member has had a newer tenant table for `kRoundTimeout`.
  [[nodiscard]] bool is_stale(TimePoint now) const {
    return policy_version_ < awaited_policy_version_ && stale_time_ < now - kRoundTimeout;
  }

  // Revokes all claims if the lease has expired. Call before every use of an account's claim.
  void check_lease(TimePoint now) {
    if (now >= lease_expiry_) [[unlikely]] {
      revoke_claims();
    }
  }

  // Whether this process has just been paused for longer than a lease, and has not yet confirmed that its tenant table
  // is current. A tenant may have got its first limit meanwhile.
  bool check_resume(TimePoint now);

  // Includes the tenant in a write if its account needs a change. With `is_urgent`, that is the next possible write.
  void schedule_change(TenantId tenant, bool is_urgent = false);

 private:
  struct Entry {
    RateLimitAccount account;
    bool scheduled = false;
  };

  void revoke_claims();
  bool can_skip_renewal(TimePoint now);
  [[nodiscard]] TimePoint get_poll_time() const;
  Task<> run_writes();
  std::vector<TenantId> announce_claims();
  Task<std::vector<WriteClaims::Reply>> write_claims(std::vector<TenantId> tenants, bool list_peers);
  void record_contention(const std::vector<TenantId>& tenants);
  bool synchronize_policies(const std::vector<WriteClaims::Reply>& replies, TimePoint send_time);
  Task<bool> commit_claims(std::vector<TenantId>& tenants);
  void confirm_claim(TenantId tenant, const std::optional<qos::LimitShareProfile>& peer_bounds);

  MapClient& maps_;
  Runtime& runtime_;
  std::function<void(TenantId)> on_confirmed_;
  std::function<void(const LimitRaise&)> on_raise_;
  std::function<void(TenantId)> update_account_;
  std::function<void()> on_renewal_;
  ActivityHooks activity_hooks_;
  ClaimWriter writer_;
  absl::node_hash_map<TenantId, Entry> entries_;
  std::vector<TenantId> scheduled_;
  TimePoint due_time_ = kNever;  // The earliest over `scheduled_`.
  TimePoint lease_start_time_;
  TimePoint history_start_ = TimePoint::min();
  TimePoint running_time_ = kNever;               // The start of the latest write, or the end of the latest pause.
  TimePoint resume_deadline_ = TimePoint::min();  // Until this, `check_resume` returns true.
  TimePoint policy_deadline_ = TimePoint::min();  // No claim is confirmed before this.
  std::uint64_t policy_version_ = 0;
  std::uint64_t required_policy_version_ = 0;  // No claim is confirmed with an older tenant table.
  TimePoint lease_expiry_ = kNever;            // `kNever` while there is no lease, and so no claim in effect.
  std::uint64_t revocation_count_ = 0;
  std::uint32_t gateway_count_ = 0;
  TimePoint write_start_time_ = kNever;      // Of the first attempt at the current write.
  TimePoint claim_time_ = TimePoint::min();  // When the session last had a claim.
  TimePoint stale_time_;                     // When a member first reported `awaited_policy_version_`.
  std::uint64_t awaited_policy_version_ = 0;
  Duration gateway_round_trip_time_{};  // The longest recent one.
  TimePoint gateway_round_trip_expiry_ = TimePoint::min();
  Duration max_lease_;
  bool is_broker_;
  bool allows_slow_rounds_ = false;
  bool needs_lease_ = true;
  bool is_started_ = false;
  bool needs_raises_ = true;
  Signal signal_;
  TaskScope tasks_;
};

}  // namespace tierq::share
