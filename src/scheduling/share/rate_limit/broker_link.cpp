#include "scheduling/share/rate_limit/broker_link.h"

#include <algorithm>
#include <utility>

#include "control/placement/price.h"

namespace tierq::share {
namespace {

// The least silence after which the next broker is asked. It leaves that broker time for its first claim within the
// 100 ms that a reserved request may be late.
constexpr Duration kMinSilenceTimeout = 30ms;

// The longest that the demand of a running request waits for others to share its message.
constexpr Duration kMaxBatchDelay = 25ms;

// Tokens that were acquired early are returned if none of the tenant's requests has begun or ended for this long.
constexpr Duration kPrefetchLifetime = 2 * kRenewalInterval;

// A broker that is much slower than the other members for the first of these is avoided for one to two of the
// second. The members' estimates take about a second to follow a delay of the gateway's own link.
constexpr Duration kSlowBrokerTimeout = 1500ms;
constexpr Duration kSlowBrokerDelay = 5s;

constexpr int kMaxBackoffExponent = 10;

}  // namespace

BrokerLink::BrokerLink(GroupId group, std::size_t slot, MapClient& maps, const std::uint64_t& policy_version,
                       const Hooks& hooks)
    : group_(group),
      slot_(slot),
      maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      policy_version_(policy_version),
      hooks_(hooks),
      stripe_price_(get_max_stripe_price(maps.get_map().disk_profile)),
      io_time_(maps.get_map().disk_profile.io_time),
      max_lease_(get_max_lease(maps.get_map())),
      timer_(runtime_.get_timers(), [this] { send_exchange(); }) {}

bool BrokerLink::check_usable(TimePoint now) {
  const bool is_usable = now >= usable_time_ && get_peer().check_responsive(std::max(kMinSilenceTimeout, 4 * io_time_) +
                                                                            (4 * round_trip_time_));
  unusable_time_ = is_usable ? kNever : std::min(unusable_time_, now);
  return is_usable;
}

bool BrokerLink::check_answered_since(TimePoint time, TimePoint now) {
  if (answered_time_ >= time) return true;
  Call& probe = calls_[kCallCount];
  // The wait for its reply doubles with each attempt.
  if (probe.send_time >= time &&
      now - probe.send_time < std::clamp(probe.send_time - time, kMinSilenceTimeout, kLeaseDuration))
    return false;
  probe.send_time = now;
  probe.scope.emplace(maps_.get_client(), *this).start_call(kCallCount, get_peer(), {.group = group_});
  return false;
}

BrokerLink::Flow& BrokerLink::activate_flow(TenantId tenant, TimePoint now) {
  // The next request of an idle session could arrive after the broker has ended it.
  if (active_flows_.empty() && now + (2 * kRenewalInterval) + round_trip_time_ >= session_expiry_) end_session(now);
  if (session_ == 0) {
    session_ = runtime_.get_random().draw_bits() | 1U;
    session_expiry_ = now + compute_lease(round_trip_time_, max_lease_);
  }
  Flow& flow = flows_[tenant];
  flow.report.tenant = tenant;
  if (!std::exchange(flow.is_active, true)) active_flows_.push_back(&flow);
  return flow;
}

void BrokerLink::record_change(Flow& flow, TimePoint now) {
  flow.change_sequence = sequence_ + 1;
  // Other gateways may wait for what the change frees.
  schedule_exchange(now + (flow.is_exhausted(now) ? kRetryDelay : kRenewalInterval));
}

// The broker counts the tokens that it has granted as completed at the end of the lease, which covers the replies that
// have been sent by now. The demands move to the next session.
void BrokerLink::end_session(TimePoint now) {
  std::vector<Flow> flows;
  flows.reserve(active_flows_.size());
  for (const Flow* flow : std::exchange(active_flows_, {})) flows.push_back(*flow);
  flows_.clear();
  session_ = incarnation_ = 0;
  lease_expiry_ = TimePoint::min();
  session_expiry_ = due_time_ = kNever;
  first_sequence_ = sequence_ + 1;
  for (const Flow& flow : flows) {
    if (flow.get_required_price(now) > Cost{}) set_demand(flow.report.tenant, flow.demand, now);
  }
  for (const Flow& flow : flows) {
    const Cost unsent_price = flow.report.spent_total - flow.report.sent_total;
    const Cost sent_price = std::clamp(-flow.get_balance(), Cost{}, flow.report.sent_total);
    if (unsent_price + sent_price > Cost{}) hooks_.on_debt(flow.report.tenant, unsent_price, sent_price);
  }
}

void BrokerLink::set_demand(TenantId tenant, const TokenDemand& demand, TimePoint now) {
  Flow& flow = activate_flow(tenant, now);
  flow.demand = demand;
  flow.demand_expiry = now + kPrefetchLifetime + (4 * round_trip_time_);
  schedule_exchange(now + kRenewalInterval);
  schedule_demand(flow, now);
}

// A running request needs its tokens only after its I/O and a round trip.
void BrokerLink::schedule_demand(const Flow& flow, TimePoint now) {
  const bool is_call_pending = sequence_ > std::max(answered_sequence_, first_sequence_ - 1);
  const Cost requested_price = is_call_pending ? flow.report.required_total - flow.granted_total : Cost{};
  const Cost covered_price = flow.get_balance() + std::max(requested_price, Cost{});
  if (flow.demand.waiting_price > Cost{} &&
      (covered_price < flow.demand.first_price || (!is_call_pending && !has_lease(now)) ||
       (requested_price > Cost{} && !flow.report.has_waiting_reply && flow.is_exhausted(now)))) {
    schedule_exchange(now);
  } else if (covered_price < flow.get_required_price(now)) {
    schedule_exchange(now + std::min(io_time_, kMaxBatchDelay));
  }
}

bool BrokerLink::try_spend(TenantId tenant, Cost price, TimePoint now) {
  const auto flow = flows_.find(tenant);
  if (now >= lease_expiry_ || flow == flows_.end() || flow->second.get_balance() < price) return false;
  flow->second.report.spent_total += price;
  record_change(flow->second, now);
  return true;
}

Cost BrokerLink::record_sent(TenantId tenant, Cost price, TimePoint now) {
  const auto entry = flows_.find(tenant);
  if (entry == flows_.end()) return price;
  Flow& flow = entry->second;
  const Cost sent_price = std::min(price, flow.report.spent_total - flow.report.sent_total);
  if (sent_price == Cost{}) return price;
  flow.report.sent_total += sent_price;
  flow.sent_time = now;
  record_change(flow, now);
  return price - sent_price;
}

void BrokerLink::add_debt(TenantId tenant, Cost unsent_price, Cost sent_price, TimePoint now) {
  Flow& flow = activate_flow(tenant, now);
  flow.report.spent_total += unsent_price + sent_price;
  flow.report.sent_total += sent_price;
  flow.sent_time = now;
  record_change(flow, now);
  schedule_exchange(now);
}

void BrokerLink::return_tokens(TenantId tenant, TimePoint now) {
  const auto entry = flows_.find(tenant);
  if (entry == flows_.end() || !entry->second.is_active) return;
  Flow& flow = entry->second;
  flow.demand = {};
  flow.report.returned_total += std::max(flow.get_balance(), Cost{});
  record_change(flow, now);
  schedule_exchange(now + kRetryDelay);
}

bool BrokerLink::is_exhausted(TenantId tenant, TimePoint now) const {
  const auto flow = flows_.find(tenant);
  return flow != flows_.end() && flow->second.is_exhausted(now);
}

// Returns whether the next request must have the report.
bool BrokerLink::update_report(Flow& flow, TimePoint now) {
  TokenFlow& report = flow.report;
  const Cost required_price = flow.get_required_price(now);
  const Cost prefetch_price = flow.may_acquire_early(now) ? flow.demand.prefetch_price : Cost{};
  // Parts of a price at many gateways could fill the limit, and pay for no reply.
  const Cost kept_price =
      flow.get_balance() < flow.demand.first_price ? Cost{} : required_price + (prefetch_price * 3 / 2);
  if (const Cost surplus = flow.get_balance() - kept_price; surplus > Cost{}) {
    report.returned_total += surplus;
    flow.change_sequence = sequence_ + 1;
  }
  const Cost balance = flow.get_balance();
  const Cost used_total = report.spent_total + report.returned_total;
  // The broker may still serve a demand until it has acknowledged its end.
  if (report.required_total > flow.granted_total) flow.change_sequence = sequence_ + 1;
  report.is_under_limit = flow.demand.is_under_limit;
  report.limit = flow.demand.limit;
  report.burst = flow.demand.burst;
  report.has_waiting_reply = flow.demand.waiting_price > balance;
  report.required_total = used_total + required_price;
  report.first_total = flow.demand.first_price > balance
                           ? used_total + flow.demand.first_price
                           : std::min(report.required_total, flow.granted_total + stripe_price_);
  report.prefetch_total = report.required_total + prefetch_price;
  report.sent_age = report.sent_total > Cost{} ? now - flow.sent_time : Duration{};
  if (report.required_total > flow.granted_total) flow.change_sequence = sequence_ + 1;
  if (flow.change_sequence > acknowledged_sequence_) return true;
  report.prefetch_total = report.required_total;
  return false;
}

void BrokerLink::schedule_exchange(TimePoint time) {
  if (time >= due_time_) return;
  due_time_ = time;
  update_timer();
}

Duration BrokerLink::get_max_wait() const {
  return std::clamp(8 * round_trip_time_, 2 * kRetryDelay, kRenewalInterval);
}

// A delay that most members share is the gateway's or the network's, and a second claim would only add to it.
bool BrokerLink::is_slower_than_group() const {
  const Duration excess = round_trip_time_ - std::max(kMinSilenceTimeout, 2 * io_time_);
  const auto is_faster = [&](DiskId disk) {
    const Duration time = maps_.get_node_peer(disk.node).get_round_trip_time();
    return time > Duration{} && 8 * time < excess;
  };
  return excess > Duration{} &&
         std::cmp_greater_equal(std::ranges::count_if(maps_.get_map().groups[group_].disks, is_faster), kMajority) &&
         !is_faster(maps_.get_map().groups[group_].disks[slot_]);
}

// One request may follow an unanswered one after half a round trip, since the broker may hold that one. Each further
// request, like each after a failure, waits twice as long as the last.
void BrokerLink::update_timer() {
  const auto unanswered_count =
      static_cast<int>(std::min<std::uint64_t>(sequence_ - answered_sequence_, kMaxBackoffExponent));
  const int backoff_count = unanswered_count + failure_count_;
  const Duration interval = get_urgent_interval(maps_.get_map());
  const Duration delay =
      backoff_count == 0
          ? interval / 8
          : std::min(std::max(interval, round_trip_time_ / 2) * (1 << std::min(backoff_count - 1, kMaxBackoffExponent)),
                     std::max(2 * kRenewalInterval, round_trip_time_ / 2));
  TimePoint time = due_time_;
  if (!active_flows_.empty() && sequence_ >= first_sequence_) {
    const Duration timeout = backoff_count == 0 ? kRenewalInterval : get_max_wait() + std::max(kRetryDelay, delay);
    time = std::min(time, send_time_ + timeout);
  }
  timer_.start_at(time == kNever ? kNever : std::max(time, send_time_ + delay));
}

void BrokerLink::send_exchange() {
  const TimePoint now = runtime_.now();
  check_lease(now);
  ExchangeTokens request{.group = group_,
                         .session = session_,
                         .incarnation = incarnation_,
                         .sequence = sequence_ + 1,
                         .policy_version = policy_version_,
                         .max_wait = get_max_wait(),
                         .round_trip_time = round_trip_time_};
  std::erase_if(active_flows_, [&](Flow* flow) {
    const bool is_reported = update_report(*flow, now);
    if (is_reported) request.flows.push_back(flow->report);
    flow->is_active = is_reported || flow->granted_total > flow->report.sent_total + flow->report.returned_total;
    return !flow->is_active;
  });
  due_time_ = kNever;
  if (active_flows_.empty()) {
    answered_sequence_ = sequence_;
    timer_.cancel();
    return;
  }
  send_time_ = now;
  const auto index = static_cast<std::uint32_t>(++sequence_ % kCallCount);
  Call& call = calls_[index];
  call.sequence = sequence_;
  call.send_time = now;
  call.tenants.clear();
  for (const TokenFlow& flow : request.flows) call.tenants.push_back(flow.tenant);
  call.scope.emplace(maps_.get_client(), *this).start_call(index, get_peer(), request);
  update_timer();
}

void BrokerLink::accept_grants(const Call& call, const ExchangeTokens::Reply& reply, TimePoint now) {
  incarnation_ = reply.incarnation;
  acknowledged_sequence_ = std::max(acknowledged_sequence_, call.sequence);
  if (reply.lease > Duration{})
    session_expiry_ = lease_expiry_ = std::max(lease_expiry_, call.send_time + std::min(reply.lease, max_lease_));
  for (std::size_t position = 0; position < call.tenants.size(); ++position) {
    const TokenGrant& grant = reply.grants[position];
    Flow& flow = flows_.at(call.tenants[position]);
    if (grant.is_exhausted) flow.exhaustion_time = now;
    if (grant.granted_total > flow.granted_total) {
      flow.granted_total = grant.granted_total;
      if (!std::exchange(flow.is_active, true)) active_flows_.push_back(&flow);
    }
    if (flow.demand.waiting_price > Cost{} && flow.get_balance() >= flow.demand.first_price)
      hooks_.on_grant(call.tenants[position]);
    // The broker has queued the demand, and answers the next request when it can meet it.
    if (call.sequence == sequence_ && flow.granted_total < flow.report.required_total &&
        flow.get_balance() < flow.get_required_price(now)) {
      schedule_demand(flow, now);
    }
  }
}

void BrokerLink::accept_outcome(std::uint32_t index, Result<ExchangeTokens::Reply>&& reply) {
  const TimePoint now = runtime_.now();
  const Call& call = calls_[index];
  if (reply.ok()) answered_time_ = std::max(answered_time_, call.send_time);
  if (index == kCallCount) return;
  answered_sequence_ = std::max(answered_sequence_, call.sequence);
  const bool is_lost =
      reply.ok() && (reply->incarnation == 0 || (incarnation_ != 0 && reply->incarnation != incarnation_));
  if (reply.ok()) {
    const Duration sample = std::clamp(now - call.send_time - reply->wait, Duration{}, max_lease_);
    round_trip_time_ += (sample - round_trip_time_) / (sample > round_trip_time_ ? 2 : 8);
  }
  const bool has_failed = !reply.ok() || reply->is_unavailable;
  failure_count_ = has_failed ? std::min(failure_count_ + 1, kMaxBackoffExponent) : 0;
  if (has_failed) usable_time_ = std::max(usable_time_, now + kRoundTimeout);
  slow_time_ = now >= usable_time_ && is_slower_than_group() ? std::min(slow_time_, now) : kNever;
  if (slow_time_ < now - kSlowBrokerTimeout) {
    usable_time_ = now + runtime_.get_random().draw_duration(kSlowBrokerDelay, 2 * kSlowBrokerDelay);
    round_trip_time_ /= 2;
  }

  if (call.sequence < first_sequence_ || !reply.ok()) {
    // The next request repeats all that this one had.
  } else if (is_lost || now >= session_expiry_) {
    // The timer ends the session, because that may start calls.
    session_expiry_ = due_time_ = now;
    lease_expiry_ = TimePoint::min();
  } else if (reply->grants.size() == call.tenants.size()) {
    accept_grants(call, *reply, now);
  }
  update_timer();
}

}  // namespace tierq::share
