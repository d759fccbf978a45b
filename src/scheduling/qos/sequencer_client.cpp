#include "tierq/qos/sequencer_client.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace tierq::qos {
namespace {

// A flow is active for this long after its latest operation.
constexpr Duration kActivityDuration = std::chrono::milliseconds(500);

// No counts arrive while a client that has ended still counts as live. The last ones stay valid through that time.
constexpr Duration kActiveShareLifetime = std::chrono::seconds(2);

// A request that can wait longer is reported again before it expires.
constexpr Duration kMaxReportedSlack = kRefreshInterval * 5 / 4;

// Prices may exceed their estimates by this part of the limit, and by one burst.
constexpr double kUnderestimateFraction = 0.25;

// Among hundreds of clients, an equal part of the limit's tokens is less than one request. A client may use this many
// requests instead, up to this fraction of the tenant's tokens.
constexpr int kLimitOverdraftRequestCount = 4;
constexpr double kMaxLimitOverdraftFraction = 1.0 / 32;

}  // namespace

void SequencerClient::set_tenant(TenantId tenant, const TenantRates& rates, std::uint64_t version, TimePoint now,
                                 std::span<const ClassRates> classes) {
  const auto entry = flows_.find(tenant);
  if (entry == flows_.end()) {
    idle_tenants_[tenant] = {rates, version, now, {classes.begin(), classes.end()}};
    return;
  }
  Flow& flow = entry->second;
  if (flow.is_opened) update_flow(flow, now);
  flow.tenant = tenant;
  flow.rates = rates;
  if (flow.classes || !classes.empty()) set_classes(flow, classes, now);
  flow.policy_version = version;
  flow.is_policy_known = false;
  if (flow.is_opened) record_change(flow);
}

SequencerClient::Flow& SequencerClient::find_or_add_flow(TenantId tenant) {
  const auto [entry, is_new] = flows_.try_emplace(tenant);
  if (is_new) {
    const IdleTenant& idle = idle_tenants_.at(tenant);
    set_tenant(tenant, idle.rates, idle.policy_version, idle.time, idle.classes);
    idle_tenants_.erase(tenant);
  }
  return entry->second;
}

const SequencerClient::FlowStatus& SequencerClient::get_flow_status(TenantId tenant) const {
  static constexpr FlowStatus kIdleStatus;
  const auto entry = flows_.find(tenant);
  return entry != flows_.end() ? entry->second.status : kIdleStatus;
}

std::size_t SequencerClient::get_resuming_count(TenantId tenant) const {
  const auto entry = flows_.find(tenant);
  return entry != flows_.end() ? entry->second.load.resuming_count : 0;
}

std::vector<Operation*> SequencerClient::remove_tenant(TenantId tenant, TimePoint now) {
  std::vector<Operation*> operations;
  if (idle_tenants_.erase(tenant) > 0) return operations;
  for (ClassIndex index = 0; index < kClassIndexCount; ++index) {
    while (Operation* operation = flows_.at(tenant).get_queue(index).get_first()) {
      operations.push_back(operation);
      finish_operation(*operation, Outcome::kUnused, now);
    }
  }
  return operations;
}

double SequencerClient::get_granted_share(const Flow& flow) const {
  return flow.granted_share ? *flow.granted_share : 1.0 / std::max(window_.cluster.client_count, 1U);
}

void SequencerClient::update_flow(Flow& flow, TimePoint now) {
  flow.status.share = flow.share = flow.active_share > 0.0F ? *flow.active_share : get_granted_share(flow);
  if (!std::exchange(flow.is_opened, true)) {
    opened_.push_back(&flow);
    flow.time = now;
    flow.limit_tokens = flow.share * to_double(flow.rates.burst);
    fallback_.reset_virtual_time(flow);
  }
  // Demand is uneven among the clients, and without a sequencer only the limit share claims can move the limit between
  // them. But replies that wait for a claim would delay all traffic classes alike.
  flow.limit_share = is_silent_ && (!flow.classes || flow.classes->rates.empty()) ? 1 : flow.share;
  fallback_.update_account(flow, now);
  if (flow.classes) flow.classes->scheduler.update_accounts(flow, fallback_.get_guaranteed_rate(flow));
}

