#include "tierq/qos/class_scheduler.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace tierq::qos {
namespace {

// A class saves this much of its reservation, and this many requests, as its tenant does in its overdraft.
constexpr Duration kMaxSavedTime = std::chrono::milliseconds(500);
constexpr int kSavedRequestCount = 4;

// The last release may overdraw the tokens, and both together must fit the allowance, which is twice the burst.
double get_max_limit_tokens(Cost burst, double largest_price) {
  return std::clamp((2 * to_double(burst)) - largest_price, 0.0, to_double(burst));
}

// What the tenant's limit lacks for an early release of `price`. The debt stays well above the floor of its tokens, so
// none is forgiven. The price counts twice, which keeps the last of that room for cheap requests.
double get_limit_shortfall(const FairQueue::Account& tenant, double price) {
  if (tenant.rates.limit == Rate{}) return 0;
  const double largest_price = to_double(tenant.largest_price);
  const double max_debt =
      largest_price + (tenant.limit_share * get_max_limit_tokens(tenant.rates.burst, largest_price) / 2);
  return std::min((2 * price) - max_debt, 0.0) - tenant.limit_tokens;
}

// The same for its guaranteed rate, which the limit does not pace. Half of one window's margin is never forgiven.
double get_reserved_shortfall(const FairQueue::Account& tenant, double price) {
  const double margin =
      tenant.share * to_disk_count(tenant.rates.reservation) * to_double(kPromiseWindow) * kReservationMargin;
  return std::min((2 * price) - to_double(tenant.largest_price) - (margin / 2), 0.0) - tenant.reserved_tokens;
}

}  // namespace

double ClassScheduler::Account::get_max_savings() const {
  return (reserved_rate * to_double(kMaxSavedTime)) + (kSavedRequestCount * largest_price);
}

// The tenant's share says nothing of where a class has its demand. The limit claims divide the class's limit.
double ClassScheduler::get_limit_rate(const Account& account) { return to_disk_count(account.rates.limit); }

void ClassScheduler::set_rates(std::span<const ClassRates> rates) {
  for (std::size_t index = 0; index < accounts_.size(); ++index) {
    Account& account = accounts_[index];
    const ClassRates previous = std::exchange(account.rates, index < rates.size() ? rates[index] : ClassRates{});
    if (previous.limit == Rate{} || account.rates.limit == Rate{}) account.limit_tokens = 0;
    if (previous.weight != account.rates.weight) account.lead = 0;
  }
}

void ClassScheduler::update_accounts(const FairQueue::Account& tenant, double guaranteed_rate) {
  const double elapsed = to_double(tenant.time - std::exchange(time_, tenant.time));
  double total_rate = 0;
  for (Account& account : accounts_) {
    // The last term pays for the request that a window's ends can cut off.
    const double rate = (1 + kReservationMargin) * to_disk_count(account.rates.reservation);
    account.reserved_rate = rate > 0 ? tenant.share * (rate + (account.largest_price / to_double(kPromiseWindow))) : 0;
    total_rate += account.reserved_rate;
  }
  is_guaranteed_ = guaranteed_rate > 0;
  for (Account& account : accounts_) {
    if (is_guaranteed_ && total_rate > guaranteed_rate) account.reserved_rate *= guaranteed_rate / total_rate;
    // A class that saturates keeps only what accrues between two of its tenant's turns.
    const double max_tokens =
        account.has_short_queue()
            ? account.get_max_savings()
            : to_double(tenant.largest_price) + (account.reserved_rate * to_double(get_latency_allowance({})));
    account.reserved_tokens = std::min(account.reserved_tokens + (account.reserved_rate * elapsed), max_tokens);
    account.limit_tokens = std::min(account.limit_tokens + (get_limit_rate(account) * elapsed),
                                    get_max_limit_tokens(account.rates.burst, account.largest_price));
  }
}

void ClassScheduler::drain_limit_tokens() {
  for (Account& account : accounts_) {
    if (account.rates.limit > Rate{}) account.limit_tokens = -account.largest_price;
  }
}

