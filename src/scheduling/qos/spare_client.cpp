#include "tierq/qos/spare_client.h"

#include <cmath>
#include <utility>

#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

using namespace std::chrono_literals;

// After `kIdleIoCount` I/O times without a spare operation, the cost in flight starts at one I/O and doubles
// `kDoublingsPerIo` times per I/O time, for `kPacingIoCount` of them.
constexpr int kIdleIoCount = 4000;
constexpr int kDoublingsPerIo = 2;
constexpr int kPacingIoCount = 8;

// A client without load reports this often while the cluster is contended.
constexpr Duration kIdleInterval = 250ms;

// Without replies, the target expires after this many reports, and the shared scale after `kAlignmentLifetime`.
constexpr int kMaxLostReportCount = 4;
constexpr Duration kAlignmentLifetime = 1s;

// Without a target, on the logarithm of the window per unit of rate error.
constexpr double kRateGain = 2;

// The cluster is contended for `kContentionLifetime` after the backlog was this many I/Os per disk.
constexpr double kContendedIoCount = 8;
constexpr Duration kContentionLifetime = 2s;

// Of the disks' time. Repair can take the rest.
constexpr double kBusyFraction = 0.75;

// A client that lags by more than this many seconds of virtual time loses the rest.
constexpr double kMaxLagSeconds = 1;

// The horizon follows from the weights until virtual time has been observed for this long.
constexpr Duration kHorizonWarmupTime = 500ms;
constexpr double kMaxHorizon = 1e17;
constexpr double kMinWeight = 1e-6;

// Later it is the observed advance, up to this multiple of what the recent service gives the waiting weight.
constexpr double kMaxAdvanceRatio = 2;
constexpr double kWeightSmoothingSeconds = 0.1;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

Cost SpareClient::RecentService::advance_by(double elapsed_seconds) {
  amount = (amount + std::exchange(unreported, 0)) / (1 + (elapsed_seconds / to_seconds(kAllocationTime)));
  return Cost(static_cast<std::int64_t>(amount));
}

void SpareClient::set_capacity(double disk_count, double spare_disk_count) {
  disk_count_ = disk_count;
  spare_disk_count_ = spare_disk_count;
}

void SpareClient::record_admission(Cost price, TimePoint now) {
  if (admission_time_ < now - (kIdleIoCount * unit_cost_)) pacing_start_ = now;
  if (pacing_start_ < now - (kPacingIoCount * unit_cost_)) pacing_start_ = TimePoint::min();
  spare_service_.unreported += to_double(price);
  admission_time_ = now;
}

TimePoint SpareClient::get_pacing_time(Cost in_flight) const {
  if (pacing_start_ == TimePoint::min() || in_flight <= unit_cost_) return TimePoint::min();
  const double io_count = std::log2(to_seconds(in_flight) / to_seconds(unit_cost_)) / kDoublingsPerIo;
  return pacing_start_ + std::chrono::duration_cast<Duration>(unit_cost_ * io_count);
}

TimePoint SpareClient::get_report_time(bool has_load) const {
  if (!has_load && !is_contended()) return kNever;
  if (report_time_ == TimePoint::min()) return report_time_;
  const Duration interval = get_load_interval(allocation_.client_count);
  if (!has_load) return report_time_ + std::max(kIdleInterval, interval);
  // The first replies may precede the peers' first reports.
  return report_time_ + std::min(std::max(report_time_ - first_report_time_, unit_cost_ / 4), interval);
}

LoadReport SpareClient::complete_report(LoadReport report, TimePoint now) {
  if (report_time_ < now - kAlignmentLifetime) {
    first_report_time_ = report_time_ = now;
    spare_service_ = reserved_service_ = {};
  }
  const auto advance = static_cast<double>(report.virtual_time - std::exchange(reported_time_, report.virtual_time));
  const double elapsed = to_seconds(now - std::exchange(report_time_, now));
  own_advance_ = has_target_ ? mean_advance_ : (own_advance_ + advance) / (1 + elapsed);
  unanswered_since_ = std::min(unanswered_since_, now);
  is_aligned_ = reply_time_ >= now - kAlignmentLifetime;
  has_target_ =
      is_aligned_ && now - unanswered_since_ < kMaxLostReportCount * get_load_interval(allocation_.client_count);

  report.recent_service = std::max(spare_service_.advance_by(elapsed), unit_cost_);
  report.recent_reserved_service = reserved_service_.advance_by(elapsed);
  report.virtual_time += offset_;
  report.is_aligned = is_aligned_;
  report.max_lag = static_cast<VirtualTime>(kMaxLagSeconds * horizon_);
  return report;
}

