#pragma once

#include "scheduling/resources/cpu_scheduler.h"
#include "scheduling/resources/tenant_budget.h"

namespace tierq {

inline constexpr std::uint64_t kDefaultBufferMemory = 1 * kGiB;

// A request may hold this much data without a grant. The bounds on connections and requests cover it.
inline constexpr std::uint64_t kMaxUnbudgetedSize = 16 * kKiB;

// The memory for `data_size` bytes of an object, which exist for a while both as shards and as a whole.
constexpr std::uint64_t get_buffer_size(std::uint64_t data_size) { return 2 * data_size; }

// What the client protocols of one event loop share among tenants. It outlives their requests.
struct ResourceScheduler {
  explicit ResourceScheduler(Runtime& runtime, std::uint64_t buffer_memory = kDefaultBufferMemory,
                             ShortageListener shortage_listener = {})
      : listener(std::move(shortage_listener)),
        cpu(runtime, listener),
        buffers(runtime, {.resource = Resource::kMemory, .capacity = buffer_memory, .reservations = &reservations},
                listener) {}

  ShortageListener listener;
  ReservationTable reservations;
  CpuScheduler cpu;
  TenantBudget buffers;  // In bytes.
};

}  // namespace tierq
