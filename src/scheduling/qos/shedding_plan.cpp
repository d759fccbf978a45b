#include "tierq/qos/shedding_plan.h"

#include <algorithm>

#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

using namespace std::chrono_literals;

// Of the measured capacity. The excess keeps rounding from overcommitting a cluster that is exactly 80% reserved.
constexpr double kMaxFittingFraction = 0.8008;

// The mean speed covers one receipt per disk, and at least this many.
constexpr double kMinSampleCount = 16;

// For a burst, a tenant keeps this much of its unused part, and also the largest price up to `kMaxExtraCredit`.
constexpr Duration kMinCredit = 250ms;
constexpr Duration kMaxExtraCredit = 2s;

// While its tier fits, a tenant gains that credit only below this fraction of its reservation. Otherwise all tenants
// would spend it together when the capacity falls.
constexpr double kIdleFraction = 0.5;

// A tenant's share and the fraction that fits can rise while it waits.
constexpr Duration kMaxChoiceLifetime = 250ms;

// Shortens the target queue of the shed requests to about four.
constexpr double kShedQueueFactor = 6;

Rate scale_rate(Rate rate, double factor) {
  return {static_cast<std::int64_t>(factor * static_cast<double>(rate.nanoseconds_per_second))};
}

Cost get_debt(const SheddingPlan::Account& account, Rate rate, TimePoint now) {
  return account.debt - get_accrued_service(rate, now - account.charge_time);
}

}  // namespace

void SheddingPlan::record_speed(double relative_speed) {
  const double speed = relative_speed > 0 ? std::min(relative_speed, 1e3) : 0;
  mean_speed_ += (speed - mean_speed_) / std::max(kMinSampleCount, disk_count_);
}

double SheddingPlan::get_class_rate(Tier tier) const {
  return static_cast<double>(reservations_[static_cast<std::size_t>(tier)]) / 1e9 / disk_count_;
}

double SheddingPlan::get_free_capacity(std::size_t tier_count) const {
  double capacity = kMaxFittingFraction * mean_speed_ * disk_count_ * 1e9;
  for (std::size_t tier = 0; tier < tier_count; ++tier) capacity -= static_cast<double>(reservations_[tier]);
  return capacity;
}

double SheddingPlan::get_fitting_fraction(Tier tier) const {
  const auto index = static_cast<std::size_t>(tier);
  const auto reservation = static_cast<double>(std::max<std::int64_t>(reservations_[index], 1));
  return std::clamp(get_free_capacity(index) / reservation, 0.0, 1.0);
}

std::size_t SheddingPlan::count_fitting_tiers() const {
  std::size_t count = kTierCount;
  while (get_free_capacity(count) < 0) --count;
  return count;
}

SheddingPlan::LevelChoice SheddingPlan::select_level(const Account& account, TimePoint now) const {
  if (!is_overcommitted()) return {.level = static_cast<std::uint8_t>(account.tier)};
  const double fraction = get_fitting_fraction(account.tier);
  const Rate rate = scale_rate(account.reservation, fraction);
  if (rate <= Rate{}) return {.level = kShedLevel};
  const Cost debt = get_debt(account, rate, now);
  if (fraction >= 1 || debt <= Cost{}) return {.level = get_fitting_level(account.tier)};
  return {.level = kShedLevel, .expiry = now + std::min(get_accrual_time(debt, rate) + 1us, kMaxChoiceLifetime)};
}

float SheddingPlan::get_weight_factor(Tier tier, std::uint8_t level) const {
  return level == kShedLevel ? get_shed_weight_factor(tier, count_fitting_tiers()) : 1;
}

double SheddingPlan::weigh_queue_length(const Receipt& receipt, std::size_t level) const {
  const auto& lengths = receipt.queue_lengths;
  if (level < kShedLevel || !is_overcommitted()) return lengths[level];
  return lengths[level] + ((kShedQueueFactor - 1) * (lengths[kShedLevel] - lengths[kShedLevel - 1]));
}

void SheddingPlan::charge_service(Account& account, std::uint8_t level, Cost price, TimePoint now) const {
  const double fraction = get_fitting_fraction(account.tier);
  if (fraction < 1 && level == kShedLevel) return;
  const Rate rate = scale_rate(account.reservation, fraction < 1 ? fraction : kIdleFraction);
  const Cost max_credit =
      get_accrued_service(rate, kMinCredit) + std::min(max_price_, get_accrued_service(rate, kMaxExtraCredit));
  account.debt = std::max(get_debt(account, rate, now), -max_credit) + price;
  if (fraction >= 1) account.debt = std::min(account.debt, Cost{});
  account.charge_time = now;
}

void SheddingPlan::adjust_feedback(Feedback& feedback, const Account& account, std::uint8_t level, Cost backlog,
                                   TimePoint now) const {
  if (!is_overcommitted()) return;
  if (feedback.reserved) feedback.shedding_level = level;
  if (level < kShedLevel) return;
  feedback.weight *= get_weight_factor(account.tier, level);
  feedback.reservation = scale_rate(feedback.reservation, get_fitting_fraction(account.tier));
  feedback.has_priority = false;
  if (feedback.reserved)
    feedback.reserved_service = std::max(get_debt(account, feedback.reservation, now), Cost{}) + backlog;
}

}  // namespace tierq::qos