void SequencerClient::schedule_fallback(Flow& flow) {
  fallback_.set_backlogged(flow, is_silent_ && (flow.classes ? schedule_classes(flow) : flow.status.queued_count > 0));
}

void SequencerClient::record_change(Flow& flow) {
  flow.sent_sequence = 0;
  if (!std::exchange(flow.is_changed, true)) changed_.push_back(&flow);
  if (flow.is_backlogged || is_silent_) schedule_fallback(flow);
}

void SequencerClient::refresh_flow_status(TenantId tenant) {
  const auto entry = flows_.find(tenant);
  if (entry != flows_.end() && entry->second.is_opened && !entry->second.is_changed) record_change(entry->second);
}

bool SequencerClient::is_active(const Flow& flow, TimePoint now) {
  return flow.status.queued_count > 0 || flow.active_time > now - kActivityDuration;
}

bool SequencerClient::needs_client_counts(TimePoint now) const {
  return lacks_clients_ || (is_silent_ && now - silence_time_ >= get_latency_allowance(unit_cost_));
}

// At a steady rate, that is the price of the arrivals in `kActivityDuration`.
double SequencerClient::get_recent_price(const Flow& flow, TimePoint now) {
  return flow.recent_price * std::max(0.0, 1 - (to_double(now - flow.arrival_time) / to_double(kActivityDuration)));
}

std::optional<std::vector<TenantDemand>> SequencerClient::list_demands(TimePoint now) const {
  if (!needs_client_counts(now)) return std::nullopt;
  std::vector<TenantDemand> demands;
  for (const Flow* flow : opened_) {
    if (!is_active(*flow, now)) continue;
    const double price = get_recent_price(*flow, now) + to_double(flow->status.queued_price);
    const double reserved_price = to_disk_count(flow->rates.reservation) * to_double(kActivityDuration);
    const double fraction = price < reserved_price ? price / reserved_price : 1;
    demands.push_back({flow->tenant, static_cast<std::uint16_t>(std::max(fraction * kFullDemand, 1.0))});
  }
  return demands;
}

void SequencerClient::accept_demands(std::span<const TenantDemand> demands, TimePoint now) {
  if (!needs_client_counts(now)) return;
  active_share_expiry_ = now + kActiveShareLifetime;
  for (const auto& [tenant, demand, client_count, total_demand] : demands) {
    const auto total = static_cast<float>(std::max<std::uint32_t>(total_demand, demand));
    const float rest = std::max(0.0F, kFullDemand - total) / static_cast<float>(std::max(client_count, 1U));
    set_active_share(flows_.at(tenant), (static_cast<float>(demand) + rest) / std::max<float>(total, kFullDemand), now);
  }
  for (Flow* flow : opened_) {
    if (!is_active(*flow, now)) set_active_share(*flow, 0, now);
  }
}

void SequencerClient::set_active_share(Flow& flow, std::optional<float> share, TimePoint now) {
  if (flow.active_share == share) return;
  update_flow(flow, now);
  flow.active_share = share;
  update_flow(flow, now);
  // A sequencer ignores a flow that has been idle for a window, and a report would revive it.
  if (flow.status.queued_count > 0 || flow.active_time > now - kPromiseWindow) record_change(flow);
}

void SequencerClient::clear_active_shares(TimePoint now) {
  if (std::exchange(active_share_expiry_, kNever) == kNever) return;
  for (Flow* flow : opened_) set_active_share(*flow, std::nullopt, now);
}

bool SequencerClient::is_reserved(const Flow& flow) const {
  return (flow.status.is_under_reservation ? flow.overdraft_tokens : flow.reserved_tokens) >= 0 &&
         fallback_.get_guaranteed_rate(flow) > 0;
}

