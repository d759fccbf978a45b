// The `AdmissionQueue`'s exchanges with the coordinator and with the tenants' ledgers.

#include "tierq/qos/admission_queue.h"

namespace tierq::qos {
namespace {

// A tenant needs permits if its spare share is less than either of these, in operations per second. Without permits,
// each client can admit one operation beyond the share.
constexpr std::int64_t kMinPermitRate = 8;
constexpr std::int64_t kPermitRatePerClient = 2;

// When contention starts, the shared window holds at least this many I/Os per disk.
constexpr int kInitialIoCount = 3;

}  // namespace

TimePoint AdmissionQueue::get_load_report_time() const {
  if (!config_.has_coordinator) return kNever;
  const Level& level = levels_[kSpareLevel];
  return spare_client_.get_report_time(!level.flows.empty() ||
                                       (active_count_ > 0 && level.window.is_nearly_congested()));
}

std::optional<LoadReport> AdmissionQueue::make_load_report(TimePoint now) {
  if (now < get_load_report_time()) return std::nullopt;
  const Level& level = levels_[kSpareLevel];
  const VirtualTime next_tag = level.flows.empty() ? level.virtual_time : level.flows.get_first_tag();
  return spare_client_.complete_report({.virtual_time = level.virtual_time,
                                        .next_distance = get_later(next_tag, level.virtual_time) - level.virtual_time,
                                        .waiting_weight = static_cast<float>(level.total_weight),
                                        .active_weight = static_cast<float>(active_weight_),
                                        .backlog = level.backlog,
                                        .in_flight = level.window.get_in_flight(),
                                        .reserved_in_flight = get_reserved_in_flight(),
                                        .total_window = level.window.get_size()},
                                       now);
}

void AdmissionQueue::accept_allocation(const SpareAllocation& allocation, TimePoint now) {
  Level& level = levels_[kSpareLevel];
  const double spare_disk_count = estimate_spare_disk_count();
  const bool was_contended = spare_client_.is_contended();
  const auto next_tag = level.flows.empty() ? std::nullopt : std::optional(level.flows.get_first_tag());
  spare_client_.set_capacity(static_cast<double>(disk_count_), spare_disk_count);
  level.virtual_time = spare_client_.accept_allocation(allocation, level.virtual_time, next_tag, active_weight_, now);
  level.window.set_shared_size(allocation.total_window, allocation.peer_in_flight);
  if (was_contended || !spare_client_.is_contended()) return;
  level.window.start_congestion(kInitialIoCount * static_cast<std::int64_t>(disk_count_) * config_.unit_cost, now);
}

SpareTag::Clock AdmissionQueue::get_spare_clock() const {
  const Level& level = levels_[kSpareLevel];
  return {.virtual_time = level.virtual_time, .horizon = spare_client_.get_horizon()};
}

bool AdmissionQueue::uses_ledgers() const {
  return config_.has_ledgers && (is_congested() || spare_client_.is_contended()) && spare_client_.is_aligned();
}

bool AdmissionQueue::needs_permits(const Flow& flow) const {
  const auto count = std::max<std::int64_t>(kMinPermitRate, kPermitRatePerClient * spare_client_.get_client_count());
  const Cost service = count * std::max(flow.mean_price, config_.unit_cost);
  return uses_ledgers() &&
         spare_client_.get_horizon() < get_virtual_duration(service, clamp_weight(flow.config.weight));
}

void AdmissionQueue::cancel_permit_request(Flow& flow) {
  if (std::exchange(flow.permit_state, PermitState::kNone) == PermitState::kNone) return;
  levels_[kSpareLevel].window.cancel_operation(flow.operations.get_first()->price);
}

std::optional<SpareReport> AdmissionQueue::make_spare_report(TenantId tenant) {
  const auto position = flows_.find(tenant);
  if (position == flows_.end()) return std::nullopt;
  Flow& flow = position->second;
  const bool needs_permit = flow.permit_state != PermitState::kNone;
  if (!uses_ledgers() && !needs_permit) return std::nullopt;
  if (needs_permit) flow.permit_state = PermitState::kReported;
  const SpareTag::Clock clock = get_spare_clock();
  return SpareReport{.virtual_time = spare_client_.to_shared_time(clock.virtual_time),
                     .horizon = clock.horizon,
                     .weight = static_cast<float>(flow.config.weight),
                     .service_nanoseconds = flow.spare_tag.start_report(clock),
                     .permit_price = needs_permit ? flow.operations.get_first()->price : Cost{}};
}

void AdmissionQueue::accept_spare_reply(TenantId tenant, const SpareReply& reply, TimePoint now) {
  Flow& flow = flows_.at(tenant);
  flow.permit_retry_time = TimePoint::min();
  flow.spare_tag.accept_reply(reply, clamp_weight(flow.config.weight), flow.config.reservation, needs_permits(flow),
                              get_spare_clock(), now);
  if (flow.permit_state == PermitState::kReported && reply.has_permit) {
    flow.permit_state = PermitState::kNone;
    if (reply.token_delay) flow.token_time = now + *reply.token_delay;
    permitted_.push_back(admit_operation(flow, /*has_permit=*/true, now));
    return;
  }
  if (flow.permit_state == PermitState::kReported) cancel_permit_request(flow);
  schedule_flow(flow, now);
}

}  // namespace tierq::qos
