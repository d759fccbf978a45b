#include "tierq/qos/sequencer_client.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace tierq::qos {

void SequencerClient::set_tenant(TenantId tenant, const TenantRates& rates, std::uint64_t version, TimePoint now) {
  Flow& flow = flows_[tenant];
  if (flow.is_opened) update_flow(flow, now);
  flow.tenant = tenant;
  flow.rates = rates;
  flow.policy_version = version;
  flow.is_policy_known = false;
  if (flow.is_opened) record_change(flow);
}

std::vector<Work*> SequencerClient::remove_tenant(TenantId tenant, TimePoint now) {
  std::vector<Work*> operations;
  while (Work* operation = flows_.at(tenant).queue.get_first()) {
    operations.push_back(operation);
    finish_operation(*operation, Outcome::kRefunded, now);
  }
  return operations;
}

void SequencerClient::update_flow(Flow& flow, TimePoint now) {
  if (!flow.has_share) flow.status.share = flow.share = 1.0 / std::max(window_.cluster.client_count, 1U);
  if (!std::exchange(flow.is_opened, true)) {
    opened_.push_back(&flow);
    flow.time = now;
    flow.limit_tokens = flow.share * to_double(flow.rates.burst);
    fallback_.reset_virtual_time(flow);
  }
  fallback_.update_account(flow, now);
}

void SequencerClient::record_change(Flow& flow) {
  flow.sent_sequence = 0;
  if (!std::exchange(flow.is_changed, true)) changed_.push_back(&flow);
  if (flow.is_backlogged || is_silent_) fallback_.set_backlogged(flow, is_silent_ && flow.status.queued_count > 0);
}

bool SequencerClient::is_reserved(const Flow& flow) const {
  return flow.reserved_tokens >= 0 && fallback_.get_guaranteed_rate(flow) > 0;
}

// The bound on the work in flight keeps the bursts of many tenants from overtaking those who send evenly.
bool SequencerClient::is_within_overdraft(const Flow& flow) const {
  const Duration max_time = (kMaxDeadlineIoCount * unit_cost_) + window_.get_latency();
  return flow.status.is_under_reservation &&
         to_double(flow.load.total) <=
             (fallback_.get_guaranteed_rate(flow) * to_double(max_time)) + to_double(flow.largest_price);
}

bool SequencerClient::has_room() const {
  return window_.get_in_flight() < granted_window_.value_or(window_.get_base_window());
}

void SequencerClient::enqueue(Work& operation, TimePoint now) {
  Flow& flow = flows_.at(operation.tenant);
  update_flow(flow, now);
  operation.load = &flow.load;
  const bool is_under_limit = flow.rates.limit == Rate{} || (flow.status.is_under_limit && flow.limit_tokens >= 0);
  if (flow.status.queued_count == 0 &&
      ((is_reserved(flow) && is_within_overdraft(flow)) || (!is_congested_ && is_under_limit && has_room()))) {
    release_operation(flow, operation, is_reserved(flow), now);
    return;
  }

  // A short request of a throttled tenant overtakes those that the limit takes longer to pay for.
  operation.time = now + (flow.rates.limit > Rate{} ? get_accrual_time(operation.price, flow.rates.limit) : Duration{});
  Work* previous = flow.queue.get_last();
  while (previous != nullptr && previous->time > operation.time) previous = previous->previous;
  flow.queue.insert_after(previous, operation);
  operation.state = Work::State::kQueued;
  flow.status.queued_price += operation.price;
  has_unreported_arrival_ =
      has_unreported_arrival_ || flow.status.queued_count == 0 || flow.status.is_under_reservation;
  ++flow.status.queued_count;
  ++queued_count_;
  record_change(flow);
}

void SequencerClient::remove_queued(Flow& flow, Work& operation) {
  flow.queue.erase(operation);
  flow.status.queued_price -= operation.price;
  --flow.status.queued_count;
  --queued_count_;
}