// The bounds keep the bursts of many tenants from overtaking those that send evenly: a tenant has little in flight, and
// its savings and one latency allowance pay for the operation. The savings of all tenants can exceed any window, so an
// operation that needs them has priority only while less than a window of such work is in flight.
bool SequencerClient::has_priority(const Flow& flow, const Operation& operation) const {
  const double rate = fallback_.get_guaranteed_rate(flow);
  const Duration max_time = (kMaxDeadlineIoCount * unit_cost_) + window_.get_reserved_latency().mean;
  return flow.status.is_under_reservation && has_priority_room(flow, operation, rate) &&
         to_double(flow.load.in_flight) <= (rate * to_double(max_time)) + to_double(flow.largest_price) &&
         flow.share * to_double(operation.price) <=
             flow.overdraft_tokens + (rate * to_double(get_latency_allowance(unit_cost_)));
}

bool SequencerClient::has_priority_room(const Flow& flow, const Operation& operation, double rate) const {
  const bool is_short = flow.share * to_double(operation.price) <= rate * to_double(get_latency_allowance(unit_cost_));
  return is_short || window_.get_priority_price() < std::max(window_.get_size(), window_.get_base_window());
}

bool SequencerClient::has_room() const {
  return window_.get_resuming_count() == 0 && window_.get_in_flight() < window_.get_size();
}

void SequencerClient::enqueue(Operation& operation, TimePoint now) {
  Flow& flow = find_or_add_flow(operation.tenant);
  update_flow(flow, now);
  flow.recent_price = get_recent_price(flow, now) + to_double(operation.price);
  flow.active_time = flow.arrival_time = now;
  if (flow.active_share == 0.0F) flow.active_share.reset();
  operation.flow_load = &flow.load;
  operation.request_time = std::min(operation.request_time, now);
  flow.has_continuations = flow.has_continuations || operation.is_continuation;
  const bool is_under_limit =
      flow.rates.limit == Rate{} || (flow.status.is_under_limit && flow.limit_tokens + flow.limit_overdraft >= 0);
  // A tenant under its reservation needs no grant, which is slow when the sequencer's node lacks CPU time.
  const bool has_overdraft =
      flow.status.is_under_reservation && is_reserved(flow) &&
      (has_priority(flow, operation) ||
       window_.get_in_flight() < std::max(window_.get_size(), window_.get_base_window()) * 3 / 2);
  const bool is_uncontended = flow.status.queued_count == 0 && !is_congested_ && is_under_limit && has_room();
  if (!flow.classes || operation.traffic_class >= flow.classes->rates.size()) operation.traffic_class = 0;
  // Only the sequencer knows what a class has left of its limit.
  const bool needs_grant = flow.classes && flow.classes->scheduler.get_rates(operation.traffic_class).limit > Rate{};
  if ((has_overdraft || is_uncontended) && !needs_grant && FairQueue::can_burst(flow, operation.price)) {
    release_operation(flow, operation, is_reserved(flow), now);
    return;
  }

  flow.get_queue(operation.traffic_class).insert_operation(operation, flow.rates.limit, now);
  add_queued(flow, operation);
  if (!flow.classes || needs_grant || is_silent_) return;

  // Like a tenant under its reservation, such a class needs no grant. The client's share of it must pay for the
  // operation within one latency allowance, so the savings of many clients add up to no more than the class's.
  const ClassIndex index = operation.traffic_class;
  const Cost allowance =
      get_accrued_service(flow.classes->scheduler.get_rates(index).reservation, get_latency_allowance({}));
  if (flow.classes->statuses[index].queued_count > 1 || to_double(operation.price) > flow.share * to_double(allowance))
    return;
  if (const ClassScheduler::Plan plan = plan_classes(flow); plan.next == index && plan.has_priority)
    release_planned(flow, index, plan, now);
}

void SequencerClient::add_queued(Flow& flow, Operation& operation) {
  operation.state = Operation::State::kQueued;
  flow.status.queued_price += operation.price;
  if (operation.is_continuation) flow.status.continuation_price += operation.price;
  has_unreported_arrival_ =
      has_unreported_arrival_ || flow.status.queued_count == 0 || flow.status.is_under_reservation;
  if (flow.classes) {
    has_unreported_arrival_ =
        has_unreported_arrival_ || flow.classes->statuses[operation.traffic_class].queued_count == 0;
    count_class_operation(flow, operation, 1);
  }
  ++flow.status.queued_count;
  ++queued_count_;
  record_change(flow);
}

