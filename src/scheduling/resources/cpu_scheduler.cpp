#include "scheduling/resources/cpu_scheduler.h"

#include <algorithm>
#include <utility>

namespace tierq {
namespace {

// Receiving, hashing and answering a request cost up to this many times its admitted work.
constexpr int kInheritedCostFactor = 3;

// Earned without admitted work too, since a request cannot be admitted before it has been read.
constexpr Duration kCreditPerReservedUnit = 5us;
constexpr Duration kMaxCredit = 10 * CpuScheduler::kPassBudget;

// For reserved steps: a pass first reads its input, so with a small budget a storm of requests that are only refused
// would take the loop. Also for one batch of small requests.
constexpr Duration kMaxPassBudget = 4 * CpuScheduler::kPassBudget;

// A packet to a node and one from it.
constexpr Duration kCostPerPeer = 20us;

// Spare work is paced strictly for this long after a reserved step, and otherwise by this part of its estimate.
constexpr Duration kReservedActivityTime = 1s;
constexpr int kLoosePacingDivisor = 4;

// Fewer requests start within two passes, so only a stall can have delayed them.
constexpr std::size_t kMinBacklogCount = 64;

// Arrivals wait while this many of their tenant's requests are ready to start.
constexpr std::size_t kMaxFlowStartCount = 8;

// Any tenant of a busy gateway waits for a few passes. Only a longer wait is a shortage.
constexpr Duration kMinShortageWait = 10 * CpuScheduler::kPassBudget;

// The time that the reservation's promise allows a request.
constexpr Duration kOverdueWait = 100ms;

// A request cannot be refused before it has been read, and reserved steps may fill every pass. So socket steps that
// have waited this long go first, within this budget.
constexpr Duration kMaxSocketWait = 1s;
constexpr Duration kAgedBudget = CpuScheduler::kPassBudget / 4;

// Returns the part of a wait from `start` to `now` that no earlier call with `report_time` has returned.
Duration take_unreported_time(TimePoint& report_time, TimePoint start, TimePoint now) {
  return now - std::max(std::exchange(report_time, now), start);
}

}  // namespace

boost::intrusive::list<CpuScheduler::Turn>& CpuScheduler::Flow::get_queue(const Step& step) {
  if (step.is_arrival) return arriving;
  return step.is_start() ? starting : finishing;
}

// A request that is accepted behind a backlog of starts is refused, and its client may retry at once. The socket steps
// of thousands of such clients would delay every start beyond its deadline, and so sustain the backlog.
bool CpuScheduler::Flow::may_accept() const { return starting.size() < kMaxFlowStartCount; }

void CpuScheduler::Turn::await_suspend(std::coroutine_handle<> waiter) {
  waiter_ = waiter;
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
      reserved_window_(runtime, /*is_batching=*/false, [this] { schedule_run(runtime_.now()); }),
      spare_window_(runtime, /*is_batching=*/true, [this] {
        is_batch_due_ = true;
        schedule_run(runtime_.now());
      }) {
  tenants_[kAnonymousTenant].spare.level = kAnonymousLevel;
}

void CpuScheduler::set_tenant(TenantId tenant, Tier tier, double reservation, double weight) {
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end()) {
    idle_tenants_[tenant] = {tier, reservation, weight, runtime_.now()};
    return;
  }
  TenantState& state = entry->second;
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

CpuScheduler::TenantState& CpuScheduler::find_or_add_state(TenantId tenant) {
  const auto [entry, is_new] = tenants_.try_emplace(tenant);
  if (!is_new) return entry->second;
  if (const auto idle = idle_tenants_.extract(tenant)) {
    set_tenant(tenant, idle.mapped().tier, idle.mapped().reservation, idle.mapped().weight);
    entry->second.credit_time = idle.mapped().time;
  }
  return entry->second;
}

void CpuScheduler::set_peer_count(std::size_t count) {
  start_budget_ = std::clamp(kCostPerPeer * static_cast<int>(count), kPassBudget, kMaxPassBudget);
  reserved_window_.set_peer_count(count);
  spare_window_.set_peer_count(count);
}

void CpuScheduler::remove_tenant(TenantId tenant) {
  idle_tenants_.erase(tenant);
  const auto entry = tenants_.find(tenant);
  if (entry != tenants_.end() && !entry->second.reserved.is_linked() && !entry->second.spare.is_linked()) {
    tenants_.erase(entry);
  }
}

void CpuScheduler::record_reserved_work(TenantId tenant, Duration cost) {
  Duration& credit = find_or_add_state(tenant).credit;
  credit = std::min(credit + (kInheritedCostFactor * cost), kMaxCredit);
}

// Steps that ran without waiting were not charged either.
void CpuScheduler::charge_spare_share(TenantId tenant, Duration cost) {
  if (queued_count_ == 0 || cost <= Duration::zero()) return;
  Flow& flow = find_or_add_state(tenant).spare;
  if (!flow.is_linked()) return;
  unlink_flow(flow);
  flow.tag += to_seconds(cost) / flow.weight;
  link_flow(flow);
}

bool CpuScheduler::is_backlogged(TenantId tenant, Duration duration) const {
  if (queued_start_count_ < kMinBacklogCount) return false;
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end() || entry->second.reserved.level != kSpareLevel) return false;
  const auto& queue = entry->second.spare.starting;
  return !queue.empty() && runtime_.now() - queue.front().enqueue_time_ >= duration;
}

void CpuScheduler::update_pass() {
  if (std::exchange(pass_, loop_meter_.get_pass_count()) != loop_meter_.get_pass_count()) {
    pass_cost_ = anonymous_pass_cost_ = {};
  }
}

// A step that exceeds the budget runs beside light steps only. A budget below the batch interval would make the loop
// sleep while steps wait.
bool CpuScheduler::has_budget(const Step& step, std::size_t level) {
  Duration budget = std::max(level < kSpareLevel ? kMaxPassBudget : kPassBudget, loop_meter_.get_batch_interval());
  if (step.deferred_cost == Duration::zero() && step.is_start())
    budget = std::max(budget, is_batch_due_ ? kMaxPassBudget : start_budget_);
  return pass_cost_ + std::min(step.cost, kPassBudget / 2) <= budget && !is_paced(step, level);
}

bool CpuScheduler::is_paced(const Step& step, std::size_t level) const {
  return step.deferred_cost > Duration::zero() && level >= kSpareLevel && pacing_time_ > runtime_.now();
}

// Estimates may be too high, so pacing by all of the cost can leave the loop idle. Only reserved work is worth that.
void CpuScheduler::charge_step(const Step& step, std::size_t level) {
  step_level_ = level;
  pass_cost_ += step.cost;
  if (step.tenant == kAnonymousTenant) anonymous_pass_cost_ += step.cost;
  if (level < kSpareLevel) reserved_time_ = runtime_.now();
  if (step.deferred_cost == Duration::zero() || level < kSpareLevel) return;
  const TimePoint now = runtime_.now();
  pacing_time_ = std::max(pacing_time_, now - kPassBudget) +
                 (step.deferred_cost / (reserved_time_ > now - kReservedActivityTime ? 1 : kLoosePacingDivisor));
}

CpuScheduler::Flow& CpuScheduler::classify_step(const Step& step) {
  TenantState& tenant = find_or_add_state(step.tenant);
  if (step.priority != Priority::kInherited)
    return step.priority == Priority::kReserved ? tenant.reserved : tenant.spare;
  if (tenant.reservation > 0) {
    const TimePoint now = runtime_.now();
    const Duration elapsed = now - std::exchange(tenant.credit_time, now);
    const double earned_seconds = tenant.reservation * to_seconds(elapsed) * to_seconds(kCreditPerReservedUnit);
    tenant.credit = std::min(tenant.credit + from_seconds(std::min(earned_seconds, 1.0)), kMaxCredit);
  }
  if (tenant.credit <= Duration::zero()) return tenant.spare;
  tenant.credit -= step.cost;
  return tenant.reserved;
}

// A step runs at once unless a waiting one would go first. Those that wait only for a window do not hold up the steps
// that finish requests.
bool CpuScheduler::try_run_step(const Step& step, const Flow& flow) {
  update_pass();
  if (step.is_arrival && !flow.may_accept()) return false;
  const bool is_start = step.is_start();
  const bool goes_first = flow.level == kAnonymousLevel && anonymous_pass_cost_ < kPassBudget / 4;
  for (std::size_t index = goes_first ? flow.level : 0; queued_count_ > 0 && index <= flow.level; ++index) {
    const auto& [finishing, starting] = levels_[index].flows;
    if (!finishing.empty() || (!starting.empty() && (is_start || get_window(index).has_room()))) return false;
  }
  if (!(goes_first || has_budget(step, flow.level)) || (is_start && !get_window(flow.level).has_room())) return false;
  charge_step(step, flow.level);
  return true;
}

void CpuScheduler::link_flow(Flow& flow) {
  Level& level = levels_[flow.level];
  flow.tag = std::max(flow.tag, level.virtual_time);
  flow.set_index = flow.has_only_starts() ? 1 : 0;
  level.flows[flow.set_index].insert(flow);
}

void CpuScheduler::unlink_flow(Flow& flow) {
  auto& flows = levels_[flow.level].flows[flow.set_index];
  flows.erase(flows.iterator_to(flow));
}

void CpuScheduler::relink_flow(Flow& flow) {
  const bool is_empty = flow.has_only_starts() && flow.starting.empty();
  if (flow.is_linked() && (is_empty || flow.has_only_starts() != (flow.set_index == 1))) unlink_flow(flow);
  if (!flow.is_linked() && !is_empty) link_flow(flow);
}

void CpuScheduler::add_turn(Turn& turn, Flow& flow) {
  const Step& step = turn.step_;
  turn.enqueue_time_ = runtime_.now();
  flow.get_queue(step).push_back(turn);
  relink_flow(flow);
  turn.flow_ = &flow;
  ++queued_count_;
  if (step.is_start()) ++queued_start_count_;
  if (flow.level >= kSpareLevel && step.priority == Priority::kInherited && step.deadline == kNever)
    aging_turns_.push_back(turn);
  schedule_run(turn.enqueue_time_);
}

void CpuScheduler::remove_turn(Turn& turn) {
  Flow& flow = *std::exchange(turn.flow_, nullptr);
  auto& queue = flow.get_queue(turn.step_);
  queue.erase(queue.iterator_to(turn));
  if (turn.age_hook_.is_linked()) aging_turns_.erase(aging_turns_.iterator_to(turn));
  --queued_count_;
  if (turn.step_.is_start()) --queued_start_count_;
  relink_flow(flow);
  if (!flow.arriving.empty()) schedule_run(runtime_.now());
}

void CpuScheduler::resume_turn(Turn& turn) {
  const TimePoint now = runtime_.now();
  const TimePoint start = turn.enqueue_time_;
  if (listener_ && now - start >= kMinShortageWait) {
    listener_(turn.step_.tenant, Resource::kCpu, take_unreported_time(turn.flow_->report_time, start, now));
  }
  // Silent nodes fill the window too, which is no lack of CPU time.
  if (const std::size_t level = turn.flow_->level;
      level < kSpareLevel && now - start >= kOverdueWait && reserved_window_.has_progress()) {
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
  bool may_start = true;  // Until a level waits for its window.
  for (std::size_t index = 0; index < levels_.size(); ++index) {
    auto& [finishing, starting] = levels_[index].flows;
    may_start = may_start && (starting.empty() || get_window(index).has_room());
    if (may_start && !starting.empty() && (finishing.empty() || *starting.begin() < *finishing.begin())) {
      return &*starting.begin();
    }
    if (!finishing.empty()) return &*finishing.begin();
  }
  return nullptr;
}

// A start and a socket step keep their order, so that neither starves the other.
CpuScheduler::Turn& CpuScheduler::select_turn(Flow& flow) {
  if (flow.has_only_starts()) return flow.starting.front();
  Turn* turn = flow.finishing.empty() ? nullptr : &flow.finishing.front();
  if (!flow.starting.empty() &&
      (turn == nullptr ||
       (turn->step_.priority == Priority::kInherited && flow.starting.front().enqueue_time_ <= turn->enqueue_time_)) &&
      get_window(flow.level).has_room()) {
    turn = &flow.starting.front();
  }
  return turn == nullptr || should_accept_before(flow, *turn) ? flow.arriving.front() : *turn;
}

// The starts of many tenants also form a backlog, and so do socket steps. Long transfers always have some of those
// waiting, so they hold back only the further arrivals of a pass.
bool CpuScheduler::should_accept_before(const Flow& flow, const Turn& other) const {
  if (flow.arriving.empty() || flow.arriving.front().enqueue_time_ >= other.enqueue_time_) return false;
  if (flow.finishing.size() >= kMaxFlowStartCount && flow.accept_pass == pass_) return false;
  return flow.starting.empty() || (flow.may_accept() && queued_start_count_ < kMinBacklogCount);
}

// A timer that expires after the present time runs in a later pass.
void CpuScheduler::schedule_run(TimePoint time) {
  if (queued_count_ > 0 && time + 1ns < run_time_) timer_.start_at(run_time_ = time + 1ns);
}

void CpuScheduler::run_turn(Turn& turn) {
  Flow& flow = *turn.flow_;
  unlink_flow(flow);
  flow.tag += to_seconds(turn.step_.cost) / flow.weight;
  link_flow(flow);
  if (turn.step_.is_arrival) flow.accept_pass = pass_;
  charge_step(turn.step_, flow.level);
  resume_turn(turn);
}

void CpuScheduler::run_aged_steps() {
  const TimePoint max_enqueue_time = runtime_.now() - kMaxSocketWait;
  const Duration max_pass_cost = pass_cost_ + kAgedBudget;
  while (!aging_turns_.empty() && aging_turns_.front().enqueue_time_ <= max_enqueue_time && pass_cost_ < max_pass_cost)
    run_turn(aging_turns_.front());
}

void CpuScheduler::run_steps() {
  update_pass();
  run_aged_steps();
  Flow* flow = find_next_flow();
  for (; flow != nullptr; flow = find_next_flow()) {
    Turn& turn = select_turn(*flow);
    if (!has_budget(turn.step_, flow->level)) break;
    // A flow that waited for the window may have an earlier tag than those that ran meanwhile.
    double& virtual_time = levels_[flow->level].virtual_time;
    virtual_time = std::max(virtual_time, flow->tag);
    run_turn(turn);
  }
  run_time_ = kNever;
  is_batch_due_ = false;
  if (queued_count_ == 0) return;
  if (flow == nullptr) {
    for (StartWindow* window : {&reserved_window_, &spare_window_}) {
      if (!window->has_room()) schedule_run(window->get_expiry());
    }
    if (find_next_flow() != nullptr) schedule_run(runtime_.now());  // A slot has just expired.
    return;
  }
  schedule_run(is_paced(select_turn(*flow).step_, flow->level) ? pacing_time_ : runtime_.now());
}

}  // namespace tierq