void SequencerClient::release_operation(Flow& flow, Work& operation, bool is_reserved, TimePoint now) {
  if (operation.state == Work::State::kQueued) remove_queued(flow, operation);
  flow.largest_price = std::max(flow.largest_price, operation.price);

  // The deadline is when the reservation would have released the request. It is earlier for a tenant with few requests
  // per window, which cannot make up for a late one.
  const double rate = fallback_.get_guaranteed_rate(flow);
  const auto get_delay = [&](double service) {
    const double max_delay = to_double(kMaxDeadlineIoCount * unit_cost_);
    return Duration(static_cast<std::int64_t>(service < max_delay * rate ? service / rate : max_delay));
  };
  const Duration advance = rate > 0 ? get_delay(flow.share * to_double(flow.largest_price)) : Duration{};
  const Duration delay =
      is_reserved ? Duration{} : get_delay(to_double(flow.load.spare) + std::max(0.0, -flow.reserved_tokens));
  const ClusterLoad& cluster = window_.cluster;
  operation.feedback = {.tenant = flow.tenant,
                        .reserved = is_reserved,
                        .weight = static_cast<float>(flow.rates.weight),
                        .class_rate = static_cast<float>(
                            cluster.reservations[static_cast<std::size_t>(flow.rates.tier)] / cluster.disk_count),
                        .has_priority = is_reserved && is_within_overdraft(flow),
                        .deadline = delay - advance};
  window_.start_operation(operation, now);
  charge_service(flow, operation.price, is_reserved);
}

void SequencerClient::charge_service(Flow& flow, Cost price, bool is_reserved) {
  flow.service.total += price;
  if (is_reserved) flow.service.reserved += price;
  fallback_.charge_service(flow, price, is_reserved ? price : Cost{});
  record_change(flow);
}

Work* SequencerClient::dequeue(TimePoint now) {
  if (!granted_.empty()) {
    Work* operation = granted_.back();
    granted_.pop_back();
    return operation;
  }
  FairQueue::Account* account = is_silent_ ? fallback_.select_account(now, has_room()) : nullptr;
  if (account == nullptr) return nullptr;
  auto& flow = static_cast<Flow&>(*account);
  Work& operation = *flow.queue.get_first();
  release_operation(flow, operation, is_reserved(flow), now);
  return &operation;
}

void SequencerClient::correct_price(Work& operation, Cost price, TimePoint now) {
  Flow& flow = flows_.at(operation.tenant);
  update_flow(flow, now);
  flow.largest_price = std::max(flow.largest_price, price);
  charge_service(flow, price - operation.price, operation.feedback.reserved);
  window_.set_price(operation, price);
}

void SequencerClient::finish_operation(Work& operation, Outcome outcome, TimePoint now) {
  if (operation.state == Work::State::kFinished) return;
  if (operation.state == Work::State::kQueued) {
    Flow& flow = flows_.at(operation.tenant);
    update_flow(flow, now);
    remove_queued(flow, operation);
    operation.state = Work::State::kFinished;
    record_change(flow);
    return;
  }
  if (outcome == Outcome::kRefunded) correct_price(operation, Cost{}, now);
  window_.finish_operation(operation, outcome == Outcome::kCompleted, now);
}

TimePoint SequencerClient::get_report_time() const {
  if (queued_count_ > 0) return has_unreported_arrival_ ? TimePoint::min() : poll_time_;
  // The sequencer holds room in the window for a client's work until it hears of its end.
  return is_congested_ && (window_.get_in_flight() > Cost{} || !changed_.empty()) ? TimePoint::min() : kNever;
}

SequencerReport SequencerClient::make_report(TimePoint now) {
  if (now >= refresh_time_) {
    refresh_time_ = now + kRefreshInterval;
    for (Flow* flow : opened_) {
      if (flow->status.queued_count > 0 && !flow->is_changed) record_change(*flow);
    }
  }
  const ClusterLoad& cluster = window_.cluster;
  fallback_.set_plan(
      {plan_shedding(cluster.reservations, window_.get_meter().get_relative_speed() * cluster.disk_count),
       rounding_fraction_});
  has_unreported_arrival_ = false;
  SequencerReport report{.client = id_,
                         .session_start = session_start_,
                         .sequence = ++sequence_,
                         .acknowledged_sequence = acknowledged_sequence_,
                         .cluster = cluster,
                         .in_flight = window_.get_in_flight(),
                         .receipts = window_.get_receipts()};
  report.flows.reserve(changed_.size());
  for (Flow* flow : changed_) {
    if (flow->sent_sequence == 0) flow->sent_sequence = sequence_;
    const auto count = static_cast<std::int64_t>(flow->status.queued_count);
    FlowReport& entry = report.flows.emplace_back(FlowReport{
        .tenant = flow->tenant,
        .waiting_count =
            static_cast<std::uint16_t>(std::min<std::int64_t>(count, std::numeric_limits<std::uint16_t>::max())),
        .mean_waiting_price = count > 0 ? flow->status.queued_price / count : Cost{},
        .largest_price = flow->largest_price,
        .received = flow->received,
        .service = flow->service});
    if (flow->is_policy_known) continue;
    // Without a history, the first request is due when a server at the reserved rate would have finished it.
    Duration delay = std::max(flow->release_time, now) - now;
    if (flow->release_time == kNever) {
      delay = flow->rates.reservation > Rate{} ? get_accrual_time(entry.mean_waiting_price, flow->rates.reservation)
                                               : Duration{};
    }
    entry.policy = {.rates = flow->rates,
                    .version = flow->policy_version,
                    .share = static_cast<float>(flow->share),
                    .release_delay = std::min(delay, kPromiseWindow / 2)};
  }
  return report;
}