Duration SequencerClient::get_required_time(const Flow& flow, bool is_reserved) const {
  return flow.extra_time + (is_reserved ? window_.get_reserved_latency() : window_.get_latency()).get_bound();
}

// Whether a failed operation shows that the required time is too short. A stall fails many at once, and counts once.
bool SequencerClient::needs_more_time(const Flow& flow, const Operation& operation, TimePoint now) const {
  return operation.state != Operation::State::kQueued && operation.release_time > flow.extra_raise_time &&
         now - operation.release_time >= get_required_time(flow, operation.feedback.is_reserved);
}

Operation& SequencerClient::select_operation(Flow& flow, ClassIndex index, bool is_reserved, TimePoint now) const {
  return flow.get_queue(index).select_operation(flow.rates.limit > Rate{}, now + get_required_time(flow, is_reserved),
                                                now);
}

// The owner of an operation gives it up one latency allowance before its expiry.
std::optional<WaitingSlack> SequencerClient::find_slack(Flow& flow, TimePoint now) const {
  const Duration required_time = get_required_time(flow, /*is_reserved=*/true);
  const auto range = flow.queue.find_expiry_range(now + required_time, now);
  const TimePoint min_expiry = now + std::max(required_time, get_latency_allowance(unit_cost_));
  if (!range || range->first > min_expiry + kMaxReportedSlack) return std::nullopt;
  const auto get_slack = [&](TimePoint expiry) { return std::clamp(expiry - min_expiry, Duration{}, kPromiseWindow); };
  return WaitingSlack{.next = get_slack(range->first), .last = get_slack(range->second)};
}

void SequencerClient::remove_queued(Flow& flow, Operation& operation) {
  if (flow.classes) count_class_operation(flow, operation, -1);
  flow.get_queue(operation.traffic_class).erase_operation(operation);
  flow.status.queued_price -= operation.price;
  if (operation.is_continuation) flow.status.continuation_price -= operation.price;
  --flow.status.queued_count;
  --queued_count_;
}

// When a server at the guaranteed rate would finish the operation, after the tenant's other work in flight. Those
// deadlines fit the disks however many operations are released early.
Duration SequencerClient::get_deadline(const Flow& flow, const Operation& operation, bool is_reserved,
                                       TimePoint now) const {
  const Cost price = operation.is_price_estimated ? unit_cost_ : operation.price;
  double service = flow.ideal_backlog + (flow.share * to_double(price));
  Duration max_delay = kPromiseWindow;
  // Every tier is shed then, but the operation is served only after the disks have returned.
  const bool is_stopped = window_.are_disks_stopped;
  if (is_reserved || (is_stopped && flow.rates.reservation > Rate{})) {
    max_delay = std::min((std::max(operation.expiry, now) - now) / 2, max_delay);
  } else if (!flow.has_continuations) {
    // The reservation is busy with the queued operations first, unless their replies have to wait for this one.
    service += to_double(flow.status.queued_price);
  }
  const double rate = is_stopped ? FairQueue::get_entitled_rate(flow) : fallback_.get_guaranteed_rate(flow);
  return service < to_double(max_delay) * rate ? Duration(static_cast<std::int64_t>(service / rate)) : max_delay;
}

void SequencerClient::release_operation(Flow& flow, Operation& operation, bool is_reserved, TimePoint now) {
  if (operation.state == Operation::State::kQueued) remove_queued(flow, operation);
  flow.active_time = now;
  flow.largest_price = std::max(flow.largest_price, operation.price);
  if (is_silent_ || !is_congested_) flow.ideal_backlog = std::min(flow.ideal_backlog, to_double(flow.load.in_flight));

  const ClusterLoad& cluster = window_.cluster;
  operation.feedback = {
      .tenant = flow.tenant,
      .is_reserved = is_reserved,
      .has_priority = is_reserved && has_priority(flow, operation),
      .weight = static_cast<float>(flow.rates.weight),
      .class_rate = static_cast<float>(cluster.reservations[static_cast<std::size_t>(flow.rates.tier)] /
                                       (cluster.disk_count * cluster.filled_fraction)),

      .deadline = get_deadline(flow, operation, is_reserved, now),
      .is_congested = is_congested_,
      .is_degraded = is_overcommitted_};
  operation.is_shed = is_shed(flow);
  window_.start_operation(operation, now);
  charge_service(flow, operation, operation.price);
}

