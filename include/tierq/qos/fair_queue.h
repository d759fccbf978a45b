#pragma once

#include <array>
#include <optional>

#include "tierq/qos/shedding.h"
#include "tierq/qos/tag_heap.h"

namespace tierq::qos {

// A tenant's policy over all clients together.
struct TenantRates {
  Tier tier = Tier::kSilver;
  Rate reservation;
  double weight = 1;
  Rate limit;    // Zero means none.
  Cost burst{};  // How far releases may run ahead of `limit`.

  friend bool operator==(const TenantRates&, const TenantRates&) = default;
};

// The part of the tenants' rates that the capacity can guarantee.
struct RatePlan {
  Shedding shedding;
  bool guarantees_rounding = false;  // For an owner that sets no `forced_time`.
  double saved_per_weight = 0;       // What a tenant may save of its share by weight, in nanoseconds.
  bool has_room_for_credit = false;  // The recent reserved releases of all tenants fit the reservable capacity.
};

// Decides which backlogged tenant is released next; docs/developers/scheduling.md has the equations. A tenant is
// entitled to `rate * time + weight * virtual time`. What the `RatePlan` guarantees of that needs no room in the
// window, and the virtual time advances only while the window has room that no entitled tenant takes.
class FairQueue {
 public:
  // The caller owns it, and keeps it at a fixed address while it is backlogged. Amounts are nanoseconds of disk time.
  struct Account {
    TenantRates rates;
    double share = 1;        // Multiplies the reservation and the weight. Positive.
    double limit_share = 1;  // The same for the limit.
    Cost largest_price{};
    Cost waiting_price{};            // Of the queued requests, including those of unreachable clients.
    TimePoint forced_time = kNever;  // From then on, the next release is guaranteed whatever the amounts below are.

    double balance = 0;           // The entitlement less the releases.
    double reserved_tokens = 0;   // The same for the guaranteed rate and the reserved releases.
    double overdraft_tokens = 0;  // The same, but a tenant under its reservation saves more of these.
    double limit_tokens = 0;      // The same for the limit.

    // The guaranteed rate over the time without a queue, less all releases, up to `get_max_credit`. It refills
    // `overdraft_tokens`, which pace its use.
    double credit = 0;

    // The releases of expiring requests that `reserved_tokens` have not paid for. Mostly idle time repays them.
    double advance = 0;

    // What a server at the guaranteed rate would still have to do of the releases. The owner lowers it to the cost in
    // flight, so service that came early does not delay later deadlines.
    double ideal_backlog = 0;

    // The fields below belong to the queue.
    bool is_backlogged = false;
    std::uint8_t level = 0;
    std::uint32_t timer_index = 0;
    std::uint32_t ready_index = 0;
    double ready_weight = 0;
    TimePoint time;
    VirtualTime virtual_time = 0;  // Later than the queue's while the tenant repays a debt.
    VirtualTime tier_tag = 0;
  };

  explicit FairQueue(Cost unit_cost) : unit_cost_(unit_cost) {}

  // Takes effect at each account's next `update_account`.
  void set_plan(const RatePlan& plan) { plan_ = plan; }
  [[nodiscard]] const RatePlan& get_plan() const { return plan_; }

  // In disks. The second is the part of the first that needs no room in the window.
  [[nodiscard]] static double get_entitled_rate(const Account& account);
  [[nodiscard]] double get_guaranteed_rate(const Account& account) const;

  [[nodiscard]] double get_max_credit(const Account& account) const;

  // When `overdraft_tokens` or `credit` pays for the next release. `kNever` if neither does, or the queue is long.
  [[nodiscard]] TimePoint get_overdraft_time(const Account& account) const;

  // How much may be released ahead of the tenant's rate, because it would otherwise expire.
  [[nodiscard]] double get_free_advance(const Account& account) const;

  // Call before `charge_service` for such a release.
  static void charge_advance(Account& account, Cost price);

  // Whether releasing `price` now, beyond the limit's pace if necessary, leaves every later window the limit share for
  // the reservation.
  [[nodiscard]] static bool can_burst(const Account& account, Cost price);

  // Accrues the time since the last call. Call before reading or changing an account, and `set_backlogged` afterwards
  // if it is backlogged.
  void update_account(Account& account, TimePoint now) const;

  // Drops what the account has gained or owes by weight.
  void reset_virtual_time(Account& account) const { account.virtual_time = virtual_time_; }

  // Both amounts are negative for a refund. A deficit of more than two requests becomes a debt that only the weight
  // repays, so an overdraft never takes from a later window's reservation.
  void charge_service(Account& account, Cost service, Cost reserved_service);

  void set_backlogged(Account& account, bool is_backlogged);

  // Returns an updated account that may release one request, or null. The caller charges that request, and then calls
  // `set_backlogged`. The virtual time does not pass `max_virtual_time`.
  Account* select_account(TimePoint now, bool has_room, std::optional<VirtualTime> max_virtual_time = {});

  // Whether a tenant waits only for room in the window.
  [[nodiscard]] bool is_window_limited() const;

  // When a release may become possible without a change of the window.
  [[nodiscard]] TimePoint get_wakeup_time() const {
    return timers_.empty() ? kNever : to_time(timers_.get_first_tag());
  }

  // The total weight of the tenants that wait for the virtual time, and the earliest time that one waits for.
  [[nodiscard]] double get_waiting_weight() const { return ready_.back().empty() ? 0 : waiting_weight_; }
  [[nodiscard]] VirtualTime get_next_virtual_time() const {
    return ready_.back().empty() ? virtual_time_ : ready_.back().get_first_tag();
  }
  [[nodiscard]] VirtualTime get_virtual_time() const { return virtual_time_; }

 private:
  [[nodiscard]] TimePoint get_guaranteed_time(const Account& account) const;
  [[nodiscard]] double get_credit_rate(const Account& account) const;

  Cost unit_cost_;
  RatePlan plan_;
  VirtualTime virtual_time_ = 0;
  VirtualTime latest_debt_time_ = 0;
  std::array<VirtualTime, kTierCount> tier_times_{};
  double waiting_weight_ = 0;
  TagHeap<Account, &Account::timer_index> timers_;

  // The entitled tenants of each tier, in proportion to their reservations; then the others by virtual time.
  std::array<TagHeap<Account, &Account::ready_index>, kTierCount + 1> ready_;
};

}  // namespace tierq::qos
