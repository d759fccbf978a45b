#include "tierq/qos/fair_queue.h"

#include <algorithm>
#include <utility>

namespace tierq::qos {
namespace {

// A tenant under its reservation saves up to this much of it, and this many requests, which it may spend without
// asking.
constexpr Duration kMaxOverdraftTime = std::chrono::milliseconds(500);
constexpr int kOverdraftRequestCount = 4;

// A tenant keeps this much of its unused reservation as credit.
constexpr Duration kMaxCreditTime = std::chrono::seconds(5);

// A request is given up this many latency allowances before its client's timeout, at most: for its I/O, its commit and
// its reply.
constexpr int kAdvanceAllowanceCount = 4;

// While a tier is shed, a backlogged tenant stays entitled to up to this much of the reservation that it has lacked.
// The capacity that higher tiers leave varies, and its peaks must make up for its troughs before any goes by weight.
constexpr Duration kMaxShedTime = std::chrono::seconds(2);

double get_max_overdraft(double rate, double price) {
  return (rate * to_double(kMaxOverdraftTime)) + (kOverdraftRequestCount * price);
}

// A tenant with a longer queue saturates, and its savings would only add to its share by weight.
bool has_short_queue(const FairQueue::Account& account) { return account.waiting_price <= 2 * account.largest_price; }

double get_margined_rate(const FairQueue::Account& account) {
  return (1 + kReservationMargin) * to_disk_count(account.rates.reservation);
}

// A window may start just after a release and end just before one. Making up for that takes this much on average.
double get_rounding_rate(const FairQueue::Account& account) {
  return account.rates.reservation > Rate{}
             ? kRoundingRequestCount * to_double(account.largest_price) / to_double(kPromiseWindow)
             : 0;
}

// One request, and half of the margin of one window.
double get_max_deficit(const FairQueue::Account& account) {
  return to_double(account.largest_price) +
         (FairQueue::get_entitled_rate(account) * to_double(kPromiseWindow) * kReservationMargin / 2);
}

double get_weight(const FairQueue::Account& account) { return clamp_weight(account.rates.weight * account.share); }
double get_limit_rate(const FairQueue::Account& account) {
  return account.limit_share * to_disk_count(account.rates.limit);
}

// The last release may overdraw the tokens, and both together must fit the allowance, which is twice the burst.
double get_max_limit_tokens(const FairQueue::Account& account) {
  return account.limit_share *
         to_double(std::clamp(2 * account.rates.burst - account.largest_price, Cost{}, account.rates.burst));
}

// An amount above `capacity` stays, because the capacity falls when a tenant becomes idle or backlogged.
void add_tokens(double& tokens, double amount, double capacity) {
  tokens = std::min(tokens + amount, std::max(tokens, capacity));
}

TimePoint get_refill_time(const FairQueue::Account& account, double tokens, double rate) {
  if (tokens >= 0) return account.time;
  if (rate <= 0) return kNever;
  return account.time + Duration(static_cast<std::int64_t>(std::min(-tokens / rate, 1e15)) + 1);
}

}  // namespace

double FairQueue::get_entitled_rate(const Account& account) {
  return account.share * (get_margined_rate(account) + get_rounding_rate(account));
}

double FairQueue::get_guaranteed_rate(const Account& account) const {
  return account.share * plan_.shedding.fitting_fractions[static_cast<std::size_t>(account.rates.tier)] *
         (get_margined_rate(account) + (plan_.guarantees_rounding ? get_rounding_rate(account) : 0));
}

double FairQueue::get_max_credit(const Account& account) const {
  return get_guaranteed_rate(account) * to_double(kMaxCreditTime);
}

// Credit doubles the guaranteed rate, and pays for the largest request within one latency allowance.
double FairQueue::get_credit_rate(const Account& account) const {
  // Releases ahead of the limit's pace would use limit share that a later window needs for the reservation.
  const bool is_at_limit = account.rates.limit > Rate{} && account.limit_tokens < to_double(account.largest_price);
  if (!plan_.has_room_for_credit || account.credit <= 0 || !has_short_queue(account) || is_at_limit) return 0;
  return get_guaranteed_rate(account) +
         (account.share * to_double(account.largest_price) / to_double(get_latency_allowance(unit_cost_)));
}

TimePoint FairQueue::get_overdraft_time(const Account& account) const {
  if (!has_short_queue(account) || !can_burst(account, Cost{})) return kNever;
  if (account.overdraft_tokens > 0) return account.time;
  const double credit_rate = get_credit_rate(account);
  if (credit_rate <= 0) return kNever;
  return get_refill_time(account, account.overdraft_tokens, get_guaranteed_rate(account) + credit_rate);
}

// An advance beyond a quarter of the burst allowance would wait for the limit's claims, at once or a window later.
double FairQueue::get_free_advance(const Account& account) const {
  const double max_advance =
      get_guaranteed_rate(account) * to_double(kAdvanceAllowanceCount * get_latency_allowance(unit_cost_));
  const double advance =
      std::clamp(max_advance + (2 * to_double(account.largest_price)) - account.advance, 0.0, max_advance);
  if (account.rates.limit == Rate{}) return advance;
  return can_burst(account, Cost{})
             ? std::clamp(account.limit_tokens + (to_double(account.rates.burst) / 2), 0.0, advance)
             : 0;
}

void FairQueue::charge_advance(Account& account, Cost price) {
  account.advance +=
      std::clamp(to_double(price) - account.reserved_tokens - get_max_deficit(account), 0.0, to_double(price));
}

// Half of what a window's limit exceeds its reservation by is for bursts, and the rest for rounding and latency.
bool FairQueue::can_burst(const Account& account, Cost price) {
  const double slack = to_disk_count(account.rates.limit) - to_disk_count(account.rates.reservation);
  return account.rates.limit == Rate{} ||
         account.limit_tokens + (slack * to_double(kPromiseWindow) / 2) >= to_double(price);
}

void FairQueue::update_account(Account& account, TimePoint now) const {
  const double elapsed = to_double(now - std::exchange(account.time, now));
  const double rate = get_entitled_rate(account);
  const double guaranteed_rate = get_guaranteed_rate(account);
  const double price = to_double(account.largest_price);
  const double allowance = to_double(get_latency_allowance(unit_cost_));
  const std::int64_t distance = std::max<std::int64_t>(0, get_distance(virtual_time_, account.virtual_time));
  account.virtual_time = get_later(account.virtual_time, virtual_time_);

  // A release overdraws the balance by up to one request. With the savings, it must vary by less than two.
  const double weight = get_weight(account);
  const double max_shed = plan_.shedding.is_degraded() ? rate * to_double(kMaxShedTime) : 0;
  account.balance = std::min(
      account.balance + (rate * elapsed) + to_double(get_virtual_service(distance, weight)),
      (plan_.saved_per_weight * weight) + (rate * allowance) + (account.is_backlogged ? (price / 2) + max_shed : 0));

  // A backlogged tenant keeps what it accrues between two decisions. An idle one keeps only a short burst.
  add_tokens(account.reserved_tokens, guaranteed_rate * elapsed,
             guaranteed_rate * (account.is_backlogged ? allowance : to_double(kAllowanceIoCount * unit_cost_)));
  const double max_overdraft = account.is_backlogged ? 0 : get_max_overdraft(guaranteed_rate, price);
  add_tokens(account.overdraft_tokens, guaranteed_rate * elapsed, max_overdraft);
  // A tenant that stays backlogged thus loses its credit, even while it cannot use it.
  if (account.waiting_price == Cost{}) account.credit += guaranteed_rate * elapsed;
  account.credit = std::min(account.credit, get_max_credit(account));
  add_tokens(account.overdraft_tokens, get_credit_rate(account) * elapsed, std::min(max_overdraft, account.credit));
  account.ideal_backlog = std::max(0.0, account.ideal_backlog - (guaranteed_rate * elapsed));
  const double repayment_rate = account.waiting_price == Cost{} ? rate : kReservationMargin * rate;
  account.advance = std::max(0.0, account.advance - (repayment_rate * elapsed));
  account.limit_tokens =
      std::min(account.limit_tokens + (get_limit_rate(account) * elapsed), get_max_limit_tokens(account));
}

void FairQueue::charge_service(Account& account, Cost service, Cost reserved_service) {
  const double price = to_double(account.largest_price);
  const double rate = get_entitled_rate(account);
  const double max_deficit = get_max_deficit(account);
  account.balance -= to_double(service);
  account.ideal_backlog = std::max(0.0, account.ideal_backlog + to_double(service));
  if (const double debt = -account.balance - price - max_deficit; debt > 0) {
    account.balance += debt;
    account.virtual_time += get_virtual_duration(Cost(static_cast<std::int64_t>(debt)), get_weight(account));
    latest_debt_time_ = get_later(get_later(latest_debt_time_, virtual_time_), account.virtual_time);
  }
  // A refund is no license for a burst either.
  const double guaranteed_rate = get_guaranteed_rate(account);
  add_tokens(account.reserved_tokens, -to_double(reserved_service),
             guaranteed_rate * to_double(get_latency_allowance(unit_cost_)));
  add_tokens(account.overdraft_tokens, -to_double(reserved_service), get_max_overdraft(guaranteed_rate, price));
  account.credit -= to_double(service);
  for (double* tokens : {&account.reserved_tokens, &account.overdraft_tokens, &account.credit})
    *tokens = std::max(*tokens, -max_deficit);
  if (account.rates.limit > Rate{}) {
    account.limit_tokens = std::max(account.limit_tokens - to_double(service), -price - get_max_limit_tokens(account));
  }
  // A shed tier keeps its proportion only if all service counts, including early reserved releases and refunds.
  const Cost counted_service = plan_.shedding.is_degraded() ? service : std::max(service - reserved_service, Cost{});
  if (account.balance + to_double(service) > 0) {
    const VirtualTime duration = get_virtual_duration(std::chrono::abs(counted_service), clamp_weight(rate));
    account.tier_tag += counted_service > Cost{} ? duration : -duration;
  }
}

TimePoint FairQueue::get_guaranteed_time(const Account& account) const {
  const double rate = get_guaranteed_rate(account);
  if (rate <= 0) return kNever;
  return std::min(account.forced_time, get_refill_time(account, account.reserved_tokens, rate));
}

void FairQueue::set_backlogged(Account& account, bool is_backlogged) {
  timers_.erase(account);
  ready_[account.level].erase(account);
  waiting_weight_ = ready_.back().empty() ? 0 : waiting_weight_ - account.ready_weight;
  account.ready_weight = 0;
  account.is_backlogged = is_backlogged;
  if (!is_backlogged) return;

  TimePoint wakeup_time = get_guaranteed_time(account);
  if (account.rates.limit > Rate{} && account.limit_tokens < 0) {
    wakeup_time = std::min(wakeup_time, get_refill_time(account, account.limit_tokens, get_limit_rate(account)));
  } else if (account.balance > 0) {
    account.level = plan_.shedding.is_degraded() ? static_cast<std::uint8_t>(account.rates.tier) : 0;
    const VirtualTime max_lag =
        plan_.shedding.is_degraded()
            ? get_virtual_duration(account.largest_price, clamp_weight(get_entitled_rate(account)))
            : 0;
    account.tier_tag = get_later(account.tier_tag, tier_times_[account.level] - max_lag);
    ready_[account.level].push(account, account.tier_tag);
  } else {
    account.level = kTierCount;
    waiting_weight_ += account.ready_weight = get_weight(account);
    const Cost deficit(static_cast<std::int64_t>(-account.balance));
    ready_.back().push(account, account.virtual_time + get_virtual_duration(deficit, account.ready_weight));
    wakeup_time = std::min(wakeup_time, get_refill_time(account, account.balance - 1, get_entitled_rate(account)));
  }
  if (wakeup_time != kNever) timers_.push(account, to_tag(wakeup_time));
}

FairQueue::Account* FairQueue::select_account(TimePoint now, bool has_room,
                                              std::optional<VirtualTime> max_virtual_time) {
  // Reserved releases advance the tags of a shed tier even while it gets no room.
  for (std::size_t tier = 0; plan_.shedding.is_degraded() && tier < kTierCount; ++tier) {
    if (!ready_[tier].empty()) tier_times_[tier] = get_later(tier_times_[tier], ready_[tier].get_first_tag());
  }
  while (get_wakeup_time() <= now) {
    Account& account = timers_.get_first();
    update_account(account, now);
    if (get_guaranteed_time(account) <= now) return &account;
    set_backlogged(account, true);
  }
  if (!has_room) return nullptr;
  for (std::size_t level = 0; level < ready_.size(); ++level) {
    if (ready_[level].empty()) continue;
    const VirtualTime tag = ready_[level].get_first_tag();
    if (level == kTierCount && max_virtual_time && get_distance(tag, *max_virtual_time) > 0) return nullptr;
    VirtualTime& level_time = level == kTierCount ? virtual_time_ : tier_times_[level];
    level_time = get_later(level_time, tag);
    update_account(ready_[level].get_first(), now);
    return &ready_[level].get_first();
  }
  // Service that took room from nobody is no debt.
  latest_debt_time_ = virtual_time_ = get_later(virtual_time_, latest_debt_time_);
  return nullptr;
}

bool FairQueue::is_window_limited() const {
  return std::ranges::any_of(ready_, [](const auto& heap) { return !heap.empty(); });
}

}  // namespace tierq::qos