bool SequencerClient::is_shed(const Flow& flow) const {
  return fallback_.get_plan().shedding.fitting_fractions[static_cast<std::size_t>(flow.rates.tier)] < 1;
}

Feedback SequencerClient::make_feedback(Operation& operation, TimePoint now) {
  if (operation.is_shed && !is_shed(flows_.at(operation.tenant))) {
    Flow& flow = flows_.at(operation.tenant);
    update_flow(flow, now);
    operation.is_shed = false;
    operation.feedback.is_degraded = is_overcommitted_;
    operation.feedback.deadline =
        std::min(operation.feedback.deadline, std::optional(get_deadline(flow, operation, /*is_reserved=*/true, now)));
  }
  Feedback feedback = operation.feedback;
  if (feedback.is_reserved && feedback.deadline) {
    // That is overdue enough to pass a disk's full queue of reserved I/O, but not a request with priority.
    const Duration min_deadline = -4 * kMaxDeadlineIoCount * unit_cost_;
    feedback.deadline = std::max(*feedback.deadline - (now - operation.release_time), min_deadline);
  }
  return feedback;
}

void SequencerClient::charge_service(Flow& flow, const Operation& operation, Cost price) {
  const bool is_reserved = operation.feedback.is_reserved;
  // What a client releases in a long silence comes from its shares, which the sequencer has withheld.
  if (!is_silent_ || flow.time - silence_time_ < get_latency_allowance(unit_cost_)) {
    flow.service.total += price;
    if (is_reserved) flow.service.reserved += price;
    if (flow.classes) flow.classes->flows[operation.traffic_class].service += price;
  }
  if (flow.classes) flow.classes->scheduler.charge_service(operation.traffic_class, price);
  fallback_.charge_service(flow, price, is_reserved ? price : Cost{});
  record_change(flow);
}

// All clients go on at the last rate of the virtual time, which keeps the weights. The window overrides that rate only
// if the load or the capacity has changed much.
FairQueue::Account* SequencerClient::select_fallback_account(TimePoint now) {
  if (!virtual_rate_) return fallback_.select_account(now, has_room());
  const double elapsed = to_double(now - std::exchange(pace_time_, now));
  const double lead =
      std::max(0.0, static_cast<double>(get_distance(paced_virtual_time_, fallback_.get_virtual_time())));
  // A lead that waits for one large request stays, but none builds up while the window is full.
  const Cost window = window_.size.value_or(Cost{});
  const bool is_full = window_.get_in_flight() >= (2 * window) + window_.get_base_window();
  paced_virtual_time_ =
      fallback_.get_virtual_time() +
      static_cast<VirtualTime>(std::min(lead + (is_full || queued_count_ == 0 ? 0 : *virtual_rate_ * elapsed), 1e17));
  const bool is_starved = window_.get_in_flight() + (kAllowanceIoCount * unit_cost_) < window / 2;
  return fallback_.select_account(now, !is_full, is_starved ? std::nullopt : std::optional(paced_virtual_time_));
}

Operation* SequencerClient::dequeue(TimePoint now) {
  if (!granted_.empty()) {
    Operation* operation = granted_.back();
    granted_.pop_back();
    return operation;
  }
  if (!is_silent_) return nullptr;
  if (Operation* operation = dequeue_early(now)) return operation;
  while (FairQueue::Account* account = select_fallback_account(now)) {
    auto& flow = static_cast<Flow&>(*account);
    const ClassScheduler::Plan plan = flow.classes ? plan_classes(flow) : ClassScheduler::Plan{.next = 0};
    if (plan.next) return &release_planned(flow, *plan.next, plan, now);
    schedule_fallback(flow);
  }
  return nullptr;
}

void SequencerClient::correct_price(Operation& operation, Cost price, TimePoint now) {
  Flow& flow = flows_.at(operation.tenant);
  update_flow(flow, now);
  flow.largest_price = std::max(flow.largest_price, price);
  charge_service(flow, operation, price - operation.price);
  window_.set_price(operation, price);
}

