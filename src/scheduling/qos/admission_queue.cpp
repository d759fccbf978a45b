#include "tierq/qos/admission_queue.h"

#include <algorithm>
#include <utility>

#include "tierq/qos/token_pool.h"

namespace tierq::qos {
namespace {

using namespace std::chrono_literals;

// Indexed by level. A level's queue includes the higher levels' and its target is lower, so its window closes before
// theirs start to. This is the shedding order.
constexpr std::array<AdmissionWindow::QueueTarget, kLevelCount> kTargets{{
    {.minimum = 38, .maximum = 44, .congested_error = 0.2},
    {.minimum = 30, .maximum = 38, .congested_error = 0.2},
    {.minimum = 24, .maximum = 32, .congested_error = 0.2},
    {.minimum = 3, .maximum = 11, .congested_error = 0.5},
}};

// The queue bound is this many operations per disk that the client keeps busy, so that it sums to the same over any
// number of clients.
constexpr double kQueuedPerDisk = 4;

// Whatever the other tenants queue, a tenant may queue what its reservation serves in the longer of these.
constexpr Duration kReservedQueueTime = 20ms;
constexpr int kReservedQueueIoCount = 40;

// That time is longer while the queue is just past its bound, so that a burst is not refused because of other tenants'
// backlogs. It falls to zero as the queue grows by `kBurstSpaceFraction` of the bound.
constexpr Duration kMaxBurstQueueTime = 1s;
constexpr double kBurstSpaceFraction = 0.25;

// How far a tenant inside its reservation is placed ahead of those that have exhausted theirs, in I/O times.
constexpr int kAdvance = 16;

// A disk's queue can reach this many I/O times before a client recognizes congestion.
constexpr int kUncongestedIoCount = 50;

// A permit is assumed after the longer of these.
constexpr Duration kPermitTimeout = 50ms;
constexpr int kPermitTimeoutIoCount = 16;
constexpr Duration kPermitRetryDelay = 500ms;

constexpr double kMinSpareFraction = 0.05;  // Of the disks, in the estimate of the spare capacity.

double to_disks(Rate rate) { return static_cast<double>(rate.nanoseconds_per_second) / 1e9; }

}  // namespace

AdmissionQueue::AdmissionQueue(const AdmissionConfig& config, TokenSource& tokens)
    : config_(config),
      tokens_(tokens),
      shedding_(config.max_price),
      levels_{{{.window = {config.unit_cost, kTargets[0], /*is_shared=*/false}},
               {.window = {config.unit_cost, kTargets[1], /*is_shared=*/false}},
               {.window = {config.unit_cost, kTargets[2], /*is_shared=*/false}},
               {.window = {config.unit_cost, kTargets[kSpareLevel], /*is_shared=*/true}}}},
      spare_client_(config.unit_cost) {
  set_disk_count(1);
}

void AdmissionQueue::set_disk_count(std::size_t disk_count) {
  disk_count_ = std::max<std::size_t>(disk_count, 1);
  shedding_.set_disk_count(disk_count_);
  const Cost size = (config_.unit_cost * static_cast<std::int64_t>(disk_count_) / 4) + (4 * config_.max_price);
  for (Level& level : levels_) level.window.set_initial_size(size);
}

void AdmissionQueue::set_tenant(TenantId tenant, const TenantConfig& config, TimePoint now) {
  Flow& flow = flows_[tenant];
  shedding_.add_reservation(flow.config.tier, {-flow.config.reservation.nanoseconds_per_second});
  shedding_.add_reservation(config.tier, config.reservation);
  if (config.limit != flow.config.limit || config.burst != flow.config.burst) flow.limit_clock = TimePoint::min();
  flow.tenant = tenant;
  flow.config = config;
  flow.fitting_account.tier = config.tier;
  schedule_flow(flow, now);
}

std::vector<Operation*> AdmissionQueue::remove_tenant(TenantId tenant) {
  std::vector<Operation*> operations;
  const auto position = flows_.find(tenant);
  if (position == flows_.end()) return operations;
  Flow& flow = position->second;
  cancel_permit_request(flow);
  unschedule_flow(flow);
  set_active_weight(flow, 0);
  while (Operation* operation = flow.operations.get_first()) {
    operations.push_back(operation);
    unlink_operation(flow, *operation);
  }
  shedding_.add_reservation(flow.config.tier, {-flow.config.reservation.nanoseconds_per_second});
  flows_.erase(position);
  return operations;
}

std::size_t AdmissionQueue::get_queue_bound() const {
  return std::max(min_queue_bound_, static_cast<std::size_t>(kQueuedPerDisk * throughput_)) / queue_divisor_;
}

bool AdmissionQueue::has_space(TenantId tenant) const {
  const Flow& flow = flows_.at(tenant);
  if (flow.queued_count == 0) return true;
  if (flow.config.limit > Rate{} &&
      flow.queued_price > get_accrued_service(flow.config.limit, config_.max_limit_delay) + flow.config.burst) {
    return false;
  }
  // A tenant may take a multiple of the free space, so the longest queues are refused first and space remains.
  // First operations do not count, or thousands of small tenants would leave the large ones no space at all.
  const std::size_t bound = get_queue_bound();
  const std::size_t count = queued_count_ - backlogged_count_;
  if (count + (flow.queued_count / 2) < bound) return true;
  const double fill = ((static_cast<double>(count) / static_cast<double>(bound)) - 1) / kBurstSpaceFraction;
  const auto burst_time = std::chrono::duration_cast<Duration>(kMaxBurstQueueTime * std::clamp(1 - fill, 0.0, 1.0));
  const auto reserved_time =
      std::max<Duration>({kReservedQueueTime, kReservedQueueIoCount * config_.unit_cost / queue_divisor_, burst_time});
  return count < 2 * bound &&
         flow.queued_price < get_accrued_service(tokens_.get_share(tenant).reservation, reserved_time);
}

Duration AdmissionQueue::estimate_retry_delay(TenantId tenant) const {
  const Flow& flow = flows_.at(tenant);
  const Rate rate = flow.config.limit > Rate{} ? flow.config.limit : flow.config.reservation;
  const Duration drain_time = rate > Rate{} ? get_accrual_time(flow.queued_price, rate) : Duration(200ms);
  return std::clamp<Duration>(drain_time / 2, 10ms, 1s);
}

void AdmissionQueue::enqueue(Operation& operation, TimePoint now) {
  Flow& flow = flows_.at(operation.tenant);
  operation.state = Operation::State::kQueued;
  operation.level = kSpareLevel;
  operation.has_waited = flow.queued_count > 0;
  flow.operations.push_back(operation);
  if (flow.queued_count++ == 0) ++backlogged_count_;
  ++queued_count_;
  flow.queued_price += operation.price;
  if (flow.level_index != 0) levels_[flow.level].backlog += operation.price;
  tokens_.set_backlog(flow.tenant, flow.queued_price);
  if (flow.operations.get_first() == &operation) schedule_flow(flow, now);
}

void AdmissionQueue::unlink_operation(Flow& flow, Operation& operation) {
  flow.operations.erase(operation);
  operation.state = Operation::State::kIdle;
  if (--flow.queued_count == 0) --backlogged_count_;
  --queued_count_;
  flow.queued_price -= operation.price;
  if (flow.level_index != 0) levels_[flow.level].backlog -= operation.price;
  tokens_.set_backlog(flow.tenant, flow.queued_price);
}

bool AdmissionQueue::expects_priority(TenantId tenant) const {
  const auto position = is_congested() ? flows_.find(tenant) : flows_.end();
  return position != flows_.end() && position->second.had_priority && position->second.queued_count == 0;
}

bool AdmissionQueue::is_admission_near(const Operation& operation, TimePoint now) const {
  const Flow& flow = flows_.at(operation.tenant);
  return flow.operations.get_first() == &operation &&
         (operation.level != kSpareLevel || flow.permit_state != PermitState::kNone ||
          flow.token_time <= now + kMaxGrantDelay);
}

void AdmissionQueue::notify_tokens(TenantId tenant, TimePoint now) { schedule_flow(flows_.at(tenant), now); }

void AdmissionQueue::unschedule_flow(Flow& flow) {
  timers_.erase(flow);
  if (flow.level_index == 0) return;
  Level& level = levels_[flow.level];
  level.flows.erase(flow);
  level.total_weight = level.flows.empty() ? 0 : level.total_weight - flow.weight;
  level.backlog -= flow.queued_price;
}

void AdmissionQueue::set_active_weight(Flow& flow, double weight) {
  active_count_ += weight > 0 ? 1 : 0;
  active_count_ -= flow.active_weight > 0 ? 1 : 0;
  active_weight_ = active_count_ == 0 ? 0 : active_weight_ + (weight - flow.active_weight);
  flow.active_weight = weight;
}

void AdmissionQueue::update_active_weight(Flow& flow) {
  if (flow.level_index != 0 && flow.level == kSpareLevel) {
    set_active_weight(flow, flow.weight);
  } else if (flow.spare_in_flight <= Cost{} && flow.permit_state == PermitState::kNone) {
    set_active_weight(flow, 0);
  }
}

// Acquires tokens for the flow's first operation, and puts the flow at the level that they entitle it to.
void AdmissionQueue::schedule_flow(Flow& flow, TimePoint now) {
  if (flow.permit_state == PermitState::kUnreported) tokens_.request_report(flow.tenant, /*is_urgent=*/true);
  if (flow.permit_state != PermitState::kNone) return;
  unschedule_flow(flow);
  update_active_weight(flow);
  if (flow.queued_count == 0) return;
  Operation& operation = *flow.operations.get_first();
  const auto wait_for_tokens = [&](TimePoint retry_time) {
    operation.has_waited = true;
    if (retry_time != kNever) timers_.push(flow, to_tag(std::max(retry_time, now + Duration(1))));
  };

  flow.token_time = kNever;
  if (const TokenSource::Reply limit = tokens_.try_acquire_limit(operation, now); !limit.granted) {
    wait_for_tokens(limit.retry_time);
    return;
  }
  if (operation.level == kSpareLevel && flow.config.reservation > Rate{}) {
    if (const TokenSource::Reply reply = tokens_.try_acquire_reservation(operation, now); reply.granted) {
      operation.level = static_cast<std::uint8_t>(flow.config.tier);
    } else {
      flow.token_time = reply.retry_time;
      wait_for_tokens(reply.retry_time);
    }
  }

  const TokenSource::ClientShare share = tokens_.get_share(flow.tenant);
  const bool is_spare = operation.level == kSpareLevel;
  const Rate reservation = share.reservation > Rate{} ? share.reservation : flow.config.reservation;
  if (!is_spare) {
    flow.fitting_account.reservation = reservation;
    const SheddingPlan::LevelChoice choice = shedding_.select_level(flow.fitting_account, now);
    operation.level = choice.level;
    if (choice.expiry != kNever) timers_.push(flow, to_tag(choice.expiry));
  }
  flow.level = operation.level;
  flow.weight = clamp_weight(
      is_spare ? share.weight : to_disks(reservation) * shedding_.get_weight_factor(flow.config.tier, operation.level));
  Level& level = levels_[flow.level];

  // A flow that the other level served in between keeps its turn, even if virtual time has reached it.
  if (!is_spare) {
    ReservedTag& tag = flow.reserved_tags[flow.level];
    if (tag.value - level.virtual_time > tag.step) tag.value = level.virtual_time;
  }
  level.flows.push(
      flow, is_spare ? flow.spare_tag.get_start_tag(get_spare_clock(), now) : flow.reserved_tags[flow.level].value);
  level.total_weight += flow.weight;
  level.backlog += flow.queued_price;
  update_active_weight(flow);
}

TimePoint AdmissionQueue::get_admission_time(const Level& level) const {
  if (level.resuming.get_first() != nullptr) return level.window.get_admission_time();
  if (level.flows.empty()) return kNever;
  if (&level != &levels_[kSpareLevel]) return level.window.get_admission_time();
  const VirtualTime tag = get_later(level.virtual_time, level.flows.get_first_tag());
  const TimePoint time =
      std::max(level.window.get_admission_time(spare_client_.get_window_fraction(tag, active_weight_)),
               spare_client_.get_pacing_time(level.window.get_in_flight()));
  // The other clients may have filled the window with requests for a few hot disks.
  return !config_.has_coordinator || spare_client_.are_disks_busy() ? time
                                                                    : std::min(time, level.window.get_probe_time());
}

double AdmissionQueue::estimate_spare_disk_count() const {
  const auto disk_count = static_cast<double>(disk_count_);
  return std::max(disk_count - to_disks(shedding_.get_total_reservation()), kMinSpareFraction * disk_count);
}

Operation* AdmissionQueue::dequeue(TimePoint now) {
  if (Operation* operation = permitted_.get_first()) {
    permitted_.erase(*operation);
    return operation;
  }
  while (!timers_.empty() && to_time(timers_.get_first_tag()) <= now) {
    Flow& flow = timers_.get_first();
    if (std::exchange(flow.permit_state, PermitState::kNone) != PermitState::kNone) {
      flow.permit_retry_time = now + kPermitRetryDelay;
      return &admit_operation(flow, /*has_permit=*/false, now);
    }
    schedule_flow(flow, now);
  }
  levels_[kSpareLevel].window.set_other_in_flight(get_reserved_in_flight() + spare_client_.get_other_in_flight());
  for (Level& level : levels_) {
    while (get_admission_time(level) <= now) {
      if (level.resuming.get_first() != nullptr) return &readmit_first(level, now);
      if (Operation* operation = start_first(level, now)) return operation;
    }
  }
  return nullptr;
}

bool AdmissionQueue::is_congested() const {
  const AdmissionWindow& window = levels_[kSpareLevel].window;
  return window.is_congested() || (window.is_nearly_congested() && spare_client_.has_backlog());
}

Cost AdmissionQueue::get_reserved_in_flight() const {
  Cost cost{};
  for (std::size_t tier = 0; tier < kTierCount; ++tier) cost += levels_[tier].window.get_in_flight();
  return cost;
}

void AdmissionQueue::suspend_operation(Operation& operation, TimePoint now) {
  operation.state = Operation::State::kSuspended;
  levels_[operation.level].window.finish_operation(operation.price, now - operation.admission_time, now);
}

void AdmissionQueue::resume_operation(Operation& operation) {
  operation.state = Operation::State::kResuming;
  levels_[operation.level].resuming.push_back(operation);
}

Operation& AdmissionQueue::readmit_first(Level& level, TimePoint now) {
  Operation& operation = *level.resuming.get_first();
  level.resuming.erase(operation);
  level.window.resume_operation(operation.price);
  operation.state = Operation::State::kAdmitted;
  operation.admission_time = now;
  operation.feedback.virtual_time.reset();  // It is stale.
  return operation;
}

// Gives the window to the level's first flow. Returns null if its operation has to wait for a permit.
Operation* AdmissionQueue::start_first(Level& level, TimePoint now) {
  Flow& flow = level.flows.get_first();
  const Operation& operation = *flow.operations.get_first();
  level.virtual_time = get_later(level.virtual_time, level.flows.get_first_tag());
  level.window.start_operation(operation.price, now);
  if (operation.level != kSpareLevel) {
    level.window.get_peer_lag().record_admission(operation.price, level.virtual_time,
                                                 std::max(level.total_weight, flow.weight));
  }
  unschedule_flow(flow);
  if (operation.level != kSpareLevel || now < flow.permit_retry_time || !needs_permits(flow)) {
    return &admit_operation(flow, /*has_permit=*/false, now);
  }
  flow.permit_state = PermitState::kUnreported;
  timers_.push(flow, to_tag(now + std::max<Duration>(kPermitTimeout, kPermitTimeoutIoCount * config_.unit_cost)));
  tokens_.request_report(flow.tenant, /*is_urgent=*/true);
  return nullptr;
}

// Requires the flow's first operation to be counted in its level's window.
Operation& AdmissionQueue::admit_operation(Flow& flow, bool has_permit, TimePoint now) {
  Operation& operation = *flow.operations.get_first();
  Level& level = levels_[operation.level];
  const bool is_spare = operation.level == kSpareLevel;
  const bool is_contended = !level.flows.empty() || flow.queued_count > 1;

  flow.mean_price += (operation.price - flow.mean_price) / (flow.mean_price == Cost{} ? 1 : 8);
  if (!is_spare) {
    const VirtualTime duration = get_virtual_duration(operation.price, flow.weight);
    flow.reserved_tags[operation.level] = {.value = level.virtual_time + duration, .step = duration};
    shedding_.charge_service(flow.fitting_account, operation.level, operation.price, now);
  } else if (!has_permit) {
    flow.spare_tag.charge_service(operation.price, flow.weight, uses_ledgers(), get_spare_clock());
    if (uses_ledgers() && flow.spare_tag.needs_report(get_spare_clock())) {
      tokens_.request_report(flow.tenant, /*is_urgent=*/false);
    }
  }
  record_throughput(operation.price, now);
  if (is_spare && config_.has_coordinator) spare_client_.record_admission(operation.price, now);
  if (!is_spare) spare_client_.record_reserved_admission(operation.price);

  unlink_operation(flow, operation);
  operation.state = Operation::State::kAdmitted;
  operation.admission_time = now;
  if (is_congested())
    flow.surplus.record_service(operation.price, tokens_.get_share(flow.tenant).reservation, flow.mean_price, now);
  if (flow.config.limit > Rate{}) {
    flow.limit_clock = std::max(flow.limit_clock, now) + get_accrual_time(operation.price, flow.config.limit);
  }
  operation.feedback = make_feedback(flow, operation, has_permit, now);
  if (is_contended && (is_spare ? is_congested() : level.window.is_congested())) {
    operation.feedback.virtual_time =
        is_spare ? spare_client_.to_shared_time(level.virtual_time) : level.window.get_peer_lag().get_shared_time();
  }
  flow.had_priority = operation.feedback.has_priority;
  (is_spare ? flow.spare_in_flight : flow.reserved_in_flight) += operation.price;
  schedule_flow(flow, now);
  return operation;
}

// The most that an ideal server at this client's `share` starts within the time by which a request may be late.
Cost AdmissionQueue::get_prompt_service(const TokenSource::ClientShare& share) const {
  return get_accrued_service(share.reservation, get_latency_allowance(config_.unit_cost)) + config_.max_price;
}

// Requires `operation` to have reservation tokens. A tenant that was idle has tokens for far more than is due now.
bool AdmissionQueue::is_inside_reservation(const Flow& flow, const Operation& operation,
                                           const TokenSource::ClientShare& share) const {
  const bool is_throttled = operation.has_waited || flow.spare_in_flight > Cost{};
  return (!is_throttled || share.is_below_reservation) &&
         flow.reserved_in_flight + flow.spare_in_flight <= get_prompt_service(share) &&
         (!is_throttled || flow.queued_price <= get_prompt_service(share));
}

Feedback AdmissionQueue::make_feedback(const Flow& flow, const Operation& operation, bool has_permit,
                                       TimePoint now) const {
  const TenantConfig& tenant = flow.config;
  const TokenSource::ClientShare share = tokens_.get_share(flow.tenant);
  Feedback feedback{
      .tenant = flow.tenant,
      .reserved = operation.level != kSpareLevel,
      .weight = static_cast<float>(tenant.weight),
      .class_rate = static_cast<float>(shedding_.get_class_rate(tenant.tier)),
      .reservation = share.reservation > Rate{} && tenant.reservation > Rate{} ? share.reservation : tenant.reservation,
      .limit = tenant.limit,
  };
  if (!feedback.reserved) {
    // The request becomes reserved at the disk once the reservation would have covered all that the tenant has waiting
    // here. So it needs no message to be promoted, and takes no token from the operations queued behind it.
    const Cost token_debt =
        flow.token_time == kNever ? operation.price : get_accrued_service(feedback.reservation, flow.token_time - now);
    // The ledger counts an operation with a permit towards the reservation, so that one is due with the next token.
    feedback.reserved_service = token_debt + (has_permit ? Cost{} : flow.spare_in_flight + flow.queued_price);
    if (is_congested() && !share.is_below_reservation) feedback.reserved_service += flow.surplus.get_surplus();
  }
  const bool is_inside = feedback.reserved && is_inside_reservation(flow, operation, share);
  if (is_inside) feedback.reserved_service = -get_accrued_service(feedback.reservation, kAdvance * config_.unit_cost);
  if (flow.reserved_in_flight > get_prompt_service(share)) tokens_.suspend_credit(flow.tenant);
  const bool can_be_late =
      is_congested() || kUncongestedIoCount * config_.unit_cost > get_latency_allowance(config_.unit_cost);
  if (can_be_late && tenant.reservation > Rate{}) {
    // The smaller a tenant is, the more of its window one late request costs. The large ones fill the disks' queues.
    feedback.advance = get_accrual_time(config_.max_price, tenant.reservation);
    feedback.has_priority = is_inside;
  }
  shedding_.adjust_feedback(feedback, flow.fitting_account, operation.level,
                            flow.queued_price + flow.reserved_in_flight, now);
  if (tenant.limit > Rate{}) {
    feedback.total_service = get_accrued_service(tenant.limit, flow.limit_clock - now) - tenant.burst;
  }
  return feedback;
}

void AdmissionQueue::record_throughput(Cost price, TimePoint now) {
  period_service_ += price;
  const Duration elapsed = now - period_start_;
  if (elapsed < 1s) return;
  throughput_ = static_cast<double>(period_service_.count()) / static_cast<double>(elapsed.count());
  period_service_ = {};
  period_start_ = now;
}

TimePoint AdmissionQueue::get_wakeup_time() const {
  TimePoint result = timers_.empty() ? kNever : to_time(timers_.get_first_tag());
  for (const Level& level : levels_) result = std::min(result, get_admission_time(level));
  return std::min(result, get_load_report_time());
}

void AdmissionQueue::record_receipt(const Operation& operation, const Receipt& receipt, TimePoint now) {
  if (receipt.virtual_time && operation.level != kSpareLevel) {
    levels_[operation.level].window.get_peer_lag().record_peer_time(*receipt.virtual_time);
  }
  levels_[kSpareLevel].window.set_rate_error(spare_client_.get_rate_error());
  shedding_.record_speed(receipt.relative_speed);
  for (std::size_t level = 0; level < kLevelCount; ++level) {
    levels_[level].window.record_queue_length(shedding_.weigh_queue_length(receipt, level), receipt.drain_fraction,
                                              now);
  }
}

void AdmissionQueue::finish_operation(Operation& operation, bool completed, TimePoint now) {
  if (operation.state == Operation::State::kQueued) {
    Flow& flow = flows_.at(operation.tenant);
    const bool was_first = flow.operations.get_first() == &operation;
    if (was_first) cancel_permit_request(flow);
    if (operation.level != kSpareLevel) tokens_.refund_reservation(operation);
    unlink_operation(flow, operation);
    if (was_first) schedule_flow(flow, now);
  } else if (operation.state != Operation::State::kIdle) {
    if (operation.state == Operation::State::kAdmitted) suspend_operation(operation, now);
    if (operation.state == Operation::State::kResuming) levels_[operation.level].resuming.erase(operation);
    operation.state = Operation::State::kIdle;
    const auto position = flows_.find(operation.tenant);
    if (position == flows_.end()) return;
    Flow& flow = position->second;
    (operation.level == kSpareLevel ? flow.spare_in_flight : flow.reserved_in_flight) -= operation.price;
    update_active_weight(flow);
    if (!completed && flow.config.limit > Rate{} && flow.limit_clock > now) {
      flow.limit_clock -= get_accrual_time(operation.price, flow.config.limit);
    }
  }
}

}  // namespace tierq::qos
