#include "scheduling/share/rate_limit/claim_table.h"

#include <fmt/format.h>

#include "base/random.h"

namespace tierq::share {
namespace {

// A page of a copy ends with the gateway that takes it past this many claims.
constexpr std::size_t kPageClaimCount = 20'000;

}  // namespace

void ClaimTable::ClaimSum::add_claim(GatewayId gateway, const TenantClaim& claim, int sign) {
  for (std::size_t step = 0; step < qos::kProfileSize; ++step) bounds[step] += sign * claim.claim.get_bound(step);
  digest ^= mix_bits(gateway + mix_bits(claim.sequence));
}

void ClaimTable::update_total(GatewayId gateway, const TenantClaim& claim, int sign) {
  ClaimSum& total = totals_[claim.tenant];
  total.add_claim(gateway, claim, sign);
  if (total.bounds[0] == 0) totals_.erase(claim.tenant);
}

void ClaimTable::store_claims(GatewayId gateway, GatewayEntry& entry, const std::vector<TenantClaim>& claims) {
  for (const TenantClaim& claim : claims) {
    const auto [stored, is_new] = entry.claims.try_emplace(claim.tenant);
    if (!is_new) update_total(gateway, stored->second, -1);
    if (claim.claim.limit_share == 0) {
      entry.claims.erase(stored);
    } else {
      update_total(gateway, stored->second = claim, 1);
    }
  }
}

void ClaimTable::clear_claims(GatewayId gateway, GatewayEntry& entry) {
  for (const auto& [tenant, claim] : std::exchange(entry.claims, {})) update_total(gateway, claim, -1);
}

Result<bool> ClaimTable::write_claims(GatewayId gateway, const ClaimChanges& changes, TimePoint now, Duration lease) {
  for (const auto& [tenant, sequence, claim] : changes.claims) {
    if (claim.limit_share < 0 || claim.limit_share > qos::kWholeLimitShare) {
      return absl::InvalidArgumentError(fmt::format("the claim of tenant {} has limit share {}, outside [0, {}]",
                                                    tenant, claim.limit_share, qos::kWholeLimitShare));
    }
  }
  if (!gateways_.contains(gateway)) {
    if (changes.base_sequence > 0) return false;
    if (gateways_.size() >= kMaxGatewayCount) {
      return absl::UnavailableError(fmt::format("the arbiter already holds claims of {} gateways", kMaxGatewayCount));
    }
  }
  GatewayEntry& entry = gateways_[gateway];
  if (entry.sequence < changes.base_sequence) return false;
  if (entry.hold_expiry <= now) leases_ = {};
  entry.hold_expiry =
      std::max(entry.hold_expiry, now + get_hold_duration(is_broker_id(gateway) ? lease : kLeaseDuration));
  if (entry.sequence >= changes.sequence) return false;
  if (changes.base_sequence == 0) clear_claims(gateway, entry);
  store_claims(gateway, entry, changes.claims);
  entry.sequence = changes.sequence;
  return true;
}

void ClaimTable::set_policy_version(GatewayId gateway, std::uint64_t version) {
  const auto entry = gateways_.find(gateway);
  if (entry != gateways_.end() && std::exchange(entry->second.policy_version, version) != version) leases_ = {};
}

const ClaimTable::LeaseSummary& ClaimTable::summarize_leases(TimePoint now) {
  if (now < leases_.expiry) return leases_;
  leases_ = {.expiry = kNever};
  for (const auto& [gateway, entry] : gateways_) {
    if (entry.hold_expiry <= now) {
      leases_.has_expired_claims = leases_.has_expired_claims || !entry.claims.empty();
      continue;
    }
    leases_.expiry = std::min(leases_.expiry, entry.hold_expiry);
    if (is_broker_id(gateway)) continue;
    ++leases_.gateway_count;
    leases_.policy_version = std::max(leases_.policy_version, entry.policy_version);
  }
  return leases_;
}

WriteClaims::Reply ClaimTable::read_claims(const WriteClaims& request, TimePoint now) {
  const auto own = gateways_.find(request.header.gateway);
  if (own == gateways_.end()) return {};
  const LeaseSummary& leases = summarize_leases(now);
  WriteClaims::Reply reply{.sequence = own->second.sequence,
                           .gateway_count = leases.gateway_count,
                           .policy_version = leases.policy_version,
                           .has_expired_claims = leases.has_expired_claims};
  reply.totals.reserve(request.tenants.size());
  for (const TenantId tenant : request.tenants) {
    const auto total = totals_.find(tenant);
    ClaimSum others = total == totals_.end() ? ClaimSum{} : total->second;
    const auto claim = own->second.claims.find(tenant);
    if (claim != own->second.claims.end()) others.add_claim(own->first, claim->second, -1);
    reply.totals.push_back({.limit_share = others.bounds[0], .digest = others.digest});
    reply.total_claims.push_back(LimitClaim::from_profile(others.bounds));
  }
  if (request.list_contended) {
    for (const auto& [tenant, claim] : own->second.claims) {
      if (totals_.at(tenant).bounds[0] > claim.claim.limit_share) reply.contended_tenants.push_back(tenant);
    }
  }
  if (!request.list_peers) return reply;
  for (const auto& [gateway, entry] : gateways_) {
    // A reader may keep an older claim of an omitted gateway from another member, which only overestimates the sum.
    if (gateway == own->first || entry.claims.empty()) continue;
    GatewayClaims copy{.gateway = gateway, .sequence = entry.sequence, .remaining_hold = entry.hold_expiry - now};
    for (const TenantId tenant : request.tenants) {
      const auto claim = entry.claims.find(tenant);
      if (claim != entry.claims.end()) copy.claims.push_back(claim->second);
    }
    if (!copy.claims.empty()) reply.peers.push_back(std::move(copy));
  }
  return reply;
}

qos::LimitShareProfile ClaimTable::sum_claims(TenantId tenant, TimePoint now) const {
  qos::LimitShareProfile sum{};
  for (const auto& [gateway, entry] : gateways_) {
    const auto claim = entry.claims.find(tenant);
    if (claim == entry.claims.end()) continue;
    for (std::size_t step = 0; step < qos::kProfileSize; ++step)
      sum[step] += claim->second.claim.get_residual(now - entry.hold_expiry, step);
  }
  return sum;
}

ClaimChanges ClaimTable::get_all_changes(GatewayId gateway) const {
  const GatewayEntry& entry = gateways_.at(gateway);
  ClaimChanges changes{.sequence = entry.sequence};
  for (const auto& [tenant, claim] : entry.claims) changes.claims.push_back(claim);
  return changes;
}

std::vector<GatewayId> ClaimTable::list_gateways() const {
  std::vector<GatewayId> gateways;
  gateways.reserve(gateways_.size());
  for (const auto& [gateway, entry] : gateways_) gateways.push_back(gateway);
  return gateways;
}

ClaimList ClaimTable::copy_claims(GatewayId last_gateway, TimePoint now) const {
  ClaimList list;
  std::size_t claim_count = 0;
  for (auto next = gateways_.upper_bound(last_gateway); next != gateways_.end() && claim_count < kPageClaimCount;
       ++next) {
    const auto& [gateway, entry] = *next;
    list.push_back({gateway, entry.sequence, entry.hold_expiry - now, get_all_changes(gateway).claims});
    claim_count += entry.claims.size();
  }
  return list;
}

void ClaimTable::merge_claims(const ClaimList& list, TimePoint now) {
  leases_ = {};
  for (const GatewayClaims& copy : list) {
    GatewayEntry& entry = gateways_[copy.gateway];
    const Duration remaining_hold =
        std::clamp(copy.remaining_hold, -2 * qos::kPromiseWindow,
                   get_hold_duration(is_broker_id(copy.gateway) ? kMaxLeaseDuration : kLeaseDuration));
    entry.hold_expiry = std::max(entry.hold_expiry, now + remaining_hold);
    if (copy.sequence <= entry.sequence) continue;
    entry.sequence = copy.sequence;
    clear_claims(copy.gateway, entry);
    store_claims(copy.gateway, entry, copy.claims);
  }
}

std::vector<GatewayId> ClaimTable::expire_gateways(TimePoint now) {
  std::vector<GatewayId> expired;
  for (auto& [gateway, entry] : gateways_) {
    if (now - entry.hold_expiry <= kClaimLifetime - kHoldDuration) continue;
    clear_claims(gateway, entry);
    expired.push_back(gateway);
  }
  for (const GatewayId gateway : expired) gateways_.erase(gateway);
  if (!expired.empty()) leases_ = {};
  return expired;
}

}  // namespace tierq::share