void SequencerClient::correct_estimate(Operation& operation, Cost price, TimePoint now) {
  Flow& flow = flows_.at(operation.tenant);
  const double elapsed = to_double(now - std::exchange(flow.correction_time, now));
  const double repaid = kUnderestimateFraction * flow.share * to_disk_count(flow.rates.limit) * elapsed;
  flow.underestimate = std::max(0.0, flow.underestimate - repaid);
  const bool fits_limit = flow.rates.limit == Rate{} || price <= operation.price ||
                          flow.underestimate <= (flow.share * to_double(flow.rates.burst)) + flow.limit_overdraft;
  if (fits_limit && !(operation.has_overtaken && operation.has_more_stripes)) {
    if (flow.rates.limit > Rate{}) flow.underestimate += to_double(price - operation.price);
    correct_price(operation, price, now);
    return;
  }
  correct_price(operation, Cost{}, now);
  window_.suspend_operation(operation);
  operation.price = price;
  operation.is_price_estimated = false;
  operation.time = operation.release_time;
  flow.get_queue(operation.traffic_class).requeue_operation(operation);
  add_queued(flow, operation);
}

// Only completions count toward a promise, so a failure is refunded. But a tenant can make its requests fail after they
// have used the disks, and a stall fails seconds of them at once. So the refunds are bounded by a part of what it is
// charged.
bool SequencerClient::try_refund(Operation& operation, TimePoint now) {
  Flow& flow = flows_.at(operation.tenant);
  if (flow.refund_credit < Cost{}) return false;
  flow.refund_credit -= operation.price;
  correct_price(operation, Cost{}, now);
  return true;
}

void SequencerClient::finish_operation(Operation& operation, Outcome outcome, TimePoint now) {
  if (operation.state == Operation::State::kFinished) return;
  Flow& flow = flows_.at(operation.tenant);
  if (outcome == Outcome::kCompleted) {
    flow.extra_time -= flow.extra_time / (4 * kMaxDeadlineIoCount);
  } else if ((operation.is_continuation && !operation.is_transfer_start) || needs_more_time(flow, operation, now)) {
    flow.extra_raise_time = now;
    flow.extra_time = std::min((2 * flow.extra_time) + get_latency_allowance(unit_cost_), kPromiseWindow);
  }
  if (operation.state == Operation::State::kQueued) {
    update_flow(flow, now);
    flow.get_queue(operation.traffic_class).record_failure(operation, outcome == Outcome::kCancelled, now);
    remove_queued(flow, operation);
    operation.state = Operation::State::kFinished;
    record_change(flow);
    return;
  }
  if (outcome == Outcome::kUnused && now - operation.time < get_latency_allowance(unit_cost_)) {
    correct_price(operation, Cost{}, now);
  } else if (outcome == Outcome::kAbandoned) {
    // Its I/O stays queued at the disks, so a refund would come from the other tenants' reservations.
    update_flow(flow, now);
    record_change(flow);
  } else if (outcome == Outcome::kCompleted || !try_refund(operation, now)) {
    flow.refund_credit = std::min(flow.refund_credit + (operation.price / 4), kMaxDeadlineIoCount * flow.largest_price);
    update_flow(flow, now);
    record_change(flow);
  }
  window_.finish_operation(operation, outcome == Outcome::kCompleted, now);
}

TimePoint SequencerClient::get_report_time() const {
  if (queued_count_ > 0) return has_unreported_arrival_ ? TimePoint::min() : poll_time_;
  // The sequencer holds room in the window for a client's work until it hears of its end.
  return is_congested_ && (window_.get_in_flight() > Cost{} || !changed_.empty()) ? TimePoint::min() : kNever;
}

