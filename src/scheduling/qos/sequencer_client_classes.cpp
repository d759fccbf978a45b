// The part of `SequencerClient` that only tenants with traffic classes use.
#include <algorithm>
#include <limits>
#include <utility>

#include "tierq/qos/sequencer_client.h"

namespace tierq::qos {

std::span<const SequencerClient::ClassStatus> SequencerClient::get_class_statuses(TenantId tenant) const {
  static constexpr std::array<ClassStatus, kClassIndexCount> kIdleStatuses{};
  const auto entry = flows_.find(tenant);
  if (entry == flows_.end())
    return idle_tenants_.at(tenant).classes.empty() ? std::span<const ClassStatus>() : kIdleStatuses;
  const Flow& flow = entry->second;
  return flow.classes ? flow.classes->statuses : std::span<const ClassStatus>();
}

// What the flow has had so far belongs to the default class.
void SequencerClient::set_classes(Flow& flow, std::span<const ClassRates> rates, TimePoint now) {
  if (!flow.classes) {
    flow.classes = std::make_unique<Classes>(now);
    flow.classes->flows[0] = {std::exchange(flow.queue, {}), flow.received, flow.service.total};
    flow.classes->statuses[0] = {{flow.status.queued_count, flow.status.queued_price, flow.status.continuation_price}};
    flow.classes->scheduler.add_demand(0,
                                       {static_cast<std::int64_t>(flow.status.queued_count), flow.status.queued_price});
  }
  rates = rates.first(std::min(rates.size(), kClassIndexCount));
  flow.classes->rates.assign(rates.begin(), rates.end());
  flow.classes->count = std::max(flow.classes->count, rates.size());
  flow.classes->scheduler.set_rates(rates);
}

// `sign` is 1 if `operation` joins its queue, and -1 if it leaves.
void SequencerClient::count_class_operation(Flow& flow, const Operation& operation, int sign) {
  ClassStatus& status = flow.classes->statuses[operation.traffic_class];
  status.queued_count += sign;
  status.queued_price += sign * operation.price;
  if (operation.is_continuation) status.continuation_price += sign * operation.price;
  flow.classes->scheduler.add_demand(operation.traffic_class, {sign, sign * operation.price});
}

void SequencerClient::report_classes(const Flow& flow, FlowReport& report) {
  report.classes.reserve(flow.classes->count);
  for (std::size_t index = 0; index < flow.classes->count; ++index) {
    const ClassStatus& status = flow.classes->statuses[index];
    const auto count = static_cast<std::int64_t>(status.queued_count);
    report.classes.push_back({.waiting_count = static_cast<std::uint16_t>(
                                  std::min<std::int64_t>(count, std::numeric_limits<std::uint16_t>::max())),
                              .mean_waiting_price = count > 0 ? status.queued_price / count : Cost{},
                              .received = flow.classes->flows[index].received,
                              .service = flow.classes->flows[index].service});
  }
}

// `counts` are the new grants of all classes. A sequencer that has no report of classes yet grants to the default one.
void SequencerClient::accept_class_grants(Flow& flow, const FlowGrant& grant, GrantCounts counts, TimePoint now) {
  const GrantCounts received = flow.classes->flows[0].received;
  const ClassGrant default_grant{{received.total + counts.total, received.reserved + counts.reserved}};
  const std::span grants = grant.classes.empty() ? std::span(&default_grant, 1) : std::span(grant.classes);
  for (ClassIndex index = 0; index < kClassIndexCount && index < grants.size(); ++index) {
    const ClassGrant& class_grant = grants[index];
    ClassStatus& status = flow.classes->statuses[index];
    status.is_at_limit = class_grant.is_at_limit;
    const GrantCounts previous = std::exchange(flow.classes->flows[index].received, class_grant.granted);
    for (std::uint32_t number = 0; number < class_grant.granted.total - previous.total && status.queued_count > 0;
         ++number) {
      const bool is_reserved_grant = number < class_grant.granted.reserved - previous.reserved;
      Operation& operation = release_granted(flow, index, is_reserved_grant, grant, now);
      if (is_reserved_grant && class_grant.has_priority) set_class_priority(flow, operation);
    }
  }
}

// The tenant's other work in flight, which is another class's, does not delay the deadline.
void SequencerClient::set_class_priority(const Flow& flow, Operation& operation) {
  const Rate rate = flow.classes->scheduler.get_rates(operation.traffic_class).reservation;
  if (rate == Rate{}) return;
  const Cost price = operation.is_price_estimated ? unit_cost_ : operation.price;
  operation.feedback.deadline = std::min(operation.feedback.deadline, std::optional(get_accrual_time(price, rate)));
  if (has_priority_room(flow, operation, flow.share * to_disk_count(rate))) window_.raise_priority(operation);
}

ClassScheduler::Plan SequencerClient::plan_classes(Flow& flow) {
  flow.classes->scheduler.update_accounts(flow, fallback_.get_guaranteed_rate(flow));
  return flow.classes->scheduler.plan_release(flow, has_room());
}

// Returns whether a class waits for the tenant's turn in the fallback.
bool SequencerClient::schedule_classes(Flow& flow) {
  const ClassScheduler::Plan plan = plan_classes(flow);
  class_timers_.erase(flow);
  const TimePoint time = plan.is_early ? flow.time : plan.change_time;
  if (time != kNever) class_timers_.push(flow, to_tag(time));
  return plan.next.has_value();
}

Operation& SequencerClient::release_planned(Flow& flow, ClassIndex index, const ClassScheduler::Plan& plan,
                                            TimePoint now) {
  const bool is_reserved_release = plan.is_reserved || is_reserved(flow);
  Operation& operation = select_operation(flow, index, is_reserved_release, now);
  release_operation(flow, operation, is_reserved_release, now);
  if (plan.has_priority) set_class_priority(flow, operation);
  return operation;
}

Operation* SequencerClient::dequeue_early(TimePoint now) {
  while (!class_timers_.empty() && to_time(class_timers_.get_first_tag()) <= now) {
    Flow& flow = class_timers_.get_first();
    update_flow(flow, now);
    if (const ClassScheduler::Plan plan = plan_classes(flow); plan.next && plan.is_early)
      return &release_planned(flow, *plan.next, plan, now);
    schedule_fallback(flow);
  }
  return nullptr;
}

}  // namespace tierq::qos
