#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <cstddef>
#include <cstdint>

#include "base/types.h"

namespace tierq {

// A tenant's id, or one of its traffic classes.
using BudgetAccount = std::uint64_t;

constexpr BudgetAccount make_budget_account(TenantId tenant, std::size_t class_index) {
  return tenant | (BudgetAccount{class_index + 1} << 32U);
}

constexpr TenantId get_budget_tenant(BudgetAccount account) { return static_cast<TenantId>(account); }

// The tenants' reserved rates, by which a gateway divides the protected part of each `TenantBudget`.
class ReservationTable {
 public:
  // `reservation` is in I/O units per second. Zero removes the tenant.
  void set_reservation(TenantId tenant, double reservation) {
    const double rounded = std::ceil(reservation);
    total_ += rounded - get_reservation(tenant);
    if (rounded > 0) {
      reservations_[tenant] = rounded;
    } else {
      reservations_.erase(tenant);
    }
    ++version_;
  }

  // Rounded up to whole units, so that the total is exact.
  [[nodiscard]] double get_reservation(TenantId tenant) const {
    const auto entry = reservations_.find(tenant);
    return entry == reservations_.end() ? 0 : entry->second;
  }

  // `rate` is the class's part of its tenant's reservation. Zero removes the class.
  void set_class_rate(BudgetAccount account, double rate) {
    if (rate > 0) {
      class_rates_[account] = rate;
    } else {
      class_rates_.erase(account);
    }
  }

  [[nodiscard]] double get_class_rate(BudgetAccount account) const {
    const auto entry = class_rates_.find(account);
    return entry == class_rates_.end() ? 0 : entry->second;
  }

  [[nodiscard]] double get_total() const { return total_; }

  // Changes with each call of `set_reservation`.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

 private:
  absl::flat_hash_map<TenantId, double> reservations_;
  absl::flat_hash_map<BudgetAccount, double> class_rates_;
  double total_ = 0;
  std::uint64_t version_ = 0;
};

}  // namespace tierq