SequencerReport SequencerClient::make_report(TimePoint now) {
  // A session lasts hours to days, so its totals cannot overflow, and the sequencer forgets removed tenants.
  if (sequence_ > session_start_ + (1U << 24U)) start_session();
  if (now >= active_share_expiry_) clear_active_shares(now);
  if (is_silent_ && now >= silence_time_ + kPromiseWindow) excess_queued_count_ = 0;
  if (now >= refresh_time_) {
    refresh_time_ = now + kRefreshInterval;
    for (Flow* flow : opened_) {
      if (flow->status.queued_count > 0 && !flow->is_changed) record_change(*flow);
    }
  }
  const ClusterLoad& cluster = window_.cluster;
  const double relative_speed = window_.get_meter().get_relative_speed();
  fallback_.set_plan(
      {.shedding = cluster.plan_rates(relative_speed, reconstruction_load_), .guarantees_rounding = true});
  is_overcommitted_ = plan_shedding(cluster.reservations, relative_speed * cluster.disk_count).is_degraded();
  has_unreported_arrival_ = false;
  if (!is_silent_) window_.suspend_blocked_operations(silence_end_, now);
  SequencerReport report{
      .client = id_,
      .session_start = session_start_,
      .sequence = ++sequence_,
      .acknowledged_sequence = acknowledged_sequence_,

      .cluster = cluster,
      .in_flight = window_.get_in_flight(),
      .receipts = window_.get_receipts(),
      .resuming_count = static_cast<std::uint32_t>(window_.get_resuming_count() / cluster.sequencer_count)};
  report.flows.reserve(changed_.size());
  for (Flow* flow : changed_) {
    if (flow->sent_sequence == 0) flow->sent_sequence = sequence_;
    const auto count = static_cast<std::int64_t>(flow->status.queued_count);
    const Operation* first = flow->queue.get_first();
    FlowReport& entry = report.flows.emplace_back(FlowReport{
        .tenant = flow->tenant,
        .waiting_count =
            static_cast<std::uint16_t>(std::min<std::int64_t>(count, std::numeric_limits<std::uint16_t>::max())),
        .mean_waiting_price = count > 0 ? flow->status.queued_price / count : Cost{},
        .largest_price = flow->largest_price,
        .received = flow->received,
        .service = flow->service,
        .in_flight = flow->load.in_flight,
        .active_share = flow->active_share,
        .first_waiting_price = first != nullptr ? first->price : Cost{}});
    if (first != nullptr && first->expiry < now + kPromiseWindow)
      entry.first_waiting_timeout = std::max(first->expiry, now) - now;
    entry.slack = find_slack(*flow, now);
    if (flow->classes) report_classes(*flow, entry);
    if (flow->is_policy_known) continue;
    // Without a history, the first request is due when a server at the reserved rate would have finished it.
    Duration delay = std::max(flow->release_time, now) - now;
    if (flow->release_time == kNever) {
      delay = flow->rates.reservation > Rate{} ? get_accrual_time(entry.mean_waiting_price, flow->rates.reservation)
                                               : Duration{};
    }
    entry.policy = {.rates = flow->rates,
                    .version = flow->policy_version,
                    .share = static_cast<float>(get_granted_share(*flow)),
                    .release_delay = std::min(delay, kPromiseWindow / 2),
                    .has_history = flow->release_time != kNever};
    if (flow->classes) entry.policy->classes = flow->classes->rates;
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
  window_.size = reply.window;
  excess_queued_count_ = reply.excess_waiting_count;

  backlog_ = reply.backlog;
  virtual_rate_ = reply.virtual_rate >= 0.0 ? reply.virtual_rate : std::nullopt;
  poll_time_ = now + std::clamp(reply.poll_delay, Duration{}, kPromiseWindow);
  if (std::exchange(is_silent_, false)) {
    silence_end_ = now;
    for (Flow* flow : opened_) {
      fallback_.set_backlogged(*flow, false);
      class_timers_.erase(*flow);
    }
  }
  std::erase_if(changed_, [&](Flow* flow) {
    flow->is_changed = flow->sent_sequence == 0 || flow->sent_sequence > reply.sequence;
    flow->is_policy_known = flow->is_policy_known || !flow->is_changed;
    return !flow->is_changed;
  });
  reconstruction_load_ = reply.reconstruction_load > 0 ? reply.reconstruction_load : 0;
  lacks_clients_ = reply.lacks_clients;
  if (!lacks_clients_) clear_active_shares(now);
  for (const FlowGrant& grant : reply.flows) accept_grant(grant, now);
  std::ranges::reverse(granted_);
}

Operation& SequencerClient::release_granted(Flow& flow, ClassIndex index, bool is_reserved_grant,
                                            const FlowGrant& grant, TimePoint now) {
  Operation& operation = select_operation(flow, index, is_reserved_grant, now);
  // The tenant's flows take turns, so the fallback continues with this one after a whole round.
  flow.balance = 0;
  if (is_reserved_grant) flow.reserved_tokens = 0;
  if (const double rate = FairQueue::get_entitled_rate(flow) / flow.share; rate > 0) {
    flow.release_time = now + Duration(static_cast<std::int64_t>(std::min(to_double(operation.price) / rate, 1e15)));
  }
  release_operation(flow, operation, is_reserved_grant || (!grant.is_backlogged && is_reserved(flow)), now);
  if (grant.deadline) operation.feedback.deadline = std::min(operation.feedback.deadline, grant.deadline);
  granted_.push_back(&operation);
  return operation;
}

void SequencerClient::accept_grant(const FlowGrant& grant, TimePoint now) {
  const auto position = flows_.find(grant.tenant);
  if (position == flows_.end() || !position->second.is_opened) return;
  Flow& flow = position->second;
  update_flow(flow, now);
  if (grant.share > 0 && grant.share <= 1) {
    flow.granted_share = grant.share;
    update_flow(flow, now);
  }
  flow.status.is_backlogged = grant.is_backlogged;
  flow.status.tenant_queued_count = grant.waiting_count;
  flow.ideal_backlog = flow.share * std::max(0.0F, grant.ideal_backlog);
  flow.status.is_under_reservation = grant.overdraft_tokens > 0;
  flow.status.is_under_limit = flow.rates.limit == Rate{} || grant.limit_tokens > 0;
  flow.status.is_at_limit = flow.rates.limit != Rate{} && grant.limit_tokens < 0;

  const std::uint32_t count = grant.granted.total - flow.received.total;
  const std::uint32_t reserved_count = grant.granted.reserved - flow.received.reserved;
  flow.received = grant.granted;
  if (count > 0) record_change(flow);
  if (flow.classes) accept_class_grants(flow, grant, {count, reserved_count}, now);
  for (std::uint32_t index = 0; index < count && flow.queue.get_first() != nullptr; ++index)
    release_granted(flow, 0, index < reserved_count, grant, now);

  const double unreported = to_double(flow.service.total) - to_double(grant.service.total);
  const double unreported_reserved = to_double(flow.service.reserved) - to_double(grant.service.reserved);
  if (flow.status.is_under_reservation) flow.overdraft_tokens = grant.overdraft_tokens - unreported_reserved;
  flow.limit_tokens = flow.status.is_under_limit ? grant.limit_tokens - unreported : std::min(flow.limit_tokens, 0.0);
  const double tokens = std::max(0.0F, grant.limit_tokens);
  const double min_tokens = std::min(kMaxLimitOverdraftFraction * tokens / flow.share,
                                     kLimitOverdraftRequestCount * to_double(flow.largest_price));
  flow.limit_overdraft = std::max(0.0, min_tokens - tokens);
}

void SequencerClient::start_session() {
  session_start_ = sequence_ + 1;
  acknowledged_sequence_ = 0;
  has_unreported_arrival_ = true;
  for (Flow* flow : opened_) {
    flow->received = {};
    flow->service = {};
    for (std::size_t index = 0; flow->classes && index < kClassIndexCount; ++index)
      flow->classes->flows[index] = {.queue = flow->classes->flows[index].queue};
    flow->is_policy_known = false;
    if (flow->is_changed || flow->status.queued_count > 0) record_change(*flow);
  }
}

void SequencerClient::set_silent(TimePoint now) {
  if (std::exchange(is_silent_, true)) return;
  // An overdraft would let requests pass those that wait for the client's part of the window.
  is_congested_ = true;
  backlog_ = {};
  silence_time_ = pace_time_ = now;
  paced_virtual_time_ = fallback_.get_virtual_time();
  for (Flow* flow : opened_) {
    fallback_.reset_virtual_time(*flow);
    update_flow(*flow, now);
    if (flow->classes) flow->classes->scheduler.drain_limit_tokens();
    schedule_fallback(*flow);
  }
}

}  // namespace tierq::qos