void SequencerClient::accept_reply(const SequencerReply& reply, TimePoint now) {
  if (reply.sequence < session_start_ || reply.sequence <= acknowledged_sequence_) return;
  if (!reply.is_session_known) {
    start_session();
    return;
  }
  acknowledged_sequence_ = reply.sequence;
  is_congested_ = reply.is_congested;
  granted_window_ = reply.window;
  rounding_fraction_ = reply.rounding_fraction;
  backlog_ = reply.backlog;
  poll_time_ = now + std::clamp(reply.poll_delay, Duration{}, kPromiseWindow);
  if (std::exchange(is_silent_, false)) {
    for (Flow* flow : opened_) fallback_.set_backlogged(*flow, false);
  }
  std::erase_if(changed_, [&](Flow* flow) {
    flow->is_changed = flow->sent_sequence == 0 || flow->sent_sequence > reply.sequence;
    flow->is_policy_known = flow->is_policy_known || !flow->is_changed;
    return !flow->is_changed;
  });
  for (const FlowGrant& grant : reply.flows) accept_grant(grant, now);
  std::ranges::reverse(granted_);
}

void SequencerClient::accept_grant(const FlowGrant& grant, TimePoint now) {
  const auto position = flows_.find(grant.tenant);
  if (position == flows_.end() || !position->second.is_opened) return;
  Flow& flow = position->second;
  update_flow(flow, now);
  if (grant.share > 0 && grant.share <= 1) {
    flow.has_share = true;
    flow.status.share = flow.share = grant.share;
  }
  flow.status.is_under_reservation = grant.reserved_tokens > 0;
  flow.status.is_under_limit = flow.rates.limit == Rate{} || grant.limit_tokens > 0;

  const std::uint32_t count = grant.granted.total - flow.received.total;
  const std::uint32_t reserved_count = grant.granted.reserved - flow.received.reserved;
  flow.received = grant.granted;
  if (count > 0) record_change(flow);
  for (std::uint32_t index = 0; index < count && flow.status.queued_count > 0; ++index) {
    Work& operation = *flow.queue.get_first();
    // The tenant's flows take turns, so the fallback continues with this one after a whole round.
    flow.balance = 0;
    if (index < reserved_count) flow.reserved_tokens = 0;
    if (const double rate = FairQueue::get_entitled_rate(flow) / flow.share; rate > 0) {
      flow.release_time = now + Duration(static_cast<std::int64_t>(std::min(to_double(operation.price) / rate, 1e15)));
    }
    release_operation(flow, operation, index < reserved_count, now);
    granted_.push_back(&operation);
  }

  const double unreported = to_double(flow.service.total) - to_double(grant.service.total);
  const double unreported_reserved = to_double(flow.service.reserved) - to_double(grant.service.reserved);
  if (flow.status.is_under_reservation) flow.reserved_tokens = grant.reserved_tokens - unreported_reserved;
  flow.limit_tokens = flow.status.is_under_limit ? grant.limit_tokens - unreported : std::min(flow.limit_tokens, 0.0);
}

void SequencerClient::start_session() {
  session_start_ = sequence_ + 1;
  acknowledged_sequence_ = 0;
  has_unreported_arrival_ = true;
  for (Flow* flow : opened_) {
    flow->received = {};
    flow->service = {};
    flow->is_policy_known = false;
    if (flow->is_changed || flow->status.queued_count > 0) record_change(*flow);
  }
}

void SequencerClient::set_silent(TimePoint now) {
  if (std::exchange(is_silent_, true)) return;
  // An overdraft would let requests pass those that wait for the client's part of the window.
  is_congested_ = true;
  backlog_ = {};
  for (Flow* flow : opened_) {
    fallback_.reset_virtual_time(*flow);
    update_flow(*flow, now);
    fallback_.set_backlogged(*flow, flow->status.queued_count > 0);
  }
}

}  // namespace tierq::qos
