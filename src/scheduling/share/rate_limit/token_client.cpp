#include "scheduling/share/rate_limit/token_client.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tierq::share {
namespace {

// The time constant of the moving average of the spending.
constexpr double kRateSmoothingSeconds = 2;

// The successors that are asked at once whether they answer.
constexpr std::size_t kMaxProbeCount = 2;

}  // namespace

double TokenClient::Entry::get_spending_rate(TimePoint now) const {
  return spending_rate == 0 ? 0 : spending_rate * std::exp(-to_seconds(now - spend_time) / kRateSmoothingSeconds);
}

TokenClient::TokenClient(GatewayId gateway, MapClient& maps, std::function<void(TenantId)> on_grant)
    : gateway_(gateway),
      maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      stripe_price_(get_max_stripe_price(maps.get_map().disk_profile)),
      hooks_{.on_grant = std::move(on_grant), .on_debt = [this](TenantId tenant, Cost unsent_price, Cost sent_price) {
               const TimePoint now = runtime_.now();
               if (const auto entry = entries_.find(tenant); entry != entries_.end())
                 select_link(tenant, entry->second, now).add_debt(tenant, unsent_price, sent_price, now);
             }} {
  for (const GroupId group : select_claim_groups(maps.get_map())) groups_.push_back({.id = group});
}

void TokenClient::set_tenant(TenantId tenant, BrokerPlacement brokers) {
  Entry& entry = entries_[tenant];
  if (entry.link != nullptr) entry.link->return_tokens(tenant, runtime_.now());
  entry = {.brokers = brokers};
}

void TokenClient::remove_tenant(TenantId tenant) {
  set_tenant(tenant, {});
  record_sent(tenant, Cost::max());
  entries_.erase(tenant);
}

// A successor must have answered meanwhile. If the delay is this gateway's own, or the network's, then another claim
// would only add to it.
BrokerLink& TokenClient::select_link(TenantId tenant, Entry& entry, TimePoint now) {
  ClaimGroup& group = get_group(tenant);
  const std::size_t first_slot = select_broker_slot(tenant, entry.brokers, gateway_, gateway_count_, entry.turn);
  const auto get_link = [&](std::size_t rank) -> BrokerLink& {
    const std::size_t slot = (first_slot + rank) % kGroupSize;
    std::unique_ptr<BrokerLink>& link = group.links[slot];
    if (!link) link = std::make_unique<BrokerLink>(group.id, slot, maps_, policy_version_, hooks_);
    return *link;
  };
  BrokerLink& first = get_link(0);
  if (first.check_usable(now)) return first;
  for (std::size_t rank = 1, probe_count = 0; rank < kGroupSize && probe_count < kMaxProbeCount; ++rank) {
    BrokerLink& link = get_link(rank);
    if (!link.check_usable(now)) continue;
    if (link.check_answered_since(first.get_unusable_time(), now)) return link;
    ++probe_count;
  }
  return first;
}

void TokenClient::set_demand(TenantId tenant, TokenDemand demand) {
  const TimePoint now = runtime_.now();
  Entry& entry = entries_.at(tenant);
  // A turn lasts many round trips, and until a reply has been paid for, because the next one starts without tokens.
  if (entry.brokers.rotates && entry.spend_time > entry.turn_start &&
      entry.turn_start <
          now - std::max<Duration>(qos::kProfileStep / kGroupSize, 16 * entry.link->get_round_trip_time())) {
    ++entry.turn;
    entry.turn_start = now;
  }
  if (entry.link == nullptr || demand.waiting_price + demand.expected_price > Cost{}) {
    BrokerLink* previous_link = std::exchange(entry.link, &select_link(tenant, entry, now));
    if (previous_link != nullptr && previous_link != entry.link) previous_link->return_tokens(tenant, now);
  }
  // Less than a stripe would rarely save a message. A running read may turn out to cost a stripe.
  const Cost spending = estimate_spending(tenant, kRenewalInterval);
  const Cost price_margin = demand.expected_price > Cost{} ? stripe_price_ : Cost{};
  demand.prefetch_price =
      !demand.is_under_limit ? Cost{} : price_margin + (spending < stripe_price_ / 2 ? Cost{} : spending);
  entry.link->check_lease(now);
  entry.link->set_demand(tenant, demand, now);
}

bool TokenClient::try_spend(TenantId tenant, Cost price) {
  const TimePoint now = runtime_.now();
  Entry& entry = entries_.at(tenant);
  if (entry.link == nullptr) return false;
  entry.link->check_lease(now);
  ClaimGroup& group = get_group(tenant);
  if (entry.link->has_lease(now) || group.refusal_time < now - kRenewalInterval) group.refusal_start = now;
  group.refusal_time = now;
  if (!entry.link->try_spend(tenant, price, now)) return false;
  entry.spending_rate = entry.get_spending_rate(now) + (qos::to_double(price) / kRateSmoothingSeconds);
  entry.spend_time = now;
  return true;
}

// A tenant's unsent replies are interchangeable, so any link that has some may report this one.
void TokenClient::record_sent(TenantId tenant, Cost price) {
  const TimePoint now = runtime_.now();
  const ClaimGroup& group = get_group(tenant);
  for (const std::unique_ptr<BrokerLink>& link : group.links) {
    if (link) link->check_lease(now);
  }
  for (const std::unique_ptr<BrokerLink>& link : group.links) {
    if (link && price > Cost{}) price = link->record_sent(tenant, price, now);
  }
}

bool TokenClient::is_exhausted(TenantId tenant) const {
  const BrokerLink* link = entries_.at(tenant).link;
  return link != nullptr && link->is_exhausted(tenant, runtime_.now());
}

bool TokenClient::is_stalled(TenantId tenant) const {
  const ClaimGroup& group = groups_[get_shard_index(tenant, groups_.size())];
  const TimePoint now = runtime_.now();
  return group.refusal_time > now - kRenewalInterval && group.refusal_start < group.refusal_time - kRoundTimeout;
}

Cost TokenClient::estimate_spending(TenantId tenant, Duration duration) const {
  return Cost(std::llround(entries_.at(tenant).get_spending_rate(runtime_.now()) * to_seconds(duration)));
}

}  // namespace tierq::share
