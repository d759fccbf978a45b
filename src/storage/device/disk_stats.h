#pragma once

#include <array>
#include <vector>

#include "base/types.h"

namespace tierq {

// A tenant's I/O that is queued or in service.
struct TenantIo {
  TenantId tenant = 0;
  Cost cost{};
  bool is_active_read = false;
};

// Cumulative since the start of the process.
struct DiskStats {
  std::array<Duration, qos::kIoClassCount> service_time{};  // By IoClass; an I/O in progress counts up to now.
  Duration redundant_time{};        // The part of the tenants' service time that went to hedged reads and extra writes.
  Duration repair_pending_time{};   // Time during which repair I/O was queued or in service.
  Duration expired_time{};          // Service time of I/O that started after its deadline.
  std::uint64_t repair_bytes = 0;   // Modeled bytes read and written by repair.
  Duration longest_io{};            // The longest uninterrupted service.
  std::vector<TenantIo> tenant_io;  // At the moment.
};

}  // namespace tierq
