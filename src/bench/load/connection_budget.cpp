#include "bench/load/connection_budget.h"

#include <absl/cleanup/cleanup.h>

namespace tierq::load {

Task<> ConnectionBudget::acquire_slot(std::uint32_t tenant) {
  TenantState& state = tenants_[tenant];
  if (!state.waiters.empty() || !has_room(state)) {
    const auto waiter = state.waiters.emplace(state.waiters.end(), runtime_);
    const absl::Cleanup wake_next = [&] {
      state.waiters.erase(waiter);
      if (!state.waiters.empty()) state.waiters.front().notify();
    };
    while (waiter != state.waiters.begin() || !has_room(state)) co_await waiter->wait();
  }
  ++state.held_count;
  --free_count_;
}

void ConnectionBudget::release_slot(std::uint32_t tenant) {
  TenantState& state = tenants_[tenant];
  --state.held_count;
  ++free_count_;
  if (!state.waiters.empty()) state.waiters.front().notify();
}

}  // namespace tierq::load