bool SpareClient::are_disks_busy() const {
  const double service = to_seconds(allocation_.total_service) + to_seconds(allocation_.total_reserved_service);
  return has_target_ && service > kBusyFraction * disk_count_ * to_seconds(kAllocationTime);
}

bool SpareClient::has_backlog() const {
  return to_seconds(allocation_.total_backlog) >= kContendedIoCount * disk_count_ * to_seconds(unit_cost_);
}

void SpareClient::update_horizon(const SpareAllocation& allocation, double active_weight, TimePoint now) {
  const auto get_advance = [](double disk_count, double weight) {
    return std::clamp(disk_count * 1e9 * kVirtualScale / clamp_weight(weight + kMinWeight), 0.0, kMaxHorizon);
  };
  if (now < first_report_time_ + kHorizonWarmupTime) {
    horizon_ = mean_advance_ = get_advance(spare_disk_count_, active_weight + allocation.peer_weight);
    return;
  }
  if (!is_aligned_) return;
  const double elapsed = to_seconds(now - reply_time_);
  const auto advance = static_cast<double>(get_distance(allocation.virtual_time, allocation_.virtual_time));
  mean_advance_ = std::clamp(mean_advance_ + advance, 0.0, kMaxHorizon) / (1 + elapsed);

  // When many tenants start at once, credit and debt at the earlier rate would last far too long.
  const double weight = allocation.total_waiting_weight > 0 ? clamp_weight(allocation.total_waiting_weight) : 0;
  waiting_weight_ += (weight - waiting_weight_) * std::min(elapsed / kWeightSmoothingSeconds, 1.0);
  const double disk_count = to_seconds(allocation.total_service) / to_seconds(kAllocationTime);
  horizon_ = std::min(mean_advance_, get_advance(kMaxAdvanceRatio * disk_count, waiting_weight_));
}

VirtualTime SpareClient::accept_allocation(const SpareAllocation& allocation, VirtualTime virtual_time,
                                           std::optional<VirtualTime> next_tag, double active_weight, TimePoint now) {
  update_horizon(allocation, active_weight, now);
  if (!is_aligned_) offset_ = allocation.virtual_time - virtual_time;
  allocation_ = allocation;
  reply_time_ = now;
  unanswered_since_ = kNever;
  is_aligned_ = has_target_ = true;
  if (has_backlog()) {
    contention_end_ = now + kContentionLifetime;
  }

  // The level follows the shared virtual time as far as that passes no waiting tenant.
  VirtualTime result = allocation.virtual_time - offset_;
  if (next_tag && get_distance(*next_tag, result) < 0) result = *next_tag;
  result = get_later(result, virtual_time);
  const std::int64_t lag = get_distance(allocation.virtual_time, result + offset_);
  const auto max_lag = static_cast<std::int64_t>(kMaxLagSeconds * horizon_);
  if (lag > max_lag) offset_ += lag - max_lag;
  return result;
}

double SpareClient::get_rate_error() const {
  if (has_target_ || allocation_.peer_deficit <= Cost{}) return 0;
  return (mean_advance_ - own_advance_) / (std::max(mean_advance_, own_advance_) + 1);
}

double SpareClient::get_window_fraction(VirtualTime tag, double active_weight) const {
  if (allocation_.peer_deficit <= Cost{}) return 1;
  if (!has_target_) {
    return std::exp(kRateGain * get_rate_error()) * active_weight /
           (active_weight + clamp_weight(allocation_.peer_weight));
  }
  const Cost deficit = get_virtual_service(get_distance(allocation_.target, tag + offset_), active_weight);
  if (deficit <= Cost{}) return 0;
  return to_seconds(deficit) / (to_seconds(deficit) + to_seconds(allocation_.peer_deficit));
}

}  // namespace tierq::qos
