#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <limits>
#include <optional>

#include "runtime/signal.h"
#include "scheduling/resources/reservation_table.h"
#include "scheduling/resources/resource.h"

namespace tierq {

// A capacity that tenants hold parts of. A tenant gets more only while it holds at most three times what would remain
// free (a dynamic threshold: Choudhury and Hahne, 1998). So n greedy tenants converge to equal parts and leave
// 1 / (3n + 1) of the capacity to the others, and nothing is ever taken back.
//
// That convergence needs releases, and a slow client holds its grant for hours. So while any tenant has a reservation,
// two parts do not count as free. A quarter of the capacity is guaranteed to those tenants, in proportion to their
// reservations. An eighth is for the first grant of each, since a small tenant's guarantee is less than one grant.
//
// Each traffic class has its own queue, and its grants count for its tenant. A class whose tenant can get no more may
// use that eighth too, while half of it remains: for one grant, or in proportion to its reserved rate.
class TenantBudget {
 public:
  // Returns its amount when it is destroyed. Must not outlive the budget.
  class Grant {
   public:
    Grant() = default;
    Grant(Grant&& other) noexcept { *this = std::move(other); }
    Grant& operator=(Grant&& other) noexcept;
    ~Grant();

    explicit operator bool() const { return budget_ != nullptr; }
    [[nodiscard]] std::uint64_t get_amount() const { return amount_; }

   private:
    friend class TenantBudget;

    TenantBudget* budget_ = nullptr;
    BudgetAccount account_ = kAnonymousTenant;
    std::uint64_t amount_ = 0;
  };

  struct Config {
    Resource resource = Resource::kMemory;
    std::uint64_t capacity = 0;
    std::uint64_t max_tenant_amount = std::numeric_limits<std::uint64_t>::max();
    const ReservationTable* reservations = nullptr;  // Outlives the budget.
  };

  TenantBudget(Runtime& runtime, const Config& config, ShortageListener listener = {})
      : runtime_(runtime), config_(config), listener_(std::move(listener)) {}

  // Returns an empty grant if the tenant would have to wait.
  Grant try_acquire_grant(BudgetAccount account, std::uint64_t amount);

  // For what only speeds a request up. It succeeds while the tenant holds less than a quarter of what is free, or, if
  // its reservation needs that speed, less than what is free.
  Grant try_acquire_optional_grant(BudgetAccount account, std::uint64_t amount, bool is_reserved = false);

  // Fails as busy instead of waiting.
  Result<Grant> acquire_grant_or_refuse(BudgetAccount account, std::uint64_t amount);

  // Fails as busy at `deadline`. A tenant's requests are served in order, and the smallest holder first.
  // While waits with `is_new_request` expire or are cancelled, the newest goes first: the oldest could not finish.
  Task<Result<Grant>> acquire_grant(BudgetAccount account, std::uint64_t amount, TimePoint deadline,
                                    bool is_new_request = false);

  [[nodiscard]] std::uint64_t get_used_amount() const { return used_amount_; }

 private:
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  template <typename T>
  using List = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

  struct Waiter : Hook {
    std::uint64_t amount;
    Signal signal;
    Grant grant;
    TimePoint start_time;
    bool is_new_request;
  };

  struct Queue {
    BudgetAccount account;
    TimePoint report_time;
    List<Waiter> waiters;
    TimePoint failure_time = TimePoint::min();  // When a new request last left without a grant.
    Duration failed_wait{};                     // How long it had waited.
    std::uint64_t turn_amount = 0;              // What it has got since it became the last queue.
  };

  [[nodiscard]] std::uint64_t get_held_amount(BudgetAccount account) const;
  void set_held_amount(BudgetAccount account, std::uint64_t amount);
  [[nodiscard]] bool has_reservations() const {
    return config_.reservations != nullptr && config_.reservations->get_total() > 0;
  }
  [[nodiscard]] std::uint64_t get_guaranteed_amount(BudgetAccount account) const;
  std::uint64_t get_unused_guarantee();
  std::uint64_t get_protected_amount(TenantId tenant);
  bool can_grant(TenantId tenant, std::uint64_t amount);
  bool can_grant_to_class(BudgetAccount account, std::uint64_t amount);

  // Returns who would hold a grant that `account` asks for, or no value if it has to wait. The tenant holds it only
  // if no other class of it has waited longer for its turn.
  std::optional<BudgetAccount> select_holder(BudgetAccount account, std::uint64_t amount, bool has_turn);
  Grant make_grant(BudgetAccount account, std::uint64_t amount);
  void release_amount(BudgetAccount account, std::uint64_t amount);
  void serve_waiters();
  Waiter& select_waiter(Queue& queue) const;
  [[nodiscard]] bool is_turn_over(const Queue& queue);
  void report_wait(Queue& queue);

  Runtime& runtime_;
  Config config_;
  ShortageListener listener_;
  std::uint64_t used_amount_ = 0;
  std::uint64_t used_guarantee_ = 0;       // The sum of what each tenant holds within its guarantee.
  std::uint64_t reservation_version_ = 0;  // For which `used_guarantee_` is valid.
  absl::flat_hash_map<BudgetAccount, std::uint64_t> held_amounts_;
  std::vector<Queue> queues_;  // The one that was served longest ago comes first.
};

}  // namespace tierq
