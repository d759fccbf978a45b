#include "scheduling/resources/tenant_budget.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace tierq {
namespace {

constexpr std::uint64_t kHeldPerFreeAmount = 3;
constexpr std::uint64_t kFreePerOptionalAmount = 4;
constexpr std::uint64_t kGuaranteeDivisor = 4;
constexpr std::uint64_t kFirstGrantDivisor = 8;

// How long a failed wait reverses the order of its queue.
constexpr Duration kReversalDuration = 10s;

// After a cancellation, a request with a longer timeout waits this much more, which must fit its deadline.
constexpr Duration kMaxCancellationMargin = 250ms;

}  // namespace

TenantBudget::Grant& TenantBudget::Grant::operator=(Grant&& other) noexcept {
  std::swap(budget_, other.budget_);
  std::swap(account_, other.account_);
  std::swap(amount_, other.amount_);
  return *this;
}

TenantBudget::Grant::~Grant() {
  if (budget_ != nullptr) budget_->release_amount(account_, amount_);
}

std::uint64_t TenantBudget::get_held_amount(BudgetAccount account) const {
  const auto entry = held_amounts_.find(account);
  return entry == held_amounts_.end() ? 0 : entry->second;
}

void TenantBudget::set_held_amount(BudgetAccount account, std::uint64_t amount) {
  const std::uint64_t previous_amount = get_held_amount(account);
  const std::uint64_t guaranteed_amount = get_guaranteed_amount(account);
  used_amount_ += amount - previous_amount;
  used_guarantee_ += std::min(amount, guaranteed_amount) - std::min(previous_amount, guaranteed_amount);
  if (amount > 0) {
    held_amounts_[account] = amount;
  } else {
    held_amounts_.erase(account);
  }
}

std::uint64_t TenantBudget::get_guaranteed_amount(BudgetAccount account) const {
  const TenantId tenant = get_budget_tenant(account);
  if (!has_reservations() || account != tenant) return 0;
  const std::uint64_t total_amount = config_.capacity / kGuaranteeDivisor;
  return static_cast<std::uint64_t>(static_cast<double>(total_amount) * config_.reservations->get_reservation(tenant) /
                                    config_.reservations->get_total());
}

// Requires `has_reservations()`.
std::uint64_t TenantBudget::get_unused_guarantee() {
  if (const std::uint64_t version = config_.reservations->get_version();
      std::exchange(reservation_version_, version) != version) {
    used_guarantee_ = 0;
    for (const auto& [holder, amount] : held_amounts_)
      used_guarantee_ += std::min(amount, get_guaranteed_amount(holder));
  }
  return (config_.capacity / kGuaranteeDivisor) - used_guarantee_;
}

// The free amount that is kept for other tenants than `tenant`.
std::uint64_t TenantBudget::get_protected_amount(TenantId tenant) {
  if (!has_reservations()) return 0;
  const std::uint64_t held_amount = get_held_amount(tenant);
  const std::uint64_t own_amount = std::max(get_guaranteed_amount(tenant), held_amount) - held_amount;
  const bool is_first_grant = held_amount == 0 && config_.reservations->get_reservation(tenant) > 0;
  return get_unused_guarantee() - own_amount + (is_first_grant ? 0 : config_.capacity / kFirstGrantDivisor);
}

bool TenantBudget::can_grant(TenantId tenant, std::uint64_t amount) {
  const std::uint64_t free_amount = config_.capacity - used_amount_;
  const std::uint64_t held_amount = get_held_amount(tenant);
  if (amount > free_amount || held_amount + amount > config_.max_tenant_amount) return false;
  const std::uint64_t guaranteed_amount = get_guaranteed_amount(tenant);
  if (held_amount + amount <= guaranteed_amount) return true;
  const std::uint64_t required_amount = amount + get_protected_amount(tenant);
  return required_amount <= free_amount &&
         held_amount <= guaranteed_amount + (kHeldPerFreeAmount * (free_amount - required_amount));
}

bool TenantBudget::can_grant_to_class(BudgetAccount account, std::uint64_t amount) {
  const double rate = has_reservations() ? config_.reservations->get_class_rate(account) : 0;
  const std::uint64_t total_amount = config_.capacity / kFirstGrantDivisor;
  if (rate == 0 || amount + get_unused_guarantee() + (total_amount / 2) > config_.capacity - used_amount_) return false;
  const std::uint64_t held_amount = get_held_amount(account);
  return held_amount == 0 || static_cast<double>(held_amount + amount) <=
                                 static_cast<double>(total_amount) * rate / config_.reservations->get_total();
}

std::optional<BudgetAccount> TenantBudget::select_holder(BudgetAccount account, std::uint64_t amount, bool has_turn) {
  if (const TenantId tenant = get_budget_tenant(account); has_turn && can_grant(tenant, amount)) return tenant;
  return can_grant_to_class(account, amount) ? std::optional(account) : std::nullopt;
}

TenantBudget::Grant TenantBudget::make_grant(BudgetAccount account, std::uint64_t amount) {
  set_held_amount(account, get_held_amount(account) + amount);
  Grant grant;
  grant.budget_ = this;
  grant.account_ = account;
  grant.amount_ = amount;
  return grant;
}

TenantBudget::Grant TenantBudget::try_acquire_grant(BudgetAccount account, std::uint64_t amount) {
  bool has_turn = true;
  for (const Queue& queue : queues_) {
    if (queue.waiters.empty() || get_budget_tenant(queue.account) != get_budget_tenant(account)) continue;
    if (queue.account == account) return {};
    has_turn = false;
  }
  const std::optional<BudgetAccount> holder = select_holder(account, amount, has_turn);
  return holder ? make_grant(*holder, amount) : Grant();
}

