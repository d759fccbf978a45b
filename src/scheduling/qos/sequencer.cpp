#include "tierq/qos/sequencer.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "tierq/qos/invariant.h"

namespace tierq::qos {
namespace {

constexpr int kMaxLateRequestCount = 3;

// While all clients are heard, a tenant's flows are scanned at about this many per 100 ms.
constexpr std::size_t kScannedFlowCount = 128;

// The search for the flow that expires first covers this many of a tenant's waiting flows.
constexpr int kMaxSearchedFlowCount = 32;

// The time that a request needs after its release is at most this part of the time that it can wait for it.
constexpr double kMaxLeadFraction = 0.4;

bool is_in_range(double value, double max = 1e24) { return value >= 0 && value <= max; }
bool is_in_range(Duration value, double max = 1e15) { return is_in_range(to_double(value), max); }
bool is_in_range(Rate value) { return is_in_range(Duration(value.nanoseconds_per_second)); }

bool is_valid(const ClassRates& rates) {
  return is_in_range(rates.reservation) && is_in_range(rates.limit) && is_in_range(rates.burst, 1e18);
}

bool is_valid(const ClassReport& report) {
  return is_in_range(report.mean_waiting_price, 1e12) && std::abs(to_double(report.service)) < 2e18;
}

template <typename T>
bool are_classes_valid(const std::vector<T>& classes) {
  return classes.size() <= kClassIndexCount &&
         std::ranges::all_of(classes, [](const T& entry) { return is_valid(entry); });
}

bool is_valid(const FlowReport& flow) {
  if (const std::optional<FlowPolicy>& policy = flow.policy) {
    if (!is_in_range(policy->rates.reservation) || !is_in_range(policy->rates.limit) ||
        !is_in_range(policy->rates.burst, 1e18) || !is_in_range(policy->share, 1) ||
        !is_in_range(policy->release_delay) || !are_classes_valid(policy->classes)) {
      return false;
    }
  }
  if (flow.slack && (!is_in_range(flow.slack->next) || !is_in_range(flow.slack->last))) return false;
  return is_in_range(flow.mean_waiting_price, 1e12) && is_in_range(flow.largest_price, 1e12) &&
         is_in_range(flow.active_share.value_or(0), 1) &&
         is_in_range(flow.first_waiting_timeout.value_or(Duration{})) && is_in_range(flow.first_waiting_price, 1e12) &&
         is_in_range(flow.in_flight) && std::abs(to_double(flow.service.total)) < 2e18 &&
         std::abs(to_double(flow.service.reserved)) < 2e18 && are_classes_valid(flow.classes);
}

bool is_valid(const SequencerReport& report) {
  const auto& [count, drain_count, queue_length, cost, service_time, lateness, shared_cost, reconstruction_cost] =
      report.receipts;
  const auto& [gold, silver, bronze] = report.cluster.reservations;
  return std::ranges::all_of(std::array{count, drain_count, queue_length, cost, service_time, lateness, shared_cost,
                                        reconstruction_cost, gold, silver, bronze, report.other_sequencers.weight},
                             [](double value) { return is_in_range(value); }) &&
         is_in_range(report.timeout) && is_in_range(report.in_flight) && report.cluster.disk_count > 0 &&
         report.cluster.sequencer_count > 0 && is_in_range(report.cluster.filled_fraction, 1) &&
         std::ranges::all_of(report.flows, [](const FlowReport& flow) { return is_valid(flow); });
}

Cost scale_cost(Cost cost, double factor) { return Cost(std::llround(to_double(cost) * factor)); }

}  // namespace

bool Sequencer::Flow::needs_grant() const {
  if (!classes.empty())
    return std::ranges::any_of(classes, [](const ClassFlow& entry) { return entry.demand.count > 0; });
  return session->is_heard && report.waiting_count > granted.total - report.received.total;
}

Cost Sequencer::Flow::get_next_price() const {
  const bool is_known = granted.total == report.received.total && report.first_waiting_price > Cost{};
  return is_known ? report.first_waiting_price : report.mean_waiting_price;
}

TimePoint Sequencer::Flow::estimate_expiry() const {
  if (!report.slack) return kNever;
  const double position = static_cast<double>(granted.total - report.received.total) /
                          std::max(static_cast<double>(report.waiting_count) - 1, 1.0);
  return report_time + report.slack->next +
         std::chrono::duration_cast<Duration>(std::min(position, 1.0) * (report.slack->last - report.slack->next));
}

std::optional<SequencerReply> Sequencer::process_report(const SequencerReport& report, TimePoint now) {
  if (!is_valid(report)) return std::nullopt;
  if (now >= session_expiry_) expire_clients(now);
  auto position = sessions_.find(report.client);
  if (position != sessions_.end() && report.sequence <= position->second.sequence) return std::nullopt;
  if (position == sessions_.end() || position->second.start != report.session_start) {
    if (report.acknowledged_sequence > 0) return SequencerReply{.sequence = report.sequence, .is_session_known = false};
    position = sessions_.try_emplace(report.client).first;
    close_session(position->second, now);
    position->second = {.start = report.session_start, .receipts = report.receipts};
  }
  Session& session = position->second;
  session.sequence = report.sequence;
  session.expiry = now + report.timeout;
  session_expiry_ = std::min(session_expiry_, session.expiry);
  set_heard(session, true, now);
  set_resuming_count(session, report.resuming_count);
  update_cluster(report, session, now);
  std::erase_if(session.pending, [&](Flow* flow) {
    flow->is_pending = flow->sent_sequence == 0 || flow->sent_sequence > report.acknowledged_sequence;
    if (!flow->is_pending) flow->acknowledged_share = flow->share;
    return !flow->is_pending;
  });
  for (const FlowReport& flow : report.flows) accept_flow(session, flow, now);

  if (now >= tenant_update_time_) update_tenants(now);
  release_requests(report.other_sequencers, now);
  return make_reply(session, report, now);
}

void Sequencer::expire_clients(TimePoint now) {
  session_expiry_ = kNever;
  for (auto position = sessions_.begin(); position != sessions_.end();) {
    Session& session = position->second;
    if (now >= session.expiry) set_heard(session, false, now);
    if (session.is_heard) session_expiry_ = std::min(session_expiry_, session.expiry);
    const bool has_ended = now >= session.expiry + kPromiseWindow;
    if (has_ended) close_session(session, now);
    position = has_ended ? sessions_.erase(position) : std::next(position);
  }
  if (!sessions_.empty()) return;
  class_timers_ = {};
  tenants_.clear();
}

std::optional<Cost> Sequencer::get_credit(TenantId tenant, TimePoint now) const {
  const auto position = tenants_.find(tenant);
  if (position == tenants_.end() || heard_count_ == 0) return std::nullopt;
  FairQueue::Account account = static_cast<const FairQueue::Account&>(position->second);
  queue_.update_account(account, now);
  return Cost(std::llround(std::max(account.credit, 0.0)));
}

// An unheard client gets no grants, and holds no part of the window.
void Sequencer::set_heard(Session& session, bool is_heard, TimePoint now) {
  if (std::exchange(session.is_heard, is_heard) == is_heard) return;
  heard_count_ = is_heard ? heard_count_ + 1 : heard_count_ - 1;
  in_flight_ -= std::exchange(session.in_flight, 0);
  for (Flow* flow : session.flow_list) {
    flow->tenant->in_flight -= std::exchange(flow->report.in_flight, Cost{});
    if (flow->report.waiting_count == 0 && flow->granted_service.total == Cost{} && flow->classes.empty()) continue;
    queue_.update_account(*flow->tenant, now);
    settle_grants(*flow, 1, {});
    if (flow->tenant->classes) settle_class_grants(*flow, {});
    update_flow(*flow);
  }
}

void Sequencer::close_session(Session& session, TimePoint now) {
  set_heard(session, false, now);
  set_resuming_count(session, 0);
  for (Flow* flow : session.flow_list) {
    flow->tenant->waiting_price -= flow->report.mean_waiting_price * flow->report.waiting_count;
    add_waiting_count(*flow, -flow->report.waiting_count);
    std::erase(flow->tenant->flows, flow);
  }
}

void Sequencer::update_cluster(const SequencerReport& report, Session& session, TimePoint now) {
  cluster_ = report.cluster;
  const double gain =
      meter_.record_receipts(session.receipts, report.receipts, in_flight_ + granted_price_, cluster_.disk_count, now);
  session.receipts = report.receipts;
  const double window = meter_.get_window(cluster_.disk_count);
  // This average spans four times as long, because one client has few requests in flight.
  session.mean_in_flight += std::min(1.0, gain * static_cast<double>(heard_count_) / 4) *
                            (std::min(to_double(report.in_flight), window) - session.mean_in_flight);
  in_flight_ += to_double(report.in_flight) - std::exchange(session.in_flight, to_double(report.in_flight));

  // A client that stays in the count for longer than a lease after it fell silent is alive, and uses its shares.
  if (heard_count_ >= cluster_.client_count) all_heard_time_ = now;
  if (const bool owns_all = now - client_lease_ < all_heard_time_; owns_all != owns_all_shares_) {
    owns_all_shares_ = owns_all;
    tenant_update_time_ = now;
  }

  plan_.shedding = cluster_.plan_rates(meter_.get_relative_speed(), meter_.get_reconstruction_load());
  // A tenant saves its part of one window, so one that is not backlogged at every instant still gets its share.
  plan_.saved_per_weight =
      active_weight_ > 0 && !plan_.shedding.is_degraded() ? window / active_weight_ / cluster_.sequencer_count : 0;
  update_reservable_tokens(now);
  plan_.has_room_for_credit = reservable_tokens_ > 0;
  queue_.set_plan(plan_);
}

void Sequencer::update_reservable_tokens(TimePoint now) {
  const double capacity = meter_.get_relative_speed() * cluster_.disk_count * cluster_.filled_fraction;
  const double unsold_rate =
      (kMaxReservedFraction * capacity) - std::reduce(cluster_.reservations.begin(), cluster_.reservations.end());
  const double rate = guaranteed_rate_ + (std::max(unsold_rate, 0.0) / cluster_.sequencer_count);
  const double max_tokens = rate * to_double(2 * get_latency_allowance(unit_cost_));
  reservable_tokens_ = std::clamp(reservable_tokens_ + (rate * to_double(now - std::exchange(reservable_time_, now))),
                                  -max_tokens, max_tokens);
}

void Sequencer::accept_flow(Session& session, const FlowReport& report, TimePoint now) {
  if (!report.policy && !session.flows.contains(report.tenant)) return;
  Flow& flow = session.flows[report.tenant];
  const bool is_new = flow.tenant == nullptr;
  bool is_new_tenant = false;
  if (is_new) {
    const auto [position, is_inserted] = tenants_.try_emplace(report.tenant);
    is_new_tenant = is_inserted;
    flow = {.tenant = &position->second,
            .session = &session,
            .share = report.policy->share,
            .acknowledged_share = report.policy->share};
    session.flow_list.push_back(&flow);
    flow.tenant->flows.push_back(&flow);
  }
  Tenant& tenant = *flow.tenant;
  if (is_new_tenant) {
    tenant.id = report.tenant;
    tenant.time = tenant.last_release_time = now;
    queue_.reset_virtual_time(tenant);
  }
  queue_.update_account(tenant, now);
  tenant.largest_price = std::max({tenant.largest_price, report.largest_price, report.mean_waiting_price});
  if (tenant.classes || !report.classes.empty()) accept_classes(flow, report);
  if (report.policy && report.policy->version >= tenant.policy_version) {
    tenant.policy_version = report.policy->version;
    tenant.rates = report.policy->rates;
    if (tenant.classes) tenant.classes->set_rates(report.policy->classes);
  }
  flow.report_time = now;
  if (is_new) {
    ++tenant.active_flow_count;
    tenant.may_raise_shares = false;
    update_tenant(tenant, now);
  }
  if (is_new_tenant) {
    tenant.limit_tokens = to_double(tenant.rates.burst);
    queue_.update_account(tenant, now);
    const double rate = FairQueue::get_entitled_rate(tenant);
    tenant.reserved_tokens = rate * to_double((kAllowanceIoCount * unit_cost_) - report.policy->release_delay);
    tenant.balance = rate * to_double(kAllowanceIoCount * unit_cost_);
    tenant.credit = queue_.get_max_credit(tenant);
  } else if (is_new && report.waiting_count > 0 && report.policy->has_history && !tenant.is_backlogged) {
    // What the tenant seems to have saved while its clients were away, another sequencer has released.
    for (double* tokens : {&tenant.balance, &tenant.reserved_tokens, &tenant.overdraft_tokens})
      *tokens = std::min(*tokens, 0.0);
  }

  // A refused request is still owed. Its client's backoff empties the queue, but is no idle time.
  if (flow.report.waiting_count > report.waiting_count + (report.received.total - flow.report.received.total))
    tenant.refusal_time = now;
  if (tenant.waiting_price > Cost{}) {
    tenant.busy_time = now;
  } else if (report.waiting_count > 0 && now - kPromiseWindow >= tenant.refusal_time &&
             now - get_latency_allowance(unit_cost_) > tenant.busy_time) {
    record_idle_time(tenant);
  }

  // The true prices of the admitted requests replace the estimates with which they were granted.
  const std::uint32_t sent_count = std::max(flow.granted.total - flow.report.received.total, 1U);
  settle_grants(
      flow, std::min(1.0, static_cast<double>(report.received.total - flow.report.received.total) / sent_count),
      {report.service.total - flow.report.service.total, report.service.reserved - flow.report.service.reserved});
  tenant.waiting_price +=
      (report.mean_waiting_price * report.waiting_count) - (flow.report.mean_waiting_price * flow.report.waiting_count);
  add_waiting_count(flow, report.waiting_count - flow.report.waiting_count);
  tenant.in_flight += report.in_flight - flow.report.in_flight;
  tenant.ideal_backlog = std::min(tenant.ideal_backlog, to_double(tenant.in_flight));
  // The expiry of one request varies between reports by their delays.
  if (report.slack && now + report.slack->last > tenant.last_expiry + (get_latency_allowance(Duration{}) / 10)) {
    tenant.last_expiry = now + report.slack->last;
    tenant.arrival_slack = report.slack->last;
  }
  flow.report = report;
  flow.report.policy.reset();
  flow.sent_sequence = 0;
  if (!std::exchange(flow.is_pending, true)) session.pending.push_back(&flow);
  update_flow(flow);
}

void Sequencer::add_waiting_count(Flow& flow, std::int64_t count) {
  flow.tenant->waiting_count += count;
  flow.session->waiting_count += count;
  waiting_count_ += count;
}

void Sequencer::set_resuming_count(Session& session, std::int64_t count) {
  const std::int64_t change = count - std::exchange(session.resuming_count, count);
  session.waiting_count += change;
  waiting_count_ += change;
}

// Charges `service` instead of `fraction` of the flow's grants on the way.
void Sequencer::settle_grants(Flow& flow, double fraction, Service service) {
  const Service refund{scale_cost(flow.granted_service.total, fraction),
                       scale_cost(flow.granted_service.reserved, fraction)};
  flow.granted_service.total -= refund.total;
  flow.granted_service.reserved -= refund.reserved;
  granted_price_ -= to_double(refund.total);
  flow.tenant->in_flight -= refund.total;
  reservable_tokens_ -= to_double(service.reserved);
  if (fraction >= 1) flow.due_time = kNever;
  queue_.charge_service(*flow.tenant, service.total - refund.total, service.reserved - refund.reserved);
  if (service.total != refund.total) record_release(*flow.tenant, service.total - refund.total);
}

void Sequencer::update_flow(Flow& flow) {
  if (flow.tenant->classes) update_class_demand(flow);
  if (const bool needs_grant = flow.needs_grant(); std::exchange(flow.is_queued, needs_grant) != needs_grant) {
    needs_grant ? flow.tenant->queue.push_back(flow) : flow.tenant->queue.erase(flow);
  }
  schedule_tenant(*flow.tenant);
}

// Releases less than one latency allowance apart share an entry, with the time of the first.
void Sequencer::record_release(Tenant& tenant, Cost price) const {
  if (tenant.releases.empty() ||
      (price >= Cost{} && tenant.time - tenant.releases.back().time > get_latency_allowance(Duration{}))) {
    tenant.releases.push_back({.time = tenant.time, .owed = tenant.get_owed()});
  }
  if (price > Cost{}) tenant.last_release_time = tenant.time;
  if (const double rate = queue_.get_guaranteed_rate(tenant); tenant.time < tenant.early_charge_end && rate > 0)
    tenant.early_finish_time += Duration(static_cast<std::int64_t>(std::clamp(to_double(price) / rate, -1e12, 1e12)));
  tenant.releases.back().price += price;
  tenant.release_sum += price;
}

// The tenant's queue has been empty, so no window is owed more up to now than it has got.
void Sequencer::record_idle_time(Tenant& tenant) const {
  record_release(tenant, Cost{});
  double released = to_double(tenant.release_sum);
  for (auto release = tenant.releases.begin(); std::next(release) != tenant.releases.end(); ++release) {
    released -= to_double(release->price);
    const double owed = tenant.get_owed() - release->owed;
    const double unused = owed - released;
    // A server at the bare reservation may have been busy throughout.
    if (unused <= (owed * kReservationMargin / 2) + (tenant.owed_rate * to_double(get_latency_allowance(Duration{}))))
      continue;
    release->owed += unused;
    const double max_duration = to_double(std::next(release)->time - release->time);
    const double duration =
        tenant.owed_rate > 0 ? to_double(release->idle_duration) + (unused / tenant.owed_rate) : max_duration;
    release->idle_duration = Duration(static_cast<std::int64_t>(std::min(duration, max_duration)));
  }
}

// A window that starts just after a release can end one request short. That request is then due early enough to
// complete in the window.
void Sequencer::find_short_window(Tenant& tenant) const {
  const Duration lead_time = get_lead_time();
  // A window that lacks more had a stall, and making up for it would only prolong that.
  const double max_shortfall = to_double(kMaxLateRequestCount * tenant.largest_price);
  const double allowance = to_double(get_latency_allowance(unit_cost_));
  const double next_price = to_double(tenant.queue.get_first()->get_next_price());
  double released = to_double(tenant.release_sum);
  for (const Release& release : tenant.releases) {
    released -= to_double(release.price);
    const TimePoint last_end_time = release.time + release.idle_duration + kPromiseWindow;
    if (last_end_time <= tenant.time) continue;
    TimePoint end_time = std::max(release.time + kPromiseWindow, tenant.time);
    double shortfall = tenant.owed - release.owed + (tenant.owed_rate * to_double(end_time - tenant.time)) - released;
    if (release.idle_duration > Duration{} && tenant.owed_rate > 0) {
      // A window with idle time is owed only whole requests, each with the allowance.
      const double delay = std::max(0.0, ((next_price - shortfall) / tenant.owed_rate) + allowance);
      if (delay > to_double(last_end_time - end_time)) continue;
      end_time += Duration(static_cast<std::int64_t>(delay));
      shortfall += tenant.owed_rate * delay;
    }
    const double paced_service = tenant.owed_rate * to_double(std::max(end_time - lead_time - tenant.time, Duration{}));
    if (shortfall > 0 && shortfall - paced_service <= max_shortfall) {
      tenant.due_time = end_time - lead_time;
      return;
    }
  }
}

// A request that waits while the tenant repays an earlier one may expire first, and its demand with it. The windows
// that start after the earlier one still owe it, if a server that starts there finishes it in time. If other requests
// wait, those fill the windows instead.
void Sequencer::find_expiring_request(Tenant& tenant) const {
  const Flow& flow = *tenant.queue.get_first();
  const double rate = queue_.get_guaranteed_rate(tenant);
  if (!flow.report.first_waiting_timeout || flow.granted.total != flow.report.received.total || rate <= 0 ||
      tenant.releases.empty() || tenant.waiting_price > flow.get_next_price()) {
    return;
  }
  const TimePoint expiry = flow.report_time + *flow.report.first_waiting_timeout;
  const Duration lead_time = get_lead_time();
  const bool is_repaid_in_time =
      -tenant.reserved_tokens <= rate * std::max(0.0, to_double(expiry - lead_time - tenant.time));
  if (is_repaid_in_time || expiry - tenant.time < lead_time / 2) return;

  const double price = to_double(flow.get_next_price());
  const double limit_share =
      (to_disk_count(tenant.rates.limit) * to_double(kPromiseWindow)) + to_double(2 * tenant.rates.burst);
  const double usage = to_double(tenant.release_sum - tenant.releases.front().price);
  const TimePoint start_time = std::max(tenant.early_finish_time, tenant.last_release_time);
  if ((tenant.rates.limit > Rate{} && usage + price > limit_share) || price > rate * to_double(expiry - start_time))
    return;
  const TimePoint finish_time = start_time + Duration(static_cast<std::int64_t>(price / rate));
  if (finish_time - lead_time >= tenant.forced_time) return;
  tenant.forced_time = finish_time - lead_time;
  tenant.is_forced_early = true;
}

// A server with one queue and no latency would finish all requests of a queue that the rate works off by its last
// expiry. Here they wait at several clients and need time after their releases, so the one that expires first goes
// first, and may overdraw the rate. A longer queue loses requests in any order.
void Sequencer::find_expiring_flow(Tenant& tenant) const {
  if (tenant.last_expiry <= tenant.time) return;
  double rate = queue_.get_guaranteed_rate(tenant);
  if (!tenant.releases.empty()) {
    const Duration duration = std::max(tenant.time - tenant.releases.front().time, kRefreshInterval);
    rate = std::max(rate, to_double(tenant.release_sum) / to_double(duration));
  }
  if (tenant.rates.limit > Rate{}) rate = std::min(rate, to_disk_count(tenant.rates.limit));
  const double free_advance =
      std::min(queue_.get_free_advance(tenant), rate * kMaxLeadFraction * to_double(tenant.arrival_slack));
  if (to_double(tenant.waiting_price) > (rate * to_double(tenant.last_expiry - tenant.time)) + free_advance) return;

  TimePoint expiry = kNever;
  Flow* flow = tenant.queue.get_first();
  for (int count = 0; count < kMaxSearchedFlowCount && flow != nullptr; ++count, flow = flow->next) {
    if (const TimePoint flow_expiry = flow->estimate_expiry(); flow_expiry < expiry) {
      expiry = flow_expiry;
      tenant.expiring_flow = flow;
    }
  }
  // A single request is left to `find_expiring_request`.
  if (expiry == kNever || free_advance <= 0 || tenant.waiting_count <= 1 || is_window_overfull()) return;
  tenant.expiring_time = expiry - (get_latency_allowance(unit_cost_) / 2);
  tenant.forced_time = std::min(tenant.forced_time, tenant.expiring_time);
}

// Flows take turns. Those whose requests are about to expire pool their turns, so they delay no other flow.
Sequencer::Flow& Sequencer::select_flow(Tenant& tenant) {
  Flow& first = *tenant.queue.get_first();
  if (tenant.expiring_time <= tenant.time) {
    FairQueue::charge_advance(tenant, tenant.expiring_flow->report.mean_waiting_price);
    return *tenant.expiring_flow;
  }
  if (tenant.expiring_flow == nullptr || !first.report.slack) return first;
  tenant.queue.erase(first);
  tenant.queue.push_back(first);
  return *tenant.expiring_flow;
}

bool Sequencer::is_window_overfull() const { return in_flight_ >= meter_.get_window(cluster_.disk_count) * 3 / 2; }

Duration Sequencer::get_lead_time() const {
  return std::min(2 * get_latency_allowance(unit_cost_), kPromiseWindow / 8);
}

void Sequencer::schedule_tenant(Tenant& tenant) {
  tenant.owed += tenant.owed_rate * to_double(tenant.time - std::exchange(tenant.owed_time, tenant.time));
  tenant.owed_rate = (1 + (kReservationMargin / 2)) * tenant.share * to_disk_count(tenant.rates.reservation) *
                     plan_.shedding.fitting_fractions[static_cast<std::size_t>(tenant.rates.tier)];
  // An entry stands for the windows that start before the next one.
  while (tenant.releases.size() > 1 && tenant.time >= tenant.releases[1].time + kPromiseWindow) {
    tenant.release_sum -= tenant.releases.front().price;
    tenant.releases.pop_front();
  }
  const bool is_backlogged = tenant.classes ? schedule_classes(tenant) : tenant.queue.get_first() != nullptr;
  tenant.due_time = kNever;
  if (is_backlogged) find_short_window(tenant);
  tenant.forced_time = tenant.due_time;
  tenant.is_forced_early = false;
  if (is_backlogged) find_expiring_request(tenant);
  tenant.expiring_flow = nullptr;
  tenant.expiring_time = kNever;
  if (is_backlogged && !tenant.classes) find_expiring_flow(tenant);

  // A client asks although the tenant is under its reservation if its own part of the overdraft has run out. After a
  // stall, all tenants would spend their overdrafts on top of a full window.
  if (is_backlogged && !is_window_overfull())
    tenant.forced_time = std::min(tenant.forced_time, queue_.get_overdraft_time(tenant));
  queue_.set_backlogged(tenant, is_backlogged);
}

void Sequencer::update_tenant(Tenant& tenant, TimePoint now) const {
  if (now < tenant.scan_time && owns_all_shares_ && tenant.share == 1) {
    tenant.may_raise_shares = tenant.may_raise_shares && heard_count_ >= cluster_.client_count;
    return;
  }
  tenant.scan_time =
      now + (get_latency_allowance(Duration{}) * static_cast<int>(tenant.flows.size() / kScannedFlowCount));
  double heard_share = 0;
  double largest_share = 0;
  tenant.active_flow_count = 0;
  for (const Flow* flow : tenant.flows) {
    const bool has_ended = !flow->session->is_heard && heard_count_ >= cluster_.client_count;
    if (has_ended || now - flow->report_time >= kPromiseWindow) continue;
    ++tenant.active_flow_count;
    heard_share += flow->session->is_heard ? flow->report.active_share.value_or(flow->share) : 0;
    largest_share = std::max({largest_share, flow->share, flow->acknowledged_share});
  }
  // A share rises only after every other client has learned that its own has fallen (spec/fallback.pml).
  tenant.may_raise_shares = heard_count_ >= cluster_.client_count &&
                            static_cast<float>(largest_share) <= static_cast<float>(tenant.get_equal_share());
  tenant.share = owns_all_shares_ || heard_share <= 0 ? 1 : std::min(heard_share, 1.0);
}

void Sequencer::measure_virtual_rate(TimePoint now) {
  if (now >= congestion_end_) virtual_times_.clear();
  virtual_times_.emplace_back(now, queue_.get_virtual_time());
  while (now - virtual_times_.front().first > 2 * kRefreshInterval) virtual_times_.pop_front();
  const auto [start_time, start_virtual_time] = virtual_times_.front();
  virtual_rate_.reset();
  if (now - start_time < kRefreshInterval / 2) return;
  virtual_rate_ = static_cast<double>(queue_.get_virtual_time() - start_virtual_time) / to_double(now - start_time);
}

// The queue orders a waiting tenant by what it lacked at its last update, so this bounds the error of that order.
void Sequencer::update_tenants(TimePoint now) {
  tenant_update_time_ = now + get_latency_allowance(unit_cost_);
  measure_virtual_rate(now);
  active_weight_ = guaranteed_rate_ = 0;
  for (auto position = tenants_.begin(); position != tenants_.end();) {
    Tenant& tenant = position->second;
    queue_.update_account(tenant, now);
    update_tenant(tenant, now);
    schedule_tenant(tenant);
    if (tenant.active_flow_count > 0) active_weight_ += clamp_weight(tenant.rates.weight);
    guaranteed_rate_ += queue_.get_guaranteed_rate(tenant);
    const bool has_releases = !tenant.releases.empty() && now < tenant.releases.back().time + kPromiseWindow;
    position = tenant.flows.empty() && !has_releases ? tenants_.erase(position) : std::next(position);
  }
}

void Sequencer::grant_request(Flow& flow, Cost price, bool is_reserved) {
  Tenant& tenant = *flow.tenant;
  const Cost reserved_price = is_reserved ? price : Cost{};
  ++flow.granted.total;
  flow.granted.reserved += is_reserved ? 1 : 0;
  flow.granted_service.total += price;
  flow.granted_service.reserved += reserved_price;
  granted_price_ += to_double(price);
  tenant.in_flight += price;
  flow.due_time = std::min(flow.due_time, tenant.due_time);
  queue_.charge_service(tenant, price, reserved_price);
  record_release(tenant, price);
  flow.sent_sequence = 0;
  if (!std::exchange(flow.is_pending, true)) flow.session->pending.push_back(&flow);
  tenant.queue.erase(flow);
  flow.is_queued = false;
  update_flow(flow);
}

void Sequencer::release_requests(const Backlog& others, TimePoint now) {
  const double window = meter_.get_window(cluster_.disk_count);
  const double own_weight = queue_.get_waiting_weight();
  std::optional<VirtualTime> max_virtual_time;
  double own_fraction = 1;
  if (others.weight > 0) {
    // No sequencer gets further ahead of another than the virtual time of two windows, and none stays far behind.
    const VirtualTime horizon =
        get_virtual_duration(Cost(static_cast<std::int64_t>(std::min(2 * window, 1e15))), others.weight + own_weight);
    const std::int64_t lag = get_distance(others.virtual_time, queue_.get_next_virtual_time() + virtual_offset_);
    const bool is_far = std::abs(lag / 4) > static_cast<std::int64_t>(horizon);
    const bool is_idle = !queue_.is_window_limited();
    if (is_far && (lag > 0 || is_idle)) virtual_offset_ += static_cast<VirtualTime>(lag);
    max_virtual_time = others.next_virtual_time + horizon - virtual_offset_;
    // The others fill the same room, and their grants are not reported yet.
    if (own_weight > 0) own_fraction = own_weight / (own_weight + others.weight);
  }

  release_early_requests(now);
  while (FairQueue::Account* account =
             queue_.select_account(now, in_flight_ + (granted_price_ / own_fraction) < window, max_virtual_time)) {
    auto& tenant = static_cast<Tenant&>(*account);
    check_invariant(tenant.queue.get_first() != nullptr, "a tenant without a waiting flow was selected");
    // A release up to one request ahead of the rate stands in for a reserved one.
    const bool is_reserved = queue_.get_guaranteed_rate(tenant) > 0 &&
                             (tenant.reserved_tokens >= -to_double(tenant.largest_price) || tenant.forced_time <= now);
    if (tenant.is_forced_early && tenant.forced_time <= now) {
      tenant.early_finish_time = std::max(tenant.early_finish_time, tenant.last_release_time);
      tenant.early_charge_end = now + get_latency_allowance(unit_cost_);
    }
    if (tenant.classes) {
      grant_class_request(tenant, plan_classes(tenant), is_reserved);
      release_early_requests(now);
    } else {
      Flow& flow = select_flow(tenant);
      grant_request(flow, std::max(flow.report.mean_waiting_price, unit_cost_ / 2), is_reserved);
    }
  }
  if (queue_.is_window_limited()) congestion_end_ = now + get_latency_allowance(unit_cost_);
}

FlowGrant Sequencer::make_grant(Flow& flow, TimePoint now) {
  Tenant& tenant = *flow.tenant;
  if (!tenant.is_backlogged) queue_.update_account(tenant, now);
  const double part = tenant.get_equal_share();
  const auto get_overdraft = [&](double tokens) {
    const double free_tokens = tokens - (tenant.is_backlogged ? to_double(tenant.waiting_price) : 0);
    return static_cast<float>(free_tokens > 0 ? free_tokens * part : -1);
  };
  return {.tenant = tenant.id,
          .granted = flow.granted,
          .service = flow.report.service,
          .share = static_cast<float>(flow.share),
          .is_backlogged = tenant.is_backlogged,
          .overdraft_tokens = get_overdraft(tenant.overdraft_tokens),
          .limit_tokens = tenant.limit_tokens > 0 ? std::max(get_overdraft(tenant.limit_tokens), 0.0F) : -1,
          .ideal_backlog = static_cast<float>(tenant.ideal_backlog - to_double(flow.granted_service.total)),
          .deadline = flow.due_time == kNever ? std::nullopt : std::optional(flow.due_time - now),
          .classes = tenant.classes ? make_class_grants(flow) : std::vector<ClassGrant>(),
          .waiting_count = static_cast<std::uint32_t>(tenant.waiting_count)};
}

SequencerReply Sequencer::make_reply(Session& session, const SequencerReport& report, TimePoint now) {
  const double window = meter_.get_window(cluster_.disk_count);
  const auto client_count = static_cast<double>(std::max<std::size_t>(heard_count_, cluster_.client_count));
  // Each client keeps what it uses, and gets an equal part of any room that nobody waits for.
  const double room = now < congestion_end_ && virtual_rate_ ? 0 : window - meter_.get_mean_in_flight();
  const double client_window = session.mean_in_flight + (room / client_count);
  const TimePoint wakeup_time = std::min({queue_.get_wakeup_time(), tenant_update_time_,
                                          class_timers_.empty() ? kNever : to_time(class_timers_.get_first_tag())});
  // The clients without a session keep their parts of the bound.
  const std::int64_t mean_waiting_count =
      waiting_count_ / std::clamp<std::int64_t>(cluster_.client_count, 1, std::ssize(sessions_));
  SequencerReply reply{.sequence = report.sequence,
                       .is_congested = now < congestion_end_,
                       .window = Cost(static_cast<std::int64_t>(std::clamp(client_window, 1.0, 1e15))),
                       .poll_delay = queue_.is_window_limited() ? Duration{} : wakeup_time - now,

                       .backlog = {.weight = queue_.get_waiting_weight(),
                                   .virtual_time = queue_.get_virtual_time() + virtual_offset_,
                                   .next_virtual_time = queue_.get_next_virtual_time() + virtual_offset_},
                       .virtual_rate = virtual_rate_,
                       .lacks_clients = !owns_all_shares_,
                       .excess_waiting_count = static_cast<std::int32_t>(session.waiting_count - mean_waiting_count),
                       .reconstruction_load = static_cast<float>(meter_.get_reconstruction_load())};
  reply.flows.reserve(session.pending.size());
  for (Flow* flow : session.pending) {
    if (flow->sent_sequence == 0) {
      flow->sent_sequence = report.sequence;
      const double part = flow->tenant->get_equal_share();
      if (owns_all_shares_) flow->share = flow->tenant->may_raise_shares ? part : std::min(flow->share, part);
    }
    reply.flows.push_back(make_grant(*flow, now));
  }
  return reply;
}

}  // namespace tierq::qos
