#include "runtime/resources/cpu_scheduler.h"

#include <algorithm>

namespace tierq {
namespace {

// Receiving, hashing and answering a request cost up to this many times its admitted work.
constexpr int kInheritedCostFactor = 3;

// Earned without admitted work too, since a request cannot be admitted before it has been read.
constexpr Duration kCreditPerReservedUnit = 5us;
constexpr Duration kMaxCredit = 10 * CpuScheduler::kPassBudget;

// A pass first reads its input, so with a small budget a storm of requests that are only refused would take the loop.
constexpr Duration kReservedPassBudget = 4 * CpuScheduler::kPassBudget;

// Fewer requests start within two passes, so only a stall can have delayed them.
constexpr std::size_t kMinBacklogCount = 64;

// Any tenant of a busy gateway waits for a few passes. Only a longer wait is a shortage.
constexpr Duration kMinShortageWait = 10 * CpuScheduler::kPassBudget;

// The time that the reservation's promise allows a request.
constexpr Duration kOverdueWait = 100ms;

// Returns the part of a wait from `start` to `now` that no earlier call with `report_time` has returned.
Duration take_unreported_time(TimePoint& report_time, TimePoint start, TimePoint now) {
  return now - std::max(std::exchange(report_time, now), start);
}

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
      timer_(runtime.get_timers(), [this] { run_steps(); }),
      start_window_(runtime, [this] { schedule_run(runtime_.now()); }) {
  tenants_[kAnonymousTenant].spare.level = kAnonymousLevel;
}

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
  state.reservation = reservation;
  state.credit_time = runtime_.now();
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

bool CpuScheduler::is_backlogged(TenantId tenant, Duration duration) const {
  if (queued_start_count_ == 0) return false;
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end() || entry->second.reserved.level != kSpareLevel) return false;
  const auto& queue = entry->second.spare.queues[1];
  return queue.size() >= kMinBacklogCount && runtime_.now() - queue.front().enqueue_time_ >= duration;
}

void CpuScheduler::update_pass() {
  if (std::exchange(pass_, loop_meter_.get_pass_count()) != loop_meter_.get_pass_count()) {
    pass_cost_ = anonymous_pass_cost_ = {};
  }
}

// A step that exceeds the budget runs beside light steps only. A budget below the batch interval would make the loop
// sleep while steps wait.
bool CpuScheduler::has_budget(const Step& step, std::size_t level) {
  const Duration budget =
      std::max(level < kSpareLevel ? kReservedPassBudget : kPassBudget, loop_meter_.get_batch_interval());
  return pass_cost_ + std::min(step.cost, kPassBudget / 2) <= budget &&
         (pacing_time_ == TimePoint::min() || step.deferred_cost == Duration::zero() || pacing_time_ <= runtime_.now());
}

void CpuScheduler::charge_step(const Step& step) {
  pass_cost_ += step.cost;
  if (step.tenant == kAnonymousTenant) anonymous_pass_cost_ += step.cost;
  if (step.deferred_cost == Duration::zero() && pacing_time_ == TimePoint::min()) return;
  const TimePoint earliest_time = runtime_.now() - kPassBudget;
  pacing_time_ = std::max(pacing_time_, earliest_time) + step.deferred_cost;
  if (pacing_time_ == earliest_time) pacing_time_ = TimePoint::min();
}

bool CpuScheduler::try_run_step(const Step& step) {
  update_pass();
  // Requests that wait only for the window do not hold up the steps that finish others.
  if (queued_count_ > 0 && (step.deadline != kNever || find_next_flow() != nullptr)) return false;
  if (!has_budget(step, kSpareLevel) || (step.deadline != kNever && !start_window_.has_room())) return false;
  charge_step(step);
  return true;
}

void CpuScheduler::link_flow(Flow& flow) {
  Level& level = levels_[flow.level];
  flow.tag = std::max(flow.tag, level.virtual_time);
  flow.set_index = flow.queues[0].empty() ? 1 : 0;
  level.flows[flow.set_index].insert(flow);
}

void CpuScheduler::unlink_flow(Flow& flow) {
  auto& flows = levels_[flow.level].flows[flow.set_index];
  flows.erase(flows.iterator_to(flow));
}

void CpuScheduler::add_turn(Turn& turn) {
  const Step& step = turn.step_;
  TenantState& tenant = tenants_[step.tenant];
  turn.enqueue_time_ = runtime_.now();
  const Duration elapsed = turn.enqueue_time_ - std::exchange(tenant.credit_time, turn.enqueue_time_);
  const double earned_seconds = tenant.reservation * to_seconds(elapsed) * to_seconds(kCreditPerReservedUnit);
  tenant.credit = std::min(tenant.credit + from_seconds(std::min(earned_seconds, 1.0)), kMaxCredit);
  const bool uses_credit = step.priority == Priority::kInherited && tenant.credit > Duration::zero();
  if (uses_credit) tenant.credit -= step.cost;
  Flow& flow = uses_credit || step.priority == Priority::kReserved ? tenant.reserved : tenant.spare;
  flow.get_queue(step).push_back(turn);
  if (flow.is_linked() && flow.set_index == 1 && !flow.queues[0].empty()) unlink_flow(flow);
  if (!flow.is_linked()) link_flow(flow);
  turn.flow_ = &flow;
  ++queued_count_;
  if (step.deadline != kNever) ++queued_start_count_;
  schedule_run(turn.enqueue_time_);
}

void CpuScheduler::remove_turn(Turn& turn) {
  Flow& flow = *std::exchange(turn.flow_, nullptr);
  auto& queue = flow.get_queue(turn.step_);
  queue.erase(queue.iterator_to(turn));
  --queued_count_;
  if (turn.step_.deadline != kNever) --queued_start_count_;
  if (!flow.queues[flow.set_index].empty()) return;
  unlink_flow(flow);
  if (!flow.queues[1].empty()) link_flow(flow);
}

void CpuScheduler::resume_turn(Turn& turn) {
  const TimePoint now = runtime_.now();
  const TimePoint start = turn.enqueue_time_;
  if (listener_ && now - start >= kMinShortageWait) {
    listener_(turn.step_.tenant, Resource::kCpu, take_unreported_time(turn.flow_->report_time, start, now));
  }
  if (const std::size_t level = turn.flow_->level; level < kSpareLevel && now - start >= kOverdueWait) {
    overdue_times_[level] += take_unreported_time(levels_[level].report_time, start, now);
  }
  remove_turn(turn);
  if (turn.timeout_) turn.timeout_->cancel();
  turn.waiter_.resume();
}

CpuScheduler::Flow* CpuScheduler::find_next_flow() {
  if (auto& flows = levels_[kAnonymousLevel].flows[0]; !flows.empty() && anonymous_pass_cost_ < kPassBudget / 4) {
    return &*flows.begin();
  }
  const bool may_start = queued_start_count_ > 0 && start_window_.has_room();
  for (Level& level : levels_) {
    auto& [finishing, starting] = level.flows;
    if (may_start && !starting.empty() && (finishing.empty() || *starting.begin() < *finishing.begin())) {
      return &*starting.begin();
    }
    if (!finishing.empty()) return &*finishing.begin();
  }
  return nullptr;
}

// Socket reads bring new requests, so they must not overtake those that wait.
CpuScheduler::Turn& CpuScheduler::select_turn(Flow& flow) {
  auto& [finishing, starting] = flow.queues;
  const bool should_start =
      finishing.empty() ||
      (!starting.empty() && finishing.front().step_.priority == Priority::kInherited &&
       starting.front().enqueue_time_ <= finishing.front().enqueue_time_ && start_window_.has_room());
  return (should_start ? starting : finishing).front();
}

// A timer that expires after the present time runs in a later pass.
void CpuScheduler::schedule_run(TimePoint time) {
  if (queued_count_ > 0 && time + 1ns < run_time_) timer_.start_at(run_time_ = time + 1ns);
}

void CpuScheduler::run_steps() {
  update_pass();
  Flow* flow = find_next_flow();
  for (; flow != nullptr; flow = find_next_flow()) {
    Turn& turn = select_turn(*flow);
    if (!has_budget(turn.step_, flow->level)) break;
    unlink_flow(*flow);
    // A flow that waited for the window may have an earlier tag than those that ran meanwhile.
    double& virtual_time = levels_[flow->level].virtual_time;
    virtual_time = std::max(virtual_time, flow->tag);
    flow->tag += to_seconds(turn.step_.cost) / flow->weight;
    link_flow(*flow);
    charge_step(turn.step_);
    resume_turn(turn);
  }
  run_time_ = kNever;
  if (queued_count_ == 0) return;
  if (flow == nullptr) {
    schedule_run(start_window_.get_expiry());
    return;
  }
  const bool is_paced = select_turn(*flow).step_.deferred_cost > Duration::zero();
  schedule_run(std::max(runtime_.now(), is_paced ? pacing_time_ : TimePoint::min()));
}

}  // namespace tierq
