#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/result.h"
#include "scheduling/share/messages.h"

namespace tierq::share {

// The gateways' claims in one group, as one arbiter stores them or as a gateway merges them from several arbiters.
class ClaimTable {
 public:
  // Renews the gateway's lease unless changes before `changes.base_sequence` are missing. Returns whether the table
  // advanced to `changes.sequence`. Fails, without any effect, if a claim is out of range or the table has
  // `kMaxGatewayCount` other gateways.
  Result<bool> write_claims(GatewayId gateway, const ClaimChanges& changes, TimePoint now,
                            Duration lease = kLeaseDuration);

  // The version is neither stored nor copied. Does nothing for an unknown gateway.
  void set_policy_version(GatewayId gateway, std::uint64_t version);

  // Takes time linear in the tenants of `request`, and in the gateways too with `list_peers` or after a lease has begun
  // or may have ended. `now` never decreases.
  [[nodiscard]] WriteClaims::Reply read_claims(const WriteClaims& request, TimePoint now);

  // One page of the gateways whose ids exceed `last_gateway`. Empty after the last page.
  [[nodiscard]] ClaimList copy_claims(GatewayId last_gateway, TimePoint now) const;

  // Requires a gateway that is in the table.
  [[nodiscard]] ClaimChanges get_all_changes(GatewayId gateway) const;
  [[nodiscard]] std::vector<GatewayId> list_gateways() const;

  // Keeps, for each gateway, the later claims and the later expiry of this table and `list`.
  void merge_claims(const ClaimList& list, TimePoint now);

  // An upper bound on the profile of the gateways' completions at `now`, with those that they may add.
  [[nodiscard]] qos::LimitShareProfile sum_claims(TenantId tenant, TimePoint now) const;

  // Removes and returns the gateways whose claims no longer affect any window.
  std::vector<GatewayId> expire_gateways(TimePoint now);

 private:
  struct GatewayEntry {
    std::uint64_t sequence = 0;
    std::uint64_t policy_version = 0;
    TimePoint hold_expiry = TimePoint::min();
    absl::btree_map<TenantId, TenantClaim> claims;  // None has a limit share of zero.
  };

  struct ClaimSum {
    qos::LimitShareProfile bounds{};
    std::uint64_t digest = 0;

    void add_claim(GatewayId gateway, const TenantClaim& claim, int sign);
  };

  struct LeaseSummary {
    TimePoint expiry = TimePoint::min();  // No lease ends earlier.
    std::uint32_t gateway_count = 0;
    std::uint64_t policy_version = 0;
    bool has_expired_claims = false;
  };

  const LeaseSummary& summarize_leases(TimePoint now);
  void store_claims(GatewayId gateway, GatewayEntry& entry, const std::vector<TenantClaim>& claims);
  void clear_claims(GatewayId gateway, GatewayEntry& entry);
  void update_total(GatewayId gateway, const TenantClaim& claim, int sign);

  absl::btree_map<GatewayId, GatewayEntry> gateways_;
  absl::flat_hash_map<TenantId, ClaimSum> totals_;  // Over all gateways.
  LeaseSummary leases_;
};

}  // namespace tierq::share
