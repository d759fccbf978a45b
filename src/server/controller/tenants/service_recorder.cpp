#include "server/controller/tenants/service_recorder.h"

#include <cmath>

#include "control/placement/price.h"
#include "server/controller/tenants/owed_rate.h"

namespace tierq {
namespace {

// A gateway's period may differ from the step by this much, which is the error at each end of a window.
constexpr Duration kAlignmentTolerance = 100ms;

// A change of a policy reaches all gateways within this time. Until then either policy may apply.
constexpr Duration kPropagationTime = 1s;

}  // namespace

void ServiceRecorder::advance_time(TimePoint now, Duration wall_time, Duration report_interval) {
  policies_.record_changes(now);
  if (now < next_step_end_) return;
  // Only a jump of the wall clock changes the offset, so that consecutive steps touch.
  if (const Duration offset = wall_time - now.time_since_epoch();
      std::chrono::abs(offset - clock_offset_) > kAlignmentTolerance) {
    clock_offset_ = offset;
  }
  const Duration end = std::chrono::round<std::chrono::seconds>(step_end_.time_since_epoch() + clock_offset_);
  close_step({end - step_length_, end});
  policies_.forget_before((window_.empty() ? step_end_ : window_.front().end - window_.front().length) -
                          kPropagationTime);
  step_length_ = next_step_end_ - std::exchange(step_end_, next_step_end_);
  next_step_end_ += std::chrono::ceil<std::chrono::seconds>(std::max(report_interval, now - step_end_ + 1ns));
}

void ServiceRecorder::store_report(const control::ReportUsage& request, Duration wall_time) {
  reported_times_[request.thread_id] += request.report.duration;
  if (request.lost_time > 0ns) {
    const Duration end = wall_time - request.report.duration;
    insert_range(lost_ranges_, {std::chrono::floor<std::chrono::seconds>(end - request.lost_time),
                                std::chrono::ceil<std::chrono::seconds>(end)});
  }
  for (const TenantUsage& usage : request.report.tenants) {
    auto& [service, backlog_time] = reports_[usage.tenant];
    service.demand += usage.service + usage.unserved_cost;
    service.demand += map_.disk_profile.get_unit_cost() * usage.unpriced_busy_count;
    service.service += usage.service;
    service.busy_count += usage.busy_count;
    service.latencies.sum_seconds += to_seconds(usage.latency_sum);
    for (const auto [index, count] : usage.latency_counts) {
      if (index < LatencyHistogram::kBucketCount) service.latencies.counts[index] += count;
    }
    backlog_time = std::max(backlog_time, usage.backlog_time);
  }
}

// Long steps mean large reports, which must not all arrive at once.
control::ReportSchedule ServiceRecorder::get_schedule(TimePoint now) const {
  return {next_step_end_ - now, (next_step_end_ - step_end_ - control::kMinReportInterval) / 2};
}

bool ServiceRecorder::is_step_complete() const {
  return step_length_ > 0ns && !reported_times_.empty() && std::ranges::all_of(reported_times_, [&](const auto& entry) {
           return std::chrono::abs(entry.second - step_length_) <= kAlignmentTolerance;
         });
}

void ServiceRecorder::close_step(TimeRange range) {
  const double page_units = to_io_units(map_.disk_profile, get_list_price(map_));
  if (reported_times_.empty()) {
    window_.clear();
    return;
  }
  const Duration minute = std::chrono::floor<std::chrono::minutes>(range.begin);
  if (batches_.empty() || batches_.back().begin != minute) batches_.push_back({.begin = minute});
  for (const TimeRange lost : std::exchange(lost_ranges_, {})) insert_range(batches_.back().lost_ranges, lost);
  const bool is_complete = is_step_complete();
  if (is_complete) {
    insert_range(batches_.back().covered_ranges, range);
    window_.push_back({.end = step_end_, .length = step_length_});
  } else {
    window_.clear();
  }
  Duration window_length{};
  for (const Step& step : window_) window_length += step.length;
  for (; is_complete && window_length - window_.front().length >= kServiceWindow; window_.pop_front()) {
    window_length -= window_.front().length;
  }

  for (auto& [id, reports] : reports_) {
    if (tenants_.find_by_id(id) == nullptr) continue;
    if (is_complete) {
      window_.back().tenants[id] = {.service = to_io_units(map_.disk_profile, reports.service.service),
                                    .demand = to_io_units(map_.disk_profile, reports.service.demand),
                                    .is_backlogged = reports.backlog_time >= step_length_ - kAlignmentTolerance};
    }
    if (window_length >= kServiceWindow)
      judge_window(id, {range.end - window_length, range.end}, page_units, reports.service);
    batches_.back().tenants[id].add_service(reports.service);
  }
  reports_.clear();
  std::erase_if(reported_times_, [](const auto& entry) { return entry.second == 0ns; });
  for (auto& [thread_id, time] : reported_times_) time = {};
}

void ServiceRecorder::judge_window(TenantId tenant, TimeRange range, double page_units, TenantService& service) const {
  double served = 0;
  double owed = 0;
  double allowed = 0;
  double burst_units = 0;
  for (const Step& step : window_) {
    double reservation = INFINITY;
    double limit = 0;
    policies_.visit_policies(tenant, step.end - step.length - kPropagationTime, step.end,
                             [&](const TenantPolicy& policy) {
                               reservation = std::min(reservation, get_owed_rate(policy));
                               limit = std::max<double>(limit, policy.limit.value_or(INFINITY));
                               burst_units = std::max(burst_units, get_burst_units(policy, map_.disk_profile));
                             });
    const auto entry = step.tenants.find(tenant);
    const TenantStep share = entry == step.tenants.end() ? TenantStep{} : entry->second;
    const double reserved = reservation * to_seconds(step.length);
    served += share.service;
    owed += share.is_backlogged ? reserved : std::min(reserved, share.demand);
    allowed += limit * to_seconds(step.length);
  }
  // One page of a listing may cost more than a small limit gives in a window.
  allowed = std::max(allowed + burst_units, page_units);
  if (owed > 0) service.reservation_window = {range, served, owed};
  if (std::isfinite(allowed)) service.limit_window = {range, served, allowed};
}

}  // namespace tierq
