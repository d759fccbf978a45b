#include "runtime/resources/cpu_scheduler.h"

#include <algorithm>

namespace tierq {
namespace {

// Receiving, hashing and answering a request cost up to this many times its admitted work.
constexpr int kInheritedCostFactor = 3;
constexpr Duration kMaxCredit = 10 * CpuScheduler::kPassBudget;

// Any tenant of a busy gateway waits for a few passes. Only a longer wait is a shortage.
constexpr Duration kMinShortageWait = 10 * CpuScheduler::kPassBudget;

}  // namespace

void CpuScheduler::Turn::await_suspend(std::coroutine_handle<> waiter) {
  waiter_ = waiter;
  scheduler_.add_turn(*this);
  if (step_.deadline == kNever) return;
  timeout_.emplace(scheduler_.runtime_.get_timers(), [this] {
    is_expired_ = true;
    scheduler_.resume_turn(*this);
  });
  timeout_->start_at(step_.deadline);
}

CpuScheduler::CpuScheduler(Runtime& runtime, ShortageListener listener)
    : runtime_(runtime),
      loop_meter_(runtime.get_loop_meter()),
      listener_(std::move(listener)),
      timer_(runtime.get_timers(), [this] { run_steps(); }) {}

void CpuScheduler::set_tenant(TenantId tenant, Tier tier, double reservation, double weight) {
  TenantState& state = tenants_[tenant];
  const std::size_t level = reservation > 0 ? static_cast<std::size_t>(tier) : kSpareLevel;
  if (level != state.reserved.level) {
    const bool is_waiting = state.reserved.is_linked();
    if (is_waiting) unlink_flow(state.reserved);
    state.reserved.level = level;
    state.reserved.tag = 0;
    if (is_waiting) link_flow(state.reserved);
  }
  state.reserved.weight = reservation > 0 ? reservation : weight;
  state.spare.weight = weight;

  // Every tenant's new connections are anonymous at first.
  double& anonymous_weight = tenants_[kAnonymousTenant].spare.weight;
  anonymous_weight = std::max(anonymous_weight, weight);
}

void CpuScheduler::remove_tenant(TenantId tenant) {
  const auto entry = tenants_.find(tenant);
  if (entry != tenants_.end() && !entry->second.reserved.is_linked() && !entry->second.spare.is_linked()) {
    tenants_.erase(entry);
  }
}

void CpuScheduler::record_reserved_work(TenantId tenant, Duration cost) {
  Duration& credit = tenants_[tenant].credit;
  credit = std::min(credit + (kInheritedCostFactor * cost), kMaxCredit);
}

bool CpuScheduler::has_budget() {
  if (std::exchange(pass_, loop_meter_.get_pass_count()) != loop_meter_.get_pass_count()) pass_cost_ = {};
  return pass_cost_ < kPassBudget && (pacing_time_ == TimePoint::min() || pacing_time_ <= runtime_.now());
}

void CpuScheduler::charge_step(const Step& step) {
  pass_cost_ += step.cost;
  if (step.deferred_cost == Duration::zero() && pacing_time_ == TimePoint::min()) return;
  const TimePoint earliest_time = runtime_.now() - kPassBudget;
  pacing_time_ = std::max(pacing_time_, earliest_time) + step.deferred_cost;
  if (pacing_time_ == earliest_time) pacing_time_ = TimePoint::min();
}

bool CpuScheduler::try_run_step(const Step& step) {
  if (queued_count_ > 0 || !has_budget()) return false;
  charge_step(step);
  return true;
}

void CpuScheduler::link_flow(Flow& flow) {
  Level& level = levels_[flow.level];
  flow.tag = std::max(flow.tag, level.virtual_time);
  level.flows.insert(flow);
}

void CpuScheduler::unlink_flow(Flow& flow) {
  auto& flows = levels_[flow.level].flows;
  flows.erase(flows.iterator_to(flow));
}

void CpuScheduler::add_turn(Turn& turn) {
  const Step& step = turn.step_;
  TenantState& tenant = tenants_[step.tenant];
  const bool uses_credit = step.priority == Priority::kInherited && tenant.credit > Duration::zero();
  if (uses_credit) tenant.credit -= step.cost;
  Flow& flow = uses_credit || step.priority == Priority::kReserved ? tenant.reserved : tenant.spare;
  if (!flow.is_linked()) link_flow(flow);
  flow.get_queue(step).push_back(turn);
  turn.flow_ = &flow;
  turn.enqueue_time_ = runtime_.now();
  ++queued_count_;
  if (step.deadline != kNever) ++queued_start_count_;
  if (!timer_.is_pending()) timer_.start_at(turn.enqueue_time_ + 1ns);
}

void CpuScheduler::remove_turn(Turn& turn) {
  Flow& flow = *std::exchange(turn.flow_, nullptr);
  auto& queue = flow.get_queue(turn.step_);
  queue.erase(queue.iterator_to(turn));
  --queued_count_;
  if (turn.step_.deadline != kNever) --queued_start_count_;
  if (flow.queues[0].empty() && flow.queues[1].empty()) unlink_flow(flow);
}

void CpuScheduler::resume_turn(Turn& turn) {
  if (const TimePoint now = runtime_.now(); listener_ && now - turn.enqueue_time_ >= kMinShortageWait) {
    const TimePoint start = std::max(std::exchange(turn.flow_->report_time, now), turn.enqueue_time_);
    listener_(turn.step_.tenant, Resource::kCpu, now - start);
  }
  remove_turn(turn);
  if (turn.timeout_) turn.timeout_->cancel();
  turn.waiter_.resume();
}

void CpuScheduler::run_steps() {
  while (queued_count_ > 0 && has_budget()) {
    Level& level = *std::ranges::find_if(levels_, [](const Level& candidate) { return !candidate.flows.empty(); });
    Flow& flow = *level.flows.begin();
    Turn& turn = flow.queues[flow.queues[0].empty() ? 1 : 0].front();
    unlink_flow(flow);
    level.virtual_time = flow.tag;
    flow.tag += to_seconds(turn.step_.cost) / flow.weight;
    link_flow(flow);
    charge_step(turn.step_);
    resume_turn(turn);
  }
  // A timer that expires after the present time runs in a later pass.
  if (queued_count_ > 0) timer_.start_at(std::max(runtime_.now() + 1ns, pacing_time_));
}

}  // namespace tierq
