#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "base/result.h"
#include "control/client/usage_ledger.h"

namespace tierq {

// Bounds what a tenant can write beyond its quota. A change of the keeper takes less.
inline constexpr Duration kMaxLedgerAge = 4s;

// A ledger, and when it was last measured.
struct MeasuredLedger {
  const UsageLedger& ledger;
  TimePoint time;
};

// The groups of the map in which a ledger names its frozen ones.
struct LedgerGroups {
  std::size_t count = 0;
  std::size_t frozen_node_count = 0;  // The nodes that are members of frozen groups.
};

// Decides from a gateway's sequence of usage ledgers whether a tenant may write. A ledger's bytes are exact only
// without frozen groups and dirty flags, so it keeps the recent counts of the tenants that have flags.
class QuotaEvaluator {
 public:
  // Call before `ledger` replaces `previous`.
  void add_ledger(MeasuredLedger previous, const UsageLedger& ledger);

  // Succeeds if the tenant's bytes were below `quota` within `kMaxLedgerAge`, as far as `latest` has counted them.
  // Fails with kOutOfRange if they have certainly reached it, and otherwise with kUnavailable.
  [[nodiscard]] Status check_quota(TenantId tenant, std::uint64_t quota, MeasuredLedger latest, LedgerGroups groups,
                                   TimePoint now) const;

  // Whether `ledger` has the tenant at `quota`, but with a stalled flag.
  static bool is_usage_uncertain(TenantId tenant, std::uint64_t quota, const UsageLedger& ledger);

 private:
  struct Sample {
    TimePoint time;
    std::int64_t byte_count = 0;
    bool is_stalled = false;  // `byte_count` is then only an upper bound.
  };

  struct FlaggedTenant {
    std::vector<Sample> samples;                  // Of the earlier ledgers without frozen groups, newest first.
    TimePoint unflagged_time = TimePoint::min();  // Of the last such ledger without a pending flag.
  };

  // For the last ledger without frozen groups.
  [[nodiscard]] Status check_complete_ledger(TenantId tenant, std::uint64_t quota, MeasuredLedger complete,
                                             TimePoint now) const;

  absl::flat_hash_map<TenantId, FlaggedTenant> tenants_;  // Those with a flag in that ledger.

  // A copy of it while groups are frozen. A split or a change of members freezes some for a moment.
  UsageLedger complete_ledger_;
  TimePoint complete_time_ = TimePoint::min();
};

}  // namespace tierq
