#pragma once

#include <list>
#include <vector>

#include "runtime/signal.h"

namespace tierq::load {

// Bounds a process's HTTP requests in flight, each of which takes a file descriptor. A tenant may hold as many slots as
// remain free, and always one, so a flood delays only the requests of its own tenant.
class ConnectionBudget {
 public:
  ConnectionBudget(Runtime& runtime, std::size_t tenant_count, std::int64_t slot_count)
      : runtime_(runtime), tenants_(tenant_count), free_count_(slot_count) {}

  // A tenant's waiters proceed in order. Cancelling the task takes no slot.
  Task<> acquire_slot(std::uint32_t tenant);
  void release_slot(std::uint32_t tenant);

 private:
  struct TenantState {
    std::int64_t held_count = 0;
    std::list<Signal> waiters;
  };

  [[nodiscard]] bool has_room(const TenantState& state) const {
    return state.held_count < std::max<std::int64_t>(free_count_, 1);
  }

  Runtime& runtime_;
  std::vector<TenantState> tenants_;
  std::int64_t free_count_;
};

}  // namespace tierq::load
