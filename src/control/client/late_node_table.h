#pragma once

#include <map>

#include "base/types.h"
#include "control/placement/cluster_map.h"

namespace tierq {

// The nodes that still answer a process, but have recently done so much later than their fellow members, as behind a
// congested link or without CPU time. They are asked last, and replacing them needs no retry budget.
class LateNodeTable {
 public:
  [[nodiscard]] bool is_late(NodeId node, TimePoint now) const {
    const auto entry = expiries_.find(node);
    return entry != expiries_.end() && now < entry->second;
  }

  // Returns false if a third of the cluster's `node_count` nodes are late already. Their delay is then a shared one,
  // which more messages would deepen.
  bool try_mark_late(NodeId node, std::size_t node_count, TimePoint now, Duration lifetime) {
    std::erase_if(expiries_, [now](const auto& entry) { return entry.second <= now; });
    if (!expiries_.contains(node) && 3 * expiries_.size() >= node_count) return false;
    expiries_[node] = now + lifetime;
    return true;
  }

 private:
  std::map<NodeId, TimePoint> expiries_;
};

}  // namespace tierq