void ClassScheduler::add_demand(ClassIndex index, Demand change) {
  Account& account = accounts_[index];
  account.demand.count += change.count;
  account.demand.price += change.price;
  if (change.count > 0)
    account.largest_price =
        std::max(account.largest_price, to_double(change.price) / static_cast<double>(change.count));
}

// The virtual time is the start of the latest release by weight, so every lead stays within a few requests of zero.
void ClassScheduler::advance_virtual_time(double distance) {
  for (Account& account : accounts_) {
    const double max_lag = kSavedRequestCount * account.largest_price / clamp_weight(account.rates.weight);
    account.lead = std::max(account.lead - distance, -max_lag);
  }
}

void ClassScheduler::charge_service(ClassIndex index, Cost service) {
  Account& account = accounts_[index];
  double amount = to_double(service);
  if (account.rates.limit > Rate{}) account.limit_tokens -= amount;
  if (amount > 0 && account.is_under_reservation()) {
    const double reserved_amount = std::min(amount, account.reserved_tokens + account.largest_price);
    account.reserved_tokens -= reserved_amount;
    amount -= reserved_amount;
  }
  // Service that took a turn from no other class is no debt.
  const bool is_contended = std::ranges::any_of(accounts_, [&](const Account& other) {
    return &other != &account && other.is_eligible() && other.lead < account.lead;
  });
  if (amount > 0 && account.lead > 0 && !is_contended) advance_virtual_time(account.lead);
  account.lead += amount / clamp_weight(account.rates.weight);
}

// A release moves the tenant's next turn by its whole price. A fluid server would go on serving the other classes.
bool ClassScheduler::is_owed_early_release(const Account& account, const FairQueue::Account& tenant,
                                           bool has_room) const {
  if (is_guaranteed_ && account.is_under_reservation()) return true;
  const double price = to_double(account.demand.price);
  if (!has_room && tenant.balance - price < -2 * to_double(tenant.largest_price)) return false;
  if (account.is_under_reservation() && account.has_short_queue()) return true;
  const double lead = account.lead + (price / clamp_weight(account.rates.weight));
  return std::ranges::any_of(accounts_, [&](const Account& other) { return other.lead >= lead && other.lead > 0; });
}

ClassScheduler::Plan ClassScheduler::plan_release(const FairQueue::Account& tenant, bool has_room) const {
  Plan plan;
  const auto wait_for_tokens = [&](double shortfall, double rate) {
    if (shortfall <= 0 || rate <= 0) return;
    plan.change_time =
        std::min(plan.change_time, time_ + Duration(static_cast<std::int64_t>(std::min(shortfall / rate, 1e15)) + 1));
  };
  std::tuple<bool, bool, double> best_rank;
  for (ClassIndex index = 0; index < kClassIndexCount; ++index) {
    const Account& account = accounts_[index];
    if (account.demand.count <= 0) continue;
    wait_for_tokens(-account.limit_tokens, get_limit_rate(account));
    if (!account.is_eligible()) continue;
    wait_for_tokens(-account.reserved_tokens, account.reserved_rate);
    bool is_early = is_owed_early_release(account, tenant, has_room);
    if (is_early) {
      const double price = to_double(account.demand.price) / static_cast<double>(account.demand.count);
      const double shortfall = get_limit_shortfall(tenant, price);
      wait_for_tokens(shortfall, tenant.limit_share * to_disk_count(tenant.rates.limit));
      is_early = shortfall <= 0;
      if (!is_early && is_guaranteed_ && account.is_under_reservation()) {
        wait_for_tokens(get_reserved_shortfall(tenant, price), FairQueue::get_entitled_rate(tenant));
        is_early = get_reserved_shortfall(tenant, price) <= 0;
      }
    }
    const bool is_reserved = account.is_under_reservation();
    const std::tuple rank(is_early, is_reserved,
                          is_reserved ? account.reserved_tokens / account.reserved_rate : -account.lead);
    if (plan.next && rank <= best_rank) continue;
    best_rank = rank;
    plan.next = index;
    plan.is_early = is_early;
    plan.is_reserved = is_early && is_reserved && is_guaranteed_;
    plan.has_priority = plan.is_reserved && account.has_short_queue();
  }
  return plan;
}

}  // namespace tierq::qos