TenantBudget::Grant TenantBudget::try_acquire_optional_grant(BudgetAccount account, std::uint64_t amount,
                                                             bool is_reserved) {
  const TenantId tenant = get_budget_tenant(account);
  const bool is_plentiful =
      (get_held_amount(tenant) + amount) * (is_reserved ? 1 : kFreePerOptionalAmount) < config_.capacity - used_amount_;
  return is_plentiful && can_grant(tenant, amount) ? try_acquire_grant(account, amount) : Grant();
}

Result<TenantBudget::Grant> TenantBudget::acquire_grant_or_refuse(BudgetAccount account, std::uint64_t amount) {
  if (Grant grant = try_acquire_grant(account, amount)) return grant;
  Status status = make_shortage_status(config_.resource);
  if (listener_) listener_(get_budget_tenant(account), config_.resource, get_retry_delay(status));
  return status;
}

Task<Result<TenantBudget::Grant>> TenantBudget::acquire_grant(BudgetAccount account, std::uint64_t amount,
                                                              TimePoint deadline, bool is_new_request) {
  if (Grant grant = try_acquire_grant(account, amount)) co_return grant;
  Waiter waiter{{}, amount, Signal(runtime_), {}, runtime_.now(), is_new_request};
  auto queue = std::ranges::find(queues_, account, &Queue::account);
  if (queue == queues_.end()) queue = queues_.insert(queue, Queue{account});
  if (queue->waiters.empty()) queue->report_time = runtime_.now();
  queue->waiters.push_back(waiter);
  const absl::Cleanup pass_turn = [&] {
    if (!waiter.is_linked()) return;
    waiter.unlink();
    serve_waiters();
  };
  const absl::Cleanup record_failure = [&] {
    if (!waiter.is_linked() || !is_new_request) return;
    Queue& own_queue = *std::ranges::find(queues_, account, &Queue::account);
    own_queue.failure_time = runtime_.now();
    own_queue.failed_wait = runtime_.now() - waiter.start_time;
    // `select_waiter` multiplies `failed_wait` by 5/4.
    if (runtime_.now() < deadline)
      own_queue.failed_wait = std::min(own_queue.failed_wait, (own_queue.failed_wait + kMaxCancellationMargin) * 4 / 5);
  };

  // Wakes in between, so that a long wait is reported while it lasts.
  constexpr Duration kReportInterval = 500ms;
  while (!waiter.grant) {
    if (runtime_.now() >= deadline) co_return make_shortage_status(config_.resource);
    co_await waiter.signal.wait_until(std::min(deadline, runtime_.get_next_tick(kReportInterval)));
    if (!waiter.grant) report_wait(*std::ranges::find(queues_, account, &Queue::account));
  }
  co_return std::move(waiter.grant);
}

// A request that has waited clearly longer than the failed one has a longer timeout, and keeps its position.
TenantBudget::Waiter& TenantBudget::select_waiter(Queue& queue) const {
  Waiter& oldest = queue.waiters.front();
  const bool is_late = oldest.is_new_request && queue.failure_time > runtime_.now() - kReversalDuration &&
                       runtime_.now() - oldest.start_time <= queue.failed_wait * 5 / 4;
  return is_late ? queue.waiters.back() : oldest;
}

// A class keeps its turn until it has got as much as any other class of its tenant asks for.
bool TenantBudget::is_turn_over(const Queue& queue) {
  return std::ranges::none_of(queues_, [&](Queue& other) {
    return &other != &queue && get_budget_tenant(other.account) == get_budget_tenant(queue.account) &&
           select_waiter(other).amount > queue.turn_amount;
  });
}

void TenantBudget::report_wait(Queue& queue) {
  const TimePoint now = runtime_.now();
  if (listener_)
    listener_(get_budget_tenant(queue.account), config_.resource, now - std::exchange(queue.report_time, now));
}

void TenantBudget::release_amount(BudgetAccount account, std::uint64_t amount) {
  set_held_amount(account, get_held_amount(account) - amount);
  serve_waiters();
}

void TenantBudget::serve_waiters() {
  while (true) {
    std::erase_if(queues_, [](const Queue& queue) { return queue.waiters.empty(); });
    auto next = queues_.end();
    BudgetAccount next_holder = kAnonymousTenant;
    absl::flat_hash_set<TenantId> waiting_tenants;
    for (auto queue = queues_.begin(); queue != queues_.end(); ++queue) {
      const bool has_turn = waiting_tenants.insert(get_budget_tenant(queue->account)).second;
      const std::optional<BudgetAccount> holder = select_holder(queue->account, select_waiter(*queue).amount, has_turn);
      if (!holder || (next != queues_.end() && get_held_amount(*holder) >= get_held_amount(next_holder))) continue;
      next = queue;
      next_holder = *holder;
    }
    if (next == queues_.end()) return;
    Waiter& waiter = select_waiter(*next);
    waiter.unlink();
    waiter.grant = make_grant(next_holder, waiter.amount);
    next->turn_amount += waiter.amount;
    waiter.signal.notify();
    report_wait(*next);
    if (!is_turn_over(*next)) continue;
    next->turn_amount = 0;
    std::rotate(next, next + 1, queues_.end());
  }
}

}  // namespace tierq
