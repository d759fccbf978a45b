#pragma once

#include <optional>

#include "tierq/qos/service_ledger.h"

namespace tierq::qos {

// A tenant's credit and debt are bounded by its share of this many seconds, plus about one request. A third second
// would be the whole tolerance of a 30 s period.
inline constexpr int kMaxLeadSeconds = 2;

// After this long without a report, a tenant starts again with neither credit nor debt.
inline constexpr Duration kSpareTagLifetime = std::chrono::seconds(2);

// What a client whose spare level is congested tells a tenant's ledger.
struct SpareReport {
  VirtualTime virtual_time = 0;  // On the scale that the clients share.
  VirtualTime horizon = 0;       // The advance in a second. It scales the bounds of credit and debt.
  float weight = 1;
  std::uint64_t service_nanoseconds = 0;  // All spare service that the client admitted without a permit, modulo 2^64.
  Cost permit_price{};                    // If positive, the client asks for a permit to admit one operation.
};

struct SpareReply {
  bool has_permit = false;
  Cost lead{};              // The tenant's service beyond its share, at the report's virtual time.
  bool is_unified = false;  // The reservation also reduces `lead`, as time passes.

  // With a permit that counts towards a small tenant's reservation: when its operation would have had tokens.
  std::optional<Duration> token_delay;
};

// A tenant's one finish tag over all clients. It advances with all service above the reservation and its margin,
// whether that was admitted as spare or with tokens. Permits serialize the clients' spare admissions, so that a tenant
// with a few requests per second is never much more than one request ahead of its share. Any input is accepted.
class SpareLedger {
 public:
  // Counts spare service or reservation tokens. `amount` is negative for returned tokens.
  void record_service(Cost amount);

  // `reserved` and `pool` are those of the tenant's reservation. `has_grant` tells whether the client has just been
  // granted tokens.
  SpareReply process_report(const SpareReport& report, bool has_grant, ServiceLedger& reserved, TokenPool& pool,
                            TimePoint now);

 private:
  VirtualTime finish_tag_ = 0;  // Without the service that the pool's debt stands for.
  Cost new_service_{};          // Since `report_time_`.
  Cost pool_debt_{};            // At `report_time_`.
  TimePoint report_time_ = TimePoint::min();
};

}  // namespace tierq::qos
