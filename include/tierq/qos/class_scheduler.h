#pragma once

#include <array>
#include <optional>
#include <span>

#include "tierq/qos/class_index.h"
#include "tierq/qos/fair_queue.h"

namespace tierq::qos {

// A traffic class's policy over all clients together. The fields are those of `TenantRates`.
struct ClassRates {
  Rate reservation;
  double weight = 1;
  Rate limit;
  Cost burst{};
};

// Divides one tenant's releases among its traffic classes: each gets its reservation, and the rest goes by weight to
// those under their limits. docs/developers/scheduling.md, "Traffic classes", has the rules. Times never decrease.
class ClassScheduler {
 public:
  // The requests of a class that wait for a release.
  struct Demand {
    std::int64_t count = 0;
    Cost price{};
  };

  struct Plan {
    std::optional<ClassIndex> next;  // No value if every class is idle or at its limit.

    // The release need not wait for the tenant's turn. It is charged to the tenant, whose later turns repay it.
    bool is_early = false;

    bool is_reserved = false;        // With `is_early`: the tenant's guaranteed rate covers it.
    bool has_priority = false;       // With `is_reserved`: the class's savings cover its whole queue.
    TimePoint change_time = kNever;  // When the plan may change without a release. It is in the future.
  };

  explicit ClassScheduler(TimePoint now) : time_(now) {}

  // Classes beyond `rates` get the default ones.
  void set_rates(std::span<const ClassRates> rates);
  [[nodiscard]] const ClassRates& get_rates(ClassIndex index) const { return accounts_[index].rates; }

  // Accrues the time up to `tenant.time`, at `tenant.share` of the rates. Call before any method below.
  void update_accounts(const FairQueue::Account& tenant, double guaranteed_rate);

  // Makes each class with a limit wait for one request's tokens, which another scheduler may just have spent.
  void drain_limit_tokens();

  // `change` may be negative.
  void add_demand(ClassIndex index, Demand change);

  // `service` is negative for a refund.
  void charge_service(ClassIndex index, Cost service);

  // `has_room` tells whether the window has room that no other tenant waits for.
  [[nodiscard]] Plan plan_release(const FairQueue::Account& tenant, bool has_room) const;

  [[nodiscard]] bool is_at_limit(ClassIndex index) const { return accounts_[index].limit_tokens < 0; }

 private:
  // Amounts are nanoseconds of disk time, and rates are disks.
  struct Account {
    ClassRates rates;
    Demand demand;
    double largest_price = 0;
    double reserved_rate = 0;
    double reserved_tokens = 0;
    double limit_tokens = 0;
    double lead = 0;  // Its service beyond the reservation, divided by its weight, less the virtual time.

    [[nodiscard]] bool is_eligible() const { return demand.count > 0 && limit_tokens >= 0; }
    [[nodiscard]] bool is_under_reservation() const { return reserved_rate > 0 && reserved_tokens >= 0; }
    [[nodiscard]] double get_max_savings() const;
    [[nodiscard]] bool has_short_queue() const { return to_double(demand.price) <= get_max_savings(); }
  };

  [[nodiscard]] static double get_limit_rate(const Account& account);
  [[nodiscard]] bool is_owed_early_release(const Account& account, const FairQueue::Account& tenant,
                                           bool has_room) const;
  void advance_virtual_time(double distance);

  std::array<Account, kClassIndexCount> accounts_;
  TimePoint time_;
  bool is_guaranteed_ = false;  // The tenant's guaranteed rate covers the reserved rates.
};

}  // namespace tierq::qos
