// The part of `Sequencer` that only tenants with traffic classes use.
#include <algorithm>
#include <cmath>
#include <utility>

#include "tierq/qos/sequencer.h"

namespace tierq::qos {
namespace {

// A client without the tenant's classes has only requests of the default class.
ClassReport make_default_report(const FlowReport& report) {
  return {report.waiting_count, report.mean_waiting_price, report.received, report.service.total};
}

}  // namespace

// Call before `report` replaces the flow's earlier one.
void Sequencer::accept_classes(Flow& flow, const FlowReport& report) {
  Tenant& tenant = *flow.tenant;
  const auto add_default_class = [](Flow& other) {
    if (!other.classes.empty()) return;
    other.classes.push_back({make_default_report(other.report), other.granted, other.granted_service.total});
    update_class_demand(other);
  };
  if (!tenant.classes) {
    tenant.classes = std::make_unique<ClassScheduler>(tenant.time);
    for (Flow* other : tenant.flows) add_default_class(*other);
  }
  add_default_class(flow);
  flow.classes.resize(std::max(flow.classes.size(), report.classes.size()));
  const ClassReport default_report = make_default_report(report);
  settle_class_grants(flow, report.classes.empty() ? std::span(&default_report, 1) : std::span(report.classes));
}

// Replaces the estimated prices of the received grants by the reported service. Without `reports`, refunds all grants.
void Sequencer::settle_class_grants(Flow& flow, std::span<const ClassReport> reports) {
  ClassScheduler& scheduler = *flow.tenant->classes;
  scheduler.update_accounts(*flow.tenant, queue_.get_guaranteed_rate(*flow.tenant));
  for (std::size_t index = 0; index < flow.classes.size(); ++index) {
    ClassFlow& entry = flow.classes[index];
    const ClassReport previous = entry.report;
    double fraction = 1;
    if (index < reports.size()) {
      entry.report = reports[index];
      fraction = std::min(1.0, static_cast<double>(entry.report.received.total - previous.received.total) /
                                   std::max(entry.granted.total - previous.received.total, 1U));
    }
    const Cost refund(std::llround(to_double(entry.granted_price) * fraction));
    entry.granted_price -= refund;
    scheduler.charge_service(static_cast<ClassIndex>(index), entry.report.service - previous.service - refund);
  }
}

void Sequencer::update_class_demand(Flow& flow) {
  for (std::size_t index = 0; index < flow.classes.size(); ++index) {
    ClassFlow& entry = flow.classes[index];
    const std::int64_t sent_count = entry.granted.total - entry.report.received.total;
    const std::int64_t count =
        flow.session->is_heard ? std::max<std::int64_t>(entry.report.waiting_count - sent_count, 0) : 0;
    const ClassScheduler::Demand previous =
        std::exchange(entry.demand, {count, count * entry.report.mean_waiting_price});
    flow.tenant->classes->add_demand(static_cast<ClassIndex>(index), {-previous.count, -previous.price});
    flow.tenant->classes->add_demand(static_cast<ClassIndex>(index), entry.demand);
  }
}

ClassScheduler::Plan Sequencer::plan_classes(Tenant& tenant) {
  tenant.classes->update_accounts(tenant, queue_.get_guaranteed_rate(tenant));
  return tenant.classes->plan_release(tenant, /*has_room=*/tenant.time >= congestion_end_);
}

// Returns whether a class waits for the tenant's turn.
bool Sequencer::schedule_classes(Tenant& tenant) {
  const ClassScheduler::Plan plan = plan_classes(tenant);
  class_timers_.erase(tenant);
  const TimePoint time = plan.is_early ? tenant.time : plan.change_time;
  if (time != kNever) class_timers_.push(tenant, to_tag(time));
  return plan.next.has_value();
}

// The flows of a class take turns, because a grant moves its flow to the end of the tenant's queue.
void Sequencer::grant_class_request(Tenant& tenant, const ClassScheduler::Plan& plan, bool is_reserved) {
  if (!plan.next) {
    schedule_tenant(tenant);
    return;
  }
  const ClassIndex index = *plan.next;
  Flow* flow = tenant.queue.get_first();
  while (index >= flow->classes.size() || flow->classes[index].demand.count == 0) flow = flow->next;
  ClassFlow& entry = flow->classes[index];
  const Cost price = std::max(entry.report.mean_waiting_price, unit_cost_ / 2);
  is_reserved = is_reserved || plan.is_reserved;
  ++entry.granted.total;
  entry.granted.reserved += is_reserved ? 1 : 0;
  entry.granted_price += price;
  entry.has_priority = plan.has_priority;
  tenant.classes->charge_service(index, price);
  grant_request(*flow, price, is_reserved);
}

void Sequencer::release_early_requests(TimePoint now) {
  while (!class_timers_.empty() && to_time(class_timers_.get_first_tag()) <= now) {
    Tenant& tenant = class_timers_.get_first();
    queue_.update_account(tenant, now);
    const ClassScheduler::Plan plan = plan_classes(tenant);
    plan.is_early ? grant_class_request(tenant, plan, /*is_reserved=*/false) : schedule_tenant(tenant);
  }
}

std::vector<ClassGrant> Sequencer::make_class_grants(const Flow& flow) {
  std::vector<ClassGrant> grants;
  grants.reserve(flow.classes.size());
  for (const ClassFlow& entry : flow.classes) {
    grants.push_back(
        {entry.granted, entry.has_priority, flow.tenant->classes->is_at_limit(static_cast<ClassIndex>(grants.size()))});
  }
  return grants;
}

}  // namespace tierq::qos
