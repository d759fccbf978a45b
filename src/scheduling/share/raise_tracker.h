#pragma once

#include <absl/container/btree_map.h>

#include "control/client/tenant_table.h"
#include "scheduling/share/messages.h"
#include "scheduling/share/window_limit.h"

namespace tierq::share {

// Remembers the limits that a node's tenant table has raised in the last window, for gateways that started afterwards.
class RaiseTracker {
 public:
  // `tenants` outlives this object.
  explicit RaiseTracker(const TenantTable& tenants) : tenants_(tenants) {}

  // Dates the table's changes since the previous call at `now`. Takes constant time if there are none.
  void update_limits(TimePoint now);

  [[nodiscard]] std::vector<LimitRaise> list_raises(TimePoint now) const;

 private:
  const TenantTable& tenants_;
  std::uint64_t version_ = 0;  // Of `tenants_` at the last update.
  absl::btree_map<TenantId, WindowLimit> limits_;
};

}  // namespace tierq::share
