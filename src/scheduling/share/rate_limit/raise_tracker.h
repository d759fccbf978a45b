#pragma once

#include <absl/container/btree_map.h>

#include "control/client/tenant_table.h"
#include "runtime/storage.h"
#include "scheduling/share/messages.h"
#include "scheduling/share/rate_limit/window_limit.h"

namespace tierq::share {

// Remembers the limits that a node's tenant table has raised in the last window, for gateways that started afterwards.
// It stores the earlier limits for that long. No clock tells how long a node was down, so after a restart every limit
// above a stored one counts as just raised.
class RaiseTracker {
 public:
  // `tenants` and `storage` outlive this object.
  RaiseTracker(const TenantTable& tenants, Storage& storage) : tenants_(tenants), storage_(storage) {}

  // Call once, when `tenants` is the table that the node has stored. Writes nothing.
  void load_limits(TimePoint now);

  // Dates the table's changes since the previous call at `now`. Takes constant time if there are none.
  void update_limits(TimePoint now);

  // The same, but adds what has to be stored to `batch`. Call with the batch that stores a change of the table.
  void stage_limits(WriteBatch& batch, TimePoint now);

  [[nodiscard]] std::vector<LimitRaise> list_raises(TimePoint now) const;

  // Whether this object has followed the table for a whole window, so that no restart has lost or postdated a raise.
  [[nodiscard]] bool has_full_history(TimePoint now) const { return now - qos::kPromiseWindow >= start_time_; }

 private:
  void apply_table(TimePoint now);

  const TenantTable& tenants_;
  Storage& storage_;
  TimePoint start_time_ = kNever;  // Of the first update.
  TimePoint store_time_ = kNever;  // When the next raise ends.
  Bytes stored_value_;
  std::uint64_t version_ = 0;  // Of `tenants_` at the last update.
  absl::btree_map<TenantId, WindowLimit> limits_;
};

}  // namespace tierq::share
